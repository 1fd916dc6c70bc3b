#include "solver/batch/kernels.hpp"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/batch/kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "solver/batch/draft-inl.hpp"
#include "solver/batch/evaluation-inl.hpp"
#include "solver/batch/exact-inl.hpp"
#include "solver/batch/solves-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

template <int Width>
struct Loops {
  using Real = Pack<double, Width>;
  using Single = Pack<float, Width>;
  using Phasor = Twin<double, Width>;
  using Step = Twin<float, Width>;

  static void place(const Tables& tables, std::span<const int> ties, const double* boundary, EquationLanes& equations) {
    const State& base = tables.base.state;
    for (int index = 0; index < std::ssize(ties); ++index) {
      const Node node = tables.bus_count + ties[index];
      const Phasor change = Phasor::load(boundary, index);
      const Real angle = change.x + base.va[node];
      (Phasor{angle.cos(), angle.sin()} * (change.y + base.vm[node])).store(equations.seats.data(), ties[index]);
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

  static void round_to_draft(const Tables& tables, Voltages& voltages) {
    for (int bus = 0; bus < tables.bus_count; ++bus) {
      (Step::load(voltages.drafts.data(), bus) + Step::load(voltages.rests.data(), bus))
          .store(voltages.drafts.data(), bus);
    }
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
      Single change = Single::all(0);
      for (const Tables::Sensitivity& entry : tables.outputs[plant]) {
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

  static PerLane<float> overreach(const Tables& tables, const EquationLanes& equations, const LinearLanes& linear) {
    Single worst = Single::all(0);
    for (int plant = 0; plant < std::ssize(tables.regulators); ++plant) {
      const Single output = Single::load(linear.outputs.data() + plant * Width);
      const Single beyond = (output - tables.highest[plant]).max(Single::all(tables.lowest[plant]) - output);
      worst = worst.max(beyond.max(Single::all(0)) * Single::load(equations.in_base_mode.data() + plant * Width));
    }
    return lanes_of(worst);
  }

  static PerLane<float> accelerate(const Tables& tables, LinearLanes& linear, History& history, bool first,
                                   float least_mixed) {
    float* steps = linear.steps.data();
    const int rows = tables.node_count + 1;
    if (first) {
      std::copy_n(steps, rows * 2 * Width, history.proposed.data());
      std::copy_n(steps, rows * 2 * Width, history.taken.data());
      return {};
    }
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
      factors[lane] = sizes[lane] > 0 && strides[lane] > least_mixed * least_mixed
                          ? std::clamp(alongs[lane] / sizes[lane], -largest, largest)
                          : 0;
      constexpr float least_stride = 5e-5F;  // Far above the rounding of the X-nodes.
      weaknesses[lane] = strides[lane] > least_stride * least_stride
                             ? std::copysign(std::sqrt(strides[lane] / sizes[lane]), reliefs[lane])
                             : 0;
    }
    const Single factor = Single::load(factors.data());
    for (int node = 0; node < rows; ++node) {
      const Step step = Step::load(steps, node);
      const Step moved = Step::load(history.taken.data(), node) + step - Step::load(history.proposed.data(), node);
      const Step taken = step - moved * factor;
      taken.store(history.taken.data(), node);
      taken.store(history.proposed.data(), node);
    }
    std::swap(linear.steps, history.proposed);
    return weaknesses;
  }

  static constexpr Kernels table(decltype(Kernels::superpose) superpose) {
    return {Evaluation<Width, ExactPowers<Width>>::run,
            Evaluation<Width, DraftPowers<Width>>::run,
            place,
            find_large_sides,
            round_to_draft,
            multiply,
            Solves<Width>::forward,
            Solves<Width>::tie_gains,
            Solves<Width>::weigh,
            Solves<Width>::spread,
            Solves<Width>::backward,
            predict,
            largest_steps,
            overreach,
            accelerate,
            superpose};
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
      const PerLane<float> lanes = lanes_of(beyond);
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
