#include "solver/batch/kernels.hpp"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/batch/kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "solver/batch/evaluation-inl.hpp"
#include "solver/batch/excesses-inl.hpp"
#include "solver/batch/outputs-inl.hpp"
#include "solver/batch/solves-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

template <int Width>
struct Loops {
  using Real = Pack<double, Width>;
  using Single = Pack<float, Width>;
  using Phasor = Twin<double, Width>;
  using Step = Twin<float, Width>;

  static void place(const Tables& tables, std::span<const int> ties, const double* boundary,
                    const PerLane<double>& turns, EquationLanes& equations) {
    const State& base = tables.base.state;
    for (int index = 0; index < std::ssize(ties); ++index) {
      const Node node = tables.bus_count + ties[index];
      const Phasor change = Phasor::load(boundary, index);
      const Real angle = change.x - Real::load(turns.data()) + base.va[node];
      (Phasor{angle.cos(), angle.sin()} * (change.y + base.vm[node])).store(equations.x_nodes.data(), ties[index]);
    }
    (Real::load(boundary + 2 * ties.size() * Width) + base.slack).store(equations.slacks.data());
  }

  static std::vector<Side> find_large_sides(const Tables& tables, const Voltages& voltages, const LinearLanes& linear,
                                            const PerLane<float>& least) {
    std::vector<Side> found;
    const Single bound = Single::load(least.data());
    for (int bus = 0; bus < tables.bus_count; ++bus) {
      Step side = Step::load(linear.halfway.data(), bus);
      if (const int plant = tables.plant_at[bus]; plant >= 0 && tables.regulators[plant].mode == Mode::holding) {
        side.y = Single::load(linear.outputs.row(plant)) -
                 Single::narrow(Real::load(voltages.regulators.row(plant) + Width));
      }
      if (side.x.abs().max(side.y.abs()).passes(bound)) {
        for (int part = 0; const Single& power : {side.x, side.y}) {
          const PerLane<float> values = lanes_of(power);
          for (unsigned lanes = power.abs().lanes_above(bound); lanes != 0; lanes &= lanes - 1) {
            found.push_back({bus, part, std::countr_zero(lanes), values[std::countr_zero(lanes)]});
          }
          ++part;
        }
      }
    }
    return found;
  }

  static std::vector<std::pair<int, int>> find_outputs_outside(const Voltages& voltages,
                                                               std::span<const OutputRange> ranges) {
    std::vector<std::pair<int, int>> found;
    for (int plant = 0; plant < std::ssize(ranges); ++plant) {
      const Real output = Real::load(voltages.regulators.row(plant) + Width);
      const Real beyond = (output - ranges[plant].highest).max(Real::all(ranges[plant].lowest) - output);
      for (unsigned lanes = beyond.lanes_above(Real::all(0)); lanes != 0; lanes &= lanes - 1) {
        found.emplace_back(plant, std::countr_zero(lanes));
      }
    }
    return found;
  }

  static void round_voltages(const Tables& tables, Voltages& voltages) {
    for (int bus = 0; voltages.origin == Origin::exact && bus < tables.bus_count; ++bus) {
      (Step::load(voltages.changes.data(), bus) + Step::load(voltages.rests.data(), bus))
          .store(voltages.changes.data(), bus);
    }
    voltages.origin = Origin::rounded;
  }

  template <int Rows>
  HWY_INLINE static void multiply_rows(const float* matrix, const LaneArray<float, 1>& factors, float* products) {
    const std::ptrdiff_t columns = factors.rows();
    Single sums[Rows];
#pragma GCC unroll 8
    for (Single& sum : sums) {
      sum = Single::all(0);
    }
    const float* factor = factors.data();
    for (std::ptrdiff_t column = 0; column < columns; ++column, factor += Width) {
      const Single known = Single::load(factor);
#pragma GCC unroll 8
      for (int row = 0; row < Rows; ++row) {
        sums[row] = sums[row] + known * matrix[row * columns + column];
      }
    }
#pragma GCC unroll 8
    for (int row = 0; row < Rows; ++row) {
      sums[row].store(products + row * Width);
    }
  }

  static void multiply(std::span<const float> matrix, const LaneArray<float, 1>& factors,
                       LaneArray<float, 1>& products) {
    constexpr int together = Single::is_one_vector ? 8 : 4;
    const std::ptrdiff_t columns = factors.rows();
    int row = 0;
    for (; row + together <= products.rows(); row += together) {
      multiply_rows<together>(matrix.data() + row * columns, factors, products.data() + row * Width);
    }
    for (; row < products.rows(); ++row) {
      multiply_rows<1>(matrix.data() + row * columns, factors, products.data() + row * Width);
    }
  }

  static void predict(const Tables& tables, const Voltages* from, LinearLanes& linear) {
    const float* steps = linear.steps.data();
    for (int plant = 0; plant < std::ssize(tables.regulators); ++plant) {
      const Tables::Sensitivity* last = &tables.outputs.entries.back();
      Single change = Single::all(0);
      for (const Tables::Sensitivity& entry : tables.outputs[plant]) {
        constexpr int ahead = 16;
        Step::prefetch(steps, (last - &entry < ahead ? *last : (&entry)[ahead]).position);
        const Step step = Step::load(steps, entry.position);
        change = change + step.x * entry.by_angle + step.y * entry.by_magnitude;
      }
      if (from != nullptr) {
        change = change + Single::narrow(Real::load(from->regulators.data() + (2 * plant + 1) * Width));
      }
      change.store(linear.outputs.data() + plant * Width);
    }
  }

  static PerLane<float> largest_steps(const Tables& tables, const LinearLanes& linear) {
    Single most = Single::all(0);
    for (int bus = 0; bus < tables.bus_count; ++bus) {
      const Step step = Step::load(linear.steps.data(), bus);
      most = most.max(step.x.abs().max(step.y.abs()));
    }
    return lanes_of(most);
  }

  static std::vector<std::pair<int, unsigned>> find_falls(const Tables& tables, const LinearLanes& linear,
                                                          float lowest) {
    std::vector<std::pair<int, unsigned>> found;
    for (int bus = 0; bus < tables.bus_count; ++bus) {
      if (const unsigned lanes = Single::all(lowest).lanes_above(Single::load(linear.steps.row(bus) + Width))) {
        found.emplace_back(bus, lanes);
      }
    }
    return found;
  }

  static PerLane<float> overreach(const Tables& tables, const EquationLanes& equations, const LinearLanes& linear) {
    Single worst = Single::all(0);
    for (int plant = 0; plant < std::ssize(tables.regulators); ++plant) {
      const Single output = Single::load(linear.outputs.data() + plant * Width);
      const Single beyond = (output - tables.highest[plant]).max(Single::all(tables.lowest[plant]) - output);
      worst = worst.max(beyond.max(Single::all(0)) * Single::load(equations.in_base_mode.data() + plant * Width));
    }
    return lanes_of(worst);
  }

  static StepSizes measure(const Tables& tables, const StepTerms& terms, const LinearLanes& linear) {
    const float* steps = linear.steps.data();
    Single pending = Single::all(0);
    Single at_bus = pending;
    Single at_line = pending;
    Single flow = pending;
    Step most{pending, pending};
    for (int node = 0, end = tables.node_count; node < end; ++node) {
      const Step step = Step::load(steps, node);
      pending = pending + step.y * step.y * terms.by_magnitude[node].pending;
      at_bus = at_bus.max(step.y * step.y * terms.by_magnitude[node].largest);
      most = {most.x.max(step.x.abs()), most.y.max(step.y.abs())};
    }
    for (const StepTerms::Line& line : terms.lines) {
      const Step from = Step::load(steps, line.from);
      const Step to = Step::load(steps, line.to);
      const Single square = Step{from.x - to.x, from.y * line.from_inverse_vm - to.y * line.to_inverse_vm}.norm();
      pending = pending + square * line.weights.pending;
      at_line = at_line.max(square * line.weights.largest);
      flow = flow.max(square * line.limited_squared);
    }
    return {{lanes_of(at_bus + at_line), lanes_of(pending)}, lanes_of(flow), lanes_of(most.x), lanes_of(most.y)};
  }

  static void sketch(const LaneArray<float, 2>& whole, LaneArray<float, 2>& sums) {
    const float* steps = whole.data();
    float* into = sums.data();
    const int size = sums.rows();
    const int rows = whole.rows();
    std::copy_n(steps, size * 2 * Width, into);
    for (int first = size; first < rows; first += size) {
      for (int row = 0, end = std::min(size, rows - first); row < end; ++row) {
        const auto place = static_cast<std::uint32_t>(first + row);
        const auto sign = std::bit_cast<float>((place * place * 0x9E3779B9 & 0x80000000) | 0x3F800000);
        (Step::load(into, row) + Step::load(steps, first + row) * Single::all(sign)).store(into, row);
      }
    }
  }

  static void mix(const Single& factor, bool has_added, LinearLanes& linear, History& history) {
    float* steps = linear.steps.data();
    float* added = history.added.data();
    for (int node = 0, end = linear.steps.rows(); node < end; ++node) {
      const Step step = Step::load(steps, node);
      const Step more = (has_added ? step + Step::load(added, node) : step) * -factor;
      more.store(added, node);
      (step + more).store(steps, node);
    }
    for (int row = 0, end = history.next.rows(); row < end; ++row) {
      const Step step = Step::load(history.next.data(), row);
      const Step moved = Step::load(history.taken.data(), row) + step - Step::load(history.proposed.data(), row);
      (step - moved * factor).store(history.taken.data(), row);
    }
    std::swap(history.next, history.proposed);
  }

  static PerLane<float> accelerate(LinearLanes& linear, History& history) {
    if (std::exchange(history.is_empty, false)) {
      sketch(linear.steps, history.proposed);
      sketch(history.proposed, history.taken);
      return {};
    }
    sketch(linear.steps, history.next);
    const float* steps = history.next.data();
    const int rows = history.next.rows();
    Single along = Single::all(0);
    Single size = along;
    Single stride = along;
    Single relief = along;
    for (int node = 0; node < rows; ++node) {
      const Step step = Step::load(steps, node);
      const Step change = step - Step::load(history.proposed.data(), node);
      along = along + change.dot(step);
      size = size + change.norm();
      const Step taken = Step::load(history.taken.data(), node);
      stride = stride + taken.norm();
      relief = relief - change.dot(taken);
    }
    const PerLane<float> alongs = lanes_of(along);
    const PerLane<float> sizes = lanes_of(size);
    const PerLane<float> strides = lanes_of(stride);
    const PerLane<float> reliefs = lanes_of(relief);
    PerLane<float> factors{};
    PerLane<float> weaknesses{};
    for (int lane = 0; lane < Width; ++lane) {
      constexpr float largest = 5;
      factors[lane] = sizes[lane] > 0 ? std::clamp(alongs[lane] / sizes[lane], -largest, largest) : 0;
      constexpr float least_stride = 5e-5F;  // Far above the rounding of the X-nodes.
      weaknesses[lane] = strides[lane] > least_stride * least_stride
                             ? std::copysign(std::sqrt(strides[lane] / sizes[lane]), reliefs[lane])
                             : 0;
    }
    mix(Single::load(factors.data()), std::exchange(history.has_added, true), linear, history);
    return weaknesses;
  }

  static constexpr Kernels table() {
    return {Evaluation<Width>::run,
            ExcessFinder<Width>::run,
            find_outputs_outside,
            place,
            find_large_sides,
            round_voltages,
            multiply,
            Solves<Width>::forward,
            Solves<Width>::tie_gains,
            Solves<Width>::weigh,
            measure,
            Solves<Width>::spread,
            Solves<Width>::backward,
            predict,
            largest_steps,
            find_falls,
            overreach,
            accelerate,
            Outputs::superpose,
            Outputs::find_past_limits};
  }
};

const Kernels* choose_kernels(int width) {
  static constexpr Kernels wide = Loops<most_lanes>::table();
  static constexpr Kernels narrow = Loops<fewest_lanes>::table();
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
