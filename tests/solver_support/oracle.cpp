#include "solver_support/oracle.hpp"

#include <suitesparse/klu.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <set>
#include <span>
#include <tuple>
#include <utility>

namespace tieline::solver::testing {
namespace {

constexpr double band_pu = 1e-6;
constexpr std::size_t least_buses_for_haste = 1000;

/// A sparse matrix that keeps its analysis for as long as its entries are added at the same places.
class SparseSystem {
 public:
  SparseSystem() {
    klu_defaults(&common_);
    common_.btf = 0;
  }
  SparseSystem(const SparseSystem&) = delete;
  SparseSystem& operator=(const SparseSystem&) = delete;
  ~SparseSystem() { forget(); }

  void add(int row, int column, double value) {
    next_places_.emplace_back(column, row);
    added_.push_back(value);
  }

  /// Consumes the entries. False if the matrix is singular.
  bool factor(int size, bool keep_pivots) {
    if (size != size_ || next_places_ != places_) {
      forget();
      size_ = size;
      places_.swap(next_places_);
      analyse();
    }
    values_.assign(rows_.size(), 0);
    for (std::size_t entry = 0; entry < added_.size(); ++entry) {
      values_[slots_[entry]] += added_[entry];
    }
    added_.clear();
    next_places_.clear();
    if (keep_pivots && numeric_ != nullptr) {
      return klu_refactor(starts_.data(), rows_.data(), values_.data(), symbolic_, numeric_, &common_) != 0;
    }
    klu_free_numeric(&numeric_, &common_);
    numeric_ = klu_factor(starts_.data(), rows_.data(), values_.data(), symbolic_, &common_);
    return numeric_ != nullptr;
  }

  void solve(std::vector<double>& side) { klu_solve(symbolic_, numeric_, size_, 1, side.data(), &common_); }

 private:
  void forget() {
    klu_free_numeric(&numeric_, &common_);
    klu_free_symbolic(&symbolic_, &common_);
    slots_.clear();
    rows_.clear();
    starts_ = {0};
  }

  void analyse() {
    std::vector<std::vector<int>> columns(size_);
    for (const auto& [column, row] : places_) {
      columns[column].push_back(row);
    }
    for (std::vector<int>& rows : columns) {
      std::ranges::sort(rows);
      rows_.insert(rows_.end(), rows.begin(), std::unique(rows.begin(), rows.end()));
      starts_.push_back(static_cast<int>(rows_.size()));
    }
    for (const auto& [column, row] : places_) {
      slots_.push_back(std::lower_bound(&rows_[starts_[column]], rows_.data() + starts_[column + 1], row) -
                       rows_.data());
    }
    symbolic_ = klu_analyze(size_, starts_.data(), rows_.data(), &common_);
  }

  int size_ = 0;
  klu_common common_{};
  klu_symbolic* symbolic_ = nullptr;
  klu_numeric* numeric_ = nullptr;
  std::vector<std::pair<int, int>> places_;
  std::vector<std::pair<int, int>> next_places_;
  std::vector<double> values_;
  std::vector<double> added_;
  std::vector<std::ptrdiff_t> slots_;
  std::vector<int> starts_{0};
  std::vector<int> rows_;
};

/// Bus b has equations and unknowns 2b and 2b + 1. The reference bus's angle gives its place to the slack.
class Newton {
 public:
  /// A `hasty` one keeps its pivots, and its factors while each step gains a digit.
  Newton(const WholeNetwork& network, SparseSystem& system, bool hasty)
      : network_(network), count_(std::ssize(network.sites)), system_(system), hasty_(hasty) {
    for (const auto& entry : network.entries) {
      tolerance_ = std::max(tolerance_, 3e-14 * std::abs(entry.admittance));
    }
  }

  bool solve(CentralState& state) {
    for (int bus = 0; bus < count_; ++bus) {
      state.vm[bus] = is_held(state, bus) ? *network_.sites[bus].set_point : state.vm[bus];
    }
    double before = 0;
    for (int iteration = 0; iteration < 20 && std::ranges::min(state.vm) > 0.05; ++iteration) {
      std::vector<double> step = shortages(state);
      if (std::ranges::all_of(step, [&](double value) { return std::abs(value) < tolerance_; })) {
        return true;
      }
      const double largest = std::max(std::ranges::max(step), -std::ranges::min(step));
      if (!hasty_ || largest > std::min(0.1 * before, 0.1)) {
        differentiate(state);
        if (!system_.factor(2 * count_, hasty_)) {
          return false;
        }
      }
      before = largest;
      system_.solve(step);
      const double slack_step = std::exchange(step[2 * network_.reference], 0);
      const double length = 0.5 / std::max({0.5, std::ranges::max(step), -std::ranges::min(step)});
      state.slack += length * slack_step;
      for (int bus = 0; bus < count_; ++bus) {
        state.va[bus] += length * step[2 * bus];
        state.vm[bus] += length * step[2 * bus + 1];
      }
    }
    return false;
  }

  /// After a solve: for each bus that breaks the limit rules, by how much, the bus, and its right limit. Worst first.
  [[nodiscard]] std::vector<std::tuple<double, int, int>> breaches(const CentralState& state) const {
    std::vector<std::tuple<double, int, int>> found;
    for (int bus = 0; bus < count_; ++bus) {
      const auto& site = network_.sites[bus];
      if (is_held(state, bus)) {
        found.emplace_back(made_[bus].imag() - site.q_max, bus, 1);
        found.emplace_back(site.q_min - made_[bus].imag(), bus, -1);
      } else if (site.set_point) {
        found.emplace_back(state.limit[bus] * (state.vm[bus] - *site.set_point), bus, 0);
      }
    }
    std::erase_if(found, [](const auto& breach) { return std::get<0>(breach) <= band_pu; });
    std::ranges::sort(found, std::greater{});
    return found;
  }

 private:
  [[nodiscard]] bool is_held(const CentralState& state, int bus) const {
    return network_.sites[bus].set_point && state.limit[bus] == 0;
  }

  std::vector<double> shortages(const CentralState& state) {
    voltages_.resize(count_);
    std::ranges::transform(state.vm, state.va, voltages_.begin(),
                           [](double vm, double va) { return vm * std::polar(1.0, va); });
    made_ = network_.generation(voltages_);
    shares_ = network_.shares(state.slack);
    std::vector<double> values(2 * count_);
    for (int bus = 0; bus < count_; ++bus) {
      const auto& site = network_.sites[bus];
      const double limit = state.limit[bus] > 0 ? site.q_max : site.q_min;
      values[2 * bus] = site.scheduled.real() - made_[bus].real();
      values[2 * bus + 1] =
          is_held(state, bus) ? 0 : (state.limit[bus] == 0 ? site.scheduled.imag() : limit) - made_[bus].imag();
    }
    for (std::size_t index = 0; index < shares_.size(); ++index) {
      values[2 * network_.sharers[index].bus] += shares_[index].move;
    }
    return values;
  }

  void differentiate(const CentralState& state) {
    const auto add = [&](int row, int column, Phasor by_angle, Phasor by_magnitude) {
      const double p_part = state.energised[row] ? 1 : 0;
      const double q_part = is_held(state, row) ? 0 : p_part;
      if (column != network_.reference) {
        system_.add(2 * row, 2 * column, p_part * by_angle.real());
        system_.add(2 * row + 1, 2 * column, q_part * by_angle.imag());
      }
      system_.add(2 * row, 2 * column + 1, p_part * by_magnitude.real());
      system_.add(2 * row + 1, 2 * column + 1, q_part * by_magnitude.imag());
    };
    for (const auto& [row, column, admittance] : network_.entries) {
      const Phasor term = voltages_[row] * std::conj(admittance * voltages_[column]);
      add(row, column, Phasor(0, -1) * term, term / state.vm[column]);
    }
    for (int bus = 0; bus < count_; ++bus) {
      const Phasor power = made_[bus] - network_.sites[bus].load;
      add(bus, bus, Phasor(0, 1) * power, power / state.vm[bus]);
      system_.add(2 * bus, 2 * bus, state.energised[bus] ? 0 : 1);
      system_.add(2 * bus + 1, 2 * bus + 1, state.energised[bus] && !is_held(state, bus) ? 0 : 1);
    }
    std::vector<double> parts(count_);
    for (std::size_t index = 0; index < shares_.size(); ++index) {
      parts[network_.sharers[index].bus] += shares_[index].part;
    }
    for (int bus = 0; bus < count_; ++bus) {
      if (network_.sites[bus].has_unit) {
        system_.add(2 * bus, 2 * network_.reference, -parts[bus]);
      }
    }
  }

  const WholeNetwork& network_;
  int count_;
  SparseSystem& system_;
  bool hasty_;
  double tolerance_ = 1e-8;
  std::vector<Phasor> voltages_;
  std::vector<Phasor> made_;
  std::vector<WholeNetwork::Share> shares_;
};

/// All breaches switch together, or ever fewer of the worst while that fails or has been tried.
bool solve_with_limits(Newton& newton, CentralState& state) {
  if (!newton.solve(state)) {
    return false;
  }
  std::set<std::vector<int>> tried{state.limit};
  auto breaches = newton.breaches(state);
  std::size_t count = breaches.size();
  for (int round = 0, failures = 0; round < 60 && failures < 4 && !breaches.empty(); ++round) {
    CentralState next = state;
    for (const auto& [size, bus, limit] : std::span(breaches).first(count)) {
      next.limit[bus] = limit;
    }
    count = (count + 3) / 4;
    if (!tried.insert(next.limit).second) {
      continue;
    }
    if (newton.solve(next)) {
      state = std::move(next);
      breaches = newton.breaches(state);
      count = breaches.size();
    } else {
      ++failures;
    }
  }
  return breaches.empty();
}

CentralState start_of(const grid::Grid& grid, const WholeNetwork& network, const CentralState* base) {
  const auto stored_va = [&](int bus) { return grid.buses[bus].va_deg / 180 * std::numbers::pi; };
  CentralState state;
  for (int bus = 0; bus < std::ssize(grid.buses); ++bus) {
    const auto& site = network.sites[bus];
    state.energised.push_back(site.energised);
    state.vm.push_back(!site.energised ? 1 : (base != nullptr ? base->vm[bus] : grid.buses[bus].vm_pu));
    state.va.push_back(base != nullptr ? base->va[bus] - base->va[network.reference] + stored_va(network.reference)
                                       : stored_va(bus));
    const double offset = site.set_point ? state.vm[bus] - *site.set_point : 0;
    const bool high = site.scheduled.imag() > site.q_max - band_pu && offset < -band_pu;
    const bool low = site.scheduled.imag() < site.q_min + band_pu && offset > band_pu;
    state.limit.push_back(base != nullptr && site.set_point ? base->limit[bus] : int{high} - int{low});
  }
  return state;
}

}  // namespace

std::optional<CentralState> solve_centrally(const grid::Grid& grid, Physics physics, const CentralState* base) {
  const WholeNetwork network(grid, physics, base != nullptr ? base->energised : std::vector<bool>());
  if (network.sharers.empty()) {
    return std::nullopt;
  }
  thread_local SparseSystem system;
  std::optional<CentralState> found;
  struct Attempt {
    bool hasty = false;
    bool released = false;
  };
  for (const Attempt attempt : {Attempt{.hasty = true}, Attempt{}, Attempt{.released = true}}) {
    if (attempt.hasty && (base == nullptr || grid.buses.size() < least_buses_for_haste)) {
      continue;
    }
    Newton newton(network, system, attempt.hasty);
    CentralState state = start_of(grid, network, base);
    if (attempt.released) {
      std::ranges::fill(state.limit, 0);
    }
    if (solve_with_limits(newton, state) && (!found || state.is_plausible())) {
      found = std::move(state);
    }
    if (found && found->is_plausible()) {
      break;
    }
  }
  return found && std::abs(found->slack) <= network.headroom(found->slack) + band_pu ? found : std::nullopt;
}

std::optional<CentralState> refine(const grid::Grid& grid, Physics physics, CentralState state) {
  const WholeNetwork network(grid, physics, state.energised);
  for (std::size_t bus = 0; bus < state.vm.size(); ++bus) {
    state.vm[bus] = state.energised[bus] ? state.vm[bus] : 1;
  }
  state.slack *= 1 - 1e-6;  // Just at the end of the headroom no unit moves, and the Jacobian is singular.
  SparseSystem system;
  Newton newton(network, system, false);
  return newton.solve(state) ? std::optional(std::move(state)) : std::nullopt;
}

}  // namespace tieline::solver::testing
