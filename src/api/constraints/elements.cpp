#include "api/constraints/elements.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>

#include "grid/model/counterparts.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/names.hpp"
#include "grid/model/topology.hpp"
#include "proto/constraints.pb.h"

namespace tieline::api {
namespace {

using grid::Table;
using grid::TableRow;

constexpr std::size_t id_digits = 16;

/// FNV-1a. IDs are stored, so it must never change.
std::uint64_t hash_of(std::string_view text) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char letter : text) {
    hash = (hash ^ static_cast<unsigned char>(letter)) * 0x100000001b3;
  }
  return hash;
}

/// A MATPOWER case's names are only labels, and may repeat.
std::string_view identifier_at(const grid::Grid& model, Table table, std::int32_t position) {
  return model.equipment ? grid::name_at(model, table, position) : "";
}

/// Such as a UUID, with or without its dashes.
bool is_for_programs(std::string_view name) {
  constexpr int fewest_digits = 20;
  int digits = 0;
  for (const char letter : name) {
    digits = absl::ascii_isxdigit(letter) ? digits + 1 : (letter == '-' ? digits : 0);
    if (digits == fewest_digits) {
      return true;
    }
  }
  return false;
}

std::string_view readable(std::string_view name) {
  return is_for_programs(name) ? "" : name;
}

std::string letters_and_digits(std::string_view text) {
  std::string kept(text);
  std::erase_if(kept, [](char letter) { return absl::ascii_ispunct(letter) || absl::ascii_isspace(letter); });
  return kept;
}

/// Empty if people have no word for it.
std::string_view word_for(const grid::Grid& model, Table table, std::int32_t position) {
  const std::string_view label = readable(grid::label_at(model, table, position));
  return label.empty() ? readable(grid::name_at(model, table, position)) : label;
}

std::string_view noun_of(Table table) {
  switch (table) {
    case Table::bus:
      return "bus";
    case Table::gen:
      return "unit";
    case Table::dcline:
      return "DC line";
    case Table::switchgear:
      return "switch";
    case Table::load:
      return "load";
    case Table::shunt:
      return "shunt";
    case Table::scheme:
      return "scheme";
    default:
      return "branch";
  }
}

std::string_view substation_of(const grid::Grid& model, grid::BusIndex node) {
  const std::int32_t level = model.equipment ? model.equipment->nodes[node].voltage_level : grid::no_row;
  if (level == grid::no_row) {
    return "";
  }
  const std::int32_t substation = model.equipment->voltage_levels[level].substation;
  const std::string_view word = substation == grid::no_row ? "" : word_for(model, Table::substation, substation);
  return word.empty() ? word_for(model, Table::voltage_level, level) : word;
}

std::string end_of(const grid::Grid& model, grid::BusIndex node) {
  if (model.buses[node].hidden) {
    return "star point";
  }
  const std::string_view substation = substation_of(model, node);
  const std::string_view word = substation.empty() ? word_for(model, Table::bus, node) : substation;
  return word.empty() ? std::to_string(model.buses[node].number) : std::string(word);
}

bool is_unnamed_line(const grid::Grid& model, std::int32_t position) {
  return position < std::ssize(model.branches) && identifier_at(model, Table::branch, position).empty();
}

/// A row of another name may be a renaming or other equipment, and must not inherit an acknowledgement.
std::optional<std::int32_t> heir_of(const grid::Grid& earlier, const grid::Grid& model,
                                    grid::Counterparts& counterparts, TableRow row) {
  const auto [table, position] = row;
  const std::optional<std::int32_t> heir = counterparts.find(table, position);
  if (!heir) {
    return std::nullopt;
  }
  const std::string_view before = grid::name_at(earlier, table, position);
  const std::string_view now = grid::name_at(model, table, *heir);
  if (!before.empty() && !now.empty()) {
    const bool is_label = !model.equipment && kv_of(earlier, row) == kv_of(model, {table, *heir});
    return before == now || is_label ? heir : std::nullopt;
  }
  const auto keeps_end = [&](bool to_end) {
    return heir_of(earlier, model, counterparts, {Table::bus, grid::bus_at_end(earlier, row.position, to_end)});
  };
  return table == Table::bus || (keeps_end(false) && keeps_end(true)) ? heir : std::nullopt;
}

/// A flow's direction is nothing to an alarm. So a line that has no counterpart also passes its ID to one between the
/// same buses, if each is the only one there, or both have one number and size.
void pass_on_between_buses(const grid::Grid& earlier, const ElementIds& earlier_ids, const grid::Grid& model,
                           grid::Counterparts& counterparts, std::vector<std::optional<ConstraintId>>& passed_on) {
  std::map<std::pair<std::int32_t, std::int32_t>, std::array<std::vector<std::int32_t>, 2>> by_ends;
  for (std::int32_t position = 0; position < std::ssize(earlier.branches); ++position) {
    const auto from = heir_of(earlier, model, counterparts, {Table::bus, earlier.branches[position].from});
    const auto to = heir_of(earlier, model, counterparts, {Table::bus, earlier.branches[position].to});
    if (from && to) {
      by_ends[std::minmax(*from, *to)].front().push_back(position);
    }
  }
  for (std::int32_t position = 0; position < std::ssize(model.branches); ++position) {
    by_ends[std::minmax(model.branches[position].from, model.branches[position].to)].back().push_back(position);
  }
  for (const auto& [ends, lines] : by_ends) {
    const bool is_alone = lines.front().size() == 1 && lines.back().size() == 1;
    for (const std::int32_t before : lines.front()) {
      const auto heir = std::ranges::find_if(lines.back(), [&](std::int32_t now) {
        return !passed_on[now] && is_unnamed_line(model, now) &&
               (is_alone || (earlier.branches[before].element == model.branches[now].element &&
                             earlier.branches[before].circuit.x_pu == model.branches[now].circuit.x_pu));
      });
      if (heir != lines.back().end() && !counterparts.find(Table::branch, before)) {
        passed_on[*heir] = earlier_ids.branches[before];
      }
    }
  }
}

}  // namespace

ElementIds::ElementIds(const grid::Grid& model, const center::InheritedIds& inherited) {
  absl::flat_hash_map<std::uint64_t, int> namesakes;
  const auto id_of = [&](const std::string& text) {
    const std::uint64_t hash = hash_of(text);
    const int earlier = namesakes[hash]++;
    return ConstraintId{earlier == 0 ? hash : hash_of(fmt::format("{}\n{}", text, earlier))};
  };
  for (std::int32_t bus = 0; bus < std::ssize(model.buses); ++bus) {
    const std::string_view name = identifier_at(model, Table::bus, bus);
    buses.push_back(
        id_of(name.empty() ? fmt::format("bus {}", model.buses[bus].number) : fmt::format("node {}", name)));
  }
  for (std::int32_t position = 0; position < grid::table_size(model, Table::branch); ++position) {
    if (const std::string_view name = identifier_at(model, Table::branch, position); !name.empty()) {
      branches.push_back(id_of(fmt::format("branch {}", name)));
    } else if (position >= std::ssize(model.branches)) {
      branches.push_back(id_of(fmt::format("tie {}", raw(model.ties[position - model.branches.size()].id))));
    } else {
      const auto [one, other] = std::minmax(buses[model.branches[position].from], buses[model.branches[position].to]);
      branches.push_back(id_of(fmt::format("ends {:x} {:x}", raw(one), raw(other))));
    }
  }
  for (int at = 0; at < std::min(inherited.buses_size(), inherited.bus_ids_size()); ++at) {
    buses.at(inherited.buses(at)) = ConstraintId{inherited.bus_ids(at)};
  }
  for (int at = 0; at < std::min(inherited.branches_size(), inherited.branch_ids_size()); ++at) {
    branches.at(inherited.branches(at)) = ConstraintId{inherited.branch_ids(at)};
  }
}

center::InheritedIds inherit_ids(const grid::Grid& earlier, const ElementIds& earlier_ids, const grid::Grid& model,
                                 std::string_view salt) {
  const ElementIds made(model, {});
  grid::Counterparts counterparts(earlier, model);
  center::InheritedIds inherited;
  const auto inherit = [&](Table table, const std::vector<ConstraintId>& before, auto& positions, auto& ids) {
    std::vector<std::optional<ConstraintId>> passed_on(grid::table_size(model, table));
    for (std::int32_t position = 0; position < std::ssize(before); ++position) {
      if (const std::optional<std::int32_t> heir = heir_of(earlier, model, counterparts, {table, position})) {
        passed_on[*heir] = before[position];
      }
    }
    if (table == Table::branch) {
      pass_on_between_buses(earlier, earlier_ids, model, counterparts, passed_on);
    }
    const absl::flat_hash_set<ConstraintId> taken(before.begin(), before.end());
    for (std::int32_t position = 0; position < std::ssize(passed_on); ++position) {
      const ConstraintId own = made.at({table, position});
      // Another line may have had its place in a model that comes back.
      const bool may_be_taken = taken.contains(own) || (table == Table::branch && is_unnamed_line(model, position));
      const ConstraintId fresh = may_be_taken ? ConstraintId{hash_of(id_text(own).append(salt))} : own;
      if (const ConstraintId id = passed_on[position].value_or(fresh); id != own) {
        positions.Add(position);
        ids.Add(raw(id));
      }
    }
  };
  inherit(Table::bus, earlier_ids.buses, *inherited.mutable_buses(), *inherited.mutable_bus_ids());
  inherit(Table::branch, earlier_ids.branches, *inherited.mutable_branches(), *inherited.mutable_branch_ids());
  return inherited;
}

std::string id_text(ConstraintId id) {
  return fmt::format("{:0{}x}", raw(id), id_digits);
}

std::optional<ConstraintId> parse_constraint_id(std::string_view text) {
  std::uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, 16);
  return id_text(ConstraintId{number}) == text ? std::optional(ConstraintId{number}) : std::nullopt;
}

std::string title_of(const grid::Grid& model, TableRow row) {
  const auto [table, position] = row;
  const std::string_view word = word_for(model, table, position);
  const std::string_view name = readable(grid::name_at(model, table, position));
  if (word.empty() || !model.equipment) {
    return fmt::format("{} {}{}{}", noun_of(table), grid::number_at(model, table, position), word.empty() ? "" : " ",
                       word);
  }
  const std::string label = letters_and_digits(word);
  const std::string identifier = letters_and_digits(name);
  std::string title =
      std::ranges::all_of(label, absl::ascii_isdigit) ? fmt::format("{} {}", noun_of(table), word) : std::string(word);
  if (label.find(identifier) == std::string::npos && identifier.find(label) == std::string::npos) {
    return fmt::format("{} ({})", title, name);
  }
  const grid::NameList& labels = model.names->labels[raw(table)];
  const std::optional<std::int32_t> first = labels.find(word);
  if (first && (first != position || labels.find(word, position + 1))) {
    return name.empty() ? fmt::format("{} #{}", title, grid::number_at(model, table, position))
                        : fmt::format("{} ({})", title, name);
  }
  return title;
}

std::string place_of(const grid::Grid& model, TableRow row) {
  if (row.table == Table::bus) {
    return std::string(substation_of(model, row.position));
  }
  const std::string from = end_of(model, grid::bus_at_end(model, row.position, false));
  const std::string to = row.position < std::ssize(model.branches)
                             ? end_of(model, grid::bus_at_end(model, row.position, true))
                             : "the border";
  return from == to ? from : fmt::format("{} to {}", from, to);
}

double kv_of(const grid::Grid& model, TableRow row) {
  const auto at_end = [&](bool to_end) { return model.buses[grid::bus_at_end(model, row.position, to_end)].base_kv; };
  return row.table == Table::bus ? model.buses[row.position].base_kv : std::max(at_end(false), at_end(true));
}

std::string title_of(const grid::Grid& model, const grid::Outage& outage) {
  std::vector<TableRow> taken;
  const auto add = [&](Table table, const std::vector<std::int32_t>& positions, std::size_t offset = 0) {
    for (const std::int32_t position : positions) {
      taken.push_back({table, position + static_cast<std::int32_t>(offset)});
    }
  };
  add(Table::branch, outage.branches);
  add(Table::branch, outage.ties, model.branches.size());
  add(Table::gen, outage.generators);
  add(Table::dcline, outage.dc_lines);
  taken.insert(taken.end(), outage.further.begin(), outage.further.end());
  // The breakers that clear a fault say less than what has the fault.
  if (const auto is_switch = [](TableRow row) { return row.table == Table::switchgear; };
      !std::ranges::all_of(taken, is_switch)) {
    std::erase_if(taken, is_switch);
  }
  const auto has_label = [&](TableRow row) { return !grid::label_at(model, row.table, row.position).empty(); };
  if (taken.empty() || (!is_for_programs(outage.id) && std::ranges::none_of(taken, has_label))) {
    return outage.id;
  }
  constexpr std::size_t most_named = 3;
  std::string title = title_of(model, taken.front());
  for (std::size_t at = 1; at < std::min(taken.size(), most_named); ++at) {
    title += " + " + title_of(model, taken[at]);
  }
  return taken.size() > most_named ? fmt::format("{} + {} more", title, taken.size() - most_named) : title;
}

}  // namespace tieline::api
