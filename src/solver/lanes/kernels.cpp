#include "solver/lanes/kernels.hpp"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/lanes/kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "solver/lanes/pack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

template <int Width>
struct Loops {
  using Real = Pack<double, Width>;
  using Single = Pack<float, Width>;
  using Phasor = Twin<double, Width>;
  using Step = Twin<float, Width>;

  HWY_INLINE static Phasor times(const Complex& y, const Phasor& v) {
    return {v.x * y.real() - v.y * y.imag(), v.y * y.real() + v.x * y.imag()};
  }

  HWY_INLINE static Phasor plus_product(const Phasor& sum, const Complex& y, const Phasor& v) {
    return {sum.x + v.x * y.real() - v.y * y.imag(), sum.y + v.y * y.real() + v.x * y.imag()};
  }

  HWY_INLINE static Step less_row(Step rest, std::span<const Tables::Coupling> row, const float* steps) {
    for (const Tables::Coupling& entry : row) {
      const Step known = Step::load(steps, entry.column);
      rest = {rest.x - known.x * entry.p_by_angle - known.y * entry.p_by_magnitude,
              rest.y - known.x * entry.q_by_angle - known.y * entry.q_by_magnitude};
    }
    return rest;
  }

  template <typename Value>
  HWY_INLINE static PerLane<Value> lanes_of(const Pack<Value, Width>& pack) {
    PerLane<Value> values{};
    pack.store(values.data());
    return values;
  }

  /// F = V conj(Y V) + load - scheduled generation, before any slack.
  HWY_INLINE static Phasor balance(const Tables& tables, const double* voltages, int node, const Phasor& voltage) {
    const Tables::Equation& equation = tables.equations[node];
    Phasor current = times(equation.self_admittance, voltage);
    for (const Tables::Admittance& entry : tables.admittances[node]) {
      current = plus_product(current, entry.value, Phasor::load(voltages, entry.column));
    }
    return {Real::all(equation.fixed.real()) + voltage.x * current.x + voltage.y * current.y,
            Real::all(equation.fixed.imag()) + voltage.y * current.x - voltage.x * current.y};
  }

  HWY_INLINE static Phasor patched(const StateLanes& state, int node, const Phasor& power) {
    if (state.patch_of[node] < 0) [[likely]] {
      return power;
    }
    const double* patch = state.patches.data() + state.patch_of[node] * 3 * Width;
    return (power + Phasor::load(patch, 0)) * Real::load(patch + 2 * Width);
  }

  static PerLane<double> evaluate(const Tables& tables, StateLanes& state, LinearLanes& linear) {
    const double* voltages = state.voltages.data();
    const Tables::Share* share = tables.shares.data();
    Real worst = Real::all(0);
    Real poison = Real::all(0);  // Unlike a maximum, a sum keeps a NaN.
    for (int bus = 0; bus < tables.bus_count; ++bus) {
      const Tables::Equation& equation = tables.equations[bus];
      const Phasor voltage = Phasor::load(voltages, bus);
      Phasor residual = balance(tables, voltages, bus, voltage);
      for (const Tables::Share* end = share + equation.share_count; share != end; ++share) {
        const Real wanted = Real::load(state.slacks.data()) * share->weight;
        residual.x = residual.x - wanted.max(Real::all(share->lowest)).min(Real::all(share->highest));
      }
      residual = patched(state, bus, residual);
      poison = poison + residual.x + residual.y;

      if (const int plant = equation.plant; plant >= 0) {
        const Tables::Regulator& regulator = tables.regulators[plant];
        const Real q = residual.y - regulator.base_q;
        const Real v = (voltage.norm().sqrt() - regulator.set_point) * regulator.stiffness;
        const bool holding = regulator.mode == Mode::holding;
        const Phasor both = holding ? Phasor{v, q} : Phasor{q, v};
        const Real counts = Real::load(state.in_base_mode.data() + plant * Width);
        const Real beyond = (both.y - tables.highest[plant]).max(Real::all(tables.lowest[plant]) - both.y);
        both.store(state.regulators.data(), plant);
        worst = worst.max(both.x.abs().max(beyond) * counts).max(residual.x.abs());
        residual.y = both.x * counts * (holding ? 1 / regulator.stiffness : 1);
      } else {
        worst = worst.max(residual.x.abs().max(residual.y.abs()));
      }
      Phasor{-residual.x, -residual.y}.store(linear.sides.data(), bus);
    }
    for (int node = tables.bus_count; node < tables.node_count; ++node) {
      const Phasor flow = patched(state, node, balance(tables, voltages, node, Phasor::load(voltages, node)));
      flow.store(state.flows.data(), node - tables.bus_count);
      poison = poison + flow.x + flow.y;
    }
    return lanes_of(worst + poison * 0.0);
  }

  static void forward(const Tables& tables, LinearLanes& linear) {
    const float* sides = linear.sides.data();
    float* steps = linear.steps.data();
    for (int bus = 0; bus < tables.bus_count; ++bus) {
      const Step rest = less_row(Step::load(sides, bus), tables.lower[bus], steps);
      const Tables::Coupling& inverse = tables.pivots[bus].inverse;
      Step{rest.x * inverse.p_by_angle + rest.y * inverse.p_by_magnitude,
           rest.x * inverse.q_by_angle + rest.y * inverse.q_by_magnitude}
          .store(steps, bus);
    }
    for (int node = tables.bus_count; node < tables.node_count; ++node) {
      less_row(Step::load(sides, node), tables.lower[node], steps).store(steps, node);
    }
  }

  static void backward(const Tables& tables, LinearLanes& linear) {
    float* steps = linear.steps.data();
    const Single slack = Single::load(linear.slack_steps.data());
    for (int bus = tables.bus_count - 1; bus >= 0; --bus) {
      const Tables::Pivot& pivot = tables.pivots[bus];
      const Step start = Step::load(steps, bus) - Step{slack * pivot.slack_angle, slack * pivot.slack_magnitude};
      less_row(start, tables.upper[bus], steps).store(steps, bus);
    }
  }

  static PerLane<float> predict(const Tables& tables, const StateLanes* state, LinearLanes& linear) {
    Real worst = Real::all(0);
    for (int plant = 0; plant < std::ssize(tables.regulators); ++plant) {
      Single change = Single::all(0);
      for (const Tables::Sensitivity& entry : tables.outputs[plant]) {
        const Step step = Step::load(linear.steps.data(), entry.column);
        change = change + step.x * entry.by_angle + step.y * entry.by_magnitude;
      }
      float* output = linear.outputs.data() + plant * Width;
      change.store(output);
      if (state != nullptr) {
        const Real after = Real::load(output) + Real::load(state->regulators.data() + (2 * plant + 1) * Width);
        const Real beyond = (after - tables.highest[plant]).max(Real::all(tables.lowest[plant]) - after);
        worst = worst.max(beyond.max(Real::all(0)) * Real::load(state->in_base_mode.data() + plant * Width));
        after.store(output);
      }
    }
    PerLane<float> result{};
    worst.store(result.data());
    return result;
  }

  static PerLane<float> accelerate(const Tables& tables, LinearLanes& linear, History& history,
                                   const PerLane<float>& mixing, bool first) {
    float* steps = linear.steps.data();
    if (first) {
      std::copy_n(steps, tables.node_count * 2 * Width, history.proposed.data());
      std::copy_n(steps, tables.node_count * 2 * Width, history.taken.data());
      return {};
    }
    Single along = Single::all(0);
    Single size = Single::all(0);
    for (int node = 0; node < tables.node_count; ++node) {
      const Step step = Step::load(steps, node);
      const Step change = step - Step::load(history.proposed.data(), node);
      along = along + change.dot(step);
      size = size + change.norm();
    }
    const PerLane<float> alongs = lanes_of(along);
    const PerLane<float> sizes = lanes_of(size);
    PerLane<float> factors{};
    for (int lane = 0; lane < Width; ++lane) {
      constexpr float largest = 5;
      factors[lane] = sizes[lane] > 0 ? mixing[lane] * std::clamp(alongs[lane] / sizes[lane], -largest, largest) : 0;
    }
    const Single factor = Single::load(factors.data());
    for (int node = 0; node < tables.node_count; ++node) {
      const Step step = Step::load(steps, node);
      const Step moved = Step::load(history.taken.data(), node) + step - Step::load(history.proposed.data(), node);
      const Step taken = step - moved * factor;
      step.store(history.proposed.data(), node);
      taken.store(history.taken.data(), node);
      taken.store(steps, node);
    }
    return factors;
  }

  /// V *= (1 + step of magnitude / base magnitude) exp(j step of angle). An error in the series is just part of the
  /// next residual.
  static void advance(const Tables& tables, const LinearLanes& linear, const PerLane<double>& scales, bool from_base,
                      StateLanes& state) {
    const Real scale = Real::load(scales.data());
    for (int bus = 0; bus < tables.bus_count; ++bus) {
      const Tables::Voltage& base = tables.voltages[bus];
      const Phasor step = Phasor::load(linear.steps.data(), bus) * scale;
      const Real square = step.x * step.x;
      const Real cosine = (((square * (1.0 / 40320) - 1.0 / 720) * square + 1.0 / 24) * square - 0.5) * square + 1.0;
      const Real sine = (((square * (-1.0 / 5040) + 1.0 / 120) * square - 1.0 / 6) * square + 1.0) * step.x;
      const Phasor turn = Phasor{cosine, sine} * (step.y * base.inverse_magnitude + 1.0);
      const Phasor old = from_base ? Phasor{Real::all(base.base.real()), Real::all(base.base.imag())}
                                   : Phasor::load(state.voltages.data(), bus);
      Phasor{old.x * turn.x - old.y * turn.y, old.x * turn.y + old.y * turn.x}.store(state.voltages.data(), bus);
    }
  }

  static void list_lanes(const PerLane<double>& values, double low, double high, center::ViolationKind kind_above,
                         int index, std::vector<Excess>& found) {
    for (int lane = 0; lane < Width; ++lane) {
      if (values[lane] > high || values[lane] < low) {
        found.push_back(
            {lane, values[lane] > high ? kind_above : center::VIOLATION_KIND_LOW_VOLTAGE, index, values[lane]});
      }
    }
  }

  static PerLane<double> scan(const Tables& tables, const StateLanes& state, std::vector<Excess>& found) {
    const double* voltages = state.voltages.data();
    auto line = tables.rated_lines.begin();
    Real lowest = Real::all(1);
    for (int bus = 0; bus < tables.bus_count; ++bus) {
      const Real squared = Phasor::load(voltages, bus).norm();
      const Tables::Band& band = tables.bands[bus];
      const double inverse = tables.voltages[bus].inverse_magnitude;
      lowest = lowest.min(squared * (inverse * inverse));
      if (squared.passes(Real::all(band.high_squared)) || Real::all(band.low_squared).passes(squared)) [[unlikely]] {
        list_lanes(lanes_of(squared), band.low_squared, band.high_squared, center::VIOLATION_KIND_HIGH_VOLTAGE, bus,
                   found);
      }
      for (; line != tables.rated_lines.end() && std::min(line->from, line->to) == bus; ++line) {
        const Phasor from = Phasor::load(voltages, line->from);
        const Phasor to = Phasor::load(voltages, line->to);
        const Real at_from = plus_product(times(line->y_ff, from), line->y_ft, to).norm() * from.norm();
        const Real flow = at_from.max(plus_product(times(line->y_tf, from), line->y_tt, to).norm() * to.norm());
        if (flow.passes(Real::all(line->threshold_squared))) [[unlikely]] {
          list_lanes(lanes_of(flow), 0, line->threshold_squared, center::VIOLATION_KIND_FLOW, line->line, found);
        }
      }
    }
    return lanes_of(lowest);
  }

  static constexpr Kernels table(decltype(Kernels::superpose) superpose) {
    return {evaluate, forward, backward, predict, accelerate, advance, scan, superpose};
  }
};

void superpose(const Tables& tables, const float* start, std::span<const float* const> columns,
               std::span<const float> weights, float margin, float* outputs, std::vector<int>& outside) {
  using Run = Pack<float, most_lanes>;
  for (int first = 0; first < std::ssize(tables.lowest); first += most_lanes) {
    Run sum = Run::load(start + first);
    for (std::size_t column = 0; column < columns.size(); ++column) {
      sum = sum + Run::load(columns[column] + first) * weights[column];
    }
    sum.store(outputs + first);
    const Run beyond = (sum - Run::load(&tables.highest[first])).max(Run::load(&tables.lowest[first]) - sum);
    if (beyond.passes(Run::all(margin))) {
      const PerLane<float> lanes = Loops<most_lanes>::lanes_of(beyond);
      for (int lane = 0; lane < most_lanes; ++lane) {
        if (lanes[lane] > margin) {
          outside.push_back(first + lane);
        }
      }
    }
  }
}

const Kernels* choose_kernels(int width) {
  static constexpr Kernels wide = Loops<most_lanes>::table(superpose);
  static constexpr Kernels narrow = Loops<fewest_lanes>::table(superpose);
  return width == most_lanes ? &wide : &narrow;
}

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tieline::solver {

HWY_EXPORT(choose_kernels);

const Kernels& kernels_for(int width) {
  return *HWY_DYNAMIC_DISPATCH(choose_kernels)(width);
}

}  // namespace tieline::solver
#endif
