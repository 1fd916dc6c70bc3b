// The voltages and powers of an exact evaluation, in double precision, with the checks of their thresholds. Highway
// includes this file once for each instruction set.

#if defined(TIELINE_SOLVER_LANES_EXACT_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_EXACT_INL_HPP
#undef TIELINE_SOLVER_LANES_EXACT_INL_HPP
#else
#define TIELINE_SOLVER_LANES_EXACT_INL_HPP
#endif

#include <algorithm>

#include "solver/batch/kernels.hpp"
#include "solver/batch/pack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

template <int Width>
class ExactPowers {
  using Single = Pack<float, Width>;
  using Step = Twin<float, Width>;

 public:
  using Value = double;
  using Real = Pack<double, Width>;
  using Phasor = Twin<double, Width>;

  HWY_INLINE ExactPowers(const Tables& tables, Voltages& voltages, EquationLanes& equations, const LinearLanes& linear,
                         std::vector<Excess>& found)
      : tables_(tables),
        found_(found),
        neighbour_starts_(tables.evaluation.neighbours.starts.data()),
        neighbours_(tables.evaluation.neighbours.entries.data()),
        equations_(tables.equations.data()),
        mutuals_(tables.mutuals.data()),
        steps_(linear.steps.data()),
        drafts_(voltages.drafts.data()),
        rests_(voltages.rests.data()),
        seats_(equations.seats.data()) {}

  /// Moves the buses that arrive, and checks their voltages.
  template <Origin From>
  HWY_INLINE void seat_buses(std::ptrdiff_t first, std::ptrdiff_t end, const PerLane<float>& moving) {
    const Single factor = Single::load(moving.data());
    const Tables::Arrival* arrivals = tables_.arrivals.data();
    const EvaluationOrder::Seated* order = tables_.evaluation.arrivals.data();
    for (std::ptrdiff_t index = first; index < end; ++index) {
      const auto [position, seat] = order[index];
      const Tables::Arrival& bus = arrivals[index];
      const Phasor base = Phasor::all(bus.voltage);
      const Phasor voltage =
          base.plus_product(base, move<From>(index, Step::load(steps_, position) * factor, bus.inverse_magnitude));
      voltage.store(seats_, seat);
      const Real squared = voltage.norm();
      if (squared.is_outside(Real::all(bus.low_squared), Real::all(bus.high_squared))) [[unlikely]] {
        list(found_, lanes_of(squared), bus.low_squared, bus.high_squared, center::VIOLATION_KIND_HIGH_VOLTAGE,
             position);
      }
    }
  }

  HWY_INLINE void prefetch(std::ptrdiff_t arrival) const {
    Step::prefetch(drafts_, arrival);
    Step::prefetch(rests_, arrival);
  }

  [[nodiscard]] HWY_INLINE Phasor seated(int seat) const { return Phasor::load(seats_, seat); }

  /// What leaves a node through its lines, shunt and load, less its scheduled generation: V conj(I) + load.
  [[nodiscard]] HWY_INLINE Phasor power_at(std::ptrdiff_t index, const Phasor& voltage) const {
    const Tables::Equation& equation = equations_[index];
    Phasor current = voltage * Phasor::all(equation.admittance);
    for (std::ptrdiff_t entry = neighbour_starts_[index], end = neighbour_starts_[index + 1]; entry < end; ++entry) {
      current = current.plus_product(seated(neighbours_[entry]), Phasor::all(mutuals_[entry]));
    }
    return Phasor::all(equation.load).plus_power(voltage, current);
  }

  /// The same without the open lines.
  [[nodiscard]] HWY_INLINE Phasor power_at(const Patch& patch, const Phasor& voltage) const {
    Phasor power = power_at(patch.equation, voltage);
    for (const Patch::End& end : patch.ends) {
      const Phasor current =
          (voltage * Phasor::all(end.by_near)).plus_product(seated(end.far_seat), Phasor::all(end.by_far));
      power = power.plus_power(voltage, current * -Real::load(end.open.data()));
    }
    return power;
  }

  HWY_INLINE static Phasor drawn_by(const Tables::CurrentLoad& load, const Phasor& voltage) {
    return Phasor::all(load.at_one_pu) * voltage.norm().sqrt();
  }

  HWY_INLINE static Real above_set_point(const Tables::Regulator& regulator, const Phasor& voltage) {
    return voltage.norm().sqrt() - regulator.set_point;
  }

  HWY_INLINE void check_lines(int stage) {
    for (const Tables::CalmLine& line : tables_.calm_lines[stage]) {
      const Phasor across = seated(line.to_seat) - seated(line.from_seat) * Real::all(line.ratio);
      if (across.norm().passes(Real::all(line.most_squared))) [[unlikely]] {
        check_flows(tables_.loaded_line(line.line));
      }
    }
    for (const Tables::LoadedLine& line : tables_.loaded_lines[stage]) {
      check_flows(line);
    }
  }

 private:
  /// Gives the bus's change from the base solution, as a share of it.
  template <Origin From>
  HWY_INLINE Phasor move(std::ptrdiff_t arrival, const Step& step, float inverse_magnitude) {
    if constexpr (From == Origin::base) {
      const Step draft = large_change(step, inverse_magnitude);
      draft.store(drafts_, arrival);
      Step::all({}).store(rests_, arrival);
      return Phasor::from(draft);
    }
    const Step draft = Step::load(drafts_, arrival);
    const Step change = small_change(step, inverse_magnitude);
    Step rest = change.plus_product(change, draft);
    if constexpr (From == Origin::exact) {
      // The draft takes what it can hold, so that the rest stays small and rounds finely.
      const Step last = Step::load(rests_, arrival);
      const Step sum = draft + last;
      rest = rest + (last - (sum - draft));
      sum.store(drafts_, arrival);
    }
    rest.store(rests_, arrival);
    return Phasor::load_widened(drafts_, arrival) + Phasor::from(rest);
  }

  HWY_INLINE void check_flows(const Tables::LoadedLine& line) {
    const Phasor from = seated(line.from_seat);
    const Phasor to = seated(line.to_seat);
    const Phasor into_from = (from * Phasor::all(line.y_ff)).plus_product(to, Phasor::all(line.y_ft));
    const Phasor into_to = (from * Phasor::all(line.y_tf)).plus_product(to, Phasor::all(line.y_tt));
    check_flow((into_from.norm() * from.norm()).max(into_to.norm() * to.norm()), line.threshold_squared, line.line);
    for (const auto& [gauge, position, threshold_pu] : line.end_limits) {
      const Phasor& voltage = gauge.at_to_end ? to : from;
      const Phasor& current = gauge.at_to_end ? into_to : into_from;
      const Real square = gauge.unit == grid::FlowUnit::ampere ? current.norm()
                          : gauge.unit == grid::FlowUnit::mva  ? current.norm() * voltage.norm()
                                                               : current.dot(voltage) * current.dot(voltage);
      check_flow(square, threshold_pu * threshold_pu, gauge.index(static_cast<int>(tables_.base.network.lines.size())));
    }
  }

  HWY_INLINE void check_flow(const Real& square, double threshold_squared, int index) {
    if (square.passes(Real::all(threshold_squared))) [[unlikely]] {
      list(found_, lanes_of(square), 0, threshold_squared, center::VIOLATION_KIND_FLOW, index);
    }
  }

  HWY_NOINLINE static void list(std::vector<Excess>& found, const PerLane<double>& values, double low, double high,
                                center::ViolationKind kind_above, int index) {
    for (int lane = 0; lane < Width; ++lane) {
      if (values[lane] > high || values[lane] < low) {
        found.push_back(
            {lane, values[lane] > high ? kind_above : center::VIOLATION_KIND_LOW_VOLTAGE, index, values[lane]});
      }
    }
  }

  const Tables& tables_;
  std::vector<Excess>& found_;
  // A vector store may alias anything, so pointers that stayed in the tables would be loaded again after each.
  const int* neighbour_starts_;
  const int* neighbours_;
  const Tables::Equation* equations_;
  const Complex* mutuals_;
  const float* steps_;
  float* drafts_;
  float* rests_;
  double* seats_;
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
