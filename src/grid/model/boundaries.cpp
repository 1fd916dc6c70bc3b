#include "grid/model/boundaries.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/names.hpp"

namespace tieline::grid {
namespace {

/// A neighbour's file may have fewer branches of one name than this one, or had more when they were paired.
void offer_namesakes(const Grid& grid, std::vector<TieDetail>& ties, const auto& is_agreed) {
  std::map<std::string, std::vector<std::size_t>> namesakes;
  for (std::size_t tie = 0; tie < ties.size(); ++tie) {
    if (const std::string name = without_rank(ties[tie].boundary); name != ties[tie].boundary) {
      namesakes[name].push_back(tie);
    }
  }
  for (const auto& [name, rows] : namesakes) {
    const auto has_other_name = [&](std::size_t tie) {
      return is_agreed(ties[tie].boundary) ||
             (ties[tie].former_boundary != name && is_agreed(ties[tie].former_boundary));
    };
    if (is_agreed(name) && std::ranges::none_of(rows, has_other_name)) {
      const std::size_t chosen = std::ranges::max(rows, {}, [&](std::size_t tie) {
        return std::pair(grid.ties[tie].circuit.in_service, ties[tie].former_boundary == name);
      });
      for (const std::size_t tie : rows) {
        ties[tie].former_boundary = tie == chosen ? name : "";
      }
    }
  }
}

/// NaN if it has none.
double rank_of(const std::string& boundary) {
  constexpr std::string_view word = " rank ";
  double rank = std::numeric_limits<double>::quiet_NaN();
  if (const std::size_t place = boundary.rfind(word); place != std::string::npos) {
    std::from_chars(&boundary[place + word.size()], std::to_address(boundary.end()), rank);
  }
  return rank;
}

/// A tie's reactance may have changed since it was paired, and it has no rank once its namesakes have gone.
void offer_nearest_ranks(const Grid& grid, std::vector<TieDetail>& ties, CenterId center,
                         std::span<const Boundary> boundaries) {
  std::vector<Namesake> spare;
  std::vector<std::size_t> rows;
  for (std::size_t tie = 0; tie < ties.size(); ++tie) {
    if (has_rank(ties[tie].boundary) || std::ranges::count(boundaries, ties[tie].boundary, &Boundary::name) == 0) {
      rows.push_back(tie);
    }
  }
  // Of twins, the one in service has the first name.
  std::ranges::sort(rows, {}, [&](std::size_t tie) { return ties[tie].boundary; });
  spare.reserve(rows.size());
  for (const std::size_t tie : rows) {
    const std::string& name = ties[tie].boundary;
    spare.push_back({has_rank(name) ? name : fmt::format("{} rank {}", name, grid.ties[tie].circuit.x_pu), center});
  }
  for (const Boundary& each : boundaries) {
    if ((each.from == center || each.to == center) && has_rank(each.name)) {
      spare.push_back({each.name});
    }
  }
  for (const auto& [own, agreed] : nearest_namesakes(spare)) {
    ties[rows[own]].boundary = spare[agreed].name;
  }
}

const Boundary* find_boundary(std::string_view name, CenterId center, std::span<const Boundary> boundaries) {
  const auto found = std::ranges::find_if(boundaries, [&](const Boundary& each) {
    return each.name == name && (each.from == center || each.to == center);
  });
  return found == boundaries.end() ? nullptr : &*found;
}

/// For a unit that ends a DC line which the charter has, the terminal that joins it to the other end.
std::optional<DcTerminal> terminal_for(const Grid& grid, std::int32_t unit, CenterId center,
                                       std::span<const Boundary> boundaries) {
  const Boundary* const line = find_boundary(dc_boundary(grid, unit), center, boundaries);
  if (line == nullptr) {
    return std::nullopt;
  }
  return DcTerminal{.element = static_cast<std::int32_t>(raw(line->tie)),
                    .bus = grid.generators[unit].bus,
                    .peer = line->from == center ? line->to : line->from,
                    .end = line->from == center ? DcEnd::from : DcEnd::to,
                    .unit = grid.generators[unit].element};
}

void pair_dc_ends(Grid& grid, CenterId center, std::span<const Boundary> boundaries) {
  for (std::int32_t unit = 0; unit < std::ssize(grid.generators); ++unit) {
    const std::optional<DcTerminal> terminal = terminal_for(grid, unit, center, boundaries);
    if (!terminal) {
      continue;
    }
    if (const auto known = std::ranges::find(grid.dc_terminals, terminal->unit, &DcTerminal::unit);
        known != grid.dc_terminals.end()) {
      *known = *terminal;
      continue;
    }
    const auto names = std::make_shared<Names>(*grid.names);
    NameList& list = names->identifiers[raw(Table::dcline)] = {};
    for (std::int32_t row = 0; row < std::ssize(grid.dc_terminals); ++row) {
      list.set(row, name_at(grid, Table::dcline, row));
    }
    list.set(grid.dc_terminals.size(), name_at(grid, Table::gen, unit));
    grid.names = names;
    grid.dc_terminals.push_back(*terminal);
  }
}

}  // namespace

std::string without_rank(const std::string& boundary) {
  return boundary.substr(0, boundary.rfind(" rank "));
}

bool has_rank(const std::string& boundary) {
  return !std::isnan(rank_of(boundary));
}

std::string_view dc_boundary(const Grid& grid, std::int32_t unit) {
  if (!grid.equipment || !grid.equipment->units[unit].dc_end) {
    return {};
  }
  const std::string_view label = label_at(grid, Table::gen, unit);
  return label.empty() ? name_at(grid, Table::gen, unit) : label;
}

std::vector<std::array<std::size_t, 2>> nearest_namesakes(std::span<const Namesake> ends) {
  std::map<std::string, std::vector<std::size_t>> earlier;
  std::multimap<double, std::array<std::size_t, 2>> by_distance;
  for (std::size_t end = 0; end < ends.size(); ++end) {
    std::vector<std::size_t>& others = earlier[without_rank(ends[end].name)];
    for (const std::size_t other : others) {
      if (ends[other].owner != ends[end].owner) {
        const double distance = std::abs(rank_of(ends[other].name) - rank_of(ends[end].name));
        by_distance.emplace(std::fmin(distance, std::numeric_limits<double>::max()), std::array{other, end});
      }
    }
    others.push_back(end);
  }
  using Side = std::set<std::tuple<double, std::string_view, std::size_t>>;
  std::map<std::tuple<std::string, CenterId, CenterId>, std::map<CenterId, Side>> chosen;
  std::vector<bool> is_paired(ends.size());
  for (const auto& [distance, pair] : by_distance) {
    if (!is_paired[pair[0]] && !is_paired[pair[1]]) {
      const auto [one, other] = std::minmax(ends[pair[0]].owner, ends[pair[1]].owner);
      for (const std::size_t end : pair) {
        const auto& [name, owner] = ends[end];
        is_paired[end] = true;
        chosen[{without_rank(name), one, other}][owner].emplace(has_rank(name) ? rank_of(name) : 0, name, end);
      }
    }
  }
  std::vector<std::array<std::size_t, 2>> pairs;
  for (const auto& [border, sides] : chosen) {
    auto other = sides.rbegin()->second.begin();
    for (const auto& [rank, name, end] : sides.begin()->second) {
      const std::size_t partner = std::get<std::size_t>(*other++);
      pairs.push_back({std::min(end, partner), std::max(end, partner)});
    }
  }
  return pairs;
}

Grid with_boundaries(Grid grid, CenterId center, std::span<const Boundary> boundaries) {
  pair_dc_ends(grid, center, boundaries);
  if (!grid.equipment || grid.ties.empty()) {
    return grid;
  }
  const auto equipment = std::make_shared<Equipment>(*grid.equipment);
  grid.equipment = equipment;
  const auto agreed = [&](std::string_view name) { return find_boundary(name, center, boundaries); };
  offer_nearest_ranks(grid, equipment->ties, center, boundaries);
  offer_namesakes(grid, equipment->ties, [&](std::string_view name) { return agreed(name) != nullptr; });
  for (std::int32_t position = 0; position < std::ssize(grid.ties); ++position) {
    HalfTie& tie = grid.ties[position];
    TieDetail& detail = equipment->ties[position];
    const std::string former = std::exchange(detail.former_boundary, {});
    if (detail.boundary.empty()) {
      if (const auto taken = std::ranges::find(boundaries, tie.id, &Boundary::tie); taken != boundaries.end()) {
        throw InputError(fmt::format("{} has the id {}, which the federation gives to the boundary {}",
                                     designation(grid, Table::tie, position), raw(tie.id), taken->name));
      }
      continue;
    }
    if (agreed(detail.boundary) == nullptr && agreed(former) != nullptr &&
        std::ranges::count(equipment->ties, former, &TieDetail::boundary) == 0) {
      detail.boundary = former;
    }
    const Boundary* const found = agreed(detail.boundary);
    const bool is_paired = found != nullptr;
    tie.own_half = true;
    tie.from_end = !is_paired || found->from == center;
    tie.id = is_paired ? found->tie : TieId{};
    tie.peer = !is_paired ? CenterId{} : tie.from_end ? found->to : found->from;
    detail.agreed_kv = is_paired && found->base_kv != tie.base_kv ? found->base_kv : 0;
  }
  return grid;
}

std::vector<std::string> outdated_boundaries(const Grid& model, CenterId center, std::span<const Boundary> boundaries) {
  std::vector<std::string> names;
  for (std::size_t row = 0; model.equipment && row < model.ties.size(); ++row) {
    const HalfTie& tie = model.ties[row];
    const TieDetail& detail = model.equipment->ties[row];
    const Boundary registered{detail.boundary, tie.id, tie.from_end ? center : tie.peer,
                              tie.from_end ? tie.peer : center, detail.agreed_kv > 0 ? detail.agreed_kv : tie.base_kv};
    const auto found = std::ranges::find(boundaries, detail.boundary, &Boundary::name);
    if (found != boundaries.end() && (found->from == center || found->to == center) && *found != registered) {
      names.push_back(detail.boundary);
    }
  }
  for (std::int32_t unit = 0; unit < std::ssize(model.generators); ++unit) {
    if (const auto terminal = terminal_for(model, unit, center, boundaries);
        terminal && std::ranges::count(model.dc_terminals, *terminal) == 0) {
      names.emplace_back(dc_boundary(model, unit));
    }
  }
  return names;
}

}  // namespace tieline::grid
