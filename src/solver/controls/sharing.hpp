// How plants that regulate one bus share its reactive power. Every solve path takes the rule from here.
//
// A *group* has one level, and each of its *members* makes
//
//   offset + key * level        cut off at its limits
//
// The pieces of a plant with an endless range reach their limits one by one. They share as one member, and then share
// what that makes in the same way, by a level of their own.
//
// So the group's total decides what each makes. To the limit rules the group is one plant: its *output* lies between
// two fixed limits, and it holds its *measured* voltage at the setpoint.
#pragma once

#include <span>
#include <vector>

#include "solver/algebra/bordered_lu.hpp"

namespace tieline::solver {

/// The regulating units of one bus, with those that it hosts.
struct GroupMember {
  Node bus = 0;
  double key = 0;
  double offset = 0;
  double q_min = 0;  ///< At 1 pu.
  double q_max = 0;
  double b_min = 0;  ///< The compensators' part of those, which goes with the square of the voltage.
  double b_max = 0;
  int plant = -1;  ///< If not negative, it is a piece of such a plant, with the others that have this number.

  [[nodiscard]] double least(double vm) const { return q_min + b_min * (vm * vm - 1); }
  [[nodiscard]] double most(double vm) const { return q_max + b_max * (vm * vm - 1); }
  [[nodiscard]] bool compensates() const { return b_min != 0 || b_max != 0; }

  bool operator==(const GroupMember&) const = default;
};

struct VoltageGroup {
  Node controller = 0;  ///< See controllers.hpp.
  Node regulated = 0;
  double set_point = 1;
  double slope = 0;  ///< The measured voltage is the regulated bus's, plus this times the total.
  std::vector<GroupMember> members;
  std::vector<int> units;
  std::vector<Node> hosts;  ///< By place in `units`: the member that makes its reactive power.
  /// The units of each plant that switches have cut into several members, and whose range is unlimited.
  std::vector<std::vector<int>> unlimited_plants;
  int leader = 0;  ///< The unit that gives the setpoint.
};

/// What one member makes, and how that follows the *push*: the change of the total that the level causes.
struct MemberShare {
  double vm = 1;  ///< Given.
  double reactive = 0;
  double by_push = 0;       ///< 0 if it is cut off.
  double by_vm = 0;         ///< 0 unless it is.
  double output_by_vm = 0;  ///< Of the group's output.
};

struct GroupShare {
  double total = 0;
  double level = 0;
  /// The total, as far between the limits at 1 pu as it is between the true ones. Without a compensator they are one.
  double output = 0;
  double output_by_push = 1;
};

/// Fills in `shares`, which has the members' voltages. Past the group's limit the members that reached it last go on,
/// so that the equations stay regular until the limit rules stop the group.
GroupShare share_out(const VoltageGroup& group, double total, std::span<MemberShare> shares);

/// A member stays on its side of one of its limits while by_push * push + by_square * (change of vm^2) <= room.
struct ShareBend {
  int member = 0;
  double by_push = 0;
  double by_square = 0;
  double room = 0;
};

std::vector<ShareBend> bends_of(const VoltageGroup& group, const GroupShare& whole,
                                std::span<const MemberShare> shares);

}  // namespace tieline::solver
