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

class IslandBlends {
 public:
  IslandBlends(std::span<const AreaBlends> areas, int x_count) : areas_(areas), x_count_(x_count) {}

  [[nodiscard]] bool have_one_sign() const {
    std::array<int, blend_weights.size()> signs{};
    for_each_index(
        signs.size(),
        [&](int index) {
          const std::optional<BoundaryLu> system = factored(parts_at(index));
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
    // An equivalent is not linear in the weight, so its two ends are blended anew.
    const std::vector<BoundaryPart> unloaded = parts_at(0);
    std::vector<BoundaryPart> probed = parts_at(blend_weights.size() - 1);
    for (std::size_t part = 0; part < probed.size(); ++part) {
      Matrix& matrix = probed[part].jacobian;
      std::transform(matrix[0], matrix[matrix.rows()], unloaded[part].jacobian[0], matrix[0],
                     [](double full, double none) { return std::lerp(none, full, probed_weight); });
    }
    const std::optional<BoundaryLu> system = factored(probed);
    const auto step_for = [&](std::span<const double> flows) {
      Matrix side(2 * x_count_ + 1, 1);
      for (std::size_t place = 0; place < flows.size(); ++place) {
        side[live_rows_[place]][0] = flows[place];
      }
      system.value().solve(side);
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
      const std::vector<BoundaryPart> parts = parts_at(index);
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
  [[nodiscard]] std::vector<int> live_x_nodes() const {
    std::vector<int> live;
    for (const AreaBlends& area : areas_) {
      live.insert(live.end(), area.x_nodes.begin(), area.x_nodes.end());
    }
    sort_unique(live);
    return live;
  }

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

  [[nodiscard]] std::vector<BoundaryPart> parts_at(std::size_t index) const {
    std::vector<BoundaryPart> parts;
    for (const AreaBlends& area : areas_) {
      if (!area.x_nodes.empty()) {
        parts.emplace_back(area.x_nodes, area.blends[index].jacobian);
      }
    }
    return parts;
  }

  /// Nothing if the island has no tie.
  [[nodiscard]] std::optional<BoundaryLu> factored(const std::vector<BoundaryPart>& parts) const {
    std::vector<const BoundaryPart*> tied(parts.size());
    std::iota(tied.begin(), tied.end(), parts.data());
    return tied.empty() ? std::nullopt : std::optional(BoundaryLu(tied, x_count_));
  }

  std::span<const AreaBlends> areas_;
  int x_count_;
  std::vector<int> live_rows_ = rows_of(live_x_nodes());
};

}  // namespace

Noses noses_of(std::span<const AreaBlends> areas, int x_count) {
  const IslandBlends island(areas, x_count);
  if (!island.have_one_sign()) {
    return Noses::some;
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

}  // namespace tieline::solver
