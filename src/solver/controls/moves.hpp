#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

#include "base/malformed.hpp"
#include "solver/solver.hpp"

namespace tieline::solver {

using Moves = std::vector<grid::Move>;
/// What this area's devices have done in the round of that key. It is empty for an outage's own key.
using FindMoves = std::function<Moves(OutageKey)>;

inline bool fires_scheme(std::span<const grid::Move> moves) {
  return std::ranges::any_of(moves, [](const grid::Move& move) { return move.device.table == grid::Table::scheme; });
}

/// By center::Device::Kind.
inline constexpr std::array device_tables{grid::Table::tap, grid::Table::shunt, grid::Table::scheme};

inline void save_device(grid::TableRow device, center::Device& saved) {
  saved.set_kind(
      static_cast<center::Device::Kind>(std::ranges::find(device_tables, device.table) - device_tables.begin()));
  saved.set_row(device.position);
}

inline grid::TableRow load_device(const center::Device& saved) {
  require(center::Device::Kind_IsValid(saved.kind()), "a stored device is of a known kind");
  return {device_tables[saved.kind()], saved.row()};
}

inline void save_moves(std::span<const grid::Move> moves, google::protobuf::RepeatedPtrField<center::Device>& saved) {
  for (const grid::Move& move : moves) {
    center::Device& device = *saved.Add();
    save_device(move.device, device);
    device.set_position(move.to);
  }
}

inline Moves load_moves(const google::protobuf::RepeatedPtrField<center::Device>& saved) {
  Moves moves;
  moves.reserve(saved.size());
  for (const center::Device& device : saved) {
    moves.push_back({load_device(device), device.position()});
  }
  return moves;
}

}  // namespace tieline::solver
