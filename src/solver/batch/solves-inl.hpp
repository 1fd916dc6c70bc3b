// The triangular solves; see Kernels. Highway includes this file once for each instruction set.

#if defined(TIELINE_SOLVER_LANES_SOLVES_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_SOLVES_INL_HPP
#undef TIELINE_SOLVER_LANES_SOLVES_INL_HPP
#else
#define TIELINE_SOLVER_LANES_SOLVES_INL_HPP
#endif

#include <algorithm>
#include <bit>
#include <cmath>

#include "solver/batch/kernels.hpp"
#include "solver/batch/pack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

template <int Width>
class Solves {
  using Single = Pack<float, Width>;
  using Step = Twin<float, Width>;

 public:
  static void forward(const Tables& tables, LinearLanes& linear) {
    const Solves solves(tables, linear.leaves_out_x_nodes);
    float* sides = linear.halfway.data();
    for (const SolveOrder::Run& run : tables.solves.runs) {
      solves.eliminate_all(run.first_twig, run.end_twig, sides);
      solves.eliminate_all(run.first_trunk, run.end_trunk, sides);
    }
  }

  // The forward solve's transpose, for one X-node's equation in each lane.
  static std::vector<float> tie_gains(const Tables& tables, int first_row, int end_row) {
    LaneArray<float, 2> gains(tables.node_count, Width);
    LaneArray<float, 1> squares(tables.bus_count, Width);
    squares.fill(0);
    for (int first = first_row; first < end_row; first += Width) {
      gains.clear_from(tables.bus_count);
      for (int row = first; row < std::min(first + Width, end_row); ++row) {
        gains(tables.bus_count + row / 2, row % 2, row - first) = 1;
      }
      for (int bus = tables.bus_count - 1; bus >= 0; --bus) {
        Step sum{Single::all(0), Single::all(0)};
        for (int index = tables.solves.above.starts[bus]; index < tables.solves.above.starts[bus + 1]; ++index) {
          sum =
              less(sum, transposed(tables.lowers[index]), Step::load(gains.data(), tables.solves.above.entries[index]));
        }
        const Step gain = times(transposed(tables.inverse_pivots[bus]), sum);
        gain.store(gains.data(), bus);
        float* square = &squares(bus, 0, 0);
        Single::load(square).max(Step{gain.x, gain.y * tables.q_side_of_unit(bus)}.norm()).store(square);
      }
    }
    std::vector<float> largest(tables.bus_count);
    for (int bus = 0; bus < tables.bus_count; ++bus) {
      largest[bus] = std::sqrt(*std::max_element(squares.row(bus), squares.row(bus + 1)));
    }
    return largest;
  }

  static void weigh(const Tables& tables, const StepWeights& weights, const LinearLanes& linear,
                    LaneArray<float, 2>& slopes) {
    const Solves solves(tables);
    const float* steps = linear.steps.data();
    float* sums = slopes.data();
    for (int node = 0; node < tables.node_count; ++node) {
      Step{Single::all(0), Step::load(steps, node).y * weights.by_magnitude[node]}.store(sums, node);
    }
    for (const StepWeights::Line line : weights.lines) {
      const Step from = Step::load(steps, line.from);
      const Step to = Step::load(steps, line.to);
      const Step across =
          Step{from.x - to.x, from.y * line.from_inverse_vm - to.y * line.to_inverse_vm} * Single::all(line.weight);
      (Step::load(sums, line.from) + Step{across.x, across.y * line.from_inverse_vm}).store(sums, line.from);
      (Step::load(sums, line.to) - Step{across.x, across.y * line.to_inverse_vm}).store(sums, line.to);
    }
    // The backward solve's transpose.
    Step by_slack{Single::all(0), Single::all(0)};
    for (int bus = 0, end = tables.bus_count; bus < end; ++bus) {
      const Step own = Step::load(sums, bus);
      for (std::ptrdiff_t index = solves.starts_[bus], last = solves.starts_[bus + 1]; index < last; ++index) {
        const int node = solves.above_[index];
        less(Step::load(sums, node), transposed(solves.uppers_[index]), own).store(sums, node);
      }
      if (bus >= solves.trunk_start_) {
        by_slack = less(by_slack, transposed(solves.by_slack_[bus]), own);
      }
    }
    by_slack.store(sums, tables.node_count);
  }

  static void spread(const Tables& tables, std::span<const Side> sides, LinearLanes& linear) {
    const Solves solves(tables, linear.leaves_out_x_nodes);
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
        __builtin_prefetch(solves.starts_ + bus);
        Step{Single::all(0), Single::all(0)}.store(scratch, bus);
      }
      linear.scratch(side.position, side.part, side.lane) += side.value;
    }
    std::vector<int> buses;
    for (int word = 0; word < std::ssize(due); ++word) {
      for (std::uint64_t bits = due[word]; bits != 0; bits &= bits - 1) {
        buses.push_back(word * word_bits + std::countr_zero(bits));
      }
    }
    for (std::size_t index = 0; index < buses.size(); ++index) {
      constexpr std::size_t ahead = 6;
      solves.prefetch_row(buses[std::min(index + ahead, buses.size() - 1)], halfway);
      const int bus = buses[index];
      const Step solved = solves.eliminate(bus, scratch);
      const bool had_side = linear.has_side.empty() || std::exchange(linear.has_side[bus], 1) != 0;
      (had_side ? solved + Step::load(halfway, bus) : solved).store(halfway, bus);
    }
    for (int x_node = tables.bus_count; x_node < tables.node_count; ++x_node) {
      (Step::load(scratch, x_node) + Step::load(halfway, x_node)).store(halfway, x_node);
    }
  }

  static void backward(const Tables& tables, int first, int end, LinearLanes& linear) {
    const Solves solves(tables, linear.leaves_out_x_nodes, linear.has_side);
    const float* halfway = linear.halfway.data();
    float* steps = linear.steps.data();
    const Step slack = Step::load(steps, tables.node_count);
    for (int bus = end - 1; bus >= first; --bus) {
      if (solves.is_twin_[bus] != 0) {
        solves.substitute_twins(--bus, halfway, slack, steps);
      } else {
        solves.substitute(bus, halfway, slack, steps);
      }
    }
  }

 private:
  // A vector store may alias anything, so pointers that stayed in the tables would be loaded again after each.
  explicit Solves(const Tables& tables, bool without_x_nodes = false, std::span<const std::uint8_t> has_side = {})
      : trunk_start_(tables.solves.trunk_start),
        has_side_(has_side.empty() ? nullptr : has_side.data()),
        is_twin_(tables.solves.is_twin.data()),
        starts_(tables.solves.above.starts.data()),
        ends_(without_x_nodes ? tables.solves.interior_ends.data() : starts_ + 1),
        above_(tables.solves.above.entries.data()),
        inverse_pivots_(tables.inverse_pivots.data()),
        by_slack_(tables.by_slack.data()),
        uppers_(tables.uppers.data()),
        lowers_(tables.lowers.data()) {}

  static Tables::SingleBlock transposed(const Tables::SingleBlock& block) {
    return {block.p_by_angle, block.q_by_angle, block.p_by_magnitude, block.q_by_magnitude};
  }

  HWY_INLINE static Step times(const Tables::SingleBlock& block, const Step& step) {
    return {step.x * block.p_by_angle + step.y * block.p_by_magnitude,
            step.x * block.q_by_angle + step.y * block.q_by_magnitude};
  }

  HWY_INLINE static Step less(const Step& rest, const Tables::SingleBlock& block, const Step& known) {
    return {rest.x - known.x * block.p_by_angle - known.y * block.p_by_magnitude,
            rest.y - known.x * block.q_by_angle - known.y * block.q_by_magnitude};
  }

  HWY_INLINE void prefetch_row(int bus, const float* halfway) const {
    constexpr int blocks_in_a_line = 4;
    Step::prefetch(halfway, bus);
    __builtin_prefetch(inverse_pivots_ + bus);
    __builtin_prefetch(above_ + starts_[bus]);
    for (int line = 0; line < 3; ++line) {
      __builtin_prefetch(lowers_ + starts_[bus] + line * blocks_in_a_line);
    }
  }

  /// Takes a bus out of the sides above it, and gives its own result.
  HWY_INLINE Step eliminate(int bus, float* sides) const {
    const Step solved = times(inverse_pivots_[bus], Step::load(sides, bus));
    for (std::ptrdiff_t index = starts_[bus], end = ends_[bus]; index < end; ++index) {
      const int node = above_[index];
      less(Step::load(sides, node), lowers_[index], solved).store(sides, node);
    }
    return solved;
  }

  HWY_INLINE void eliminate_twins(int child, float* sides) const {
    const int parent = child + 1;
    const Tables::SingleBlock* below = lowers_ + starts_[child];
    const Step first = times(inverse_pivots_[child], Step::load(sides, child));
    const Step second = times(inverse_pivots_[parent], less(Step::load(sides, parent), *below, first));
    first.store(sides, child);
    second.store(sides, parent);
    for (std::ptrdiff_t index = starts_[parent], end = ends_[parent]; index < end; ++index) {
      const int node = above_[index];
      less(less(Step::load(sides, node), *++below, first), lowers_[index], second).store(sides, node);
    }
  }

  /// A bus reaches others of its run in no order, so the next run's sides come from memory meanwhile.
  HWY_INLINE void eliminate_all(int first, int end, float* sides) const {
    constexpr int sides_ahead = 160;
    for (int bus = first; bus < end; ++bus) {
      Step::prefetch(sides, bus + sides_ahead);
      if (is_twin_[bus] != 0) {
        Step::prefetch(sides, bus + sides_ahead + 1);
        eliminate_twins(bus++, sides);
      } else {
        eliminate(bus, sides).store(sides, bus);
      }
    }
  }

  /// A row of the backward solve on its way. Two sums halve the wait for each term, where there are registers for them.
  struct PendingRow {
    Step sum;
    Step other_sum;

    HWY_INLINE void take(const Tables::SingleBlock& block, const Step& known) {
      if constexpr (Single::is_one_vector) {
        sum = {sum.x - known.x * block.p_by_angle, sum.y - known.x * block.q_by_angle};
        other_sum = {other_sum.x - known.y * block.p_by_magnitude, other_sum.y - known.y * block.q_by_magnitude};
      } else {
        sum = less(sum, block, known);
      }
    }

    [[nodiscard]] HWY_INLINE Step step() const { return Single::is_one_vector ? sum + other_sum : sum; }
  };

  HWY_INLINE PendingRow start_row(int bus, const float* halfway, const Step& slack) const {
    alignas(64) static constexpr std::array<float, 2 * Width> zeros{};
    const bool has_side = has_side_ == nullptr || has_side_[bus] != 0;
    const Step own = Step::load(has_side ? halfway + bus * 2 * Width : zeros.data(), 0);
    return {bus >= trunk_start_ ? less(own, by_slack_[bus], slack) : own, {Single::all(0), Single::all(0)}};
  }

  /// The nearest ancestor was stored last, so it is read last.
  HWY_INLINE void substitute(int bus, const float* halfway, const Step& slack, float* steps) const {
    PendingRow row = start_row(bus, halfway, slack);
    for (std::ptrdiff_t index = ends_[bus] - 1, first = starts_[bus]; index >= first; --index) {
      row.take(uppers_[index], Step::load(steps, above_[index]));
    }
    row.step().store(steps, bus);
  }

  HWY_INLINE void substitute_twins(int child, const float* halfway, const Step& slack, float* steps) const {
    const int parent = child + 1;
    const Tables::SingleBlock* below = uppers_ + ends_[child];
    PendingRow lower = start_row(child, halfway, slack);
    PendingRow upper = start_row(parent, halfway, slack);
    for (std::ptrdiff_t index = ends_[parent] - 1, first = starts_[parent]; index >= first; --index) {
      const Step known = Step::load(steps, above_[index]);
      upper.take(uppers_[index], known);
      lower.take(*--below, known);
    }
    lower.take(*--below, upper.step());
    upper.step().store(steps, parent);
    lower.step().store(steps, child);
  }

  int trunk_start_;
  const std::uint8_t* has_side_;
  const std::uint8_t* is_twin_;
  const int* starts_;
  const int* ends_;
  const int* above_;
  const Tables::SingleBlock* inverse_pivots_;
  const Tables::SingleBlock* by_slack_;
  const Tables::SingleBlock* uppers_;
  const Tables::SingleBlock* lowers_;
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
