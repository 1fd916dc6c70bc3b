#include "solver_support/restated.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <ranges>

namespace tieline::solver::testing {
namespace {

using grid::Operation;
using grid::Table;

int row_of(const grid::Action& action) {
  return std::stoi(action.element) - 1;
}

/// A relative change stops at a bound, or stays where it is beyond one.
void change(double& power, const grid::Action& action, double least, double most) {
  const double moved = action.operation == Operation::add ? power + action.value : power * action.value;
  power = action.operation == Operation::set ? action.value
                                             : std::clamp(moved, std::min(least, power), std::max(most, power));
}

void act(const grid::Action& action, grid::Grid& state, grid::Equipment& own) {
  const int row = row_of(action);
  const bool is_on = action.value > 0;
  const bool is_status = action.field == "status";
  if (action.table == "switch") {
    own.switches[row].closed = is_on;
  } else if (action.table == "branch") {
    state.branches[row].circuit.in_service = is_on;
  } else if (action.table == "shunt" && is_status) {
    own.shunts[row].in_service = is_on;
  } else if (action.table == "shunt") {
    own.shunts[row].position = static_cast<int>(action.value);
  } else if (is_status) {
    (action.table == "load" ? own.loads[row].in_service : state.generators[row].in_service) = is_on;
  } else if (action.table == "load") {
    change(own.loads[row].p_mw, action, 0, std::numeric_limits<double>::infinity());
  } else {
    grid::Generator& unit = state.generators[row];
    change(unit.pg_mw, action, unit.pmin_mw, unit.pmax_mw);
  }
}

/// Calls `visit` with the status and the nodes of all equipment that the outage names.
void for_each_named(const grid::Outage& outage, grid::Grid& state, grid::Equipment& own, const auto& visit) {
  const auto names = [&](Table table, int row) {
    return std::ranges::count(outage.further, grid::TableRow{table, row}) > 0;
  };
  const auto take = [&](bool is_named, bool& status, int from, int to) {
    if (is_named || names(Table::bus, from) || names(Table::bus, to)) {
      visit(status, from, to);
    }
  };
  for (grid::Branch& each : state.branches) {
    take(std::ranges::count(outage.branches, each.element - 1) > 0, each.circuit.in_service, each.from, each.to);
  }
  for (grid::Switch& each : own.switches) {
    take(names(Table::switchgear, each.element - 1), each.closed, each.from, each.to);
  }
  for (grid::Generator& each : state.generators) {
    take(std::ranges::count(outage.generators, each.element - 1) > 0, each.in_service, each.bus, each.bus);
  }
  for (int end = 0; end < std::ssize(state.dc_terminals); ++end) {
    grid::DcTerminal& each = state.dc_terminals[end];
    take(std::ranges::count(outage.dc_lines, end & ~1) > 0, each.in_service, each.bus, state.dc_terminals[end ^ 1].bus);
  }
  const auto take_devices = [&](Table table, auto& devices) {
    for (auto& each : devices) {
      if (names(table, each.element - 1)) {
        visit(each.in_service, each.bus, each.bus);
      }
    }
  };
  take_devices(Table::load, own.loads);
  take_devices(Table::shunt, own.shunts);
}

std::vector<int> joined_nodes(const grid::Grid& state, bool through_branches) {
  boost::disjoint_sets_with_storage<> sets(state.buses.size());
  const auto join = [&](const auto& link, bool is_closed) {
    if (is_closed && state.buses[link.from].type != grid::BusType::isolated &&
        state.buses[link.to].type != grid::BusType::isolated) {
      sets.union_set(link.from, link.to);
    }
  };
  for (const grid::Switch& each : state.equipment->switches) {
    join(each, each.closed);
  }
  for (const grid::Branch& each : state.branches) {
    join(each, through_branches && each.circuit.in_service);
  }
  std::map<std::size_t, int> firsts;
  std::vector<int> joined(state.buses.size());
  for (int node = 0; node < std::ssize(joined); ++node) {
    joined[node] = firsts.try_emplace(sets.find_set(node), node).first->second;
  }
  return joined;
}

/// By load: one of those that the fired schemes link to it. Load can be transferred only among those.
std::vector<std::size_t> transfer_groups(const grid::Equipment& own, std::span<const grid::Move> moves) {
  boost::disjoint_sets_with_storage<> sets(own.loads.size() + own.schemes.size());
  for (const grid::Action& action : own.actions) {
    const grid::TableRow scheme{Table::scheme, action.scheme};
    if (action.table == "load" && std::ranges::count(moves, scheme, &grid::Move::device) > 0) {
      sets.union_set(static_cast<std::size_t>(row_of(action)), own.loads.size() + action.scheme);
    }
  }
  std::vector<std::size_t> groups(own.loads.size());
  for (std::size_t load = 0; load < groups.size(); ++load) {
    groups[load] = sets.find_set(load);
  }
  return groups;
}

/// Of what something draws.
void add_fall(double before_mw, double after_mw, Lost& lost) {
  lost.load_mw += std::max(before_mw, 0.0) - std::max(after_mw, 0.0);
  lost.generation_mw += std::max(-before_mw, 0.0) - std::max(-after_mw, 0.0);
}

}  // namespace

grid::Grid restated(grid::Grid model, const grid::Outage& outage, std::span<const grid::Move> moves) {
  const auto own = std::make_shared<grid::Equipment>(*model.equipment);
  model.equipment = own;
  for (const auto& [device, to] : moves) {
    if (device.table != Table::scheme) {
      (device.table == Table::tap ? own->taps[device.position].position : own->shunts[device.position].position) = to;
    }
    for (const grid::Action& action : own->actions) {
      if (device == grid::TableRow{Table::scheme, action.scheme}) {
        act(action, model, *own);
      }
    }
  }
  for_each_named(outage, model, *own, [](bool& status, int, int) { status = false; });
  return model;
}

std::vector<int> buses_of_nodes(const grid::Grid& state) {
  return joined_nodes(state, false);
}

std::vector<int> islands_of_nodes(const grid::Grid& state) {
  return joined_nodes(state, true);
}

std::map<int, double> loads_of_islands(const grid::Grid& state) {
  const std::vector<int> islands = islands_of_nodes(state);
  std::map<int, double> loads_mw;
  for (const grid::Load& load : state.equipment->loads) {
    loads_mw[islands[load.bus]] += load.in_service ? std::abs(load.p_mw) : 0;
  }
  for (const grid::Generator& unit : state.generators) {
    loads_mw[islands[unit.bus]] += unit.in_service ? std::max(-unit.pg_mw, 0.0) : 0;
  }
  return loads_mw;
}

bool fires_its_schemes(const grid::Grid& model, const grid::Outage& outage, const std::vector<bool>& lit) {
  grid::Grid state = model;
  grid::Equipment own = *model.equipment;
  bool names_any = false;
  bool takes_any = false;
  for_each_named(outage, state, own, [&](bool status, int from, int to) {
    names_any = true;
    takes_any = takes_any || (status && lit[from] && lit[to]);
  });
  return takes_any || !names_any;
}

Lost lost_by(const grid::Grid& model, const grid::Outage& outage, std::span<const grid::Move> moves,
             const std::vector<bool>& was_lit, const std::vector<bool>& is_lit) {
  const grid::Grid after = restated(model, outage, moves);
  const grid::Grid unmoved = restated(model, outage, {});
  const grid::Grid only_moved = restated(model, {}, moves);
  const std::vector<std::size_t> groups = transfer_groups(*model.equipment, moves);
  const std::vector<int> islands = islands_of_nodes(model);
  std::map<std::pair<std::size_t, int>, Lost> transfers;
  std::map<std::pair<std::size_t, int>, Lost> taken_off_lost_loads;
  std::vector<Lost> parts;
  for (int row = 0; row < std::ssize(groups); ++row) {
    const grid::Load& before = model.equipment->loads[row];
    const grid::Load& now = only_moved.equipment->loads[row];
    const std::pair place(groups[row], islands[now.bus]);
    const bool stays = is_lit[now.bus] && std::ranges::count(outage.further, grid::TableRow{Table::load, row}) == 0;
    add_fall(before.in_service && was_lit[now.bus] ? before.p_mw : 0, now.in_service && stays ? now.p_mw : 0,
             stays ? transfers[place] : parts.emplace_back());
    if (!stays && was_lit[now.bus]) {
      add_fall(before.in_service ? before.p_mw : 0, now.in_service ? now.p_mw : 0, taken_off_lost_loads[place]);
    }
  }
  for (std::size_t row = 0; row < model.generators.size(); ++row) {
    const grid::Generator& before = model.generators[row];
    const grid::Generator& now = after.generators[row];
    if (before.in_service && was_lit[now.bus] && (unmoved.generators[row].in_service || !is_lit[now.bus])) {
      add_fall(-before.pg_mw, now.in_service && is_lit[now.bus] ? -now.pg_mw : 0, parts.emplace_back());
    }
  }
  std::ranges::copy(transfers | std::views::values, std::back_inserter(parts));
  Lost sum;
  for (const Lost& part : parts) {
    sum.load_mw += std::max(part.load_mw, 0.0);
    sum.generation_mw += std::max(part.generation_mw, 0.0);
  }
  for (const auto& [place, transfer] : transfers) {
    sum.load_mw -= std::max(std::min(taken_off_lost_loads[place].load_mw, -transfer.load_mw), 0.0);
  }
  return sum;
}

}  // namespace tieline::solver::testing
