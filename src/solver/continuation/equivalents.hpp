#pragma once

// The other areas as a driver knows them: each is linear about the boundary at which it last answered,
//
//   flows = balanced flows + (J + U V^T) d(X-nodes) + by_slack d(slack) + by_share d(share)
//
// The Jacobians J are reduced to the driver's own X-nodes once. The updates U V^T and the flows are reduced once for
// each exchange, so a step between exchanges solves only a system of the driver's own X-nodes. Updates that would cost
// more than a reduction are added to their Jacobians, and those are reduced afresh.

#include <limits>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "solver/continuation/constants.hpp"
#include "solver/continuation/kept_reduction.hpp"
#include "solver/continuation/linearisation.hpp"
#include "solver/continuation/updated_reduction.hpp"
#include "solver/controls/slack_ends.hpp"
#include "solver/solver.hpp"

namespace tieline::solver {

class BaseBranch;

/// Of a PathAnswer or an Equivalent: its area has a plant that holds a voltage, or shares the slack.
bool shows_plants(const auto& told) {
  return told.holds_voltage() || told.slack_range().least() < told.slack_range().most();
}

/// The areas that a driver asks, and where they stand in its boundaries.
struct Parties {
  struct Party {
    CenterId center{};
    peer::Scope scope;
    std::vector<int> x_nodes;
    std::optional<int> voltage_exponent;  ///< Set if its questions and answers travel rounded.
    std::vector<std::uint32_t> pieces;    ///< In a base case: behind each of its X-nodes.
    /// Set if an outage may spare it the points that it hardly feels: see sparing.hpp. Without the Jacobian's values.
    const peer::Equivalent* spared_by = nullptr;
    double base_slack = 0;
    std::span<const double> reactive_stiffnesses_pu;  ///< With that, as in an OwnerView.
    bool has_plants = true;  ///< False if it is known to have none that regulates or shares the slack.
  };

  std::vector<Party> others;
  std::vector<int> own_x_nodes;
  int x_count = 0;
  /// Those with a load or a unit. No area tells its size, so work is estimated as if each had as many as the owner.
  int own_active_buses = 0;
  int own_plants = 0;         ///< Those with a reactive range.
  bool send_updates = false;  ///< A whole Jacobian would have all of a large island reduced again.
  mutable SlackEnds slack_ends;
  /// As its own area and the X-nodes show them. The X-nodes alone would not tell the roots of
  /// a small feeder apart.
  mutable std::vector<std::vector<double>> lower_roots;
  /// In an outage that takes nothing from the other areas but their halves of the owner's ties.
  std::shared_ptr<const BaseBranch> base_branch;
  /// In an outage: that of the base case's equivalents, with which later ones share fronts. It keeps its parts alive.
  std::shared_ptr<const Reduction> base_reduction;

  void note_own_area(const Network& network);
  /// The work of a search does not matter.
  [[nodiscard]] bool is_small() const {
    return x_count <= continuation::small_network_ties && own_active_buses <= continuation::small_area_buses;
  }
  /// With fewer ties, all five blends take less time than the round trip that a brief test risks.
  [[nodiscard]] bool tests_briefly() const { return !others.empty() && x_count > continuation::small_network_ties; }
  /// A search can pass all their limits, however many buses and ties lie between them.
  [[nodiscard]] bool has_few_plants() const;
  /// Going from limit to limit is a last resort, and jobs are worth a thread each. The owner itself may be small.
  [[nodiscard]] bool is_large() const { return !has_few_plants(); }
};

/// The moves that an area has made, from the last one back.
struct Path {
  std::shared_ptr<const Path> earlier;
  peer::Move move;
};

/// What is known of one area at one point.
struct Equivalent {
  peer::PathStart start;
  std::shared_ptr<const Path> path;  ///< Null if it has not been asked.
  std::vector<double> boundary;      ///< Where `answer` holds.
  peer::PathAnswer answer;
  AnswerId answer_id{};
  std::shared_ptr<const BoundaryPart> part;
  std::uint64_t part_id = 0;
  bool is_spared = false;  ///< The point has moved on from `boundary`, and the area has not been asked.
};

using EquivalentList = std::vector<std::shared_ptr<const Equivalent>>;

/// The X-nodes whose steps are wanted, beside the slack's. In a large island, nearly all the work is for the others'.
enum class StepsOf { own, all };

class Equivalents final : public BoundaryCondition {
 public:
  /// `areas` follows `parties->others`. The reduction of an `earlier` one is used again if it has the same Jacobians.
  /// If some area has none yet, this can only be asked from.
  Equivalents(std::shared_ptr<const Parties> parties, EquivalentList areas, const Equivalents* earlier);
  /// With the reduction of the areas' Jacobians at hand, which must outlast these and all that follow from them.
  Equivalents(const std::shared_ptr<const Reduction>& reduction, std::shared_ptr<const Parties> parties,
              EquivalentList areas);

  /// The same, taken for exact, so that a search can run with no exchange. They list no area to ask, and no mismatch.
  [[nodiscard]] std::shared_ptr<const Equivalents> assumed() const;
  [[nodiscard]] bool is_assumed() const { return none_.has_value(); }
  /// The areas that last said that they hold a voltage, in an answer or as firm ones in the base case. Assumed ones
  /// count.
  [[nodiscard]] std::ptrdiff_t holding_areas() const;

  [[nodiscard]] const EquivalentList& areas() const { return none_ ? *none_ : areas_; }
  [[nodiscard]] std::span<const int> own_x_nodes() const override { return parties_->own_x_nodes; }
  [[nodiscard]] BoundaryStep solve(const Position& position, const ReducedArea* own) const override;
  void settle(Position& position) const override { position.boundary.back() = position.parameter; }

  /// By X-node, of power or of current, where every area has answered at the position.
  [[nodiscard]] std::vector<double> mismatches_pu(const Position& position) const;
  /// All the other areas, as the driver's own X-nodes see them.
  [[nodiscard]] BoundaryPart surroundings() const { return reduction()->equivalent(); }
  /// As BoundaryLu::solve. Empty if the island has no X-node.
  [[nodiscard]] std::function<void(Matrix&)> solver_with(const ReducedArea& own, StepsOf wanted) const;
  /// The boundary's step for a unit of the share of `own`, where the parties' balanced flows grow by `flows` with that.
  /// It has no entries if they do not.
  [[nodiscard]] std::vector<double> response(const Position& position, const ReducedArea& own,
                                             std::span<const std::vector<double>> flows, StepsOf wanted) const;
  /// From now on, injections at the X-nodes cancel their present mismatches at a share of 0.
  void relieve(std::span<const double> own_flows);
  /// For a point that is kept, but from which no further step is likely.
  void release_factors() const;

 private:
  /// The factors of the system of the driver's own X-nodes, and what its own area's part in them came from.
  struct Closed {
    std::weak_ptr<const void> own_border;
    std::vector<double> own_by_slack;
    std::shared_ptr<const GaugedLu> factors;
  };

  /// Sets the origin, and the sides as they are before their reduction.
  void gather_sides();
  void reduce(const Equivalents* earlier);
  /// Makes it anew, and reduces `sides` with it.
  KeptReduction::Shared make_reduction(const Reduction* alike, Matrix& sides) const;
  [[nodiscard]] KeptReduction::Shared reduction() const;
  [[nodiscard]] std::shared_ptr<const GaugedLu> closed_with(const ReducedArea* own) const;

  std::shared_ptr<const Parties> parties_;
  EquivalentList areas_;
  std::optional<EquivalentList> none_;  ///< Set, and empty, if they are assumed.
  bool is_reduced_ = false;             ///< Not if the driver's own area is the whole island.
  bool adds_updates_ = false;           ///< To the areas' Jacobians.
  KeptReduction reduction_;
  std::weak_ptr<const Reduction> plain_;  ///< Of the areas' Jacobians as they are, while some point has that.
  std::size_t reduced_entries_ = 0;       ///< Of any reduction of this island, once there has been one.
  std::vector<double> relief_;            ///< By row, or empty.
  std::vector<double> origin_;            ///< The boundary at which the areas answered.
  Matrix sides_;                          ///< Reduced: the corrector's at the origin, and the tangent's.
  mutable std::mutex mutex_;
  mutable std::vector<Closed> closed_;  ///< For the points that still exist.
};

inline const Equivalents& equivalents_at(const Position& position) {
  return dynamic_cast<const Equivalents&>(*position.condition);
}

}  // namespace tieline::solver
