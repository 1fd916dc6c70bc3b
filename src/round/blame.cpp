#include "round/blame.hpp"

#include <algorithm>
#include <functional>
#include <limits>
#include <ranges>
#include <set>
#include <vector>

#include "messaging/context.hpp"

namespace tieline::round {
namespace {

auto given_by(const TimeoutReports& timeout_reports, const Center& center) {
  return std::ranges::subrange(timeout_reports.lower_bound({center.id, 0}),
                               timeout_reports.lower_bound({center.id, center.replicas})) |
         std::views::values;
}

bool lists(const google::protobuf::RepeatedField<std::uint32_t>& centers, CenterId center) {
  return std::ranges::find(centers, raw(center)) != centers.end();
}

bool has_surveyed(const peer::TimeoutReport& timeout_report) {
  return timeout_report.witness() && !timeout_report.has_not_surveyed();
}

/// The most that a majority of the center's replicas reach.
std::int64_t by_majority(const TimeoutReports& timeout_reports, const Center& center,
                         std::int64_t (peer::TimeoutReport::*measure)() const) {
  std::vector<std::int64_t> values;
  std::ranges::transform(given_by(timeout_reports, center), std::back_inserter(values), measure);
  std::ranges::sort(values, std::greater());
  return values.size() < center.majority() ? std::numeric_limits<std::int64_t>::min() : values[center.majority() - 1];
}

/// How long ago the first center's deadline was.
std::int64_t most_overdue_ms(const TimeoutReports& timeout_reports, const Membership& membership) {
  std::int64_t overdue_ms = std::numeric_limits<std::int64_t>::min();
  for (const Center& center : membership.centers) {
    overdue_ms = std::max(overdue_ms, by_majority(timeout_reports, center, &peer::TimeoutReport::overdue_ms));
  }
  return overdue_ms;
}

/// Those whose majority has run from then until now.
std::set<CenterId> awake_throughout(const TimeoutReports& timeout_reports, const Membership& membership) {
  const std::int64_t overdue_ms = most_overdue_ms(timeout_reports, membership);
  std::set<CenterId> awake;
  for (const Center& center : membership.centers) {
    if (by_majority(timeout_reports, center, &peer::TimeoutReport::awake_ms) > overdue_ms) {
      awake.insert(center.id);
    }
  }
  return awake;
}

/// The centers whose witnesses reached less than half, while a larger group was together. Those that ran and had not
/// heard of the snapshot make such a group.
std::set<CenterId> cut_off(const TimeoutReports& timeout_reports, const Membership& membership) {
  const auto centers = std::ssize(membership.centers);
  std::map<CenterId, std::int64_t> reached;
  for (const auto& [replica, timeout_report] : timeout_reports) {
    if (has_surveyed(timeout_report)) {
      reached[replica.center] = std::max(reached[replica.center], centers - timeout_report.unreachable_size());
    }
  }
  const std::set<CenterId> awake = awake_throughout(timeout_reports, membership);
  std::int64_t largest = std::ranges::count_if(awake, [&](CenterId center) { return !reached.contains(center); });
  for (const auto& [center, group] : reached) {
    largest = std::max(largest, awake.contains(center) ? group : 0);
  }
  std::set<CenterId> found;
  for (const auto& [center, group] : reached) {
    if (group < largest && 2 * group < centers) {
      found.insert(center);
    }
  }
  return found;
}

/// One center, one vote, which accuses only if all its witnesses do.
template <typename Accuses, typename Counts = decltype(&peer::TimeoutReport::witness)>
bool most_accuse(const TimeoutReports& timeout_reports, const Membership& membership, CenterId accused, Accuses accuses,
                 Counts counts = &peer::TimeoutReport::witness) {
  int margin = 0;
  for (const Center& center : membership.centers) {
    auto witnesses = given_by(timeout_reports, center) | std::views::filter(counts);
    if (center.id != accused && !witnesses.empty()) {
      margin += std::ranges::all_of(witnesses, accuses) ? 1 : -1;
    }
  }
  return margin > 0;
}

/// Where all have started or paused since, none bears witness. What most had seen before their pause then counts.
bool was_away_before_all_paused(const TimeoutReports& timeout_reports, const Membership& membership, CenterId center) {
  const auto is_anothers = [center](const auto& each) { return each.first.center != center && each.second.witness(); };
  int margin = 0;
  for (const Center& other : membership.centers) {
    const auto missed = [&](const peer::TimeoutReport& each) { return lists(each.away_before_pause(), center); };
    if (const auto given = given_by(timeout_reports, other); other.id != center && !given.empty()) {
      margin += std::ranges::any_of(given, missed) ? 1 : -1;
    }
  }
  return margin > 0 && std::ranges::none_of(timeout_reports, is_anothers);
}

bool most_missed(const TimeoutReports& timeout_reports, const Membership& membership, CenterId center) {
  const auto missed = [&](const peer::TimeoutReport& each) {
    return lists(each.unreachable(), center) || lists(each.doubted(), center);
  };
  return most_accuse(timeout_reports, membership, center, missed, has_surveyed);
}

bool testifies(const TimeoutReports& timeout_reports, const Center& center) {
  return std::ranges::distance(given_by(timeout_reports, center)) >= center.majority();
}

/// Those that ran and heard a quorum when the first center's deadline came.
std::map<CenterId, std::uint32_t> replicas_in_touch(const TimeoutReports& timeout_reports,
                                                    const Membership& membership) {
  const std::int64_t overdue_ms = most_overdue_ms(timeout_reports, membership);
  std::map<CenterId, std::uint32_t> counts;
  for (const auto& [replica, timeout_report] : timeout_reports) {
    counts[replica.center] += timeout_report.has_in_touch_ms() && timeout_report.in_touch_ms() > overdue_ms ? 1 : 0;
  }
  return counts;
}

/// A replica that is cut off from its siblings has no submission and can store no seal, whatever its center has.
bool admits(const TimeoutReports& timeout_reports, const Center& center) {
  const auto own = given_by(timeout_reports, center);
  const bool cannot_seal = std::ranges::any_of(own, &peer::TimeoutReport::seal_failed) &&
                           std::ranges::none_of(own, &peer::TimeoutReport::sealed);
  return std::ranges::distance(own) >= center.majority() &&
         (cannot_seal || std::ranges::none_of(own, &peer::TimeoutReport::submitted));
}

/// Among many centers an announcement may have waited at its gatherer, or behind a rush of others.
bool was_held_up(const TimeoutReports& timeout_reports, const Membership& membership, const Center& center) {
  const auto had_it = [&](const peer::TimeoutReport& each) {
    return each.witness() && each.submitted() && !lists(each.unannounced(), center.id);
  };
  return std::ssize(membership.centers) > messaging::few_centers &&
         std::ranges::any_of(given_by(timeout_reports, center), had_it);
}

/// Nobody is known to lack its submission, and yet nobody that testifies has seen the work begin.
void name_interrupted(const TimeoutReports& timeout_reports, const Membership& membership,
                      peer::Incomplete& incomplete) {
  const std::set<CenterId> awake = awake_throughout(timeout_reports, membership);
  const bool all_ran = awake.size() == membership.centers.size();
  for (const Center& center : membership.centers) {
    const bool unheard = std::ranges::all_of(timeout_reports, [&](const auto& each) {
      return each.first.center == center.id || lists(each.second.unannounced(), center.id);
    });
    if (all_ran ? unheard : !awake.contains(center.id)) {
      incomplete.add_missing_centers(raw(center.id));
    }
  }
  const bool were_late = all_ran && !incomplete.missing_centers().empty();
  incomplete.set_unfinished(were_late ? peer::STAGE_SUBMISSIONS : peer::STAGE_BASE_CASE);
  *incomplete.mutable_unfinished_centers() = incomplete.missing_centers();
}

/// Too many of its replicas say that they were paused when their deadline came.
bool has_overslept(const TimeoutReports& timeout_reports, const Center& center) {
  const auto admits_it = [&](const peer::TimeoutReport& each) { return lists(each.away_before_pause(), center.id); };
  return std::ranges::count_if(given_by(timeout_reports, center), admits_it) > center.replicas - center.majority();
}

/// What a starved replica had not heard by its deadline may only have waited in a queue.
void keep_lasting_accusations(peer::TimeoutReport& timeout_report) {
  auto& accused = *timeout_report.mutable_unreachable();
  const auto has_lapsed = [&](std::uint32_t center) { return !lists(timeout_report.away_now(), CenterId{center}); };
  accused.erase(std::remove_if(accused.begin(), accused.end(), has_lapsed), accused.end());
}

/// If nobody else is missing or was down, a center that has refused alone was the one out of reach.
void keep_the_reason_told(const TimeoutReports& timeout_reports, const Membership& membership,
                          peer::Incomplete& incomplete) {
  const std::set<CenterId> present = cleared(timeout_reports, membership);
  std::set<std::uint32_t> alone;
  for (const auto& [replica, timeout_report] : timeout_reports) {
    if (timeout_report.refused_alone() && !present.contains(replica.center)) {
      alone.insert(raw(replica.center));
      incomplete.set_reason(peer::REASON_UNREACHABLE);
    }
  }
  const bool is_witnessed = std::ranges::any_of(timeout_reports | std::views::values, &peer::TimeoutReport::witness);
  if (alone.empty() || (is_witnessed && !incomplete.missing_centers().empty())) {
    return;
  }
  std::set<std::uint32_t> missing(incomplete.missing_centers().begin(), incomplete.missing_centers().end());
  const std::set<CenterId> awake = awake_throughout(timeout_reports, membership);
  for (const Center& center : membership.centers) {
    if (!awake.contains(center.id) && !present.contains(center.id) &&
        (!alone.contains(raw(center.id)) || has_overslept(timeout_reports, center))) {
      missing.insert(raw(center.id));
    }
  }
  const std::set<std::uint32_t>& named = missing.empty() ? alone : missing;
  incomplete.mutable_missing_centers()->Assign(named.begin(), named.end());
}

}  // namespace

std::set<CenterId> cleared(const TimeoutReports& timeout_reports, const Membership& membership) {
  std::set<CenterId> found;
  for (const auto& [center, count] : replicas_in_touch(timeout_reports, membership)) {
    if (count >= membership.at(center).majority()) {
      found.insert(center);
    }
  }
  if (std::ranges::any_of(timeout_reports | std::views::values, &peer::TimeoutReport::starved)) {
    const std::vector<CenterId> gone = gone_since(timeout_reports, membership);
    for (const Center& center : membership.centers) {
      if (!given_by(timeout_reports, center).empty() && std::ranges::count(gone, center.id) == 0) {
        found.insert(center.id);
      }
    }
  }
  return found;
}

void discount_latecomers(TimeoutReports& timeout_reports, const Membership& membership,
                         std::chrono::milliseconds deadline) {
  const std::int64_t overdue_ms = most_overdue_ms(timeout_reports, membership);
  for (peer::TimeoutReport& timeout_report : timeout_reports | std::views::values) {
    if (timeout_report.awake_ms() < overdue_ms && timeout_report.overdue_ms() + deadline.count() < overdue_ms) {
      timeout_report.set_witness(false);
    }
  }
}

peer::Incomplete blame(const TimeoutReports& given, const Membership& membership) {
  TimeoutReports timeout_reports = given;
  for (const CenterId center : cut_off(given, membership)) {
    for (auto& [replica, timeout_report] : timeout_reports) {
      if (replica.center == center && timeout_report.witness()) {
        timeout_report.set_witness(false);
        timeout_report.clear_unreachable();
      }
    }
  }
  std::ranges::for_each(timeout_reports | std::views::values | std::views::filter(&peer::TimeoutReport::starved),
                        keep_lasting_accusations);
  const std::set<CenterId> present = cleared(given, membership);
  peer::Incomplete incomplete;
  incomplete.set_reason(peer::REASON_LATE);
  for (const Center& center : membership.centers) {
    const bool is_cleared = present.contains(center.id);
    const auto unreachable = [&](const peer::TimeoutReport& each) {
      return !is_cleared && lists(each.unreachable(), center.id);
    };
    const bool is_excused = was_held_up(timeout_reports, membership, center);
    const auto absent = [&](const peer::TimeoutReport& each) {
      return unreachable(each) || (!is_excused && lists(each.unannounced(), center.id));
    };
    const bool away = !is_cleared && (most_accuse(timeout_reports, membership, center.id, unreachable, has_surveyed) ||
                                      was_away_before_all_paused(timeout_reports, membership, center.id));
    if (away || most_accuse(timeout_reports, membership, center.id, absent) || admits(timeout_reports, center)) {
      incomplete.add_missing_centers(raw(center.id));
    }
    if (away) {
      incomplete.set_reason(peer::REASON_UNREACHABLE);
    }
  }
  keep_the_reason_told(given, membership, incomplete);
  return incomplete;
}

bool is_in_doubt(const TimeoutReports& timeout_reports, const Membership& membership) {
  std::map<CenterId, std::uint32_t> in_touch = replicas_in_touch(timeout_reports, membership);
  return std::ranges::any_of(silent_centers(timeout_reports, membership), [&](CenterId center) {
    const auto is_sure = [&](const peer::TimeoutReport& each) {
      // One that has been held up since its deadline cannot say who is away now.
      return lists(each.unreachable(), center) &&
             (lists(each.away_now(), center) || each.awake_ms() < each.overdue_ms());
    };
    return most_missed(timeout_reports, membership, center) &&
           (in_touch[center] > 0 || !most_accuse(timeout_reports, membership, center, is_sure, has_surveyed));
  });
}

std::vector<CenterId> silent_centers(const TimeoutReports& timeout_reports, const Membership& membership) {
  std::vector<CenterId> silent;
  for (const Center& center : membership.centers) {
    if (!testifies(timeout_reports, center)) {
      silent.push_back(center.id);
    }
  }
  return silent;
}

std::vector<CenterId> gone_since(const TimeoutReports& timeout_reports, const Membership& membership) {
  std::vector<CenterId> gone;
  for (const Center& center : membership.centers) {
    const auto misses = [&](const peer::TimeoutReport& each) { return lists(each.away_now(), center.id); };
    const auto surveys = [](const peer::TimeoutReport& each) { return !each.has_not_surveyed(); };
    if (!testifies(timeout_reports, center) && most_accuse(timeout_reports, membership, center.id, misses, surveys)) {
      gone.push_back(center.id);
    }
  }
  return gone;
}

void name_unfinished(const TimeoutReports& timeout_reports, const Membership& membership,
                     peer::Incomplete& incomplete) {
  std::map<CenterId, peer::Stage> stages;
  for (const auto& [replica, timeout_report] : timeout_reports) {
    stages[replica.center] = std::max(stages[replica.center], timeout_report.stage());
  }
  // The submissions and the base case are common to all, so one replica that saw them end speaks for everyone.
  const auto [slowest, furthest] = std::ranges::minmax(stages | std::views::values);
  const peer::Stage common = std::min(furthest, peer::STAGE_OUTAGES);
  const peer::Stage stage = std::max(slowest, common);
  if (stage == peer::STAGE_SUBMISSIONS && incomplete.missing_centers().empty()) {
    name_interrupted(timeout_reports, membership, incomplete);
    return;
  }
  std::set<std::uint32_t> whose;
  for (const auto& [replica, timeout_report] : timeout_reports) {
    if (stage == peer::STAGE_BASE_CASE) {
      whose.insert(timeout_report.awaited().begin(), timeout_report.awaited().end());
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
