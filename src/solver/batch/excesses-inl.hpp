// The voltages and flows that are not clear of their thresholds. Highway includes this file once for each instruction
// set.

#if defined(TIELINE_SOLVER_LANES_EXCESSES_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_EXCESSES_INL_HPP
#undef TIELINE_SOLVER_LANES_EXCESSES_INL_HPP
#else
#define TIELINE_SOLVER_LANES_EXCESSES_INL_HPP
#endif

#include <algorithm>
#include <bit>
#include <cmath>

#include "solver/batch/exact-inl.hpp"
#include "solver/sort_unique.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

template <int Width>
class ExcessFinder {
  using Real = Pack<double, Width>;
  using Phasor = Twin<double, Width>;
  using Single = Pack<float, Width>;
  using Step = Twin<float, Width>;

 public:
  static Excesses run(const Tables& tables, const Voltages& voltages, const EquationLanes& equations) {
    ExcessFinder finder(tables, voltages, equations);
    const auto& marks = equations.was_disturbed;
    for (auto mark = marks.begin(); (mark = std::find(mark, marks.end(), 1)) != marks.end(); ++mark) {
      finder.check_bus(static_cast<int>(mark - marks.begin()));
    }
    sort_unique(finder.lines_);
    for (const int line : finder.lines_) {
      finder.check_line(line);
    }
    return std::move(finder.excesses_);
  }

 private:
  HWY_INLINE ExcessFinder(const Tables& tables, const Voltages& voltages, const EquationLanes& equations)
      : tables_(tables),
        voltages_(voltages),
        powers_(tables, voltages, equations),
        lines_(tables.sweep.unscreened_lines) {}

  HWY_INLINE void check_bus(int index) {
    const auto [position, arrival] = tables_.evaluation.equations[index];
    const Tables::Arrival& bus = tables_.arrivals[arrival];
    const SweepTables::Equation& equation = tables_.sweep.equations[index];
    const Real growth = growth_of(exact_change<Width>(voltages_, arrival));
    const bool has_moved_far =
        growth.passes(Real::all(equation.highest_growth)) || Real::all(equation.lowest_growth).passes(growth);
    if (has_moved_far) {
      const Real squared = (growth + 1) * std::norm(bus.voltage);
      list(Real::all(clear_low_squared(bus.low_squared)).lanes_above(squared), squared,
           {0, center::VIOLATION_KIND_LOW_VOLTAGE, position, 0, bus.low_squared});
      list(squared.lanes_above(Real::all(clear_high_squared(bus.high_squared))), squared,
           {0, center::VIOLATION_KIND_HIGH_VOLTAGE, position, 0, bus.high_squared});
      excesses_.far_lanes |= growth.abs().lanes_above(Real::all(batch::calm_growth));
    }
    const std::vector<int>& starts = tables_.evaluation.neighbours.starts;
    for (int entry = starts[index]; entry < starts[index + 1]; ++entry) {
      const SweepTables::Mutual& mutual = tables_.sweep.mutuals[entry];
      const Single square = across(arrival, mutual.arrival).norm();
      excesses_.far_lanes |=
          mutual.by_across > 0 ? square.lanes_above(Single::all(batch::calm_across * batch::calm_across)) : 0;
      if (has_moved_far || square.passes(Single::all(tables_.sweep.clear_squares[entry]))) {
        std::ranges::copy(tables_.sweep.limited_lines[entry], std::back_inserter(lines_));
      }
    }
  }

  [[nodiscard]] HWY_INLINE Step across(int near, int far) const {
    const Step change = Step::load(voltages_.changes.data(), far) - Step::load(voltages_.changes.data(), near);
    return voltages_.origin == Origin::exact
               ? change + (Step::load(voltages_.rests.data(), far) - Step::load(voltages_.rests.data(), near))
               : change;
  }

  HWY_INLINE void check_line(int index) {
    const BaseSolution& base = tables_.base;
    const Line& line = base.network.lines[index];
    const Phasor from = powers_.voltage_at(tables_.evaluation.arrival_of[line.from]);
    const Phasor to = powers_.voltage_at(tables_.evaluation.arrival_of[line.to]);
    // A half tie is judged at its bus alone.
    const Real judged = Real::all(line.to < tables_.bus_count ? 1 : 0);
    const Phasor into_from = (from * Phasor::all(line.y_ff)).plus_product(to, Phasor::all(line.y_ft));
    const Phasor into_to = (from * Phasor::all(line.y_tf)).plus_product(to, Phasor::all(line.y_tt)) * judged;
    check_flow((into_from.norm() * from.norm()).max(into_to.norm() * to.norm()), base.thresholds.flow_pu[index], index);
    for (const auto& [gauge, position, threshold_pu] : limits_on(base.thresholds.ends, index)) {
      const Phasor& voltage = gauge.at_to_end ? to : from;
      const Phasor& current = gauge.at_to_end ? into_to : into_from;
      const Real square = gauge.unit == grid::FlowUnit::ampere ? current.norm()
                          : gauge.unit == grid::FlowUnit::mva  ? current.norm() * voltage.norm()
                                                               : current.dot(voltage) * current.dot(voltage);
      check_flow(square, threshold_pu, gauge.index(static_cast<int>(base.network.lines.size())));
    }
  }

  HWY_INLINE void check_flow(const Real& square, double threshold_pu, int index) {
    const double clear_pu = clear_flow_pu(threshold_pu);
    list(square.lanes_above(Real::all(clear_pu * std::abs(clear_pu))), square,
         {0, center::VIOLATION_KIND_FLOW, index, 0, threshold_pu * std::abs(threshold_pu)});
  }

  HWY_INLINE void list(unsigned lanes, const Real& squares, Excess excess) {
    for (; lanes != 0; lanes &= lanes - 1) {
      excess.lane = std::countr_zero(lanes);
      excess.squared = lanes_of(squares)[excess.lane];
      excesses_.found.push_back(excess);
    }
  }

  const Tables& tables_;
  const Voltages& voltages_;
  ExactPowers<Width> powers_;
  std::vector<int> lines_;
  Excesses excesses_;
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
