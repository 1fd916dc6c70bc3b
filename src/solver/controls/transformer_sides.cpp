#include "solver/controls/transformer_sides.hpp"

#include <algorithm>

namespace tieline::solver {
namespace {

using grid::no_row;

/// A line's two owners may give it unlike nominal voltages, such as 380 and 400 kV.
constexpr double widest_line_ratio = 1.2;

}  // namespace

TransformerSides::TransformerSides(const grid::Grid& grid, const grid::Movables& movables)
    : links_(grid.buses.size() + grid.ties.size()) {
  const grid::Equipment& equipment = movables.equipment();
  std::vector<bool> is_transformer(grid.branches.size() + grid.ties.size());
  for (const grid::TapChanger& changer : equipment.taps) {
    if (const int line = movables.branch_of(changer.branch); line != no_row) {
      is_transformer[line] = true;
    }
  }
  for (std::int32_t row = 0; row < std::ssize(equipment.branches); ++row) {
    if (const int line = equipment.branches[row].transformer == no_row ? no_row : movables.branch_of(row);
        line != no_row) {
      is_transformer[line] = true;
      const grid::Branch& winding = grid.branches[line];
      for (const auto& [star, terminal] : {std::pair(winding.from, winding.to), std::pair(winding.to, winding.from)}) {
        if (grid.buses[star].hidden) {
          windings_[star].push_back({line, terminal});
        }
      }
    }
  }
  for (int line = 0; line < std::ssize(grid.branches); ++line) {
    const grid::Branch& branch = grid.branches[line];
    const auto [low_kv, high_kv] = std::minmax(grid.buses[branch.from].base_kv, grid.buses[branch.to].base_kv);
    if (!is_transformer[line] && high_kv <= widest_line_ratio * low_kv) {
      links_[branch.from].push_back({line, branch.to, branch.circuit.is_switch});
      links_[branch.to].push_back({line, branch.from, branch.circuit.is_switch});
    }
  }
}

std::vector<bool> TransformerSides::joined_to(Node bus, bool by_switches_alone, const IsLive& is_live) const {
  std::vector<bool> is_joined(links_.size());
  is_joined[bus] = true;
  std::vector<Node> reached{bus};
  for (std::size_t next = 0; next < reached.size(); ++next) {
    for (const Link& link : links_[reached[next]]) {
      if (!is_joined[link.far] && (link.is_switch || !by_switches_alone) && is_live(link.line)) {
        is_joined[link.far] = true;
        reached.push_back(link.far);
      }
    }
  }
  return is_joined;
}

int TransformerSides::of(Node bus, const Line& transformer, const IsLive& is_live) const {
  for (const bool by_switches_alone : {true, false}) {
    const std::vector<bool> is_joined = joined_to(bus, by_switches_alone, is_live);
    const auto count_at = [&](Node end, Node other_end) -> std::ptrdiff_t {
      const auto star = windings_.find(end);
      if (star == windings_.end()) {
        return end != other_end && is_joined[end] ? 1 : 0;
      }
      return std::ranges::count_if(star->second, [&](const Link& winding) {
        return winding.far != other_end && is_joined[winding.far] && is_live(winding.line);
      });
    };
    const auto at_from = count_at(transformer.from, transformer.to);
    if (const auto count = at_from + count_at(transformer.to, transformer.from); count > 0) {
      return count > 1 ? 0 : (at_from > 0 ? 1 : -1);
    }
  }
  return 0;
}

}  // namespace tieline::solver
