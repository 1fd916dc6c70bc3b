// The groups' part in an area's equations and their Jacobian. See controllers.hpp.
#pragma once

#include <functional>
#include <memory>

#include "solver/area/network.hpp"
#include "solver/batch/rows.hpp"
#include "solver/controls/controllers.hpp"

namespace tieline::solver {

/// A derivative of a node's second equation by a magnitude.
struct GroupTerm {
  Node column = 0;
  double value = 0;
  bool is_of_shunt = false;  ///< It comes from a compensator's susceptance.
};
using GroupTerms = Rows<GroupTerm>;  ///< By node.

/// What all groups make at one state.
class GroupOutputs {
 public:
  /// `powers` are by bus: what leaves it, beside its load. `network` must outlive this.
  GroupOutputs(const Network& network, std::span<const double> vm, std::span<const Complex> powers);
  /// With each group's total given, in place of what the network draws.
  GroupOutputs(const Network& network, std::span<const double> vm,
               const std::function<double(const VoltageGroup&)>& total_of);

  /// Takes the members' shares out of their buses' powers, and puts each group's output at its controller.
  void move_to_controllers(std::span<Complex> powers) const;
  /// Puts each group's measured voltage at its controller.
  void put_measured(std::span<double> vm) const;

  [[nodiscard]] const GroupShare& whole(int group) const { return wholes_[group]; }
  [[nodiscard]] std::span<const MemberShare> shares(int group) const { return shares_[group]; }
  [[nodiscard]] double measured_vm(int group) const { return measured_[group]; }

  /// Each calls `visit` with the GroupTerms by which a quantity follows a step.
  void output_terms(int group, const auto& visit) const {
    visit(GroupTerm{groups_[group].controller, push_per_step * wholes_[group].output_by_push});
    member_terms(group, &MemberShare::output_by_vm, 1, visit);
  }
  void measured_terms(int group, const auto& visit) const {
    visit(GroupTerm{groups_[group].regulated, 1});
    if (const double slope = groups_[group].slope; slope != 0) {
      visit(GroupTerm{groups_[group].controller, push_per_step * slope});
      member_terms(group, &MemberShare::by_vm, slope, visit);
    }
  }

  /// `gain_at` gives how fast a controller's output falls as its measured voltage rises, if the plants droop.
  [[nodiscard]] GroupTerms jacobian_terms(std::span<const Mode> modes,
                                          const std::function<double(Node)>& gain_at = {}) const;

 private:
  void member_terms(int group, double MemberShare::* slope, double scale, const auto& visit) const {
    auto member = groups_[group].members.begin();
    for (const MemberShare& share : shares_[group]) {
      if (member->compensates()) {
        visit(GroupTerm{member->bus, scale * share.*slope, true});
      }
      ++member;
    }
  }

  std::span<const VoltageGroup> groups_;
  int node_count_;
  std::vector<GroupShare> wholes_;
  std::vector<double> measured_;
  Rows<MemberShare> shares_;
};

/// What the network draws from a member, or a group. `powers` are as above.
double drawn_from(const Network& network, const GroupMember& member, std::span<const Complex> powers);
double drawn_from(const Network& network, const VoltageGroup& group, std::span<const Complex> powers);

/// `rows` with the terms, if there are any. The pattern must outlive it.
BorderedLu::RowFiller with_terms(BorderedLu::RowFiller rows, const Pattern& pattern,
                                 std::shared_ptr<const GroupTerms> terms);

/// Adds the nodes whose terms differ noticeably. Null stands for no terms.
void add_changed_rows(const GroupTerms* before, const GroupTerms* after, std::vector<Node>& changed);

}  // namespace tieline::solver
