#include "solver/continuation/island_blends.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/spare_threads.hpp"
#include "solver/algebra/boundary_system.hpp"
#include "solver/algebra/reversed_modes.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

constexpr std::size_t half = 1;
static_assert(blend_weights[half] == 0.5);

/// Of the boundary system along one mode, at each weight, against that with no load.
using Stiffnesses = std::array<Complex, blend_weights.size()>;

/// Through zero the stiffness falls ever faster. On both sides of a pole it rises, and far beyond one it is level.
bool passes_a_pole(const Stiffnesses& stiffnesses) {
  constexpr double rounding = 1e-3;  // Of the unloaded stiffness, which a pole beside it makes huge.
  const double halfway = stiffnesses[half].real();
  const double loaded = stiffnesses.back().real();
  std::size_t rises = 0;
  for (std::size_t index = 1; index < stiffnesses.size(); ++index) {
    rises += stiffnesses[index].real() > stiffnesses[index - 1].real() ? 1 : 0;
  }
  const bool has_levelled = halfway < rounding && halfway - loaded < (1 - halfway) / 2;
  // A mode can feel two poles, and then falls as often as it rises.
  rises += loaded > stiffnesses.rbegin()[1].real() ? 1 : 0;
  return loaded < rounding && (has_levelled || 2 * rises >= stiffnesses.size());
}

std::vector<int> live_rows_of(const auto& areas) {
  std::vector<int> live;
  for (const auto& area : areas) {
    live.insert(live.end(), area.x_nodes.begin(), area.x_nodes.end());
  }
  sort_unique(live);
  return rows_of(live);
}

/// An equivalent is not linear in the weight, so its two ends are blended anew.
Matrix probed_between(const Matrix& unloaded, Matrix loaded) {
  std::transform(loaded[0], loaded[loaded.rows()], unloaded[0], loaded[0],
                 [](double full, double none) { return none + probed_weight * (full - none); });
  return loaded;
}

/// Nothing if the island has no tie.
std::optional<BoundaryLu> factored(const std::vector<BoundaryPart>& parts, int x_count) {
  std::vector<const BoundaryPart*> tied(parts.size());
  std::iota(tied.begin(), tied.end(), parts.data());
  return tied.empty() ? std::nullopt : std::optional(BoundaryLu(tied, x_count));
}

Matrix flows_of_columns(std::span<const BoundaryPart> parts, const Matrix& steps) {
  std::vector<Matrix> by_part(parts.size());
  const auto multiply = [&](int index) {
    std::vector<int> rows = rows_of(parts[index].x_nodes);
    by_part[index] = Matrix(static_cast<int>(rows.size()), steps.columns());
    rows.push_back(steps.rows() - 1);
    multiply_add({by_part[index].view()}, 1, parts[index].jacobian.view(), pick(steps.view(), rows));
  };
  for_each_index(static_cast<int>(parts.size()), multiply, steps.rows() >= 2 * least_shared_x_nodes);
  Matrix flows(steps.rows(), steps.columns());
  for (std::size_t index = 0; index < parts.size(); ++index) {
    for (int place = 0; place < by_part[index].rows(); ++place) {
      double* sum = flows[row_of(parts[index].x_nodes, place)];
      std::transform(sum, sum + flows.columns(), by_part[index][place], sum, std::plus{});
    }
  }
  return flows;
}

class IslandBlends {
 public:
  /// It takes the areas' matrices.
  IslandBlends(std::span<AreaBlends> areas, int x_count) : areas_(areas), x_count_(x_count) {
    for (AreaBlends& area : areas) {
      for (std::size_t index = 0; !area.x_nodes.empty() && index < parts_.size(); ++index) {
        parts_[index].emplace_back(area.x_nodes, std::move(area.blends[index].jacobian));
      }
    }
  }

  /// It also factors the matrix that `boundary_modes` needs, beside the others.
  [[nodiscard]] bool have_one_sign() {
    std::array<int, blend_weights.size()> signs{};
    for_each_index(
        signs.size() + 1,
        [&](int index) {
          if (index == std::ssize(signs)) {
            probed_ = factored(probed_parts(), x_count_);
            return;
          }
          const std::optional<BoundaryLu> system = factored(parts_[index], x_count_);
          signs[index] = system ? system->sign() : 1;
          for (const AreaBlends& area : areas_) {
            signs[index] *= area.blends[index].sign;
          }
        },
        x_count_ >= least_shared_rows);
    return std::ranges::count(signs, signs.front()) == std::ssize(signs);
  }

  /// They are sought as flows, in which neither the gauge of the angles nor the scale of the slack has a part.
  [[nodiscard]] std::vector<std::pair<ReversedMode, Stiffnesses>> boundary_modes() const {
    const std::vector<BoundaryPart>& unloaded = parts_.front();
    const auto step_for = [&](std::span<const double> flows) {
      Matrix side(2 * x_count_ + 1, 1);
      for (std::size_t place = 0; place < flows.size(); ++place) {
        side[live_rows_[place]][0] = flows[place];
      }
      probed_.value().solve(side);
      return std::vector<double>(side[0], side[side.rows()]);
    };
    const auto ratio = [&](std::span<const double> flows) { return flows_of(unloaded, step_for(flows)); };
    std::vector<std::pair<ReversedMode, Stiffnesses>> modes;
    std::vector<std::array<std::vector<double>, 2>> steps;  // Real and imaginary.
    for (const ReversedMode& mode : reversed_modes(static_cast<int>(live_rows_.size()), ratio)) {
      std::array<std::vector<double>, 2> flows;
      for (const Complex flow : mode.direction) {
        flows[0].push_back(flow.real());
        flows[1].push_back(flow.imag());
      }
      steps.push_back({step_for(flows[0]), step_for(flows[1])});
      modes.emplace_back(mode, Stiffnesses{});
    }
    for (std::size_t index = 0; index < blend_weights.size() && !modes.empty(); ++index) {
      const std::vector<BoundaryPart>& parts = parts_[index];
      for (auto step = steps.begin(); auto& [mode, stiffnesses] : modes) {
        const std::vector<double> real = flows_of(parts, step->front());
        const std::vector<double> imaginary = flows_of(parts, step++->back());
        for (std::size_t place = 0; place < real.size(); ++place) {
          stiffnesses[index] += std::conj(mode.direction[place]) * Complex(real[place], imaginary[place]);
        }
      }
    }
    for (auto& [mode, stiffnesses] : modes) {
      std::ranges::for_each(stiffnesses, [first = stiffnesses.front()](Complex& each) { each /= first; });
    }
    return modes;
  }

 private:
  /// In the live rows.
  [[nodiscard]] std::vector<double> flows_of(std::span<const BoundaryPart> parts, std::span<const double> step) const {
    std::vector<double> flows(step.size());
    for (const BoundaryPart& part : parts) {
      for (int place = 0; const double flow : part.change_of_flows(step)) {
        flows[row_of(part.x_nodes, place++)] += flow;
      }
    }
    std::vector<double> live(live_rows_.size());
    std::ranges::transform(live_rows_, live.begin(), [&](int row) { return flows[row]; });
    return live;
  }

  [[nodiscard]] std::vector<BoundaryPart> probed_parts() const {
    std::vector<BoundaryPart> probed = parts_.back();
    for (std::size_t part = 0; part < probed.size(); ++part) {
      probed[part].jacobian = probed_between(parts_.front()[part].jacobian, std::move(probed[part].jacobian));
    }
    return probed;
  }

  std::span<const AreaBlends> areas_;
  int x_count_;
  std::vector<int> live_rows_ = live_rows_of(areas_);
  std::array<std::vector<BoundaryPart>, blend_weights.size()> parts_;
  std::optional<BoundaryLu> probed_;
};

}  // namespace

Noses noses_of(std::vector<AreaBlends> areas, int x_count, const std::function<bool()>& last_hides_two_noses) {
  IslandBlends island(areas, x_count);
  if (!island.have_one_sign()) {
    return Noses::some;
  }
  if (last_hides_two_noses) {
    areas.back().hides_two_noses = last_hides_two_noses();
  }
  int noses = 0;
  for (const AreaBlends& area : areas) {
    noses += (has_turned(area.blends) ? 1 : 0) + (area.hides_two_noses ? 2 : 0);
  }
  for (const auto& [mode, stiffnesses] : island.boundary_modes()) {
    if (passes_a_pole(stiffnesses)) {
      --noses;
    } else if (!mode.is_marginal && is_past_a_nose(stiffnesses[half], stiffnesses.back())) {
      return Noses::some;
    }
  }
  if (noses > 0) {
    return Noses::some;
  }
  return std::ranges::any_of(areas, &AreaBlends::hides_two_noses) ? Noses::uncounted : Noses::none;
}

bool is_plainly_upper(std::vector<AreaEnds> areas, int x_count) {
  std::erase_if(areas, [](const AreaEnds& area) { return area.x_nodes.empty(); });
  std::vector<BoundaryPart> unloaded(areas.size());
  std::vector<BoundaryPart> probed(areas.size());
  const auto blend = [&](int index) {
    auto& [x_nodes, ends] = areas[index];
    probed[index] = {x_nodes, probed_between(ends.unloaded, std::move(ends.loaded))};
    unloaded[index] = {x_nodes, std::move(ends.unloaded)};
  };
  for_each_index(static_cast<int>(areas.size()), blend, x_count >= least_shared_x_nodes);
  const std::optional<BoundaryLu> factors = factored(std::exchange(probed, {}), x_count);
  return factors && plainly_has_no_reversed_mode(2 * x_count + 1, live_rows_of(areas), [&](Matrix flows) {
           factors->solve(flows);
           return flows_of_columns(unloaded, flows);
         });
}

}  // namespace tieline::solver
