#pragma once

#include <mutex>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "solver/algebra/boundary_system.hpp"
#include "solver/batch/kernels.hpp"

namespace tieline::solver {

/// One of a node's two equations: twice its position, plus one for Q.
enum class Row : int {};

inline Row row_at(int position, int part) {
  return Row{2 * position + part};
}

/// The rest of the interconnection as an owner sees it, over the owner's live halves in their order.
struct Surroundings {
  Matrix jacobian;
  Matrix closed;      ///< From sides to steps, for that and the owner's own J together.
  Matrix kink_sides;  ///< What its kink adds to its sides, for each unit of slack past zero.
  Matrix kink_steps;  ///< The steps that answer that and the owner's own kink.
  /// An area that is the whole island has a spring at its reference bus in place of X-nodes. The slack must leave that
  /// bus still, and takes this step for each radian by which it would turn.
  std::optional<double> slack_by_turn;
  SingleMatrix single_closed;  ///< It only steers the lanes, and is read twice in each iteration.
};

/// An area linearised at the base solution: held at its X-nodes, or joined to its surroundings if it has any.
class LinearModel {
 public:
  /// `watched` has the positions whose steps the responses must include.
  LinearModel(const Tables& tables, std::span<const int> live_ties, const Surroundings* surroundings,
              std::vector<int> watched);

  [[nodiscard]] const Tables& tables() const { return tables_; }
  [[nodiscard]] const Surroundings* surroundings() const { return surroundings_; }
  /// Of a boundary's row. The last row is the slack's.
  [[nodiscard]] int position_of(int row) const {
    return row < 2 * std::ssize(live_ties_) ? tables_.bus_count + live_ties_[row / 2] : tables_.node_count;
  }

  /// Adds the step that answers `sides`, and any that the forward solve has left at the X-nodes, to the step in
  /// `linear`.
  void add_step(std::span<const Side> sides, LinearLanes& linear) const;
  /// Finds what that step does to the trunk, the watched positions and the outputs.
  void probe(const Voltages* from, LinearLanes& linear) const;

  /// For an area that is the whole island: how far the step turns its reference bus.
  [[nodiscard]] PerLane<double> reference_turns(LinearLanes& linear) const;

  /// What one unit on the side of `row` does: to every regulator's output, then to the watched positions. Each is
  /// computed when first asked for, and kept. A holding bus's Q row counts in units of its input.
  [[nodiscard]] std::vector<const float*> responses(std::span<const Row> rows) const;
  /// The same, as a column, for a unit step of each row of the boundary while the others stand still.
  [[nodiscard]] const SingleMatrix& boundary_responses() const;
  [[nodiscard]] std::size_t response_size() const { return probed_size() + tables_.contrary_lines.rows(); }
  /// The rows of ContraryLines::measure, with which a response ends.
  [[nodiscard]] const float* across_contrary_lines(const float* response) const { return response + probed_size(); }
  [[nodiscard]] bool watches(int position) const { return std::ranges::binary_search(watched_, position); }
  /// Where a response has the steps of a watched position.
  [[nodiscard]] int place_of(int position) const;
  /// The side that stands for some units on `row`.
  [[nodiscard]] Side side_of(Row row, int lane, float units) const;

 private:
  [[nodiscard]] int probed_size() const { return static_cast<int>(tables_.lowest.size() + 2 * watched_.size()); }
  void unfold_probed(LinearLanes& linear) const;
  void compute(std::span<const Row> rows) const;
  /// The lanes of one place in the responses.
  [[nodiscard]] const float* lanes_at(const LinearLanes& linear, int place) const;

  const Tables& tables_;
  std::span<const int> live_ties_;
  const Surroundings* surroundings_;
  std::vector<int> watched_;
  std::vector<int> probed_twigs_;    ///< Those that are watched and their ancestors, in descending order.
  std::vector<int> contrary_twigs_;  ///< The same for the ends of the contrary lines, which only a response needs.
  mutable std::mutex mutex_;
  mutable std::unordered_map<Row, const float*> responses_;
  mutable std::vector<LaneArray<float, 1>> blocks_;  ///< They hold those.
  mutable std::once_flag boundary_once_;
  mutable SingleMatrix boundary_responses_;
};

}  // namespace tieline::solver
