// The triangular solves; see Kernels. Highway includes this file once for each instruction set.

#if defined(TIELINE_SOLVER_LANES_SOLVES_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_SOLVES_INL_HPP
#undef TIELINE_SOLVER_LANES_SOLVES_INL_HPP
#else
#define TIELINE_SOLVER_LANES_SOLVES_INL_HPP
#endif

#include <algorithm>
#include <bit>

#include "solver/lanes/kernels.hpp"
#include "solver/lanes/pack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

template <int Width>
class Solves {
  using Single = Pack<float, Width>;
  using Step = Twin<float, Width>;

 public:
  static void forward(const Tables& tables, LinearLanes& linear) {
    const Solves solves(tables);
    float* sides = linear.halfway.data();
    linear.halfway.clear_from(tables.bus_count);
    for (int bus = 0, end = tables.bus_count; bus < end; ++bus) {
      solves.eliminate(bus, sides).store(sides, bus);
    }
  }

  static void spread(const Tables& tables, std::span<const Side> sides, LinearLanes& linear) {
    const Solves solves(tables);
    float* scratch = linear.scratch.data();
    float* halfway = linear.halfway.data();
    constexpr int word_bits = 64;
    std::vector<std::uint64_t> due(tables.bus_count / word_bits + 1);
    linear.scratch.clear_from(tables.bus_count);
    for (const Side& side : sides) {
      for (int bus = side.position; bus >= 0 && bus < tables.bus_count; bus = tables.solves.parents[bus]) {
        const std::uint64_t bit = std::uint64_t{1} << (bus % word_bits);
        if ((due[bus / word_bits] & bit) != 0) {
          break;
        }
        due[bus / word_bits] |= bit;
        Step{Single::all(0), Single::all(0)}.store(scratch, bus);
      }
      linear.scratch(side.position, side.part, side.lane) += side.value;
    }
    for (int word = 0; word < std::ssize(due); ++word) {
      for (std::uint64_t bits = due[word]; bits != 0; bits &= bits - 1) {
        const int bus = word * word_bits + std::countr_zero(bits);
        (solves.eliminate(bus, scratch) + Step::load(halfway, bus)).store(halfway, bus);
      }
    }
    for (int x_node = tables.bus_count; x_node < tables.node_count; ++x_node) {
      (Step::load(scratch, x_node) + Step::load(halfway, x_node)).store(halfway, x_node);
    }
  }

  static void backward(const Tables& tables, int first, int end, LinearLanes& linear) {
    const Solves solves(tables);
    const float* halfway = linear.halfway.data();
    float* steps = linear.steps.data();
    const Step slack = Step::load(steps, tables.node_count);
    for (int bus = end - 1; bus >= first; --bus) {
      solves.substitute(bus, Step::load(halfway, bus), slack, steps).store(steps, bus);
    }
  }

 private:
  // A vector store may alias anything, so pointers that stayed in the tables would be loaded again after each.
  explicit Solves(const Tables& tables)
      : trunk_start_(tables.solves.trunk_start),
        starts_(tables.solves.above.starts.data()),
        above_(tables.solves.above.entries.data()),
        inverse_pivots_(tables.inverse_pivots.data()),
        by_slack_(tables.by_slack.data()),
        uppers_(tables.uppers.data()),
        lowers_(tables.lowers.data()) {}

  HWY_INLINE static Step times(const Tables::SingleBlock& block, const Step& step) {
    return {step.x * block.p_by_angle + step.y * block.p_by_magnitude,
            step.x * block.q_by_angle + step.y * block.q_by_magnitude};
  }

  /// Takes a bus out of the sides above it, and gives its own result.
  HWY_INLINE Step eliminate(int bus, float* sides) const {
    const Step solved = times(inverse_pivots_[bus], Step::load(sides, bus));
    for (std::ptrdiff_t index = starts_[bus], end = starts_[bus + 1]; index < end; ++index) {
      const Tables::SingleBlock& block = lowers_[index];
      const int node = above_[index];
      const Step rest = Step::load(sides, node);
      Step{rest.x - solved.x * block.p_by_angle - solved.y * block.p_by_magnitude,
           rest.y - solved.x * block.q_by_angle - solved.y * block.q_by_magnitude}
          .store(sides, node);
    }
    return solved;
  }

  /// The nearest ancestor was stored last, so it is read last. Two sums halve the wait for each term.
  HWY_INLINE Step substitute(int bus, Step by_angles, const Step& slack, const float* steps) const {
    Step by_magnitudes{Single::all(0), Single::all(0)};
    if (bus >= trunk_start_) {
      by_magnitudes = times(by_slack_[bus], slack);
    }
    for (std::ptrdiff_t index = starts_[bus + 1] - 1, first = starts_[bus]; index >= first; --index) {
      const Tables::SingleBlock& block = uppers_[index];
      const Step known = Step::load(steps, above_[index]);
      by_angles = {by_angles.x - known.x * block.p_by_angle, by_angles.y - known.x * block.q_by_angle};
      by_magnitudes = {by_magnitudes.x + known.y * block.p_by_magnitude,
                       by_magnitudes.y + known.y * block.q_by_magnitude};
    }
    return by_angles - by_magnitudes;
  }

  int trunk_start_;
  const int* starts_;
  const int* above_;
  const Tables::SingleBlock* inverse_pivots_;
  const Tables::SingleBlock* by_slack_;
  const Tables::SingleBlock* uppers_;
  const Tables::SingleBlock* lowers_;
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
