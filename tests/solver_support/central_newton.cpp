#include "solver_support/central_newton.hpp"

#include <cmath>
#include <set>
#include <span>
#include <utility>

#include "solver_support/sparse_system.hpp"

namespace tieline::solver::testing {
namespace {

/// One for each thread, so that a network's outages share its analysis.
SparseSystem& jacobian() {
  thread_local SparseSystem system;
  return system;
}

}  // namespace

std::vector<Phasor> CentralState::voltages() const {
  std::vector<Phasor> phasors(vm.size());
  std::ranges::transform(vm, va, phasors.begin(),
                         [](double size, double angle) { return size * std::polar(1.0, angle); });
  return phasors;
}

void CentralState::take_island(const CentralState& other, int island) {
  islands.solved[island] = other.islands.solved[island];
  slack[island] = other.slack[island];
  for (std::size_t bus = 0; bus < vm.size(); ++bus) {
    if (islands.of_bus[bus] == island) {
      energised[bus] = other.energised[bus];
      vm[bus] = other.vm[bus];
      va[bus] = other.va[bus];
      limit[bus] = other.limit[bus];
    }
  }
}

Newton::Newton(const WholeNetwork& network, Effort effort)
    : network_(network), count_(static_cast<int>(network.sites.size())), effort_(effort), is_reference_(count_) {
  for (const Slack& slack : network.slacks) {
    is_reference_[slack.reference] = true;
  }
  double largest = 0;
  for (const auto& entry : network.entries) {
    largest = std::max(largest, std::norm(entry.admittance));
  }
  tolerance_ = std::max(tolerance_, 3e-14 * std::sqrt(largest));
}

bool Newton::solve(CentralState& state) {
  for (int bus = 0; bus < count_; ++bus) {
    state.vm[bus] = is_held(state, bus) ? *network_.sites[bus].set_point : state.vm[bus];
  }
  double before = 0;
  int setbacks = 0;
  for (int iteration = 0; iteration < effort_.iterations && std::ranges::min(state.vm) > 0.05; ++iteration) {
    std::vector<double> step = shortages(state);
    // The rounding of a power grows with the square of the voltages, which a curve that runs away takes to 250 pu.
    const double allowed = tolerance_ * std::pow(std::max(1.0, std::ranges::max(state.vm) / 1.5), 2);
    if (std::ranges::all_of(step, [&](double value) { return std::abs(value) < allowed; })) {
      return true;
    }
    const double largest = std::max(std::ranges::max(step), -std::ranges::min(step));
    if (iteration > 0 && largest >= before && ++setbacks > effort_.setbacks) {
      return false;
    }
    if (!effort_.hasty || largest > std::min(0.1 * before, 0.1)) {
      differentiate(state);
      if (!jacobian().factor(2 * count_, effort_.hasty)) {
        return false;
      }
    }
    before = largest;
    jacobian().solve(step);
    std::vector<double> slack_steps(state.slack.size());
    for (const Slack& slack : network_.slacks) {
      slack_steps[slack.island] = std::exchange(step[2 * slack.reference], 0);
    }
    const double length = 0.5 / std::max({0.5, std::ranges::max(step), -std::ranges::min(step)});
    for (std::size_t island = 0; island < slack_steps.size(); ++island) {
      state.slack[island] += length * slack_steps[island];
    }
    for (int bus = 0; bus < count_; ++bus) {
      state.va[bus] += length * step[2 * bus];
      state.vm[bus] += length * step[2 * bus + 1];
    }
  }
  return false;
}

std::vector<std::tuple<double, int, int>> Newton::breaches(const CentralState& state, double allowed_pu) const {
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
  std::erase_if(found, [&](const auto& breach) { return std::get<0>(breach) <= allowed_pu; });
  std::ranges::sort(found, std::greater{});
  return found;
}

bool Newton::is_held(const CentralState& state, int bus) const {
  return network_.sites[bus].set_point && state.limit[bus] == 0;
}

std::vector<double> Newton::shortages(const CentralState& state) {
  voltages_ = state.voltages();
  made_ = network_.generation(voltages_);

  std::vector<double> values(2 * count_);
  for (int bus = 0; bus < count_; ++bus) {
    const auto& site = network_.sites[bus];
    const double limit = state.limit[bus] > 0 ? site.q_max : site.q_min;
    values[2 * bus] = site.scheduled.real() - made_[bus].real();
    values[2 * bus + 1] =
        is_held(state, bus) ? 0 : (state.limit[bus] == 0 ? site.scheduled.imag() : limit) - made_[bus].imag();
  }
  parts_.assign(count_, 0);
  for (const Slack& slack : network_.slacks) {
    const std::vector<Slack::Share> shares = slack.shares(state.slack[slack.island]);
    for (std::size_t index = 0; index < shares.size(); ++index) {
      values[2 * slack.sharers[index].bus] += shares[index].move;
      parts_[slack.sharers[index].bus] += shares[index].part;
    }
  }
  return values;
}

void Newton::differentiate(const CentralState& state) {
  SparseSystem& system = jacobian();
  const auto add = [&](int row, int column, Phasor by_angle, Phasor by_magnitude) {
    const double p_part = state.energised[row] ? 1 : 0;
    const double q_part = is_held(state, row) ? 0 : p_part;
    if (!is_reference_[column]) {
      system.add(2 * row, 2 * column, p_part * by_angle.real());
      system.add(2 * row + 1, 2 * column, q_part * by_angle.imag());
    }
    system.add(2 * row, 2 * column + 1, p_part * by_magnitude.real());
    system.add(2 * row + 1, 2 * column + 1, q_part * by_magnitude.imag());
  };
  for (const auto& [row, column, admittance] : network_.entries) {
    const Phasor term = voltages_[row] * std::conj(admittance * voltages_[column]);
    add(row, column, Phasor(0, -1) * term, term / state.vm[column]);
  }
  for (int bus = 0; bus < count_; ++bus) {
    const Phasor power = made_[bus] - network_.sites[bus].load;
    add(bus, bus, Phasor(0, 1) * power, power / state.vm[bus]);
    system.add(2 * bus, 2 * bus, state.energised[bus] ? 0 : 1);
    system.add(2 * bus + 1, 2 * bus + 1, state.energised[bus] && !is_held(state, bus) ? 0 : 1);
  }
  for (const Slack& slack : network_.slacks) {
    for (int bus = 0; bus < count_; ++bus) {
      // Stopped and dark units keep their places, so that the matrix keeps its pattern.
      const int island = network_.islands.of_bus[bus];
      if (network_.sites[bus].has_unit && (island == slack.island || island == Islands::dark)) {
        system.add(2 * bus, 2 * slack.reference, -parts_[bus]);
      }
    }
  }
}

bool Newton::solve_with_limits(CentralState& state) {
  if (!solve(state)) {
    return false;
  }
  std::set<std::vector<int>> tried{state.limit};
  auto found = breaches(state);
  std::size_t count = found.size();
  for (int round = 0, failures = 0; round < 60 && failures < effort_.failures && !found.empty(); ++round) {
    CentralState next = state;
    for (const auto& [size, bus, limit] : std::span(found).first(count)) {
      next.limit[bus] = limit;
    }
    count = (count + 3) / 4;
    if (!tried.insert(next.limit).second) {
      continue;
    }
    if (solve(next)) {
      state = std::move(next);
      found = breaches(state);
      count = found.size();
    } else {
      ++failures;
    }
  }
  return found.empty();
}

}  // namespace tieline::solver::testing
