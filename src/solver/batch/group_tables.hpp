// The groups of plants at a base solution, laid out for the kernels. See controls/controllers.hpp.
#pragma once

#include <vector>

#include "solver/area/base_solution.hpp"
#include "solver/batch/schedule.hpp"
#include "solver/controls/group_equations.hpp"

namespace tieline::solver {

struct GroupTables {
  struct Member {
    int position = 0;
    int arrival = 0;
    double base_vm = 1;
    double base_reactive = 0;
    double by_push = 0;
  };

  /// Beside the network's.
  struct Entry {
    int position = 0;  ///< Of its controller.
    int regulated_arrival = 0;
    int first_member = 0;
    int end_member = 0;
    double base_vm = 1;  ///< Of the regulated bus.
    double base_above_set_point = 0;
    double slope = 0;
    double base_total = 0;
    /// Between these changes of the total, every member moves as it does at the base solution.
    double lowest = 0;
    double highest = 0;
    bool compensates = false;         ///< That depends on its voltages too.
    bool has_distant_member = false;  ///< One that is no neighbour of the regulated bus.
  };

  GroupTables(const Schedule& schedule, const BaseSolution& base);

  GroupOutputs outputs;
  std::vector<Entry> entries;
  std::vector<Member> members;
  std::vector<int> member_at;  ///< By position, or -1.
};

}  // namespace tieline::solver
