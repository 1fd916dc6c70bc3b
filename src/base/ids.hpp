#pragma once

#include <compare>
#include <cstdint>
#include <type_traits>

namespace tieline {

/// A center's number in the federation. It is positive and never reused.
enum class CenterId : std::uint32_t {};

/// The positive number that all centers give to one round of measurements.
enum class SnapshotId : std::uint64_t {};

/// The number that both owners of a tie give it. It also names the tie's X-node.
enum class TieId : std::uint32_t {};

/// The number inside an ID, for the wire and for printing.
template <typename Id>
  requires std::is_enum_v<Id>
constexpr auto raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

struct ReplicaId {
  CenterId center{};
  std::uint32_t index = 0;  ///< From 0, within the center.

  auto operator<=>(const ReplicaId&) const = default;
};

}  // namespace tieline
