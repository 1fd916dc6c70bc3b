#include "solver_support/random_devices.hpp"

#include <random>

#include "solver_support/random_controls.hpp"

namespace tieline::solver::testing {
namespace {

using grid::Operation;

class RandomDevices {
 public:
  RandomDevices(RandomStudy& study, int seed) : draft_(named(study.grid)), own_(*draft_.equipment), random_(seed) {
    for (int index = 0; index < std::ssize(grid_.branches); ++index) {
      if (one_in(6) && grid_.branches[index].circuit.x_pu > 0.02 * grid_.base_mva / 100) {
        add_tap(index);
      }
    }
    for (int bus = 0; bus < std::ssize(grid_.buses); ++bus) {
      own_.loads.push_back(
          {bus + 1, bus, std::exchange(grid_.buses[bus].pd_mw, 0), std::exchange(grid_.buses[bus].qd_mvar, 0)});
      if (one_in(6)) {
        add_shunt(bus);
      }
      if (one_in(12)) {
        add_scheme({.watched_bus = bus, .low = 2}, bus);
      }
    }
    for (grid::Outage& outage : study.outages) {
      if (outage.branches.size() == 1 && one_in(4)) {
        outage.further.push_back({grid::Table::scheme, count(own_.schemes)});
        add_scheme({}, grid_.branches[outage.branches.front()].from);
      }
    }
  }

  grid::Draft take() { return std::move(draft_); }

 private:
  static int count(const auto& rows) { return static_cast<int>(rows.size()); }
  bool one_in(unsigned many) { return random_() % many == 0; }

  void add_tap(int branch) {
    const bool shifts = one_in(2);
    for (int position = -2; position <= 2; ++position) {
      own_.tap_steps.push_back({.tap = count(own_.taps),
                                .position = position,
                                .ratio = 1 + 0.01 * position,
                                .shift_deg = shifts ? 0.3 * position : 0,
                                .x_factor = 1 + 0.02 * position});
    }
    // Which side of a tap a bus lies on is clear in any cut only at its own terminal.
    own_.taps.push_back({.element = count(own_.taps) + 1,
                         .branch = branch,
                         .regulates = true,
                         .controls = shifts ? grid::TapControl::power : grid::TapControl::voltage,
                         .low = shifts ? -20 : 0.98,
                         .high = shifts ? 20 : 1.02});
  }

  void add_shunt(int bus) {
    for (const int position : {-1, 1, 2}) {
      own_.shunt_steps.push_back(
          {count(own_.shunts), position, 0, position * (0.01 + 0.3 * std::abs(own_.loads[bus].q_mvar))});
    }
    own_.shunts.push_back(
        {.element = count(own_.shunts) + 1, .bus = bus, .regulates = true, .low_pu = 1, .high_pu = 1});
  }

  void add_scheme(grid::Scheme scheme, int bus) {
    const auto is_near = [&](int other) { return grid_.buses[other].area == grid_.buses[bus].area; };
    const auto act = [&](const char* table, int element, const char* field, double value, Operation operation = {}) {
      own_.actions.push_back({count(own_.schemes), table, std::to_string(element), field, value, operation});
    };
    act("load", bus + 1, "p", 0.7, Operation::scale);
    for (const grid::Branch& branch : grid_.branches) {
      if (is_near(branch.from) && is_near(branch.to) && one_in(branch.circuit.in_service ? 40 : 3)) {
        act("branch", branch.element, "status", branch.circuit.in_service ? 0 : 1);
      }
    }
    for (const grid::Generator& unit : grid_.generators) {
      if (is_near(unit.bus) && one_in(5)) {
        one_in(3) ? act("gen", unit.element, "status", unit.in_service ? 0 : 1)
                  : act("gen", unit.element, "pg", 0.8, Operation::scale);
      }
    }
    scheme.element = count(own_.schemes) + 1;
    own_.schemes.push_back(scheme);
  }

  grid::Draft draft_;
  grid::Grid& grid_ = draft_.grid;
  grid::Equipment& own_;
  std::mt19937 random_;
};

}  // namespace

grid::Draft with_random_devices(RandomStudy& study, int seed) {
  return RandomDevices(study, seed).take();
}

}  // namespace tieline::solver::testing
