#include "grid/model/topology.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

#include "base/malformed.hpp"
#include "base/rules.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/gauge_loops.hpp"
#include "grid/model/idle_devices.hpp"
#include "grid/model/islands.hpp"
#include "grid/model/moves.hpp"
#include "grid/model/names.hpp"
#include "grid/model/pockets.hpp"
#include "grid/model/range.hpp"
#include "grid/model/unit_limits.hpp"

namespace tieline::grid {
namespace {

Topology join_nodes(const Grid& grid, const auto& joins) {
  const std::vector<Switch>& switches = grid.equipment->switches;
  std::vector<NodePair> links;
  links.reserve(switches.size());
  for (std::size_t position = 0; position < switches.size(); ++position) {
    const Switch& each = switches[position];
    if (joins(position) && conducts(grid, each)) {
      links.emplace_back(each.from, each.to);
    }
  }
  return topology_of(grid, links);
}

/// Where the model's ties and switches stand in a bus-branch grid.
struct Places {
  explicit Places(const Grid& model) : of_tie(model.ties.size()) {
    branch_count = static_cast<std::int32_t>(model.branches.size());
    for (std::int32_t tie = 0; tie < std::ssize(model.ties); ++tie) {
      if (model.ties[tie].peer == CenterId{}) {
        of_tie[tie] = branch_count++;
      } else {
        paired.push_back(tie);
      }
    }
    const auto place_switches = [&](Table table, const auto& rows) {
      for (std::int32_t position = 0; position < std::ssize(rows); ++position) {
        if (rows[position].retained) {
          of_switch[{table, position}] = branch_count++;
        }
      }
    };
    place_switches(Table::switchgear, model.equipment->switches);
    place_switches(Table::load, model.equipment->loads);
    place_switches(Table::shunt, model.equipment->shunts);
    std::ranges::sort(paired, {}, [&](std::int32_t tie) { return model.ties[tie].id; });
    for (std::int32_t place = 0; place < std::ssize(paired); ++place) {
      of_tie[paired[place]] = branch_count + place;
    }
  }

  std::int32_t branch_count = 0;
  std::vector<std::int32_t> paired;  ///< The ties that have a peer, in order of ID.
  std::vector<std::int32_t> of_tie;  ///< Positions in Table::branch, like the next.
  std::map<std::pair<Table, std::int32_t>, std::int32_t> of_switch;
};

/// Where 0 means none.
double lower_of(double a, double b) {
  return a != 0 && b != 0 ? std::min(a, b) : a + b;
}

/// With their numbers, stored voltages and references, but no loads, shunts or limits.
std::vector<Bus> bare_buses(const Grid& stated, const Topology& topology) {
  std::vector<Bus> buses;
  buses.reserve(topology.node_of.size());
  for (const BusIndex node : topology.node_of) {
    Bus& bus = buses.emplace_back(stated.buses[node]);
    bus.pd_mw = bus.qd_mvar = bus.gs_mw = bus.bs_mvar = bus.vmin_pu = bus.vmax_pu = 0;
    // Exports give dead nodes 0 pu, from which no iteration can start.
    bus.vm_pu = bus.vm_pu == 0 ? 1 : bus.vm_pu;
    bus.va_deg = usable_angle_deg(bus.va_deg);
  }
  for (std::size_t position = 0; position < stated.buses.size(); ++position) {
    const Bus& node = stated.buses[position];
    if (Bus& bus = buses[topology.bus_of[position]];
        node.type == BusType::reference && (bus.type != node.type || node.reference_rank < bus.reference_rank)) {
      bus.type = node.type;
      bus.reference_rank = node.reference_rank;
      bus.va_deg = usable_angle_deg(node.va_deg);
    }
  }
  return buses;
}

/// One that makes no power shares the slack only at a reference bus.
void mark_fixed_outputs(Grid& grid) {
  const std::vector<BusIndex> true_bus = true_buses(grid);
  std::vector<bool> is_reference(grid.buses.size());
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    if (grid.buses[bus].type == BusType::reference) {
      is_reference[true_bus[bus]] = true;
    }
  }
  for (Generator& unit : grid.generators) {
    unit.keeps_output =
        unit.pmax_mw <= std::max(unit.pmin_mw, 0.0) || (unit.pg_mw <= 0 && !is_reference[true_bus[unit.bus]]);
  }
}

bool is_gauge(const Grid& model, std::int32_t branch, Rules rules) {
  const Circuit& circuit = model.branches[branch].circuit;
  return circuit.x_pu == 0 && circuit == Circuit{.ratings = circuit.ratings, .in_service = circuit.in_service} &&
         rule::keeps_rated_switches(rules) && has_names(model, Table::switchgear) &&
         model.names->identifiers[raw(Table::switchgear)].find(name_at(model, Table::branch, branch));
}

class Merger {
 public:
  Merger(const Grid& stated, const Topology& topology, Rules rules)
      : rules_(rules), stated_(stated), equipment_(*stated.equipment), bus_of_(topology.bus_of), places_(stated) {
    grid_.base_mva = stated.base_mva;
    merge_nodes(topology);
    if (rule::sees_through_kept_switches(rules)) {
      start_as_true_buses();
    }
    add_branches();
    add_ties();
    add_switches();
    add_loads();
    add_shunts();
    open_ends(topology);
    convert_boundaries();
    apply_taps();
    add_far_shunts();
    add_units();
    if (rule::fixed_plants_carry_no_island(rules)) {
      mark_fixed_outputs(grid_);
    }
    if (rule::islands_tell_what_is_live(rules)) {
      stop_regulating_other_islands(grid_);
    }
    if (rule::outsiders_feed_pockets(rules)) {
      for (const std::int32_t tie : topology.outsider_ties) {
        add_outsider(places_.of_tie[tie], equipment_.ties[tie], grid_);
      }
      feed_own_pockets(grid_, rules);
    }
    level_gauge_loops(grid_, rules);
    grid_.limits = stated.limits;
    for (FlowLimit& limit : grid_.limits) {
      limit.branch = place_of(limit.branch);
      if (limit.at_to_end && limit.branch >= places_.branch_count) {  // The peer judges that end.
        limit.value = 0;
      }
    }
    place_movables();
  }

  Grid take() { return std::move(grid_); }
  [[nodiscard]] const Placement& placement() const { return grid_.placement ? *grid_.placement : placement_; }

 private:
  [[nodiscard]] std::int32_t place_of(std::int32_t branch) const {
    return branch < std::ssize(stated_.branches) ? branch : places_.of_tie[branch - stated_.branches.size()];
  }

  void merge_nodes(const Topology& topology) {
    grid_.buses = bare_buses(stated_, topology);
    for (std::size_t position = 0; position < stated_.buses.size(); ++position) {
      const Bus& node = stated_.buses[position];
      Bus& bus = grid_.buses[bus_of_[position]];
      last_bus_number_ = std::max(last_bus_number_, node.number);
      bus.pd_mw += node.pd_mw;
      bus.infeed_mw += std::max(-node.pd_mw, 0.0);
      bus.qd_mvar += node.qd_mvar;
      bus.gs_mw += node.gs_mw;
      bus.bs_mvar += node.bs_mvar;
      if (!node.hidden) {
        bus.vmin_pu = std::max(bus.vmin_pu, node.vmin_pu);
        bus.vmax_pu = lower_of(bus.vmax_pu, node.vmax_pu);
      }
    }
  }

  /// The pieces of a bus get the stored voltage that it would have if no switch were kept. A reference keeps its angle.
  void start_as_true_buses() {
    if (std::ranges::none_of(equipment_.switches, &Switch::retained)) {
      return;
    }
    const Topology whole = join_nodes(stated_, [this](std::size_t row) { return equipment_.switches[row].closed; });
    const std::vector<Bus> buses = bare_buses(stated_, whole);
    for (std::size_t node = 0; node < bus_of_.size(); ++node) {
      Bus& piece = grid_.buses[bus_of_[node]];
      piece.vm_pu = buses[whole.bus_of[node]].vm_pu;
      piece.va_deg = piece.type == BusType::reference ? piece.va_deg : buses[whole.bus_of[node]].va_deg;
    }
  }

  /// One with no load and no limits, which starts at the voltage of `near`. Its number goes on after the model's.
  BusIndex add_bus(BusIndex near) {
    const Bus like = grid_.buses[near];
    grid_.buses.push_back({.number = ++last_bus_number_,
                           .area = like.area,
                           .vm_pu = like.vm_pu,
                           .va_deg = like.va_deg,
                           .base_kv = like.base_kv,
                           .vmax_pu = 0,
                           .vmin_pu = 0});
    return static_cast<BusIndex>(grid_.buses.size() - 1);
  }

  /// It has no impedance, or the list of outages would change the base case and every other outage's state.
  void add_switch(BusIndex from, BusIndex to, bool closed) {
    grid_.branches.push_back(
        {static_cast<std::int32_t>(++last_branch_number_), from, to, {.in_service = closed, .is_switch = true}});
  }

  /// Of a load or a shunt.
  BusIndex bus_for(const auto& device) {
    if (!device.retained) {
      return bus_of_[device.bus];
    }
    const BusIndex own = add_bus(bus_of_[device.bus]);
    grid_.buses[own].hidden = true;
    add_switch(bus_of_[device.bus], own, true);
    return own;
  }

  void add_loads() {
    for (const Load& load : equipment_.loads) {
      Bus& bus = grid_.buses[placement_.bus_of_load.emplace_back(bus_for(load))];
      if (load.in_service) {
        add_load(load, bus);
      }
    }
  }

  void add_shunts() {
    std::vector<BusIndex>& buses = placement_.bus_of_shunt;
    buses.reserve(equipment_.shunts.size());
    const auto add = [&](std::size_t shunt, const auto& admittance) {
      if (equipment_.shunts[shunt].in_service) {
        grid_.buses[buses[shunt]].gs_mw += admittance.g_mw;
        grid_.buses[buses[shunt]].bs_mvar += admittance.b_mvar;
      }
    };
    for (const Shunt& shunt : equipment_.shunts) {
      buses.push_back(bus_for(shunt));
      add(buses.size() - 1, shunt);
    }
    for (const ShuntStep& step : equipment_.shunt_steps) {
      if (step.position == equipment_.shunts[step.shunt].position) {
        add(step.shunt, step);
      }
    }
  }

  void add_branches() {
    grid_.branches.reserve(places_.branch_count);
    for (const Branch& branch : stated_.branches) {
      last_branch_number_ = std::max<std::int64_t>(last_branch_number_, branch.element);
      grid_.branches.push_back({branch.element, bus_of_[branch.from], bus_of_[branch.to], branch.circuit});
      Circuit& added = grid_.branches.back().circuit;
      added.is_switch = added.is_gauge =
          is_gauge(stated_, static_cast<std::int32_t>(grid_.branches.size() - 1), rules_);
    }
  }

  void open_ends(const Topology& topology) {
    for (const auto& [position, end] : topology.open_ends) {
      BusIndex& bus = end == OpenEnd::from ? grid_.branches[position].from : grid_.branches[position].to;
      bus = add_bus(bus);
      grid_.buses[bus].hidden = true;
    }
  }

  void add_ties() {
    for (const std::int32_t tie : places_.paired) {
      grid_.ties.emplace_back(stated_.ties[tie]).bus = bus_of_[stated_.ties[tie].bus];
    }
    const std::vector<bool> is_idle =
        rule::hides_idle_outsiders(rules_) ? idle_ties(stated_) : std::vector<bool>(stated_.ties.size());
    for (std::size_t position = 0; position < stated_.ties.size(); ++position) {
      const HalfTie& tie = stated_.ties[position];
      last_branch_number_ = std::max<std::int64_t>(last_branch_number_, tie.element);
      if (tie.peer == CenterId{}) {
        grid_.branches.push_back({tie.element, bus_of_[tie.bus], add_bus(bus_of_[tie.bus]), tie.circuit});
        Bus& x_node = grid_.buses.back();
        x_node.pd_mw = is_idle[position] ? 0 : equipment_.ties[position].p_mw;
        x_node.qd_mvar = is_idle[position] ? 0 : equipment_.ties[position].q_mvar;
        x_node.base_kv = tie.base_kv;
        x_node.hidden = rule::hides_idle_outsiders(rules_);
      }
    }
  }

  void add_switches() {
    for (const Switch& each : equipment_.switches) {
      if (each.retained) {
        add_switch(bus_of_[each.from], bus_of_[each.to], each.closed);
      }
    }
  }

  void place_movables() {
    placement_.bus_of_node = bus_of_;
    if (equipment_.taps.empty() && equipment_.shunts.empty() && equipment_.schemes.empty()) {
      return;
    }
    placement_.rules = rules_;
    placement_.equipment = stated_.equipment;
    placement_.branch_count = places_.branch_count;
    placement_.branch_of_tie = places_.of_tie;
    for (const auto& [element, branch] : places_.of_switch) {
      if (element.first == Table::switchgear) {
        placement_.branch_of_switch[element.second] = branch;
      }
    }
    placement_.actions = resolved_actions(stated_);
    note_sharers(grid_, placement_);
    grid_.placement = std::make_shared<const Placement>(std::move(placement_));
  }

  void apply_taps() {
    for (const TapChanger& changer : equipment_.taps) {
      placement_.untapped.push_back(circuit_at(grid_, place_of(changer.branch)));
      if (const auto tie = place_of(changer.branch) - places_.branch_count; tie >= 0) {
        placement_.untapped_ties[grid_.ties[tie].id] = grid_.ties[tie].circuit;
      }
    }
    for (const TapStep& step : equipment_.tap_steps) {
      if (const TapChanger& changer = equipment_.taps[step.tap]; step.position == changer.position) {
        apply_step(step, circuit_at(grid_, place_of(changer.branch)));
      }
    }
  }

  /// What a boundary draws includes them, so its bus gives back what they add. Only the flow at the to end changes.
  /// A tap's steps would restate the circuit without them.
  void add_far_shunts() {
    const auto has_tap = [&](std::size_t tie) {
      return std::ranges::count(equipment_.taps, std::ssize(stated_.branches) + static_cast<std::ptrdiff_t>(tie),
                                &TapChanger::branch) > 0;
    };
    for (std::size_t tie = 0; tie < stated_.ties.size(); ++tie) {
      if (const TieDetail& detail = equipment_.ties[tie]; places_.of_tie[tie] < places_.branch_count && !has_tap(tie)) {
        Branch& branch = grid_.branches[places_.of_tie[tie]];
        branch.circuit.g_asym_pu += 2 * detail.far_g_pu;
        branch.circuit.b_asym_pu += 2 * detail.far_b_pu;
        grid_.buses[branch.to].gs_mw -= detail.far_g_pu * grid_.base_mva;
        grid_.buses[branch.to].bs_mvar -= detail.far_b_pu * grid_.base_mva;
      }
    }
  }

  /// The same ohms and siemens, in pu of the X-node's agreed voltage. The ratio to it joins the tap.
  void convert_boundaries() {
    for (std::size_t place = 0; place < grid_.ties.size(); ++place) {
      HalfTie& tie = grid_.ties[place];
      if (const double agreed_kv = equipment_.ties[places_.paired[place]].agreed_kv; agreed_kv > 0) {
        const double scale = std::exchange(tie.base_kv, agreed_kv) / agreed_kv;
        tie.circuit.tap /= scale;
        tie.circuit.r_pu *= scale * scale;
        tie.circuit.x_pu *= scale * scale;
        for (double* shunt : tie.circuit.shunts()) {
          *shunt /= scale * scale;
        }
      }
    }
  }

  void add_units() {
    grid_.generators = stated_.generators;
    for (std::size_t position = 0; position < grid_.generators.size(); ++position) {
      Generator& unit = grid_.generators[position];
      unit.bus = bus_of_[unit.bus];
      unit.control = equipment_.units[position];
      if (BusIndex& regulated = unit.control.regulated_bus; regulated != no_row) {
        regulated = bus_of_[regulated];
      }
      if (BusType& type = grid_.buses[unit.bus].type; unit.regulates && type == BusType::pq) {
        type = BusType::pv;
      }
    }
    rule::sees_through_kept_switches(rules_) ? inherit_setpoints_across_switches(grid_)
                                             : inherit_setpoints(grid_.generators);
    grid_.dc_terminals = stated_.dc_terminals;
    for (DcTerminal& terminal : grid_.dc_terminals) {
      terminal.bus = bus_of_[terminal.bus];
    }
  }

  Rules rules_;
  const Grid& stated_;
  const Equipment& equipment_;
  const std::vector<BusIndex>& bus_of_;
  Places places_;
  Placement placement_;
  std::int64_t last_bus_number_ = 0;
  std::int64_t last_branch_number_ = 0;
  Grid grid_;
};

/// The busbars that outages name, each with what is connected to it. `further` has the switches.
std::map<BusIndex, Outage> busbar_bays(const Grid& grid, std::span<const Outage> outages) {
  std::map<BusIndex, Outage> bays;
  for (const Outage& outage : outages) {
    for (const auto& [table, position] : outage.further) {
      if (table == Table::bus) {
        bays.try_emplace(position);
      }
    }
  }
  const auto gather = [&](const auto& rows, auto end, auto list, const auto& entry_of) {
    for (std::int32_t position = 0; !bays.empty() && position < std::ssize(rows); ++position) {
      if (const auto bay = bays.find(rows[position].*end); bay != bays.end()) {
        (bay->second.*list).push_back(entry_of(position));
      }
    }
  };
  for (const auto end : {&Branch::from, &Branch::to}) {
    gather(grid.branches, end, &Outage::branches, std::identity());
  }
  for (const auto end : {&Switch::from, &Switch::to}) {
    gather(grid.equipment->switches, end, &Outage::further,
           [](std::int32_t position) { return TableRow{Table::switchgear, position}; });
  }
  gather(grid.ties, &HalfTie::bus, &Outage::ties, std::identity());
  gather(grid.generators, &Generator::bus, &Outage::generators, std::identity());
  Numbering lines(grid, Table::dcline);
  gather(grid.dc_terminals, &DcTerminal::bus, &Outage::dc_lines,
         [&](std::int32_t position) { return lines.find(grid.dc_terminals[position].element).value(); });
  return bays;
}

/// `outage`, with what its busbars take with them.
Outage traced(Outage outage, const std::map<BusIndex, Outage>& bays) {
  const auto add = [](auto& list, const auto& more) {
    std::ranges::copy_if(more, std::back_inserter(list),
                         [&](auto each) { return std::ranges::count(list, each) == 0; });
  };
  for (const auto& [table, position] : std::vector(outage.further)) {
    if (table == Table::bus) {
      const Outage& bay = bays.at(position);
      add(outage.branches, bay.branches);
      add(outage.ties, bay.ties);
      add(outage.generators, bay.generators);
      add(outage.dc_lines, bay.dc_lines);
      add(outage.further, bay.further);
    }
  }
  return outage;
}

/// What a scheme without a trigger trips becomes a part of the outage, so that the batch solver can take it.
void add_scheme(const Grid& model, const Places& places, std::span<const ResolvedAction> actions, Rules rules,
                Outage& outage) {
  require(!actions.empty(), "a scheme has an action");
  const std::int32_t scheme = actions.front().scheme;
  const bool has_trigger = model.equipment->schemes[scheme].has_trigger();
  for (const ResolvedAction& action : actions) {
    if (action.trips() && !has_trigger) {
      const bool is_unit = action.field == Field::gen_status;
      std::vector<std::int32_t>& lost = is_unit ? outage.generators : outage.branches;
      const std::int32_t place =
          action.field == Field::switch_status ? places.of_switch.at({Table::switchgear, action.row}) : action.row;
      if (rule::keeps_tripping_schemes(rules) && std::ranges::count(lost, place) == 0) {
        outage.tripped.push_back({is_unit ? Table::gen : Table::branch, place});
      }
      lost.push_back(place);
    }
  }
  if (rule::keeps_tripping_schemes(rules) || has_trigger || !std::ranges::all_of(actions, &ResolvedAction::trips)) {
    outage.further.push_back({Table::scheme, scheme});
  }
}

}  // namespace

int merit_of(const Grid& model, BusIndex node) {
  return model.buses[node].hidden ? 0 : model.equipment->nodes[node].busbar ? 2 : 1;
}

std::vector<bool> closed_switches(const Grid& model, const Snapshot& snapshot) {
  std::vector<bool> closed;
  closed.reserve(model.equipment->switches.size());
  for (const Switch& each : model.equipment->switches) {
    closed.push_back(each.closed);
  }
  for (const Reading& reading :
       std::ranges::equal_range(snapshot.readings, Field::switch_status, {}, &Reading::field)) {
    closed.at(reading.index) = reading.value > 0;
  }
  return closed;
}

Topology topology_of(const Grid& model, const std::vector<NodePair>& links) {
  boost::disjoint_sets_with_storage<> joined(model.buses.size());
  for (const auto& [from, to] : links) {
    joined.union_set(from, to);
  }
  Topology topology{.bus_of = std::vector<BusIndex>(model.buses.size(), no_row)};
  for (BusIndex node = 0; node < std::ssize(model.buses); ++node) {
    BusIndex& bus = topology.bus_of[joined.find_set(node)];
    if (bus == no_row) {
      bus = static_cast<BusIndex>(topology.node_of.size());
      topology.node_of.push_back(node);
    } else if (merit_of(model, node) > merit_of(model, topology.node_of[bus])) {
      topology.node_of[bus] = node;
    }
    topology.bus_of[node] = bus;
  }
  return topology;
}

Topology topology_of(const Grid& stated, Rules rules) {
  const Equipment& equipment = *stated.equipment;
  Topology topology = topology_of(stated, Snapshot());
  for (std::int32_t branch = 0; branch < std::ssize(equipment.branches); ++branch) {
    if (const OpenEnd end = equipment.branches[branch].open_end; end != OpenEnd::none) {
      topology.open_ends[branch] = end;
    }
  }
  topology.outsider_ties = outsider_ties(stated, rules);
  return topology;
}

Topology topology_of(const Grid& model, const Snapshot& snapshot) {
  const std::vector<bool> closed = closed_switches(model, snapshot);
  return join_nodes(
      model, [&](std::size_t position) { return closed[position] && !model.equipment->switches[position].retained; });
}

Topology connected_parts(const Grid& stated, bool parts_at_open_ends) {
  std::vector<NodePair> links;
  for (const Switch& each : stated.equipment->switches) {
    if (each.closed && conducts(stated, each)) {
      links.emplace_back(each.from, each.to);
    }
  }
  for (std::size_t row = 0; row < stated.branches.size(); ++row) {
    const Branch& each = stated.branches[row];
    if (each.circuit.in_service && conducts(stated, each) &&
        (!parts_at_open_ends || stated.equipment->branches[row].open_end == OpenEnd::none)) {
      links.emplace_back(each.from, each.to);
    }
  }
  return topology_of(stated, links);
}

void add_load(const Load& load, Bus& bus, double times) {
  const double p_mw = times * load.p_mw;
  const double q_mvar = times * load.q_mvar;
  bus.pd_mw += p_mw * (1 - load.p_impedance);
  bus.qd_mvar += q_mvar * (1 - load.q_impedance);
  bus.current_load_mva += std::complex(p_mw * load.p_current, q_mvar * load.q_current);
  bus.gs_mw += p_mw * load.p_impedance;
  bus.impedance_load_mw += p_mw * load.p_impedance;
  bus.bs_mvar -= q_mvar * load.q_impedance;
  bus.infeed_mw += times * std::max(-load.p_mw, 0.0);
}

Grid bus_branch_grid(const Grid& stated, const Topology& topology, Rules rules) {
  return Merger(stated, topology, rules).take();
}

Placement placement_of(const Grid& stated, Rules rules) {
  return Merger(stated, topology_of(stated, rules), rules).placement();
}

std::vector<std::int32_t> closed_gauges(const Grid& model, const Snapshot& snapshot, Rules rules) {
  std::vector<std::int32_t> gauges;
  for (std::int32_t branch = 0; branch < std::ssize(model.branches); ++branch) {
    if (is_gauge(model, branch, rules)) {
      gauges.push_back(branch);
    }
  }
  std::map<std::int32_t, bool> stated;
  for (const Reading& reading : snapshot.readings) {
    if (reading.field == Field::branch_status) {
      stated.try_emplace(reading.index, reading.value > 0);
    } else if (reading.field == Field::branch_open_end && reading.value != 0) {
      stated[reading.index] = false;
    }
  }
  std::erase_if(gauges, [&](std::int32_t branch) {
    return !stated.try_emplace(branch, model.branches[branch].circuit.in_service).first->second ||
           !conducts(model, model.branches[branch]);
  });
  return gauges;
}

std::vector<BusIndex> true_buses(const Grid& grid) {
  boost::disjoint_sets_with_storage<> joined(grid.buses.size());
  for (const Branch& branch : grid.branches) {
    if (branch.circuit.is_switch && branch.circuit.in_service && conducts(grid, branch)) {
      joined.union_set(branch.from, branch.to);
    }
  }
  std::vector<BusIndex> firsts(grid.buses.size(), no_row);
  for (BusIndex bus = 0; bus < std::ssize(firsts); ++bus) {
    BusIndex& first = firsts[joined.find_set(bus)];
    first = first == no_row ? bus : first;
    firsts[bus] = first;
  }
  return firsts;
}

Grid with_snapshot(Grid grid, const Snapshot& snapshot, Rules rules) {
  grid = with_readings(std::move(grid), snapshot, rules);
  return grid.equipment ? bus_branch_grid(grid, topology_of(grid, rules), rules) : std::move(grid);
}

Grid with_retained_switches(Grid grid, std::span<const Outage> outages) {
  if ((!grid.equipment || grid.equipment->actions.empty()) &&
      std::ranges::all_of(outages, [](const Outage& outage) { return outage.further.empty(); })) {
    return grid;
  }
  const auto equipment = std::make_shared<Equipment>(*grid.equipment);
  for (const ResolvedAction& action : resolved_actions(grid)) {
    if (action.field == Field::switch_status) {
      equipment->switches[action.row].retained = true;
    }
  }
  const std::map<BusIndex, Outage> bays = busbar_bays(grid, outages);
  for (const Outage& outage : outages) {
    for (const auto& [table, position] : traced(outage, bays).further) {
      if (table == Table::switchgear) {
        equipment->switches[position].retained = true;
      } else if (table == Table::load) {
        equipment->loads[position].retained = true;
      } else if (table == Table::shunt) {
        equipment->shunts[position].retained = true;
      }
    }
  }
  grid.equipment = equipment;
  return grid;
}

std::vector<Outage> bus_branch_outages(const Model& model, Rules rules) {
  if (!model.grid.equipment) {
    return model.outages;
  }
  const Places places(model.grid);
  const std::map<BusIndex, Outage> bays = busbar_bays(model.grid, model.outages);
  const std::vector<ResolvedAction> actions = resolved_actions(model.grid);
  std::vector<Outage> outages;
  for (const Outage& listed : model.outages) {
    Outage& outage = outages.emplace_back(traced(listed, bays));
    for (const std::int32_t tie : std::exchange(outage.ties, {})) {
      const std::int32_t place = places.of_tie[tie];
      place < places.branch_count ? outage.branches.push_back(place)
                                  : outage.ties.push_back(place - places.branch_count);
    }
    for (const auto& [table, position] : std::exchange(outage.further, {})) {
      if (table == Table::scheme) {
        add_scheme(model.grid, places, std::ranges::equal_range(actions, position, {}, &ResolvedAction::scheme), rules,
                   outage);
      } else if (table != Table::bus) {
        const auto place = places.of_switch.find({table, position});
        require(place != places.of_switch.end(), "an outage takes only what the solver can");
        outage.branches.push_back(place->second);
        std::erase(outage.tripped, TableRow{Table::branch, place->second});
      }
    }
    for (std::int32_t end = 0; end < std::ssize(model.grid.dc_terminals); ++end) {
      const auto number = [&](std::int32_t unit) { return model.grid.generators[unit].element; };
      if (std::ranges::count(outage.generators, model.grid.dc_terminals[end].unit, number) > 0 &&
          std::ranges::count(outage.dc_lines, end) == 0) {
        outage.dc_lines.push_back(end);
      }
    }
  }
  return outages;
}

Outage without_trips(Outage outage) {
  for (const auto& [table, position] : std::exchange(outage.tripped, {})) {
    std::erase(table == Table::gen ? outage.generators : outage.branches, position);
  }
  return outage;
}

Grid matpower_view(const Grid& model) {
  if (!model.equipment) {
    return model;
  }
  Grid view = with_snapshot(model, {});
  remove_idle_outsiders(view);
  view.names = names_of_buses(view, model);
  return view;
}

BusIndex node_of(const Grid& model, TableRow element) {
  const auto [table, position] = element;
  return table == Table::bus     ? position
         : table == Table::load  ? model.equipment->loads[position].bus
         : table == Table::shunt ? model.equipment->shunts[position].bus
                                 : model.equipment->switches[position].from;
}

BusIndex bus_at_end(const Grid& grid, std::int32_t branch, bool at_to_end) {
  if (branch >= std::ssize(grid.branches)) {
    return grid.ties[branch - grid.branches.size()].bus;
  }
  return at_to_end ? grid.branches[branch].to : grid.branches[branch].from;
}

}  // namespace tieline::grid
