#include "solver/lanes/kernels.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/lanes/kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "solver/lanes/sweep-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

template <int Width>
struct Loops {
  using Real = Pack<double, Width>;
  using Single = Pack<float, Width>;
  using Step = Twin<float, Width>;

  static void spread(const Tables& tables, std::span<const Side> sides, LinearLanes& linear) {
    constexpr int word_bits = 64;
    std::vector<std::uint64_t> due(tables.bus_count / word_bits + 1);
    const auto visit = [&](int bus) {
      if (bus >= 0 && bus < tables.bus_count) {
        due[bus / word_bits] |= std::uint64_t{1} << (bus % word_bits);
      }
    };
    auto side = sides.begin();
    const auto take_up_to = [&](int position) {
      for (; side != sides.end() && side->position <= position; ++side) {
        linear.stacked_sides(tables.vertices[side->position].level, side->part, side->lane) += side->value;
      }
    };
    for (const Side& each : sides) {
      visit(each.position);
    }
    for (int word = 0; word < std::ssize(due); ++word) {
      for (; due[word] != 0; due[word] &= due[word] - 1) {
        const int bus = word * word_bits + std::countr_zero(due[word]);
        take_up_to(bus);
        const Step solved =
            Solves<Width>::forward(tables, bus, {Single::all(0), Single::all(0)}, linear.stacked_sides.data());
        (Step::load(linear.halfway.data(), bus) + solved).store(linear.halfway.data(), bus);
        visit(tables.vertices[bus].parent);
      }
    }
    take_up_to(tables.node_count);
  }

  static void probe(const Tables& tables, std::span<const int> positions, const Voltages* from, LinearLanes& linear) {
    float* steps = linear.steps.data();
    float* stack = linear.stacked_steps.data();
    const float* halfway = linear.halfway.data();
    const Single slack = Single::load(linear.slack_steps.data());
    Solves<Width>::stack_border(tables, linear);
    std::copy_n(stack, tables.tie_count() * 2 * Width, &linear.steps(tables.bus_count, 0, 0));
    for (const int bus : positions) {
      Solves<Width>::backward(tables, bus, halfway, slack, stack).store(steps, bus);
    }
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

  static PerLane<double> overreach(const Tables& tables, const EquationLanes& equations, const LinearLanes& linear) {
    Real worst = Real::all(0);
    for (int plant = 0; plant < std::ssize(tables.regulators); ++plant) {
      const Single output = Single::load(linear.outputs.data() + plant * Width);
      const Single beyond = (output - tables.highest[plant]).max(Single::all(tables.lowest[plant]) - output);
      worst = worst.max(Real::widen(beyond.max(Single::all(0))) *
                        Real::load(equations.in_base_mode.data() + plant * Width));
    }
    return lanes_of(worst);
  }

  static PerLane<float> accelerate(const Tables& tables, LinearLanes& linear, History& history,
                                   const PerLane<float>& moving, bool first) {
    float* steps = linear.halfway.data();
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
      factors[lane] = sizes[lane] > 0 ? moving[lane] * std::clamp(alongs[lane] / sizes[lane], -largest, largest) : 0;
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

  static constexpr Kernels table(decltype(Kernels::superpose) superpose) {
    return {Sweep<Width>::run, spread, probe, overreach, accelerate, superpose};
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
