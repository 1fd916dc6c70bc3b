#include "solver_support/named_models.hpp"

#include <fmt/core.h>

#include <set>

#include "grid/model/fields.hpp"
#include "solver_support/dice.hpp"
#include "solver_support/random_devices.hpp"

namespace tieline::solver::testing {
namespace {

using grid::Operation;
using grid::Table;

constexpr double forever = std::numeric_limits<double>::infinity();

int count(const auto& rows) {
  return static_cast<int>(rows.size());
}

/// Also parts the units' sizes by more than centers can confuse, so that every cut has the same largest unit.
void tame(grid::Grid& grid) {
  for (grid::Branch& branch : grid.branches) {
    branch.circuit.x_pu = std::max(branch.circuit.x_pu, 0.02 * grid.base_mva / 100);
  }
  constexpr double apart = 1.04;
  std::set<int> sizes;
  for (grid::Generator& unit : grid.generators) {
    if (unit.pmax_mw > 0) {
      auto size = static_cast<int>(std::ceil(std::log(1.3 * unit.pmax_mw) / std::log(apart)));
      while (!sizes.insert(size).second) {
        ++size;
      }
      unit.pmax_mw = std::pow(apart, size);
    }
  }
}

class Fitter {
 public:
  Fitter(RandomStudy& study, int seed)
      : draft_(with_random_devices(study, seed)), outages_(study.outages), dice_(seed) {
    for (int bus = 0; bus < count(study.grid.buses); ++bus) {
      if (grid_.buses[bus].type != grid::BusType::isolated && dice_.chance(0.5)) {
        add_station(bus);
      }
    }
    own_.nodes.resize(grid_.buses.size());
    for (grid::NodeDetail& node : own_.nodes) {
      node.busbar = dice_.chance(0.4);
    }
    add_controls();
    for (int branch = 0; branch < count(grid_.branches); ++branch) {
      while (dice_.chance(0.3)) {
        add_ladder(branch);
      }
      if (dice_.chance(0.06)) {
        add_relay(branch);
      }
    }
    add_outages();
    study.grid = grid_;
  }

 private:
  auto any_of(const auto& choices) { return choices[dice_.below(choices.size())]; }

  void add_station(int bus) {
    std::vector<int> nodes{bus};
    const bool is_crowded = dice_.chance(0.02);
    for (int more = is_crowded ? 30 + dice_.below(100) : 1 + dice_.below(4); more > 0; --more) {
      const int node = count(grid_.buses);
      grid_.buses.push_back({.number = 10'000 + node,
                             .type = dice_.chance(0.02) ? grid::BusType::reference : grid::BusType::pq,
                             .area = grid_.buses[bus].area,
                             .va_deg = dice_.between(-2, 2),
                             .base_kv = grid_.buses[bus].base_kv,
                             .vmax_pu = any_of(std::array{0.0, 1.02, 1.05}),
                             .vmin_pu = any_of(std::array{0.0, 0.96, 1.0}),
                             .hidden = dice_.chance(0.1)});
      own_.switches.push_back({count(own_.switches) + 1, is_crowded ? bus : any_of(nodes), node, dice_.chance(0.95)});
      if (dice_.chance(0.25)) {
        own_.switches.push_back({count(own_.switches) + 1, node, any_of(nodes), dice_.chance(0.5)});
      }
      nodes.push_back(node);
    }
    const auto spread = [&](auto& rows, auto end) {
      for (auto& row : rows) {
        row.*end = row.*end == bus ? any_of(nodes) : row.*end;
      }
    };
    if (dice_.chance(0.3)) {
      own_.loads.push_back({count(own_.loads) + 1, bus, dice_.between(-4, 6), dice_.between(-1, 2), dice_.chance(0.6)});
    }
    spread(grid_.branches, &grid::Branch::from);
    spread(grid_.branches, &grid::Branch::to);
    spread(grid_.generators, &grid::Generator::bus);
    spread(grid_.dc_terminals, &grid::DcTerminal::bus);
    spread(own_.loads, &grid::Load::bus);
    spread(own_.shunts, &grid::Shunt::bus);
  }

  /// Some plants go behind a step-up transformer, and regulate the node that they stood at.
  void add_controls() {
    for (int row = 0; row < count(grid_.generators); ++row) {
      if (grid::Generator& unit = grid_.generators[row]; unit.regulates && dice_.chance(0.25)) {
        const int node = count(grid_.buses);
        grid_.buses.push_back({.number = 10'000 + node, .area = grid_.buses[unit.bus].area, .base_kv = 20});
        grid_.branches.push_back({count(grid_.branches) + 1, node, unit.bus, {.x_pu = 0.05 * grid_.base_mva / 100}});
        own_.nodes.emplace_back();
        own_.branches.emplace_back();
        own_.units[row].regulated_bus = std::exchange(unit.bus, node);
      }
    }
    for (grid::Load& load : own_.loads) {
      for (double* share : {&load.p_current, &load.p_impedance, &load.q_current, &load.q_impedance}) {
        *share = dice_.chance(0.15) ? dice_.between(0, 0.5) : 0;
      }
    }
  }

  /// A flow that some outages pass.
  double flow_in(grid::FlowUnit unit) { return dice_.between(10, 70) * (unit == grid::FlowUnit::ampere ? 2.6 : 1); }

  void add_ladder(int branch) {
    grid::FlowLimit limit{.branch = branch, .at_to_end = dice_.chance(0.5), .unit = any_unit()};
    const double usual = flow_in(limit.unit);
    for (int rungs = 1 + dice_.below(4); rungs > 0; --rungs) {
      limit.element = count(grid_.limits) + 1;
      limit.value = dice_.chance(0.05) ? 0 : usual * dice_.between(0.8, 1.5);
      limit.duration_s = any_of(std::array{60.0, 600.0, 1200.0, forever, forever});
      grid_.limits.push_back(limit);
    }
  }

  grid::FlowUnit any_unit() {
    return any_of(std::array{grid::FlowUnit::mva, grid::FlowUnit::ampere, grid::FlowUnit::mw});
  }

  void add_relay(int branch) {
    grid::Scheme relay{.watched_branch = branch, .at_to_end = dice_.chance(0.5), .unit = any_unit()};
    relay.high = flow_in(relay.unit);
    add_scheme(relay, relay.at_to_end ? grid_.branches[branch].to : grid_.branches[branch].from);
  }

  /// With a few actions in the area of `node`, or not at all.
  std::optional<grid::TableRow> add_scheme(grid::Scheme scheme, int node) {
    std::vector<grid::Action> choices;
    const auto offer = [&](std::array<int, 2> ends, const char* table, int element, const char* field, double value,
                           Operation operation = {}) {
      if (std::ranges::all_of(ends, [&](int end) { return grid_.buses[end].area == grid_.buses[node].area; })) {
        choices.push_back({count(own_.schemes), table, std::to_string(element), field, value, operation});
      }
    };
    for (const grid::Switch& each : own_.switches) {
      offer({each.from, each.to}, "switch", each.element, "status", each.closed == dice_.chance(0.2) ? 1 : 0);
    }
    for (const grid::Branch& each : grid_.branches) {
      offer({each.from, each.to}, "branch", each.element, "status", each.circuit.in_service ? 0 : 1);
    }
    for (const grid::Load& each : own_.loads) {
      dice_.chance(0.5) ? offer({each.bus, each.bus}, "load", each.element, "status", each.in_service ? 0 : 1)
                        : offer({each.bus, each.bus}, "load", each.element, "p", dice_.between(-20, 8), Operation::add);
    }
    for (const grid::Generator& each : grid_.generators) {
      dice_.chance(0.5) ? offer({each.bus, each.bus}, "gen", each.element, "status", each.in_service ? 0 : 1)
                        : offer({each.bus, each.bus}, "gen", each.element, "pg", dice_.between(-30, 9), Operation::add);
    }
    for (const grid::Shunt& each : own_.shunts) {
      offer({each.bus, each.bus}, "shunt", each.element, dice_.chance(0.5) ? "status" : "position", dice_.below(2));
    }
    if (choices.empty()) {
      return std::nullopt;
    }
    for (int more = 1 + dice_.below(3); more > 0; --more) {
      own_.actions.push_back(any_of(choices));
    }
    scheme.element = count(own_.schemes) + 1;
    own_.schemes.push_back(scheme);
    return grid::TableRow{Table::scheme, scheme.element - 1};
  }

  void add_outage(grid::TableRow element, int node, double chance) {
    if (!dice_.chance(chance)) {
      return;
    }
    grid::Outage outage{.id = fmt::format("{}-row-{}", name(element.table), element.position + 1),
                        .further = {element}};
    while (dice_.chance(0.3)) {
      const grid::Scheme scheme = dice_.chance(0.3) ? grid::Scheme{.watched_bus = node, .low = 0.99} : grid::Scheme();
      if (const std::optional<grid::TableRow> row = add_scheme(scheme, node)) {
        outage.further.push_back(*row);
      }
    }
    outages_.push_back(std::move(outage));
  }

  void add_outages() {
    for (int row = 0; row < count(own_.switches); ++row) {
      add_outage({Table::switchgear, row}, own_.switches[row].from, 10.0 / count(own_.switches));
    }
    for (int row = 0; row < count(own_.loads); ++row) {
      add_outage({Table::load, row}, own_.loads[row].bus, 0.15);
    }
    for (int row = 0; row < count(own_.shunts); ++row) {
      add_outage({Table::shunt, row}, own_.shunts[row].bus, 0.3);
    }
    for (int node = 0; node < count(grid_.buses); ++node) {
      add_outage({Table::bus, node}, node, own_.nodes[node].busbar ? 15.0 / count(grid_.buses) : 0);
    }
  }

  grid::Draft draft_;
  grid::Grid& grid_ = draft_.grid;
  grid::Equipment& own_ = *draft_.equipment;
  std::vector<grid::Outage>& outages_;
  Dice dice_;
};

}  // namespace

RandomStudy named_study(int seed) {
  RandomStudy study = random_study(seed);
  tame(study.grid);
  const Fitter fitter(study, seed);
  study.conditions.physics.settles = study.conditions.lanes = true;
  return study;
}

}  // namespace tieline::solver::testing
