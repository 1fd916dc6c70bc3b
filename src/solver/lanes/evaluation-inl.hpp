// The true AC equations of a whole area; see Kernels::evaluate. Highway includes this file once for each instruction
// set.

#if defined(TIELINE_SOLVER_LANES_EVALUATION_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_EVALUATION_INL_HPP
#undef TIELINE_SOLVER_LANES_EVALUATION_INL_HPP
#else
#define TIELINE_SOLVER_LANES_EVALUATION_INL_HPP
#endif

#include <algorithm>

#include "solver/lanes/kernels.hpp"
#include "solver/lanes/pack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

template <int Width>
class Evaluation {
  using Real = Pack<double, Width>;
  using Single = Pack<float, Width>;
  using Phasor = Twin<double, Width>;
  using Step = Twin<float, Width>;

 public:
  static Residuals run(const Tables& tables, const PerLane<float>& moving, bool from_base, Voltages& voltages,
                       EquationLanes& equations, LinearLanes& linear, std::vector<Excess>& found) {
    Evaluation evaluation(tables, voltages, equations, linear, found);
    EvaluationOrder::Stage done;
    for (int index = 0; const EvaluationOrder::Stage& stage : tables.evaluation.stages) {
      if (from_base) {
        evaluation.seat_buses<true>(done.arrivals, stage.arrivals, moving);
      } else {
        evaluation.seat_buses<false>(done.arrivals, stage.arrivals, moving);
      }
      evaluation.balance<false>(done.equations, stage.loads);
      evaluation.balance<true>(stage.loads, stage.equations);
      evaluation.check_lines(index++);
      done = stage;
    }
    evaluation.find_tie_flows(equations.flows.data());
    linear.halfway.clear_from(tables.bus_count);
    return evaluation.worst_.result();
  }

 private:
  class Worst {
   public:
    Worst() : largest_(Single::all(0)), sum_(largest_) {}

    HWY_INLINE void add(const Single& one, const Single& other) {
      largest_ = largest_.max(one.abs().max(other.abs()));
      sum_ = sum_ + (one.abs() + other.abs());
    }

    // Unlike a maximum, a sum keeps a NaN.
    [[nodiscard]] HWY_INLINE Residuals result() const { return {lanes_of(largest_ + sum_ * 0.0F), lanes_of(sum_)}; }

   private:
    Single largest_;
    Single sum_;
  };

  HWY_INLINE Evaluation(const Tables& tables, Voltages& voltages, EquationLanes& equations, LinearLanes& linear,
                        std::vector<Excess>& found)
      : tables_(tables),
        equations_(equations),
        found_(found),
        equation_order_(tables.evaluation.equations.data()),
        neighbour_starts_(tables.evaluation.neighbours.starts.data()),
        neighbours_(tables.evaluation.neighbours.entries.data()),
        base_equations_(tables.equations.data()),
        mutuals_(tables.mutuals.data()),
        patch_(equations.patches.data()),
        steps_(linear.steps.data()),
        sides_(linear.halfway.data()),
        buses_(voltages.buses.data()),
        regulators_(voltages.regulators.data()),
        seats_(equations.seats.data()) {}

  HWY_INLINE static Phasor times(const Complex& y, const Phasor& v) {
    return {v.x * y.real() - v.y * y.imag(), v.y * y.real() + v.x * y.imag()};
  }

  HWY_INLINE static Phasor plus_product(const Phasor& sum, const Complex& y, const Phasor& v) {
    return {sum.x + v.x * y.real() - v.y * y.imag(), sum.y + v.y * y.real() + v.x * y.imag()};
  }

  /// V (1 + step of magnitude / base magnitude) exp(j step of angle). An error in the series is just part of the next
  /// residual.
  HWY_INLINE static Phasor moved(const Phasor& old, const Step& step, float inverse_magnitude) {
    const Single square = step.x * step.x;
    const Single cosine_less_one = ((square * (-1.0F / 720) + 1.0F / 24) * square - 0.5F) * square;
    const Single sine = (square * (1.0F / 120) - 1.0F / 6) * square * step.x + step.x;
    const Single growth = step.y * inverse_magnitude;
    const Phasor change{Real::widen(cosine_less_one * growth + cosine_less_one + growth),
                        Real::widen(sine * growth + sine)};
    return {old.x + old.x * change.x - old.y * change.y, old.y + old.x * change.y + old.y * change.x};
  }

  /// Moves the buses that arrive, and checks their voltages.
  template <bool FromBase>
  HWY_INLINE void seat_buses(std::ptrdiff_t first, std::ptrdiff_t end, const PerLane<float>& moving) {
    constexpr int foresight = 16;
    const Single factor = Single::load(moving.data());
    const EvaluationOrder::Seated* order = tables_.evaluation.arrivals.data();
    const Tables::Arrival* arrivals = tables_.arrivals.data();
    const std::ptrdiff_t last = tables_.bus_count - 1;
    for (std::ptrdiff_t index = first; index < end; ++index) {
      const auto [position, seat] = order[index];
      const Tables::Arrival& bus = arrivals[index];
      const std::ptrdiff_t later = std::min(index + foresight, last);
      Step::prefetch(steps_, order[later].position);
      Phasor::prefetch(buses_, later);
      const Phasor old =
          FromBase ? Phasor{Real::all(bus.voltage.real()), Real::all(bus.voltage.imag())} : Phasor::load(buses_, index);
      const Phasor voltage = moved(old, Step::load(steps_, position) * factor, bus.inverse_magnitude);
      voltage.store(buses_, index);
      voltage.store(seats_, seat);
      const Real squared = voltage.norm();
      if (squared.passes(Real::all(bus.high_squared)) || Real::all(bus.low_squared).passes(squared)) [[unlikely]] {
        list(found_, lanes_of(squared), bus.low_squared, bus.high_squared, center::VIOLATION_KIND_HIGH_VOLTAGE,
             position);
      }
    }
  }

  HWY_INLINE void check_lines(int stage) {
    for (const Tables::CalmLine& line : tables_.calm_lines[stage]) {
      const Phasor across =
          Phasor::load(seats_, line.to_seat) - Phasor::load(seats_, line.from_seat) * Real::all(line.ratio);
      if (across.norm().passes(Real::all(line.most_squared))) [[unlikely]] {
        check_flows(tables_.loaded_line(line.line));
      }
    }
    for (const Tables::LoadedLine& line : tables_.loaded_lines[stage]) {
      check_flows(line);
    }
  }

  HWY_INLINE void check_flows(const Tables::LoadedLine& line) {
    const Phasor from = Phasor::load(seats_, line.from_seat);
    const Phasor to = Phasor::load(seats_, line.to_seat);
    const Real at_from = plus_product(times(line.y_ff, from), line.y_ft, to).norm() * from.norm();
    const Real flow = at_from.max(plus_product(times(line.y_tf, from), line.y_tt, to).norm() * to.norm());
    if (flow.passes(Real::all(line.threshold_squared))) [[unlikely]] {
      list(found_, lanes_of(flow), 0, line.threshold_squared, center::VIOLATION_KIND_FLOW, line.line);
    }
  }

  /// What leaves a node through its lines, shunt and load, less its scheduled generation: V conj(I) + load.
  [[nodiscard]] HWY_INLINE Phasor power_at(std::ptrdiff_t index, const Phasor& voltage) const {
    const Tables::Equation& equation = base_equations_[index];
    Phasor current = times(equation.admittance, voltage);
    for (std::ptrdiff_t entry = neighbour_starts_[index], end = neighbour_starts_[index + 1]; entry < end; ++entry) {
      current = plus_product(current, mutuals_[entry], Phasor::load(seats_, neighbours_[entry]));
    }
    return {voltage.x * current.x + equation.load.real() + voltage.y * current.y,
            voltage.y * current.x + equation.load.imag() - voltage.x * current.y};
  }

  /// Takes the lost lines and units out of an equation's residual, if it has any.
  HWY_INLINE Phasor patched(std::ptrdiff_t index, const Phasor& voltage, Phasor residual) {
    if (index != patch_->equation) [[likely]] {
      return residual;
    }
    const Patch& patch = *patch_++;
    for (const Patch::End& end : patch.ends) {
      const Phasor current = plus_product(times(end.by_near, voltage), end.by_far, Phasor::load(seats_, end.far_seat));
      const Phasor power{voltage.dot(current), voltage.y * current.x - voltage.x * current.y};
      residual = residual - power * Real::load(end.open.data());
    }
    const Phasor lost{Real::load(patch.lost_p.data()), Real::load(patch.lost_q.data())};
    return (residual + lost) * (Real::all(1) - Real::load(patch.dark.data()));
  }

  template <bool Stations>
  HWY_INLINE void balance(std::ptrdiff_t first, std::ptrdiff_t end) {
    for (std::ptrdiff_t index = first; index < end; ++index) {
      const auto [position, seat] = equation_order_[index];
      Step::prefetch(sides_, position);
      const Phasor voltage = Phasor::load(seats_, seat);
      Phasor residual = power_at(index, voltage);
      if constexpr (Stations) {
        residual.x = residual.x - share_of_slack(static_cast<int>(index));
      }
      residual = patched(index, voltage, residual);
      if (Stations && tables_.plant_at[position] >= 0) {
        residual.y = regulate(tables_.plant_at[position], voltage, residual.y);
      }
      const Step side{-Single::narrow(residual.x), -Single::narrow(residual.y)};
      worst_.add(side.x, side.y);
      side.store(sides_, position);
    }
  }

  [[nodiscard]] HWY_INLINE Real share_of_slack(int index) const {
    Real sum = Real::all(0);
    for (const Tables::Share& share : tables_.shares[index]) {
      const Real wanted = Real::load(equations_.slacks.data()) * share.weight;
      sum = sum + wanted.max(Real::all(share.lowest)).min(Real::all(share.highest));
    }
    return sum;
  }

  HWY_INLINE void find_tie_flows(double* flows) {
    for (int tie = 0; tie < tables_.tie_count(); ++tie) {
      const Phasor voltage = Phasor::load(seats_, tie);
      patched(tables_.bus_count + tie, voltage, power_at(tables_.bus_count + tie, voltage)).store(flows, tie);
    }
  }

  /// Gives the residual of the plant's second equation.
  HWY_INLINE Real regulate(int plant, const Phasor& voltage, const Real& generation) {
    const Tables::Regulator& regulator = tables_.regulators[plant];
    const Real q = generation - regulator.base_q;
    const Real v = (voltage.norm().sqrt() - regulator.set_point) * regulator.stiffness;
    const bool holding = regulator.mode == Mode::holding;
    const Phasor both = holding ? Phasor{v, q} : Phasor{q, v};
    both.store(regulators_, plant);
    const Real counts = Real::load(equations_.in_base_mode.data() + plant * Width);
    const Real allowed = both.y.max(Real::all(tables_.lowest[plant])).min(Real::all(tables_.highest[plant]));
    worst_.add(Single::narrow(both.x * counts), Single::narrow((both.y - allowed) * counts));
    return both.x * counts * (holding ? 1 / regulator.stiffness : 1);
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
  const EquationLanes& equations_;
  std::vector<Excess>& found_;
  // A vector store may alias anything, so pointers that stayed in the tables would be loaded again after each.
  const EvaluationOrder::Seated* equation_order_;
  const int* neighbour_starts_;
  const int* neighbours_;
  const Tables::Equation* base_equations_;
  const Complex* mutuals_;
  const Patch* patch_;
  const float* steps_;
  float* sides_;
  double* buses_;
  double* regulators_;
  double* seats_;
  Worst worst_;
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
