#pragma once

// One area's equations at one state, and Newton's method on them with the boundary and the limit states given.
//
// A boundary lists the angle and magnitude of each live X-node, then the slack, then the share: the continuation
// parameter, at 0 of which the start solves the equations, and at 1 of which they are the true ones.

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "proto/solve.pb.h"
#include "solver/area/equations.hpp"
#include "solver/area/packed_network.hpp"
#include "solver/controls/droop.hpp"
#include "solver/controls/group_equations.hpp"
#include "solver/controls/reactive_limits.hpp"
#include "solver/controls/slack.hpp"

namespace tieline::solver {

struct FarBuses;

/// What stays the same along a path.
struct Problem {
  std::shared_ptr<const Layout> layout;
  std::shared_ptr<const Network> network;
  State start;
  peer::Scope scope;
  std::optional<Node> anchor;  ///< Set when the area is the whole island and has no live half.
  double tolerance_pu = 0;
  /// By bus, or empty. These injections make `start` a solution, and the share takes them away.
  std::vector<Complex> relief;
  std::vector<double> set_point_relief;  ///< Likewise, what is added to the setpoints.
  /// If set, the share goes through these networks instead.
  std::function<Network(double share)> ramped;
  int base_sign = 1;            ///< Of the determinant behind the area's equivalent, while that stands in for it.
  std::vector<double> last_vm;  ///< In a small area's base case: of the last solution or the model, as it began.
  /// In a base case: the limit states that the model gives, and what area/opposed_plants.hpp says.
  std::vector<Mode> stated_modes;
  bool has_opposed_plants = false;
  std::shared_ptr<const FarBuses> far;  ///< Set if the network is a vicinity. The relief is then by node.
};

/// Gives `problem` the reliefs with which its start is a solution. `reactive` is as for `relief_at`.
void relieve(Problem& problem, std::span<const double> reactive = {});

/// The Jacobian's factors, and where they were taken.
struct Tangent {
  std::shared_ptr<const BorderedLu> factors;
  std::shared_ptr<const State> state;
  bool is_base = false;  ///< They are the base solution's, which all paths share.
  /// By node: how far its surroundings had moved since its row was taken, at `state`. Null if no row is older.
  std::shared_ptr<const std::vector<float>> ages;
  std::shared_ptr<const GroupTerms> group_terms;  ///< Those in the factors. Null if there is no group.
};

/// A distance between states is the largest change of a magnitude or of the angle across a line. Steps longer than the
/// first cannot be trusted, and one more step after one shorter than the second is good enough to judge the limits by.
inline constexpr double longest_stride = 0.5;
inline constexpr double near_stride = 0.03;

class Interior {
 public:
  /// At the start, with a share of 1, and not yet evaluated. If that is a solution, its `tangent` may be known, and
  /// its network `packed` already.
  explicit Interior(std::shared_ptr<const Problem> problem, Tangent tangent = {},
                    std::shared_ptr<const PackedNetwork> packed = {});

  [[nodiscard]] const Problem& problem() const { return *problem_; }
  [[nodiscard]] const Network& network() const { return *network_; }
  [[nodiscard]] const PackedNetwork& packed() const { return *packed_; }
  [[nodiscard]] std::span<const int> ties() const { return ties_; }
  [[nodiscard]] const State& state() const { return state_; }
  [[nodiscard]] double ramp() const { return ramp_; }
  [[nodiscard]] const SlackRange& slack_range() const { return slack_range_; }
  [[nodiscard]] std::vector<double> boundary() const;
  [[nodiscard]] double distance_from(const State& earlier) const;
  [[nodiscard]] bool is_within(double distance, const State& earlier) const;
  void mark() { mark_ = std::make_shared<const State>(state_); }
  /// From the start, if there is no mark.
  [[nodiscard]] bool is_near_mark(double distance) const {
    return is_within(distance, mark_ ? *mark_ : problem_->start);
  }

  /// The same equations at another state and share, evaluated, and with no factors.
  [[nodiscard]] Interior moved_to(State state, double ramp) const;

  /// Moves the boundary, and no bus.
  void place(std::span<const double> boundary);
  /// The buses take `length` of their Newton step, and follow the X-nodes and the slack to first order. Gives the
  /// step's distance. The share stays.
  double follow(std::span<const double> boundary, double length = 1);
  /// `step` is by node, and only the buses take it.
  void take(std::span<const Pair> step, double length);
  void set_ramp(double ramp);
  void set_slack_range(SlackRange range);
  /// Must follow any of the last five, before what is below. It costs nothing if they have changed nothing.
  void evaluate();

  [[nodiscard]] std::span<const Complex> voltages() const { return voltages_; }
  /// By node: S.
  [[nodiscard]] std::vector<Complex> network_powers() const;
  /// By node: F.
  [[nodiscard]] const std::vector<Pair>& residuals() const { return residuals_; }
  /// P and Q into each live half at its X-node.
  [[nodiscard]] std::vector<double> tie_flows() const;
  /// The largest at a bus.
  [[nodiscard]] double residual_pu() const { return residual_pu_; }
  [[nodiscard]] bool is_balanced() const { return residual_pu_ < tolerance_pu_; }
  [[nodiscard]] bool is_sane() const;
  /// What the network draws from the bus's plant.
  [[nodiscard]] double reactive(Node bus) const { return (powers_[bus] + network_->buses[bus].load).imag(); }
  /// The voltage that the bus's plant holds at its setpoint.
  [[nodiscard]] double measured_vm(Node bus) const {
    return groups_ && network_->buses[bus].plant.group >= 0 ? groups_->measured_vm(network_->buses[bus].plant.group)
                                                            : state_.vm[bus];
  }
  /// Null if the network has no group.
  [[nodiscard]] const GroupOutputs* groups() const { return groups_.get(); }
  [[nodiscard]] std::vector<Breach> breaches() const;
  /// Of other modes, at a predicted state.
  [[nodiscard]] std::vector<Breach> breaches(std::span<const Mode> modes, std::span<const double> regulated,
                                             std::span<const double> reactive) const;
  /// While on, a plant that is at a limit now never breaches its other one.
  void stop_at_set_points(bool on);
  void set_modes(std::vector<Mode> modes);
  /// Null unless the plants droop. They then count as `scheduled`, and the equations are not the true ones.
  [[nodiscard]] const std::shared_ptr<const Droops>& droops() const { return droops_; }
  /// The plants begin to droop or, if they do, end one step and begin the next. `evaluate` must follow.
  /// They begin at their present outputs, or `at_schedule`.
  void advance_droops(bool at_schedule = false);
  /// While they droop: see `Droops::narrow`. `evaluate` must follow.
  void narrow_droops(std::uint32_t narrowing);
  /// One of them loses its limits while they droop: see `Droops::lift_limits`. `evaluate` must follow.
  bool lift_limits(std::size_t rank);
  /// They take the limit states that they have reached. `evaluate` must follow.
  void end_droops();
  /// Adds `scale` times dF by the slack, with the units linearised at their present slack or at that one.
  void add_by_slack(double scale, std::span<Pair> by_node, std::optional<double> slack = {}) const;
  /// By node: dF by the share. Empty if the share changes nothing.
  [[nodiscard]] std::vector<Pair> residuals_by_share() const;
  /// By bus, where a plant regulates: `reactive` to first order, after a `step` by node and one of the share.
  [[nodiscard]] std::vector<double> reactive_after(std::span<const Pair> step, double share_step) const;
  /// Likewise, the voltage that the regulator sees, after a `step` by node, if any, and one of the share.
  [[nodiscard]] std::vector<double> regulated_after(std::span<const Pair> step, double share_step) const;
  /// The start of a path from here to the true equations, evaluated, and without flows that only circulate. A `draw`
  /// other than 0 decides the limit states.
  [[nodiscard]] Interior restarted(std::uint64_t draw = 0) const;

  bool converge();

  /// Empty when the equations have changed since they were last factored.
  [[nodiscard]] const Tangent& tangent() const { return tangent_; }
  /// The plain equations, not `divided` by the magnitudes, lead Newton's method to other roots from afar.
  void refactor(bool divided = true);
  /// Factors again only the rows whose surroundings have moved further than `oldest` since they were taken, and those
  /// that depend on them. Most of a large area hardly feels a step.
  void refactor_moved(double oldest, std::vector<Node> changed = {}, bool divided = true);
  /// The same from the factors of another state or network of this model, which has the same anchor.
  void refactor_from(const Interior& other);
  /// `set_modes`, after which only the rows that the switches reach are factored again.
  void switch_and_refactor(std::vector<Mode> modes);
  /// Of the factors' determinant, against that behind the area's equivalent.
  [[nodiscard]] int sign() const { return tangent_.factors->sign() * problem_->base_sign * orientation_; }
  /// After a jump to a part of the curve that leads forward with the other sign.
  void reverse_orientation() { orientation_ = -orientation_; }
  void drop_tangent() { tangent_ = {}; }
  /// The buses' step that changes their residuals by `side` while the X-nodes stand still. Both are by node.
  [[nodiscard]] std::vector<Pair> response(std::vector<Pair> side) const;
  /// Keeps only what `evaluate` and `refactor` cannot give again.
  void shrink();

 private:
  [[nodiscard]] BorderedLu::RowFiller jacobian_rows(bool divided, std::shared_ptr<const GroupTerms> terms) const;
  [[nodiscard]] std::shared_ptr<const GroupTerms> group_terms() const;
  /// From the `earlier` factors, of which the rows of `changed` and those of the groups' changed terms are stale.
  void renew_factors(const Tangent& earlier, std::vector<Node> changed, bool divided = true);
  [[nodiscard]] std::vector<double> measured_voltages() const;
  [[nodiscard]] std::vector<Pair> newton_side(double length) const;
  [[nodiscard]] double stride_of(std::span<const Pair> step) const;
  [[nodiscard]] double set_point_relief(Node bus) const {
    return problem_->set_point_relief.empty() ? 0 : problem_->set_point_relief[bus];
  }
  void find_powers();
  void find_residuals();

  std::shared_ptr<const Problem> problem_;
  std::shared_ptr<const Network> network_;
  std::shared_ptr<const PackedNetwork> packed_;
  std::vector<int> ties_;  ///< The live ones.
  double stiffness_pu_ = 0;
  double tolerance_pu_ = 0;
  State state_;
  std::shared_ptr<const State> mark_;
  SlackRange slack_range_;
  double ramp_ = 1;
  int orientation_ = 1;
  std::shared_ptr<const std::vector<Mode>> modes_left_;  ///< Set by `stop_at_set_points`.
  std::shared_ptr<const Droops> droops_;

  std::vector<Complex> voltages_;
  /// By node: S, less the relief. What a group makes is at its controller, and not at its members.
  std::vector<Complex> powers_;
  std::shared_ptr<const GroupOutputs> groups_;
  std::vector<Pair> residuals_;
  /// The residuals when they were evaluated. The Jacobian is divided by these whatever the modes, so that all modes
  /// share one linear model.
  std::shared_ptr<const std::vector<Pair>> evaluated_;
  std::shared_ptr<const Interior> ahead_;  ///< If the networks are ramped: the same state, a little further on.
  double residual_pu_ = 0;
  bool is_evaluated_ = false;  ///< Nothing has changed since.
  Tangent tangent_;
};

}  // namespace tieline::solver
