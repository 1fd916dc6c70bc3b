#include "grid/model/boundaries.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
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
    } else if (is_agreed(name + " rank 1")) {
      ties[tie].former_boundary = name + " rank 1";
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

}  // namespace

std::string without_rank(const std::string& boundary) {
  return boundary.substr(0, boundary.rfind(" rank "));
}

Grid with_boundaries(Grid grid, CenterId center, std::span<const Boundary> boundaries) {
  if (!grid.equipment || grid.ties.empty()) {
    return grid;
  }
  const auto equipment = std::make_shared<Equipment>(*grid.equipment);
  grid.equipment = equipment;
  const auto agreed = [&](std::string_view name) {
    return std::ranges::find_if(boundaries, [&](const Boundary& each) {
      return each.name == name && (each.from == center || each.to == center);
    });
  };
  offer_namesakes(grid, equipment->ties, [&](std::string_view name) { return agreed(name) != boundaries.end(); });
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
    if (agreed(detail.boundary) == boundaries.end() && agreed(former) != boundaries.end() &&
        std::ranges::count(equipment->ties, former, &TieDetail::boundary) == 0) {
      detail.boundary = former;
    }
    const auto found = agreed(detail.boundary);
    const bool is_paired = found != boundaries.end();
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
  return names;
}

}  // namespace tieline::grid
