#include "solver/batch/curvature.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "solver/batch/constants.hpp"
#include "solver/batch/lane_case.hpp"

namespace tieline::solver {

void Curvature::scale_to(double power_pu) {
  // Past that, the rounding of the terms would grow into a disturbance.
  constexpr double most_growth = 2;
  const double growth = power_pu_ > 0 ? std::min(power_pu / power_pu_, most_growth) : 1;
  const auto square = static_cast<float>(growth * growth);
  for (Term& term : terms_) {
    term.side *= square;
  }
  size_pu_ *= square;
  power_pu_ = power_pu;
}

void Curvature::add(const Side& side) {
  terms_.push_back({2 * side.position + side.part, side.value});
}

void Curvature::compact() {
  std::ranges::stable_sort(terms_, {}, &Term::row);
  std::vector<Term> sums;
  for (const Term& term : terms_) {
    if (sums.empty() || sums.back().row != term.row) {
      sums.push_back({term.row});
    }
    sums.back().side += term.side;
  }
  const auto size_of = [](const Term& term) { return std::abs(term.side); };
  const auto end = sums.begin() + std::min<std::ptrdiff_t>(std::ssize(sums), batch::most_curvature_terms);
  std::ranges::nth_element(sums, end, std::greater{}, size_of);
  terms_ = LastingVector<Term>(sums.begin(), end);
  size_pu_ = terms_.empty() ? 0 : size_of(std::ranges::max(terms_, {}, size_of));
}

void Curvature::apply(const Tables& tables, int lane, std::vector<Side>& sides, Voltages& start) const {
  for (const auto [row, side] : terms_) {
    const int plant = row % 2 == 1 ? tables.plant_at[row / 2] : -1;
    if (plant >= 0 && tables.regulators[plant].mode == Mode::holding) {
      start.regulators(plant, 1, lane) -= side;
    } else {
      sides.push_back({row / 2, row % 2, lane, side});
    }
  }
}

void predict_outputs(const Tables& tables, std::span<LaneCase* const> cases, const Voltages& from,
                     LinearLanes& linear) {
  kernels_for(linear.width).predict(tables, &from, linear);
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    cases[lane]->correction.take_cuts_from_outputs(linear, lane);
  }
}

void note_curvature(const Tables& tables, std::span<LaneCase* const> cases, const PerLane<float>& moving,
                    const Residuals& residuals, const Voltages& voltages, const LinearLanes& linear) {
  PerLane<float> least{};
  least.fill(std::numeric_limits<float>::infinity());
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    if (moving[lane] != 0 && std::isfinite(residuals.largest[lane])) {
      const float largest_pu = std::max(residuals.largest[lane], cases[lane]->curvature.size_pu());
      least[lane] = std::max(batch::curvature_share * largest_pu, batch::least_curvature_pu);
    }
  }
  for (const Side& side : kernels_for(linear.width).find_large_sides(tables, voltages, linear, least)) {
    cases[side.lane]->curvature.add(side);
  }
  for (LaneCase* each : cases) {
    each->curvature.compact();
  }
}

}  // namespace tieline::solver
