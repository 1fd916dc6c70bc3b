// One iteration over a whole area; see Kernels::sweep. Highway includes this file once for each instruction set.

#if defined(TIELINE_SOLVER_LANES_SWEEP_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_SWEEP_INL_HPP
#undef TIELINE_SOLVER_LANES_SWEEP_INL_HPP
#else
#define TIELINE_SOLVER_LANES_SWEEP_INL_HPP
#endif

#include <algorithm>
#include <ranges>

#include "solver/lanes/kernels.hpp"
#include "solver/lanes/pack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

template <typename Value, int Width>
HWY_INLINE PerLane<Value> lanes_of(const Pack<Value, Width>& pack) {
  PerLane<Value> values{};
  pack.store(values.data());
  return values;
}

/// The triangular solves, one bus at a time.
template <int Width>
struct Solves {
  using Single = Pack<float, Width>;
  using Step = Twin<float, Width>;

  HWY_INLINE static Step less(const Step& rest, const Tables::SingleBlock& block, const Step& known) {
    return {rest.x - known.x * block.p_by_angle - known.y * block.p_by_magnitude,
            rest.y - known.x * block.q_by_angle - known.y * block.q_by_magnitude};
  }

  static void stack_border(const Tables& tables, LinearLanes& linear) {
    std::copy_n(&linear.halfway(tables.bus_count, 0, 0), tables.tie_count() * 2 * Width, linear.stacked_steps.data());
  }

  HWY_INLINE static Step backward(const Tables& tables, int bus, const float* halfway, const Single& slack,
                                  float* stack) {
    const Tables::Vertex& vertex = tables.vertices[bus];
    Step by_angles = Step::load(halfway, bus);
    Step by_magnitudes{slack * vertex.slack_angle, slack * vertex.slack_magnitude};
    // The nearest ancestor was stored last, so it is read last. Two sums halve the wait for each term.
    for (const Tables::Coupling& coupling : tables.couplings[bus] | std::views::reverse) {
      const Step known = Step::load(stack, coupling.level);
      const Tables::SingleBlock& block = coupling.upper;
      by_angles = {by_angles.x - known.x * block.p_by_angle, by_angles.y - known.x * block.q_by_angle};
      by_magnitudes = {by_magnitudes.x + known.y * block.p_by_magnitude,
                       by_magnitudes.y + known.y * block.q_by_magnitude};
    }
    const Step step = by_angles - by_magnitudes;
    step.store(stack, vertex.level);
    return step;
  }

  /// `side` is the bus's own. What its descendants have left for it is on the stack.
  HWY_INLINE static Step forward(const Tables& tables, int bus, Step side, float* stack) {
    const Tables::Vertex& vertex = tables.vertices[bus];
    const Tables::SingleBlock& inverse = vertex.inverse_pivot;
    side = side + Step::load(stack, vertex.level);
    Step{Single::all(0), Single::all(0)}.store(stack, vertex.level);
    const Step solved{side.x * inverse.p_by_angle + side.y * inverse.p_by_magnitude,
                      side.x * inverse.q_by_angle + side.y * inverse.q_by_magnitude};
    for (const Tables::Coupling& coupling : tables.couplings[bus]) {
      less(Step::load(stack, coupling.level), coupling.lower, solved).store(stack, coupling.level);
    }
    return solved;
  }
};

template <int Width>
class Sweep {
  using Real = Pack<double, Width>;
  using Single = Pack<float, Width>;
  using Phasor = Twin<double, Width>;
  using Step = Twin<float, Width>;

 public:
  static PerLane<double> run(const Tables& tables, const PerLane<float>& moving, bool from_base, Voltages& voltages,
                             EquationLanes& equations, LinearLanes& linear, std::vector<Excess>& found) {
    Sweep sweep(tables, voltages, equations, linear, found);
    Solves<Width>::stack_border(tables, linear);
    for (int tie = 0; tie < tables.tie_count(); ++tie) {
      times(tables.vertices[tables.bus_count + tie].shunt, Phasor::load(sweep.voltages_, tie))
          .store(sweep.currents_, tie);
    }
    for (int bus = tables.bus_count - 1; bus >= 0; --bus) {
      const Step step =
          Solves<Width>::backward(tables, bus, sweep.halfway_, Single::load(linear.slack_steps.data()), sweep.steps_);
      sweep.add_currents(bus, sweep.move(bus, step * Single::load(moving.data()), from_base));
      const int next_parent = bus == 0 ? -1 : tables.vertices[bus - 1].parent;
      for (int done = bus; done != next_parent; done = tables.vertices[done].parent) {
        sweep.balance(done);
      }
    }
    return lanes_of(Real::widen(sweep.worst_ + sweep.poison_ * 0.0F));
  }

 private:
  Sweep(const Tables& tables, Voltages& voltages, EquationLanes& equations, LinearLanes& linear,
        std::vector<Excess>& found)
      : tables_(tables),
        equations_(equations),
        found_(found),
        breaker_(equations.breakers.data()),
        buses_(voltages.buses.data()),
        regulators_(voltages.regulators.data()),
        voltages_(equations.stacked_voltages.data()),
        currents_(equations.stacked_currents.data()),
        halfway_(linear.halfway.data()),
        steps_(linear.stacked_steps.data()),
        sides_(linear.stacked_sides.data()) {}

  HWY_INLINE static Phasor times(const Complex& y, const Phasor& v) {
    return {v.x * y.real() - v.y * y.imag(), v.y * y.real() + v.x * y.imag()};
  }

  HWY_INLINE static Phasor plus_product(const Phasor& sum, const Complex& y, const Phasor& v) {
    return {sum.x + v.x * y.real() - v.y * y.imag(), sum.y + v.y * y.real() + v.x * y.imag()};
  }

  /// V *= (1 + step of magnitude / base magnitude) exp(j step of angle). An error in the series is just part of the
  /// next residual.
  HWY_INLINE Phasor move(int bus, const Step& step, bool from_base) {
    const Tables::Vertex& vertex = tables_.vertices[bus];
    const Single square = step.x * step.x;
    const Single cosine_less_one = ((square * (-1.0F / 720) + 1.0F / 24) * square - 0.5F) * square;
    const Single sine = (square * (1.0F / 120) - 1.0F / 6) * square * step.x + step.x;
    const Single growth = step.y * vertex.inverse_magnitude;
    const Phasor change{Real::widen(cosine_less_one * growth + cosine_less_one + growth),
                        Real::widen(sine * growth + sine)};
    const Phasor old = from_base ? Phasor{Real::all(vertex.voltage.real()), Real::all(vertex.voltage.imag())}
                                 : Phasor::load(buses_, bus);
    const Phasor voltage{old.x + old.x * change.x - old.y * change.y, old.y + old.x * change.y + old.y * change.x};
    voltage.store(buses_, bus);
    return voltage;
  }

  HWY_INLINE void add_currents(int bus, const Phasor& voltage) {
    const Tables::Vertex& vertex = tables_.vertices[bus];
    const Real squared = voltage.norm();
    voltage.store(voltages_, vertex.level);
    if ((squared - vertex.high_squared).max(Real::all(vertex.low_squared) - squared).passes(Real::all(0)))
        [[unlikely]] {
      list(lanes_of(squared), vertex.low_squared, vertex.high_squared, center::VIOLATION_KIND_HIGH_VOLTAGE, bus,
           found_);
    }
    Phasor current = times(vertex.shunt, voltage);
    for (int index = tables_.links.starts[bus + 1] - 1; index >= tables_.links.starts[bus]; --index) {
      const Tables::Link& link = tables_.links.entries[index];
      const Phasor across = Phasor::load(voltages_, link.level) - voltage;
      if (across.norm().passes(Real::all(link.calm_squared)) || index == breaker_->link) [[unlikely]] {
        current = current + look_closely(index, vertex.level);
      }
      const Phasor series = times(link.mutual, across);
      current = current + series;
      (Phasor::load(currents_, link.level) - series).store(currents_, link.level);
    }
    current.store(currents_, vertex.level);
  }

  /// Checks a line's true flows. Adds what its Link misses to the far end's current, and gives that for the near end.
  HWY_INLINE Phasor look_closely(int index, int near_level) {
    const Tables::Link& link = tables_.links.entries[index];
    const Tables::LinkDetail& detail = tables_.link_details[index];
    const Phasor near = Phasor::load(voltages_, near_level);
    const Phasor far = Phasor::load(voltages_, link.level);
    Phasor at_near = plus_product(times(detail.near_by_near, near), link.mutual, far);
    Phasor at_far = plus_product(times(detail.far_by_near, near), detail.far_by_far, far);
    Phasor missed{Real::all(0), Real::all(0)};
    if (detail.far_by_near != link.mutual) {
      const Phasor skew = times(detail.far_by_near - link.mutual, near - far);
      (Phasor::load(currents_, link.level) + skew).store(currents_, link.level);
    }
    if (index == breaker_->link) {
      const Real closed = Real::load((breaker_++)->closed.data());
      missed = at_near * (closed - 1.0);
      (Phasor::load(currents_, link.level) + at_far * (closed - 1.0)).store(currents_, link.level);
      at_near = at_near * closed;
      at_far = at_far * closed;
    }
    const Real near_flow = at_near.norm() * near.norm();
    const Real flow = link.level < tables_.tie_count() ? near_flow : near_flow.max(at_far.norm() * far.norm());
    if (flow.passes(Real::all(detail.threshold_squared))) {
      list(lanes_of(flow), 0, detail.threshold_squared, center::VIOLATION_KIND_FLOW, detail.line, found_);
    }
    return missed;
  }

  /// F = V conj(I) + load - generation, once every line at the bus has been seen.
  HWY_INLINE void balance(int bus) {
    const Tables::Vertex& vertex = tables_.vertices[bus];
    const Phasor voltage = Phasor::load(voltages_, vertex.level);
    const Phasor current = Phasor::load(currents_, vertex.level);
    Phasor residual{voltage.x * current.x + vertex.fixed.real() + voltage.y * current.y,
                    voltage.y * current.x + vertex.fixed.imag() - voltage.x * current.y};
    for (const Tables::Share& share : tables_.shares[bus]) {
      const Real wanted = Real::load(equations_.slacks.data()) * share.weight;
      residual.x = residual.x - wanted.max(Real::all(share.lowest)).min(Real::all(share.highest));
    }
    if (equations_.patch_of[bus] >= 0) [[unlikely]] {
      const double* patch = equations_.patches.data() + equations_.patch_of[bus] * 3 * Width;
      residual = (residual + Phasor::load(patch, 0)) * Real::load(patch + 2 * Width);
    }
    if (vertex.plant >= 0) {
      residual.y = regulate(vertex.plant, voltage, residual.y);
    }
    const Step side{-Single::narrow(residual.x), -Single::narrow(residual.y)};
    poison_ = poison_ + (side.x + side.y);
    worst_ = worst_.max(side.x.abs().max(side.y.abs()));
    Solves<Width>::forward(tables_, bus, side, sides_).store(halfway_, bus);
  }

  /// Gives the residual of the plant's second equation.
  HWY_INLINE Real regulate(int plant, const Phasor& voltage, const Real& generation) {
    const Tables::Regulator& regulator = tables_.regulators[plant];
    const Real q = generation - regulator.base_q;
    const Real v = (voltage.norm().sqrt() - regulator.set_point) * regulator.stiffness;
    const bool holding = regulator.mode == Mode::holding;
    const Phasor both = holding ? Phasor{v, q} : Phasor{q, v};
    const Real counts = Real::load(equations_.in_base_mode.data() + plant * Width);
    const Real beyond = (both.y - tables_.highest[plant]).max(Real::all(tables_.lowest[plant]) - both.y);
    both.store(regulators_, plant);
    poison_ = poison_ + Single::narrow(both.y);
    worst_ = worst_.max(Single::narrow(both.x.abs().max(beyond) * counts));
    return both.x * counts * (holding ? 1 / regulator.stiffness : 1);
  }

  HWY_NOINLINE static void list(const PerLane<double>& values, double low, double high,
                                center::ViolationKind kind_above, int index, std::vector<Excess>& found) {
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
  const EquationLanes::Breaker* breaker_;
  double* buses_;
  double* regulators_;
  double* voltages_;  ///< By level, as are the currents, steps and sides.
  double* currents_;
  float* halfway_;
  float* steps_;
  float* sides_;
  Single worst_ = Single::all(0);
  Single poison_ = Single::all(0);  ///< Unlike a maximum, a sum keeps a NaN.
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
