#include "solver/batch/altered_groups.hpp"

#include "solver/controls/grouping.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

std::vector<int> zones_reached(const Network& network, const Change& change) {
  std::vector<int> zones;
  if (network.zones) {
    const std::vector<int>& zone_of = network.zones->of_bus;
    std::ranges::transform(change.dark, std::back_inserter(zones), [&](Node bus) { return zone_of[bus]; });
    for (const int unit : change.units) {
      zones.push_back(zone_of[network.units[unit].bus]);
    }
    for (const int index : change.lines) {
      const Line& line = network.lines[index];
      zones.push_back(index < network.branch_count && zone_of[line.from] == zone_of[line.to] ? zone_of[line.to] : -1);
    }
    std::erase(zones, -1);
    sort_unique(zones);
  }
  return zones;
}

/// Has the members of `base`. Those that are gone make nothing, and if all are, they still take what is drawn from them
/// until the correction has brought that to nothing.
VoltageGroup in_order_of(const VoltageGroup& base, VoltageGroup rest, const Change& change) {
  const std::vector<GroupMember> left = std::exchange(rest.members, {});
  for (const GroupMember& member : base.members) {
    const auto found = std::ranges::find(left, member.bus, &GroupMember::bus);
    const double key = left.empty() && std::ranges::count(change.dark, member.bus) == 0 ? 1 : 0;
    rest.members.push_back(found != left.end() ? *found : GroupMember{member.bus, key});
  }
  return rest;
}

struct Alteration {
  std::vector<VoltageGroup> groups;
  bool regroups = false;
};

void add_alteration(const Network& network, const ControlZone& zone, const Change& change, Alteration& alteration) {
  std::vector<VoltageGroup> after = groups_in(network, zone, change).groups;
  const auto is_lost = [&](int unit) {
    return std::ranges::count(change.units, unit) + std::ranges::count(change.dark, network.units[unit].bus) > 0;
  };
  for (const auto& [controller, regulated] : zone.controllers) {
    const auto found = std::ranges::find(after, controller, &VoltageGroup::controller);
    const int index = network.buses[controller].plant.group;
    if (index < 0) {
      alteration.regroups = alteration.regroups || found != after.end();
      continue;
    }
    const VoltageGroup& base = network.groups[index];
    VoltageGroup rest = found != after.end() ? *found : VoltageGroup{controller, regulated, base.set_point, base.slope};
    std::vector<int> units = base.units;
    std::erase_if(units, is_lost);
    if (!std::ranges::is_permutation(units, rest.units) || rest.slope != base.slope) {
      alteration.regroups = true;
    } else if (units.size() < base.units.size() || rest.members != base.members) {
      alteration.groups.push_back(in_order_of(base, std::move(rest), change));
    }
  }
}

Alteration alteration_by(const Network& network, const Change& change) {
  Alteration alteration;
  for (const int zone : zones_reached(network, change)) {
    add_alteration(network, network.zones->all[zone], change, alteration);
  }
  return alteration;
}

/// The regulated bus needs about the same total as before, so the members move as they do at that.
void correct_shares(const LaneArea& area, const LinearModel& model, const VoltageGroup& group, LaneCase& outage) {
  const GroupOutputs& base = area.tables.groups.outputs;
  const int index = area.base->network.buses[group.controller].plant.group;
  const std::span before = base.shares(index);
  std::vector<MemberShare> after(before.begin(), before.end());
  share_out(group, base.whole(index).total, after);
  const int controller = area.position_of(group.controller);
  for (std::size_t place = 0; model.watches(controller) && place < after.size(); ++place) {
    const int member = area.position_of(group.members[place].bus);
    if (const double more = after[place].reactive - before[place].reactive;
        !outage.is_dark(member) && (more != 0 || after[place].by_push != before[place].by_push)) {
      outage.correction.add_reactive(member, more, controller,
                                     push_per_step * (after[place].by_push - before[place].by_push));
    }
  }
}

/// How a regulator's output follows each of those sides, once the lost lines are out.
std::vector<double> outputs_after(std::span<const Correction::Cut> cuts, int plant,
                                  std::span<const float* const> responses) {
  const int size = static_cast<int>(cuts.size());
  Matrix coupling(size, size);
  Matrix weights(size, static_cast<int>(responses.size()));
  for (int row = 0; row < size; ++row) {
    for (int column = 0; column < size; ++column) {
      coupling[row][column] = (row == column ? 1 : 0) - cuts[row].flow_of(cuts[column].response);
    }
    std::ranges::transform(responses, weights[row], [&](const float* each) { return cuts[row].flow_of(each); });
  }
  if (size > 0) {
    DenseLu(std::move(coupling)).solve(weights.view());
  }
  std::vector<double> outputs;
  for (int column = 0; column < weights.columns(); ++column) {
    double& output = outputs.emplace_back(responses[column][plant]);
    for (int row = 0; row < size; ++row) {
      output += weights[row][column] * cuts[row].response[plant];
    }
  }
  return outputs;
}

}  // namespace

bool switches_opposed_members(const LaneArea& area, const LinearModel& model, const LaneCase& outage) {
  const Tables& tables = area.tables;
  const std::span cuts = outage.correction.cuts();
  const auto is_opposed = [&](int plant) {
    const Tables::Regulator& regulator = tables.regulators[plant];
    const int group = area.base->network.buses[regulator.bus].plant.group;
    if (group < 0 || area.base->network.groups[group].members.size() < 2) {
      return false;
    }
    bool is_in_doubt = tables.groups.entries[group].has_distant_member;
    std::vector<Row> rows;
    for (const GroupMember& member : area.base->network.groups[group].members) {
      if (const int position = area.position_of(member.bus); member.key > 0 && !outage.is_dark(position)) {
        rows.push_back(row_at(position, 1));
        is_in_doubt = is_in_doubt || std::ranges::count(cuts, rows.back(), &Correction::Cut::row) > 0;
      }
    }
    // A group that holds its bus answers more power at a member by making less. Any other sees its voltage rise.
    const double sign = regulator.mode == Mode::holding ? -1 : 1;
    return is_in_doubt && rows.size() > 1 &&
           std::ranges::any_of(outputs_after(cuts, plant, model.responses(rows)),
                               [sign](double output) { return sign * output < 0; });
  };
  return !tables.groups.entries.empty() && std::ranges::any_of(outage.correction.ever_switched(), is_opposed);
}

void alter_groups(const LaneArea& area, const LinearModel& model, LaneCase& outage) {
  const Network& network = area.base->network;
  Alteration alteration = alteration_by(network, outage.change);
  outage.regroups = alteration.regroups;
  outage.groups = std::move(alteration.groups);
  for (const VoltageGroup& group : outage.groups) {
    outage.correction.alter(area.tables.plant_at[area.position_of(group.controller)],
                            group.units.empty() ? Plant{} : plant_of(network, group));
    correct_shares(area, model, group, outage);
  }
}

void watch_groups(const LaneArea& area, const Change& change, std::vector<int>& positions) {
  for (const VoltageGroup& group : alteration_by(area.base->network, change).groups) {
    if (group.members.size() > 1) {
      positions.push_back(area.position_of(group.controller));
      for (const GroupMember& member : group.members) {
        positions.push_back(area.position_of(member.bus));
      }
    }
  }
}

}  // namespace tieline::solver
