#include "solver/islands/remnant.hpp"

#include <algorithm>

namespace tieline::solver {

Remnant::Remnant(const Part& part, const PerCenter<peer::Outline>& outlines, CenterId owner, const Pieces& own,
                 int bus_count) {
  for (Node bus = 0; bus < bus_count; ++bus) {
    if (part.holds(owner, own.piece_of(bus))) {
      members_.emplace_hint(members_.end(), owner, bus);
    }
  }
  for (const auto& [center, outline] : outlines) {
    for (const peer::Half& half : outline.halves()) {
      if (center != owner && half.breaker() == peer::Half::CLOSED && part.holds(center, half.piece())) {
        members_.emplace(center, half.id());
      }
    }
  }
}

bool Remnant::overlaps(const Remnant& other) const {
  return std::ranges::any_of(members_, [&](const auto& member) { return other.members_.contains(member); });
}

}  // namespace tieline::solver
