#include "solver/controls/grouping.hpp"

#include <cmath>
#include <functional>
#include <map>

#include "base/rules.hpp"
#include "solver/area/disjoint_sets.hpp"
#include "solver/controls/controllers.hpp"

namespace tieline::solver {
namespace {

using Regulation = ControlZone::Regulation;

/// Files write "no limit" as any large number, which says nothing of a unit's size.
constexpr double widest_range_mvar = 10'000;
/// The same of a compensator, whose limit would otherwise magnify the rounding of its voltage.
constexpr double largest_susceptance_pu = 1e4;

bool has(std::span<const int> list, int item) {
  return std::ranges::find(list, item) != list.end();
}

/// The regulating units of buses that closed switches join.
struct SwitchedPlant {
  Node own = 0;  ///< Like `named`, the bus that stands for those.
  Node named = 0;
  std::vector<const Regulation*> units;
  enum : std::uint8_t { undecided, regulates_named, joins_others } role = undecided;

  [[nodiscard]] Node target() const { return role == joins_others ? own : named; }
  [[nodiscard]] double sum(double Regulation::* value) const {
    double sum = 0;
    for (const Regulation* unit : units) {
      sum += unit->*value;
    }
    return sum;
  }
};

/// A negative key is that of all the units there. One with a plant's number is divided among the places where it runs.
std::vector<double> stated_keys(std::span<const SwitchedPlant* const> plants) {
  std::vector<double> keys;
  std::map<std::int32_t, std::map<std::size_t, double>> numbered;
  for (const SwitchedPlant* plant : plants) {
    double least = 0;
    double sum = 0;
    for (const Regulation* unit : plant->units) {
      if (unit->plant != 0) {
        numbered[unit->plant].try_emplace(keys.size(), std::abs(unit->key));
      } else {
        least = std::min(least, unit->key);
        sum += unit->key;
      }
    }
    keys.push_back(least < 0 ? -least : sum);
  }
  for (const auto& [number, places] : numbered) {
    for (const auto& [place, key] : places) {
      keys[place] += key / static_cast<double>(places.size());
    }
  }
  return keys;
}

/// The stated ones if every plant has one, or else the reactive ranges, or else the numbers of units.
std::vector<double> keys_of(std::span<const SwitchedPlant* const> plants) {
  if (std::vector<double> stated = stated_keys(plants);
      std::ranges::all_of(stated, [](double key) { return key > 0; })) {
    return stated;
  }
  const bool have_ranges = std::ranges::all_of(plants, [](const SwitchedPlant* plant) {
    return plant->sum(&Regulation::range_mvar) > 0 &&
           std::ranges::max(plant->units, {}, &Regulation::range_mvar)->range_mvar <= widest_range_mvar;
  });
  std::vector<double> keys;
  for (const SwitchedPlant* plant : plants) {
    keys.push_back(have_ranges ? plant->sum(&Regulation::range_mvar) : static_cast<double>(plant->units.size()));
  }
  return keys;
}

void add_unit(const Unit& unit, GroupMember& member) {
  const auto add = [&](double limit, double& sum, double& susceptance) {
    const bool is_none = !(std::abs(limit) < (unit.is_compensator ? largest_susceptance_pu : widest_reactive_range_pu));
    sum += is_none ? std::copysign(std::numeric_limits<double>::infinity(), limit) : limit;
    susceptance += unit.is_compensator && !is_none ? limit : 0;
  };
  add(unit.q_min, member.q_min, member.b_min);
  add(unit.q_max, member.q_max, member.b_max);
}

void share_as_one(std::span<GroupMember> pieces, int number) {
  const auto moves = [](const GroupMember& piece) { return piece.key > 0; };
  if (std::ranges::count_if(pieces, moves) > 1) {
    for (GroupMember& piece : pieces) {
      piece.plant = moves(piece) ? number : -1;
    }
  }
}

/// Its buses go through their ranges together, as the units of one bus do. An endless range has no such parts. There
/// one piece is the host of all those that `piece_of` gives the same bus, so that listing a switch moves no rated flow.
/// If it `has_rivals`, the hosts share as one, or one at its limit would pass the rest of its share to other plants.
void add_plant(const Network& network, const SwitchedPlant& plant, double key, bool has_rivals,
               const std::function<Node(Node)>& piece_of, VoltageGroup& group) {
  GroupMember whole;
  for (const Regulation* regulation : plant.units) {
    add_unit(network.units[regulation->unit], whole);
  }
  const double range = whole.q_max - whole.q_min;
  const bool pools = !std::isfinite(range) && rule::pools_unlimited_pieces(network.rules);
  std::map<Node, GroupMember> members;
  std::map<Node, Node> hosts;
  std::map<int, Node> host_of;
  for (const Regulation* regulation : plant.units) {
    const Unit& unit = network.units[regulation->unit];
    members.try_emplace(unit.bus, GroupMember{unit.bus});
    const Node host =
        pools && !unit.is_converter ? hosts.try_emplace(piece_of(unit.bus), unit.bus).first->second : unit.bus;
    add_unit(unit, members.at(host));
    group.units.push_back(regulation->unit);
    group.hosts.push_back(host_of[regulation->unit] = host);
  }
  const bool is_by_unit =
      members.size() > 1 && !std::isfinite(range) && rule::shares_unlimited_plants_by_unit(network.rules);
  std::vector<int> moving;
  if (is_by_unit) {
    moving.assign(group.units.end() - std::ssize(plant.units), group.units.end());
    std::erase_if(moving, [&](int unit) { return network.units[unit].q_min >= network.units[unit].q_max; });
    group.unlimited_plants.push_back(moving);
  }
  for (auto& [bus, member] : members) {
    if (member.q_min < member.q_max && members.size() > 1 && std::isfinite(range)) {
      const double part = (member.q_max - member.q_min) / range;
      member.key = part * key;
      member.offset = member.q_min - part * whole.q_min;
    } else if (member.q_min < member.q_max) {
      const auto is_here = [&, here = bus](int unit) { return host_of.at(unit) == here; };
      member.key = is_by_unit ? key * static_cast<double>(std::ranges::count_if(moving, is_here)) /
                                    static_cast<double>(moving.size())
                              : key / static_cast<double>(members.size());
    }
    group.members.push_back(member);
  }
  if (pools && has_rivals) {
    share_as_one(std::span(group.members).last(members.size()), static_cast<int>(plant.own));
  }
}

/// Buses that switches join. The lowest stands for them all.
class Joined {
 public:
  void join(const Line& line) {
    if (const auto [low, high] = std::minmax({find(line.from), find(line.to)}); low != high) {
      joined_to_[high] = low;
    }
  }

  [[nodiscard]] Node find(Node bus) const {
    for (auto next = joined_to_.find(bus); next != joined_to_.end(); next = joined_to_.find(bus)) {
      bus = next->second;
    }
    return bus;
  }

 private:
  std::map<Node, Node> joined_to_;
};

class Grouping {
 public:
  Grouping(const Network& network, const ControlZone& zone, const Change& change)
      : network_(network), zone_(zone), change_(change) {
    for (const int index : zone.switches) {
      const Line& line = network.lines[index];
      if (line.live && !has(change.lines, index)) {
        switched_.join(line);
        if (!line.is_gauge) {
          unrated_.join(line);
        }
      }
    }
  }

  ZoneGroups find() {
    ZoneGroups found{.idle_units = find_plants()};
    give_roles();
    std::map<Node, std::vector<const SwitchedPlant*>> by_target;
    for (const SwitchedPlant& plant : plants_) {
      by_target[plant.target()].push_back(&plant);
    }
    for (const auto& [controller, regulated] : zone_.controllers) {
      if (const auto plants = by_target.extract(switched_bus(regulated))) {
        fill(found.groups.emplace_back(VoltageGroup{controller, regulated}), plants.mapped());
      }
    }
    return found;
  }

 private:
  [[nodiscard]] Node switched_bus(Node bus) const { return switched_.find(bus); }
  [[nodiscard]] bool is_dark(Node bus) const { return network_.energised[bus] == 0 || has(change_.dark, bus); }

  /// Gives the idle units.
  std::vector<int> find_plants() {
    std::vector<int> idle;
    for (const Regulation& regulation : zone_.units) {
      const Unit& unit = network_.units[regulation.unit];
      if (!unit.running || !unit.may_regulate || has(change_.units, regulation.unit) || is_dark(unit.bus)) {
        continue;
      }
      if (is_dark(regulation.regulated)) {
        idle.push_back(regulation.unit);
        continue;
      }
      const auto [place, is_first] = plant_at_.try_emplace(switched_bus(unit.bus), plants_.size());
      if (is_first) {
        plants_.push_back({place->first, switched_bus(regulation.regulated)});
      }
      plants_[place->second].units.push_back(&regulation);
    }
    return idle;
  }

  /// Null if it names its own bus, or one with no plant.
  SwitchedPlant* plant_named_by(const SwitchedPlant& plant) {
    const auto found = plant_at_.find(plant.named);
    return found == plant_at_.end() || plant.named == plant.own ? nullptr : &plants_[found->second];
  }

  /// A chain of plants is decided from its head, and a ring from its first plant.
  void give_roles() {
    std::map<const SwitchedPlant*, int> open_claims;
    for (const SwitchedPlant& plant : plants_) {
      ++open_claims[plant_named_by(plant)];
    }
    for (const bool breaks_rings : {false, true}) {
      for (SwitchedPlant& first : plants_) {
        SwitchedPlant* head = breaks_rings || open_claims[&first] == 0 ? &first : nullptr;
        while (head != nullptr && head->role == SwitchedPlant::undecided) {
          head->role = SwitchedPlant::regulates_named;
          SwitchedPlant* const joining = plant_named_by(*head);
          if (joining == nullptr || joining->role != SwitchedPlant::undecided) {
            break;
          }
          joining->role = SwitchedPlant::joins_others;
          head = plant_named_by(*joining);
          head = --open_claims[head] == 0 ? head : nullptr;
        }
      }
    }
  }

  void fill(VoltageGroup& group, std::span<const SwitchedPlant* const> plants) const {
    const auto names_it = [](const SwitchedPlant* plant) { return plant->named == plant->target(); };
    const Regulation& first = *(*std::ranges::find_if(plants, names_it))->units.front();
    group.set_point = network_.units[first.unit].set_point;
    group.leader = first.unit;
    group.slope = first.slope;
    // A plant with no range has no say in the kind of the others' keys.
    std::vector<const SwitchedPlant*> sorted(plants.begin(), plants.end());
    const auto fixed = std::ranges::stable_partition(sorted, [this](const SwitchedPlant* plant) {
      return std::ranges::any_of(plant->units, [this](const Regulation* each) {
        return network_.units[each->unit].q_min < network_.units[each->unit].q_max;
      });
    });
    std::vector<double> keys = keys_of({sorted.begin(), fixed.begin()});
    keys.resize(sorted.size());
    for (std::size_t index = 0; index < sorted.size(); ++index) {
      add_plant(
          network_, *sorted[index], keys[index], sorted.size() - fixed.size() > 1,
          [this](Node bus) { return unrated_.find(bus); }, group);
    }
    if (fixed.size() == sorted.size()) {
      group.members.front().key = 1;
    }
  }

  const Network& network_;
  const ControlZone& zone_;
  const Change& change_;
  Joined switched_;
  Joined unrated_;
  std::vector<SwitchedPlant> plants_;
  std::map<Node, std::size_t> plant_at_;
};

}  // namespace

ControlZones::ControlZones(const grid::Grid& grid, double base_mva) : of_bus(grid.buses.size(), -1) {
  DisjointSets sets(static_cast<int>(grid.buses.size()));
  for (const grid::Branch& branch : grid.branches) {
    if (branch.circuit.is_switch) {
      sets.join(branch.from, branch.to);
    }
  }
  for (const grid::Generator& unit : grid.generators) {
    sets.join(unit.bus, unit.regulated_bus());
  }
  for (const grid::Controller& controller : grid.controllers) {
    int& zone = of_bus[sets.find(controller.regulated)];
    if (zone < 0) {
      zone = static_cast<int>(all.size());
      all.emplace_back();
    }
    all[zone].controllers.emplace_back(controller.bus, controller.regulated);
  }
  for (Node bus = 0; bus < std::ssize(of_bus); ++bus) {
    of_bus[bus] = of_bus[sets.find(bus)];
  }
  for (int index = 0; index < std::ssize(grid.branches); ++index) {
    if (const grid::Branch& branch = grid.branches[index]; branch.circuit.is_switch && of_bus[branch.from] >= 0) {
      all[of_bus[branch.from]].switches.push_back(index);
    }
  }
  for (int index = -1; const Node bus : unit_buses(grid)) {
    if (++index < std::ssize(grid.generators) && of_bus[bus] >= 0) {
      const grid::Generator& unit = grid.generators[index];
      all[of_bus[bus]].units.push_back({index, unit.regulated_bus(), unit.control.key, unit.qmax_mvar - unit.qmin_mvar,
                                        unit.control.slope_pu * base_mva / grid.base_mva, unit.control.plant});
    } else if (of_bus[bus] >= 0) {
      const grid::DcTerminal& terminal = grid.dc_terminals[index - grid.generators.size()];
      all[of_bus[bus]].units.push_back({index, bus, 0, terminal.qmax_mvar - terminal.qmin_mvar});
    }
  }
}

ZoneGroups groups_in(const Network& network, const ControlZone& zone, const Change& change) {
  return Grouping(network, zone, change).find();
}

Plant plant_of(const Network& network, const VoltageGroup& group) {
  Plant plant{.regulates = true, .set_point = group.set_point};
  for (const GroupMember& member : group.members) {
    plant.q_min += member.q_min;
    plant.q_max += member.q_max;
  }
  for (const int unit : group.units) {
    plant.scheduled += Complex(0, network.units[unit].scheduled.imag());
  }
  return plant;
}

void form_groups(Network& network) {
  for (const VoltageGroup& group : std::exchange(network.groups, {})) {
    network.buses[group.controller].plant = {};
    for (const int unit : group.units) {
      network.units[unit].controller.reset();
    }
  }
  if (!network.zones) {
    return;
  }
  for (const ControlZone& zone : network.zones->all) {
    ZoneGroups found = groups_in(network, zone);
    for (const int index : found.idle_units) {
      Unit& unit = network.units[index];
      unit.may_regulate = false;
      unit.q_min = unit.q_max = unit.scheduled.imag();
    }
    for (VoltageGroup& group : found.groups) {
      Plant& plant = network.buses[group.controller].plant = plant_of(network, group);
      plant.group = static_cast<int>(network.groups.size());
      for (const int unit : group.units) {
        network.units[unit].controller = group.controller;
      }
      network.groups.push_back(std::move(group));
    }
  }
}

}  // namespace tieline::solver
