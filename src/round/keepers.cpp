#include "round/keepers.hpp"

#include <algorithm>

#include "base/malformed.hpp"
#include "proto/packed.pb.h"

namespace tieline::round {
namespace {

/// Among many centers, storing all equivalents would cost every snapshot a large write.
constexpr std::size_t most_keepers = 3;

}  // namespace

std::vector<CenterId> keepers_of(CenterId center, std::span<const CenterId> centers) {
  const auto place = static_cast<std::size_t>(std::ranges::find(centers, center) - centers.begin());
  std::vector<CenterId> keepers;
  for (std::size_t step = 1; step <= most_keepers && step < centers.size() && place < centers.size(); ++step) {
    keepers.push_back(centers[(place + step) % centers.size()]);
  }
  return keepers;
}

std::vector<CenterId> kept_by(CenterId keeper, const Membership& membership) {
  std::vector<CenterId> backwards(membership.centers.size());
  std::ranges::transform(membership.centers, backwards.rbegin(), &Center::id);
  return keepers_of(keeper, backwards);
}

void append_equivalents(const KeptEquivalents& kept, std::string& states) {
  center::PackedStates packed;
  for (const auto& [center, equivalent] : kept) {
    center::KeptEquivalent& each = *packed.add_equivalents();
    each.set_center(raw(center));
    *each.mutable_equivalent() = *equivalent;
  }
  packed.AppendToString(&states);
}

std::optional<peer::Equivalent> kept_equivalent(CenterId center, const std::string& states) {
  center::PackedStates packed;
  require(packed.ParseFromString(states), "stored states can be read");
  const auto found = std::ranges::find(packed.equivalents(), raw(center), &center::KeptEquivalent::center);
  return found == packed.equivalents().end() ? std::nullopt : std::optional(found->equivalent());
}

}  // namespace tieline::round
