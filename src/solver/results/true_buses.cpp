#include "solver/results/true_buses.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/rules.hpp"
#include "grid/model/actions.hpp"
#include "grid/model/fields.hpp"
#include "grid/model/topology.hpp"

namespace tieline::solver {
namespace {

using grid::BusIndex;
using grid::Table;
using StateKey = std::optional<OutageKey>;

/// Which pieces closed switches join, in the base case and after each outage with its schemes.
class TrueBuses {
 public:
  TrueBuses(const AreaReport& report, const AreaSolver& solver, const grid::Snapshot& readings,
            std::span<const std::int32_t> gauges)
      : model_(solver.model().grid),
        finder_(model_),
        topology_(grid::topology_of(model_, readings)),
        closed_(grid::closed_switches(model_, readings)),
        lowest_pu_(topology_.node_of.size(), 0),
        highest_pu_(topology_.node_of.size(), std::numeric_limits<double>::infinity()) {
    const bool is_of_0_7 = !rule::merges_pieces_in_reports(solver.physics().rules);
    for (std::int32_t row = 0; row < std::ssize(closed_); ++row) {
      if (const grid::Switch& each = model_.equipment->switches[row];
          each.retained && (is_of_0_7 || grid::conducts(model_, each))) {
        add({{Table::switchgear, row}, each.from, each.to});
      }
    }
    for (const std::int32_t row : gauges) {
      add({{Table::branch, row}, model_.branches[row].from, model_.branches[row].to});
    }
    for (std::size_t node = 0; node < model_.buses.size(); ++node) {
      if (const grid::Bus& each = model_.buses[node]; !each.hidden) {
        const BusIndex piece = topology_.bus_of[node];
        lowest_pu_[piece] = std::max(lowest_pu_[piece], each.vmin_pu);
        highest_pu_[piece] = each.vmax_pu == 0 ? highest_pu_[piece] : std::min(highest_pu_[piece], each.vmax_pu);
      }
    }
    for (std::size_t outage = 0; !links_.empty() && outage < solver.keys().size(); ++outage) {
      own_outages_[solver.keys()[outage]] = &solver.model().outages[outage];
    }
    is_of_0_7 ? fold_trips() : fire_schemes(report.moved);
  }

  /// Those of the bus with that number, the one that names it first. None for a bus that the topology step has added.
  std::vector<BusIndex> pieces(std::int64_t number, StateKey state) {
    const std::optional<BusIndex> node = finder_.by_number(Table::bus, number);
    std::vector<BusIndex> reached(node ? 1 : 0, topology_.bus_of[node.value_or(0)]);
    std::set<BusIndex> known(reached.begin(), reached.end());
    for (std::size_t next = 0; next < reached.size(); ++next) {
      for (auto [link, end] = links_.equal_range(reached[next]); link != end; ++link) {
        if (const BusIndex far = topology_.bus_of[link->second.far];
            !known.contains(far) && is_closed(link->second, state)) {
          known.insert(reached.emplace_back(far));
        }
      }
    }
    std::ranges::sort(reached, {}, [this](BusIndex piece) {
      return std::pair(-grid::merit_of(model_, topology_.node_of[piece]), topology_.node_of[piece]);
    });
    return reached;
  }

  [[nodiscard]] const grid::Bus& node_of(BusIndex piece) const { return model_.buses[topology_.node_of[piece]]; }

  /// Of the piece's and the violation's.
  [[nodiscard]] double tighter_limit(BusIndex piece, const ViolationReport& row) const {
    return row.kind == center::VIOLATION_KIND_LOW_VOLTAGE ? std::max(lowest_pu_[piece], row.limit)
                                                          : std::min(highest_pu_[piece], row.limit);
  }

 private:
  /// A switch or its gauge, with its nodes.
  struct Link {
    grid::TableRow row;
    BusIndex near = 0;
    BusIndex far = 0;
  };

  void add(const Link& link) {
    links_.emplace(topology_.bus_of[link.near], link);
    links_.emplace(topology_.bus_of[link.far], Link{link.row, link.far, link.near});
  }

  /// The rules of 0.7.0 know only what an outage's own schemes trip at once.
  void fold_trips() {
    const std::vector<grid::ResolvedAction> actions = grid::resolved_actions(model_);
    for (const auto& [state, outage] : own_outages_) {
      for (const auto& [table, row] : outage->further) {
        const bool fires = table == Table::scheme && !model_.equipment->schemes[row].has_trigger();
        for (const grid::ResolvedAction& action :
             std::ranges::equal_range(actions, fires ? row : grid::no_row, {}, &grid::ResolvedAction::scheme)) {
          if (action.field == grid::Field::switch_status && action.trips()) {
            worked_[{state, Table::switchgear, action.row}] = false;
          }
        }
      }
    }
  }

  void fire_schemes(std::vector<MoveReport> moved) {
    std::erase_if(moved, [](const MoveReport& each) { return each.device.table != Table::scheme; });
    std::ranges::sort(moved, {}, &MoveReport::turn);
    const std::vector<grid::ResolvedAction> actions = grid::resolved_actions(model_);
    for (const MoveReport& each : moved) {
      for (const grid::ResolvedAction& action :
           std::ranges::equal_range(actions, each.device.position, {}, &grid::ResolvedAction::scheme)) {
        if (action.field == grid::Field::switch_status || action.field == grid::Field::branch_status) {
          worked_[{each.outage, grid::info(action.field).table, action.row}] = action.value > 0;
        }
      }
    }
  }

  [[nodiscard]] bool is_closed(const Link& link, StateKey state) const {
    const auto [table, row] = link.row;
    const auto opens_it = [&](grid::TableRow named) {
      return named == link.row ||
             (named.table == Table::bus && (named.position == link.near || named.position == link.far));
    };
    if (const auto own = own_outages_.find(state);
        own != own_outages_.end() && (std::ranges::any_of(own->second->further, opens_it) ||
                                      (table == Table::branch && std::ranges::count(own->second->branches, row) > 0))) {
      return false;
    }
    const auto worked = worked_.find({state, table, row});
    return worked == worked_.end() ? table == Table::branch || closed_[row] : worked->second;
  }

  const grid::Grid& model_;
  grid::RowFinder finder_;
  grid::Topology topology_;
  std::vector<bool> closed_;
  std::vector<double> lowest_pu_;  ///< By piece, like the next.
  std::vector<double> highest_pu_;
  std::multimap<BusIndex, Link> links_;  ///< By the piece at the near end.
  std::map<StateKey, const grid::Outage*> own_outages_;
  std::map<std::tuple<StateKey, Table, std::int32_t>, bool> worked_;
};

void merge_violations(TrueBuses& buses, std::vector<ViolationReport>& rows) {
  using Place = std::tuple<StateKey, center::ViolationKind, std::int64_t>;
  const std::vector<ViolationReport> of_pieces = std::exchange(rows, {});
  std::map<Place, const ViolationReport*> waiting;
  for (const ViolationReport& row : of_pieces) {
    if (row.kind != center::VIOLATION_KIND_FLOW) {
      waiting[{row.outage, row.kind, row.element}] = &row;
    }
  }
  for (const ViolationReport& row : of_pieces) {
    if (row.kind == center::VIOLATION_KIND_FLOW) {
      rows.push_back(row);
    }
    if (!waiting.contains({row.outage, row.kind, row.element})) {
      continue;
    }
    const std::vector<BusIndex> pieces = buses.pieces(row.element, row.outage);
    ViolationReport merged = row;
    merged.element = buses.node_of(pieces.front()).number;
    std::vector<const ViolationReport*> own;
    std::vector<BusIndex> standing;
    for (const BusIndex piece : pieces) {
      const auto found = waiting.extract({row.outage, row.kind, buses.node_of(piece).number});
      merged.limit = buses.tighter_limit(piece, merged);
      if (found && piece == pieces.front()) {
        merged.value = found.mapped()->value;
        merged.base_value = found.mapped()->base_value;
      }
      merged.standing = merged.standing || (found && found.mapped()->standing);
      found && !found.mapped()->standing ? own.push_back(found.mapped()) : standing.push_back(piece);
    }
    // A looser piece passes its limit anew, but the bus was past its true limit already, and is little worse.
    const auto is_new = [&](const ViolationReport* each) {
      const auto is_tighter = [&](BusIndex piece) { return buses.tighter_limit(piece, *each) != each->limit; };
      return std::ranges::none_of(standing, is_tighter) ||
             std::ranges::none_of(buses.pieces(each->element, std::nullopt), [&](BusIndex piece) {
               return is_tighter(piece) && std::ranges::count(standing, piece) > 0;
             });
    };
    const bool is_the_outages = std::ranges::any_of(own, is_new);
    if (is_the_outages || merged.standing) {
      rows.emplace_back(merged).standing = !is_the_outages;
    }
  }
}

/// As 0.7.0 published them: one piece's row stands for its bus.
void pick_violations(TrueBuses& buses, std::vector<ViolationReport>& rows) {
  std::map<std::tuple<StateKey, center::ViolationKind, std::int64_t>, std::size_t> places;
  for (const ViolationReport& row : std::exchange(rows, {})) {
    if (row.kind == center::VIOLATION_KIND_FLOW) {
      rows.push_back(row);
      continue;
    }
    const std::int64_t first = buses.node_of(buses.pieces(row.element, row.outage).front()).number;
    if (const auto [place, is_new] = places.try_emplace({row.outage, row.kind, first}, rows.size()); is_new) {
      rows.push_back(row);
    } else if (std::pair(!row.standing, row.element == first) > std::pair(!rows[place->second].standing, false)) {
      rows[place->second] = row;
    }
  }
}

void merge_weak_buses(TrueBuses& buses, OutageKey outage, std::vector<WeakBusReport>& rows) {
  for (const WeakBusReport& row : std::exchange(rows, {})) {
    if (const std::vector<BusIndex> pieces = buses.pieces(row.bus, outage); !pieces.empty()) {
      if (const grid::Bus& node = buses.node_of(pieces.front());
          !node.hidden && std::ranges::count(rows, node.number, &WeakBusReport::bus) == 0) {
        rows.emplace_back(row).bus = node.number;
      }
    }
  }
}

}  // namespace

std::shared_ptr<const AreaReport> by_true_buses(std::shared_ptr<const AreaReport> report, const AreaSolver& solver,
                                                const grid::Snapshot& readings) {
  const grid::Grid& model = solver.model().grid;
  const std::vector<std::int32_t> gauges = grid::closed_gauges(model, readings, solver.physics().rules);
  const bool has_pieces =
      !gauges.empty() || (model.equipment && std::ranges::any_of(model.equipment->switches, &grid::Switch::retained));
  if (!model.equipment || (!has_pieces && report->gave_way.empty())) {
    return report;
  }
  TrueBuses buses(*report, solver, readings, gauges);
  const auto merged = std::make_shared<AreaReport>(*report);
  if (!rule::merges_pieces_in_reports(solver.physics().rules)) {
    pick_violations(buses, merged->violations);
    return merged;
  }
  if (has_pieces) {
    merge_violations(buses, merged->violations);
  }
  for (auto& [outage, rows] : merged->gave_way) {
    merge_weak_buses(buses, outage, rows);
  }
  return merged;
}

}  // namespace tieline::solver
