#include "solver/islands/dc_lines.hpp"

#include <algorithm>

#include "grid/model/agreement.hpp"
#include "grid/model/dc_lines.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

struct Declared {
  CenterId center{};
  const peer::DcEnd* end = nullptr;
};

bool agree(std::span<const Declared> ends) {
  if (std::ranges::none_of(ends, [](const Declared& each) { return each.end->in_service(); })) {
    return true;
  }
  const peer::DcEnd& a = *ends.front().end;
  const peer::DcEnd& b = *ends.back().end;
  if (a.is_unit() && b.is_unit()) {
    return true;
  }
  return ends.size() == 2 && a.in_service() == b.in_service() && a.from_end() != b.from_end() &&
         grid::same_dc_flow(a.flow_mw(), b.flow_mw());
}

bool is_dark(const Declared& declared, const std::vector<Part>& parts) {
  const peer::DcEnd& end = *declared.end;
  return end.dark() || (end.has_piece() && std::ranges::any_of(parts, [&](const Part& part) {
                          return !part.has_unit && part.holds(declared.center, end.piece());
                        }));
}

}  // namespace

void run_lone_ends(const DcEnds& lone_ends, grid::Grid& grid) {
  for (const peer::DcEnd& end : lone_ends) {
    for (grid::DcTerminal& terminal : grid.dc_terminals) {
      if (CenterId{end.peer()} == terminal.peer && std::cmp_equal(end.line(), terminal.element)) {
        grid::run_alone(terminal, grid);
      }
    }
  }
}

void link_dc_lines(grid::Grid& grid, const Pieces& pieces) {
  const int untied = static_cast<int>(grid.ties.size());
  std::map<std::int32_t, grid::DcTerminal*> first_ends;
  for (grid::DcTerminal& terminal : grid.dc_terminals) {
    if (terminal.is_alone) {
      continue;
    }
    if (terminal.peer != CenterId{}) {
      terminal.link = terminal.element;
    } else if (const auto [found, is_first] = first_ends.try_emplace(terminal.element, &terminal); !is_first) {
      grid::DcTerminal& other = *found->second;
      const auto [low, high] = std::minmax({pieces.piece_of(terminal.bus), pieces.piece_of(other.bus)});
      terminal.in_service = other.in_service = terminal.in_service && other.in_service && low >= 0;
      if (low != high) {
        // Counted down from a pair of untied pieces, so that the number says nothing of the line's own.
        const auto place = [&](int piece) { return untied - std::min(piece, untied); };
        terminal.link = other.link = untold_link.line + place(low) * (untied + 2) + place(high);
      }
    }
  }
}

void declare_dc_lines(const grid::Grid& grid, const Pieces& pieces, peer::Outline& outline) {
  auto& ends = *outline.mutable_dc_ends();
  ends.erase(std::remove_if(ends.begin(), ends.end(), [](const peer::DcEnd& end) { return end.peer() != 0; }),
             ends.end());
  for (const grid::DcTerminal& terminal : grid.dc_terminals) {
    if (terminal.peer == CenterId{}) {
      continue;
    }
    peer::DcEnd& end = *ends.Add();
    end.set_line(terminal.link);
    end.set_peer(raw(terminal.peer));
    end.set_in_service(terminal.in_service);
    end.set_from_end(terminal.end == grid::DcEnd::from);
    end.set_flow_mw(terminal.flow_mw());
    end.set_is_unit(terminal.unit != 0);
    const int piece = pieces.piece_of(terminal.bus);
    end.set_dark(piece < 0);
    end.set_switched_off(terminal.is_switched_off);
    if (piece >= 0 && piece < std::ssize(grid.ties)) {
      end.set_piece(piece);
    }
  }
}

DcLineId id_of(CenterId center, DcLink link) {
  const CenterId peer = link.peer == 0 ? center : CenterId{link.peer};
  return {std::min(center, peer), std::max(center, peer), link.line};
}

DcLineId id_of(CenterId center, const peer::DcEnd& end) {
  return id_of(center, DcLink{end.peer(), end.line()});
}

peer::DcEnd name_at(CenterId center, const DcLineId& line) {
  const auto& [low, high, number] = line;
  peer::DcEnd end;
  end.set_line(number);
  end.set_peer(low == high ? 0 : raw(center == low ? high : low));
  return end;
}

DcLineList match_dc_ends(const PerCenter<peer::Outline>& outlines, const std::vector<Part>& parts) {
  std::map<DcLineId, std::vector<Declared>> declared;
  for (const auto& [center, outline] : outlines) {
    for (const peer::DcEnd& end : outline.dc_ends()) {
      declared[id_of(center, end)].push_back({center, &end});
    }
  }
  DcLineList list;
  for (const auto& [line, ends] : declared) {
    if (std::ranges::any_of(ends, [&](const Declared& each) { return is_dark(each, parts); })) {
      for (const CenterId center : std::set{ends.front().center, ends.back().center}) {
        list.dead[center].push_back(name_at(center, line));
      }
      const auto is_off = [](const Declared& each) { return each.end->switched_off(); };
      if (ends.size() == 2 && std::ranges::count_if(ends, is_off) == 1) {
        *list.lone.Add() = name_at(std::ranges::find_if_not(ends, is_off)->center, line);
      }
    } else if (!agree(ends)) {
      list.disputed.insert(line);
    }
  }
  return list;
}

bool add_dc_partners(const Network& network, Change& change) {
  std::vector<int> partners;
  const auto is_dark = [&](const Unit& unit) { return std::ranges::binary_search(change.dark, unit.bus); };
  for (int index = static_cast<int>(network.units.size()) - 1; index >= 0 && network.units[index].is_converter;
       --index) {
    const Unit& unit = network.units[index];
    if (!unit.running || (!is_dark(unit) && !std::ranges::binary_search(change.units, index))) {
      continue;
    }
    if (unit.link.line != 0) {
      return false;
    }
    if (unit.partner >= 0 && !is_dark(network.units[unit.partner])) {
      partners.push_back(unit.partner);
    }
  }
  change.units.insert(change.units.end(), partners.begin(), partners.end());
  sort_unique(change.units);
  return true;
}

}  // namespace tieline::solver
