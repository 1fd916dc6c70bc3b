#include "solver/area/flow_sketch.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/check.hpp"
#include "solver/area/nudge.hpp"

namespace tieline::solver {
namespace {

constexpr double negligible_gap_pu = 1e-5;
constexpr double negligible_turn_rad = 5e-7;
constexpr int most_crossings = 4;

/// Scattered between -1 and 1. They are part of the stored format.
double weight_of(std::size_t sum, std::size_t row) {
  constexpr std::array<std::uint32_t, 3> multipliers{0x9E3779B9, 0x6A09E667, 0xBB67AE85};
  const auto place = static_cast<std::uint32_t>(row + 1);
  return static_cast<std::int32_t>(place * place * multipliers[sum]) * 0x1p-31;
}

/// One for each sum.
std::vector<Gap> gaps_from(const Interior& interior, std::span<const float> sketch, const BaseSolution& base) {
  const std::vector<int> ties = live_ties(base.network);
  const std::vector<Complex> base_voltages = phasors(base.state);
  const Network& network = *interior.problem().network;
  std::vector<double> changes;
  for (const int tie : ties) {
    const int line = network.branch_count + tie;
    const Complex change = line_flows(network.lines[line], interior.voltages()).second -
                           line_flows(base.network.lines[line], base_voltages).second;
    changes.insert(changes.end(), {change.real(), change.imag()});
  }
  const FlowSketch present = sketch_of(changes);
  check(sketch.size() == present.size(), "a batch's state has a sketch");
  std::vector<Gap> gaps;
  for (std::size_t sum = 0; sum < present.size(); ++sum) {
    Gap& gap =
        gaps.emplace_back(std::vector<Pair>(network.node_count()), sketch[sum] - present[sum], negligible_gap_pu);
    for (std::size_t place = 0; place < ties.size(); ++place) {
      if (network.lines[network.branch_count + ties[place]].live) {
        gap.weights[network.bus_count() + ties[place]] = {weight_of(sum, 2 * place), weight_of(sum, 2 * place + 1)};
      }
    }
  }
  return gaps;
}

Gap widest(std::span<const Gap> gaps) {
  return std::ranges::max(gaps, {}, [](const Gap& gap) { return std::abs(gap.size); });
}

Gap gap_of_angle(const Interior& interior, Node bus, double angle_rad) {
  Gap gap{std::vector<Pair>(interior.network().node_count()), angle_rad - interior.state().va[bus],
          negligible_turn_rad};
  gap.weights[bus].p = 1;
  return gap;
}

}  // namespace

FlowSketch sketch_of(std::span<const double> flow_changes_pu) {
  std::array<double, 3> totals{};
  for (std::size_t row = 0; row < flow_changes_pu.size(); ++row) {
#pragma GCC unroll 3
    for (std::size_t sum = 0; sum < totals.size(); ++sum) {
      totals[sum] += weight_of(sum, row) * flow_changes_pu[row];
    }
  }
  return {static_cast<float>(totals[0]), static_cast<float>(totals[1]), static_cast<float>(totals[2])};
}

std::optional<double> match_sketch(Interior& interior, const center::BatchState& saved, const BaseSolution& base,
                                   std::optional<double> reference_angle_rad) {
  const std::span<const float> sketch(saved.flow_sketch().data(), saved.flow_sketch_size());
  // As much as if every tie flow were out by the whole tolerance, and all the same way.
  const double allowed_pu = tie_tolerance_pu * (10 + 2 * base.network.tie_count());
  for (int crossings = 0; crossings <= most_crossings; ++crossings) {
    std::vector<Gap> gaps = gaps_from(interior, sketch, base);
    const Gap of_flows = widest(gaps);
    if (reference_angle_rad) {
      gaps.push_back(gap_of_angle(interior, base.reference.value(), *reference_angle_rad));
    }
    if (std::ranges::all_of(gaps, [](const Gap& gap) { return std::abs(gap.size) < gap.negligible; })) {
      return std::abs(of_flows.size);
    }
    Interior nudged = interior;
    nudge(nudged, gaps);
    if (const double left_pu = std::abs(widest(gaps_from(nudged, sketch, base)).size); left_pu < allowed_pu) {
      interior = std::move(nudged);
      return left_pu;
    }
    if (!cross_resonance(interior, of_flows)) {
      return std::nullopt;
    }
  }
  return std::nullopt;
}

bool solve_with_sketch(Interior& interior, const center::BatchState& saved, const BaseSolution& base) {
  constexpr int most_steps = 30;
  constexpr double settled_distance = 1e-7;
  const std::span<const float> sketch(saved.flow_sketch().data(), saved.flow_sketch_size());
  for (int step = 0; step < most_steps && interior.is_sane(); ++step) {
    if (step_toward(interior, gaps_from(interior, sketch, base)) < settled_distance &&
        interior.residual_pu() < tie_tolerance_pu) {
      return true;
    }
  }
  return false;
}

}  // namespace tieline::solver
