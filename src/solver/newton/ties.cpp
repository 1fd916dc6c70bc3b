#include "solver/newton/ties.hpp"

#include <algorithm>

#include "solver/area/violations.hpp"

namespace tieline::solver {
namespace {

struct Declared {
  std::uint32_t center = 0;
  double base_mva = 0;
  const peer::Half* half = nullptr;
};

bool agree(std::span<const Declared> ends) {
  if (ends.size() != 2) {
    return false;
  }
  const auto& [a, b] = std::tie(ends[0], ends[1]);
  return a.half->peer() == b.center && b.half->peer() == a.center && a.half->from_end() != b.half->from_end() &&
         a.half->base_kv() == b.half->base_kv() && a.base_mva == b.base_mva;
}

peer::TieFlow tie_of(std::span<const Declared> ends) {
  peer::TieFlow tie;
  for (const auto& [center, base_mva, half] : ends) {
    tie.set_id(half->id());
    tie.set_from_center(half->from_end() ? center : half->peer());
    tie.set_to_center(half->from_end() ? half->peer() : center);
    if (half->breaker() == peer::Half::CLOSED) {
      half->from_end() ? tie.set_from_closed(true) : tie.set_to_closed(true);
    }
    tie.set_base_limit_mva(lower_limit(tie.base_limit_mva(), half->base_limit_mva()));
    tie.set_outage_limit_mva(lower_limit(tie.outage_limit_mva(), half->outage_limit_mva()));
  }
  return tie;
}

}  // namespace

TieList match_halves(const PerCenter<peer::Outline>& outlines) {
  std::map<std::uint32_t, std::vector<Declared>> declared;
  for (const auto& [center, outline] : outlines) {
    for (const peer::Half& half : outline.halves()) {
      declared[half.id()].push_back({raw(center), outline.base_mva(), &half});
    }
  }
  TieList list;
  for (const auto& [id, ends] : declared) {
    const peer::TieFlow& tie = list.ties[id] = tie_of(ends);
    if ((tie.from_closed() || tie.to_closed()) && !agree(ends)) {
      list.disputed.insert(id);
    }
    if (std::ranges::any_of(ends, [](const Declared& end) { return end.half->breaker() == peer::Half::DEAD; })) {
      list.dead.insert(id);
    }
  }
  return list;
}

}  // namespace tieline::solver
