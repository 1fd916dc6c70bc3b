#include "round/blame.hpp"

#include <algorithm>
#include <ranges>
#include <set>

namespace tieline::round {
namespace {

auto given_by(const Testimonies& testimonies, const Center& center) {
  return std::ranges::subrange(testimonies.lower_bound({center.id, 0}),
                               testimonies.lower_bound({center.id, center.replicas})) |
         std::views::values;
}

bool lists(const google::protobuf::RepeatedField<std::uint32_t>& centers, CenterId center) {
  return std::ranges::find(centers, raw(center)) != centers.end();
}

/// One center, one vote, which accuses only if all its witnesses do.
template <typename Accuses>
bool most_accuse(const Testimonies& testimonies, const Membership& membership, CenterId accused, Accuses accuses) {
  int margin = 0;
  for (const Center& center : membership.centers) {
    auto witnesses = given_by(testimonies, center) | std::views::filter(&peer::Testimony::witness);
    if (center.id != accused && !witnesses.empty()) {
      margin += std::ranges::all_of(witnesses, accuses) ? 1 : -1;
    }
  }
  return margin > 0;
}

/// Where all have started since, none bears witness. Then a center is away if it does not testify, and most others
/// cannot reach it now.
bool is_away_unwitnessed(const Testimonies& testimonies, const Membership& membership, const Center& accused) {
  int margin = 0;
  for (const Center& center : membership.centers) {
    const auto given = given_by(testimonies, center);
    if (center.id == accused.id || given.empty()) {
      continue;
    }
    if (std::ranges::any_of(given, &peer::Testimony::witness)) {
      return false;
    }
    const auto misses = [&](const peer::Testimony& each) { return lists(each.unreachable(), accused.id); };
    margin += std::ranges::any_of(given, misses) ? 1 : -1;
  }
  return margin > 0 && std::ranges::distance(given_by(testimonies, accused)) < accused.majority();
}

/// A replica that is cut off from its siblings has no submission and can store no seal, whatever its center has.
bool admits(const Testimonies& testimonies, const Center& center) {
  const auto own = given_by(testimonies, center);
  const bool cannot_seal =
      std::ranges::any_of(own, &peer::Testimony::seal_failed) && std::ranges::none_of(own, &peer::Testimony::sealed);
  return std::ranges::distance(own) >= center.majority() &&
         (cannot_seal || std::ranges::none_of(own, &peer::Testimony::submitted));
}

}  // namespace

peer::Incomplete blame(const Testimonies& testimonies, const Membership& membership) {
  peer::Incomplete incomplete;
  incomplete.set_reason(peer::REASON_LATE);
  for (const Center& center : membership.centers) {
    const auto unreachable = [&](const peer::Testimony& each) { return lists(each.unreachable(), center.id); };
    const auto absent = [&](const peer::Testimony& each) {
      return unreachable(each) || lists(each.unannounced(), center.id);
    };
    const bool away = most_accuse(testimonies, membership, center.id, unreachable) ||
                      is_away_unwitnessed(testimonies, membership, center);
    if (away || most_accuse(testimonies, membership, center.id, absent) || admits(testimonies, center)) {
      incomplete.add_missing_centers(raw(center.id));
    }
    if (away) {
      incomplete.set_reason(peer::REASON_UNREACHABLE);
    }
  }
  return incomplete;
}

void name_unfinished(const Testimonies& testimonies, peer::Incomplete& incomplete) {
  std::map<CenterId, peer::Stage> stages;
  for (const auto& [replica, testimony] : testimonies) {
    stages[replica.center] = std::max(stages[replica.center], testimony.stage());
  }
  // The submissions and the base case are common to all, so one replica that saw them end speaks for everyone.
  const auto [slowest, furthest] = std::ranges::minmax(stages | std::views::values);
  const peer::Stage common = std::min(furthest, peer::STAGE_OUTAGES);
  const peer::Stage stage = std::max(slowest, common);
  std::set<std::uint32_t> whose;
  for (const auto& [replica, testimony] : testimonies) {
    if (stage == peer::STAGE_BASE_CASE) {
      whose.insert(testimony.awaited().begin(), testimony.awaited().end());
    } else if ((stage == peer::STAGE_OUTAGES || stage == peer::STAGE_SEALING) && stages[replica.center] <= stage) {
      whose.insert(raw(replica.center));
    }
  }
  if (stage == peer::STAGE_SUBMISSIONS) {
    whose.insert(incomplete.missing_centers().begin(), incomplete.missing_centers().end());
  }
  incomplete.set_unfinished(stage);
  incomplete.mutable_unfinished_centers()->Assign(whose.begin(), whose.end());
}

}  // namespace tieline::round
