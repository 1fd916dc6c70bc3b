#include "grid/split/split_named.hpp"

#include <fmt/format.h>

#include "base/check.hpp"
#include "grid/model/fields.hpp"
#include "grid/model/schema.hpp"
#include "grid/model/topology.hpp"

namespace tieline::grid {
namespace {

using Positions = std::vector<std::int32_t>;

class EquipmentSplitter {
 public:
  EquipmentSplitter(const Grid& whole, Grid part) : whole_(whole), equipment_(*whole.equipment) {
    part.names = draft_.names;
    part.equipment = draft_.equipment;
    draft_.grid = std::move(part);
    match_network();
  }

  Grid take() {
    choose_groups();
    choose(Table::switchgear, [&](auto row) { return is_here(Table::bus, equipment_.switches[row].from); });
    choose(Table::load, [&](auto row) { return is_here(Table::bus, equipment_.loads[row].bus); });
    choose(Table::shunt, [&](auto row) { return is_here(Table::bus, equipment_.shunts[row].bus); });
    choose(Table::shunt_step, [&](auto row) { return is_here(Table::shunt, equipment_.shunt_steps[row].shunt); });
    choose(Table::curve, [&](auto row) { return is_here(Table::gen, equipment_.curves[row].generator); });
    choose(Table::limit, [&](auto row) { return holds_end(whole_.limits[row].branch, whole_.limits[row].at_to_end); });
    // Both owners of a tie have its tap changer, since a position may change its impedance.
    choose(Table::tap, [&](auto row) { return is_here(Table::branch, equipment_.taps[row].branch); });
    choose(Table::tap_step, [&](auto row) { return is_here(Table::tap, equipment_.tap_steps[row].tap); });
    choose_schemes();
    copy_network_details();
    for (const TableSchema& table : schema()) {
      if (table.table > Table::tie) {
        copy(table);
      }
    }
    fit_to_ties();
    return std::move(draft_.grid);
  }

 private:
  [[nodiscard]] bool is_here(Table table, std::int32_t row) const {
    return row != no_row && local_[raw(table)][row] != no_row;
  }

  [[nodiscard]] bool holds_end(std::int32_t branch, bool at_to_end) const {
    return is_here(Table::bus, bus_at_end(whole_, branch, at_to_end));
  }

  void match_network() {
    for (const Table table : {Table::bus, Table::gen, Table::branch}) {
      Numbering numbering(whole_, table);
      local_[raw(table)].assign(table_size(whole_, table), no_row);
      for (std::int32_t row = 0; row < table_size(draft_.grid, table); ++row) {
        const std::int32_t source = numbering.find(number_at(draft_.grid, table, row)).value();
        local_[raw(table)][source] = row;
        sources_[raw(table)].push_back(source);
      }
    }
    choose(Table::dcline, [&](auto row) { return is_here(Table::bus, whole_.dc_terminals[row].bus); });
  }

  void choose(Table table, const auto& belongs) {
    local_[raw(table)].assign(table_size(whole_, table), no_row);
    for (std::int32_t row = 0; row < table_size(whole_, table); ++row) {
      if (belongs(row)) {
        local_[raw(table)][row] = static_cast<std::int32_t>(sources_[raw(table)].size());
        sources_[raw(table)].push_back(row);
      }
    }
  }

  /// The rows of `table` that the chosen rows of `members` refer to.
  void choose_referred(Table table, Table members, const auto& group_of) {
    std::vector<bool> is_used(table_size(whole_, table));
    for (const std::int32_t member : sources_[raw(members)]) {
      if (const std::int32_t group = group_of(member); group != no_row) {
        is_used[group] = true;
      }
    }
    choose(table, [&](auto row) -> bool { return is_used[row]; });
  }

  void choose_groups() {
    choose_referred(Table::voltage_level, Table::bus, [&](auto row) { return equipment_.nodes[row].voltage_level; });
    choose_referred(Table::substation, Table::voltage_level,
                    [&](auto row) { return equipment_.voltage_levels[row].substation; });
    choose_referred(Table::transformer, Table::branch, [&](auto row) {
      const auto tie = row - std::ssize(whole_.branches);
      return tie < 0 ? equipment_.branches[row].transformer : equipment_.ties[tie].transformer;
    });
  }

  void choose_schemes() {
    RowFinder finder(whole_);
    choose(Table::action, [&](auto row) {
      const Table table = table_named(equipment_.actions[row].table).value();
      const std::int32_t element = finder.find(table, equipment_.actions[row].element).value();
      if (table == Table::branch && holds_end(element, false) != holds_end(element, true)) {
        refuse(Table::scheme, equipment_.actions[row].scheme);
      }
      return table == Table::branch ? holds_end(element, false)
             : table == Table::tap  ? holds_end(equipment_.taps[element].branch, false)
                                    : is_here(table, element);
    });
    choose_referred(Table::scheme, Table::action, [&](auto row) { return equipment_.actions[row].scheme; });
    for (std::int32_t row = 0; row < std::ssize(equipment_.actions); ++row) {
      if (is_here(Table::scheme, equipment_.actions[row].scheme) && !is_here(Table::action, row)) {
        refuse(Table::scheme, equipment_.actions[row].scheme);
      }
    }
  }

  [[noreturn]] void refuse(Table table, std::int32_t row) const {
    throw InputError(fmt::format("{} watches or works equipment of another area than its own; choose other areas",
                                 designation(whole_, table, row)));
  }

  /// What the row refers to, if this center has it.
  [[nodiscard]] std::int32_t local(Table table, std::int32_t row) const {
    return row == no_row ? no_row : local_[raw(table)][row];
  }

  [[nodiscard]] bool must_watch(Table table, std::int32_t row) const {
    if (table == Table::tap) {
      const TapChanger& changer = equipment_.taps[row];
      return changer.regulates && holds_end(changer.branch, false) && holds_end(changer.branch, true);
    }
    return table != Table::shunt || equipment_.shunts[row].regulates;
  }

  void copy(const TableSchema& table) {
    const Positions& sources = sources_[raw(table.table)];
    table.resize(draft_, sources.size());
    for (const Column& column : table.columns) {
      for (std::size_t row = 0; row < sources.size(); ++row) {
        if (column.kind == Column::Kind::text) {
          column.set_text(draft_, row, column.get_text(whole_, sources[row]));
          continue;
        }
        double value = column.get(whole_, sources[row]);
        if (column.kind == Column::Kind::reference && value != no_row) {
          value = local(column.target, static_cast<std::int32_t>(value));
          if (value == no_row && must_watch(table.table, sources[row])) {
            refuse(table.table, sources[row]);
          }
        }
        column.set(draft_, row, value);
      }
    }
  }

  void copy_network_details() {
    Equipment& own = *draft_.equipment;
    for (const std::int32_t bus : sources_[raw(Table::bus)]) {
      own.nodes.emplace_back(equipment_.nodes[bus]).voltage_level =
          local(Table::voltage_level, equipment_.nodes[bus].voltage_level);
    }
    for (const std::int32_t unit : sources_[raw(Table::gen)]) {
      const BusIndex regulated = equipment_.units[unit].regulated_bus;
      own.units.emplace_back(equipment_.units[unit]).regulated_bus = local(Table::bus, regulated);
      if (regulated != no_row && !is_here(Table::bus, regulated)) {
        refuse(Table::gen, unit);
      }
    }
    for (const std::int32_t branch : sources_[raw(Table::branch)]) {
      if (const auto tie = branch - std::ssize(whole_.branches); tie >= 0) {
        own.ties.emplace_back(equipment_.ties[tie]).transformer =
            local(Table::transformer, equipment_.ties[tie].transformer);
        continue;
      }
      const std::int32_t transformer = local(Table::transformer, equipment_.branches[branch].transformer);
      own.branches.size() < draft_.grid.branches.size() ? own.branches.push_back({transformer})
                                                        : own.ties.push_back({transformer});
    }
    for (const Table table : {Table::bus, Table::gen, Table::branch, Table::dcline}) {
      for (std::size_t row = 0; row < sources_[raw(table)].size(); ++row) {
        const std::size_t first_tie = table == Table::branch ? draft_.grid.branches.size() : SIZE_MAX;
        const auto list = raw(row < first_tie ? table : Table::tie);
        const std::size_t place = row < first_tie ? row : row - first_tie;
        draft_.names->identifiers[list].set(place, name_at(whole_, table, sources_[raw(table)][row]));
        draft_.names->labels[list].set(place, label_at(whole_, table, sources_[raw(table)][row]));
      }
    }
  }

  void fit_to_ties() {
    Grid& part = draft_.grid;
    for (FlowLimit& limit : part.limits) {
      limit.at_to_end = limit.at_to_end && (limit.branch < std::ssize(part.branches) ||
                                            part.ties[limit.branch - part.branches.size()].peer == CenterId{});
    }
    for (const std::int32_t row : sources_[raw(Table::scheme)]) {
      if (const Scheme& scheme = equipment_.schemes[row];
          scheme.watched_branch != no_row && !holds_end(scheme.watched_branch, scheme.at_to_end)) {
        refuse(Table::scheme, row);
      }
    }
    for (Scheme& scheme : draft_.equipment->schemes) {
      scheme.at_to_end = scheme.at_to_end && scheme.watched_branch < std::ssize(part.branches);
    }
    for (const std::int32_t row : sources_[raw(Table::tap)]) {
      // One that watches a bus abroad is left to watch the far end of its tie, and so is held.
      if (const TapChanger& changer = equipment_.taps[row];
          changer.regulates && changer.controls == TapControl::voltage && changer.regulated_bus != no_row &&
          !is_here(Table::bus, changer.regulated_bus) && holds_end(changer.branch, false)) {
        draft_.equipment->taps[local(Table::tap, row)].at_to_end = true;
      }
    }
    for (TapStep& step : draft_.equipment->tap_steps) {
      if (TapChanger& changer = draft_.equipment->taps[step.tap];
          belongs_to_peer(part, Field::branch_tap, changer.branch)) {
        step.ratio = 1;
        step.shift_deg = 0;
        changer.regulates = false;
      }
    }
  }

  const Grid& whole_;
  const Equipment& equipment_;
  Draft draft_;
  std::array<Positions, table_count> sources_;  ///< For each row here, its position in `whole_`.
  std::array<Positions, table_count> local_;    ///< The other way, or `no_row`.
};

}  // namespace

void add_equipment(const Grid& whole, Grid& part) {
  part = EquipmentSplitter(whole, std::move(part)).take();
}

}  // namespace tieline::grid
