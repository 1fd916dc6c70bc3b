#include "study/advisory_schedule.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <ranges>

namespace tieline::study {
namespace {

using namespace std::chrono_literals;

/// Of a backlog, only the newest are of use.
constexpr std::size_t most_at_once = 8;
/// The refusals of a backlog come in bursts.
constexpr Duration burst_span = 50ms;
/// For the others' submissions to be confirmed, and for a center that only restarts.
constexpr Duration first_turn = 500ms;
/// An order reaches every center's replicas in this time.
constexpr Duration turn_length = 250ms;
/// Across a wide area the orders leave through one link, so they take that again for each so many centers.
constexpr int far_centers_per_turn_length = 64;
/// An estimate costs as much as a solution, so it is not begun for a feed that is only a little slower than the rest.
constexpr Duration usual_spread_of_feeds = 2500ms;
constexpr int most_without_a_rush = 3;
constexpr int cycles_allowed = 4;

}  // namespace

center::StudyOrder advisory_order(StudyId id, SnapshotId snapshot, std::span<const std::uint32_t> absent,
                                  const Settings& settings) {
  center::StudyOrder order;
  order.set_id(raw(id));
  order.set_snapshot(raw(snapshot));
  order.set_all_outages(true);
  order.mutable_absent()->Assign(absent.begin(), absent.end());
  order.set_deadline_ms((cycles_allowed * std::max(settings.cycle, settings.deadline)).count());
  order.set_automatic(true);
  return order;
}

// A stray ID lacks nearly all centers, and must not take the place of the snapshots that lack one.
std::vector<AdvisorySchedule::Lack> AdvisorySchedule::best_of(std::vector<Lack> lacks) const {
  std::erase_if(lacks, [this](const Lack& lack) {
    return lack.absent.empty() || std::ranges::count(lack.absent, raw(host_.self.center)) > 0;
  });
  std::ranges::sort(lacks, std::greater{},
                    [](const Lack& lack) { return std::pair(-std::ssize(lack.absent), lack.snapshot); });
  lacks.resize(std::min(lacks.size(), most_at_once));
  return lacks;
}

Duration AdvisorySchedule::patience() const {
  return std::min<Duration>(usual_spread_of_feeds, context_.settings.deadline / 2);
}

bool AdvisorySchedule::is_hopeless(const round::Pending& pending, Instant quiet_since) const {
  const bool has_waited =
      is_minority(pending.missing.size()) && (pending.overdue || host_.runtime.now() - quiet_since >= patience());
  return !pending.missing.empty() && std::ranges::all_of(pending.missing, [&](CenterId id) {
    const Center& center = host_.membership.at(id);
    return host_.liveness.present(center) ? has_waited && !host_.liveness.untried(center)
                                          : host_.liveness.known_down(center);
  });
}

std::vector<std::uint32_t> AdvisorySchedule::all_but(const auto& centers) const {
  std::vector<std::uint32_t> others;
  for (const Center& center : host_.membership.centers) {
    if (std::ranges::none_of(centers, [&](auto each) { return CenterId{each} == center.id; })) {
      others.push_back(raw(center.id));
    }
  }
  return others;
}

void AdvisorySchedule::note_the_early(const round::Pending& pending, Instant since) {
  const Duration cycle = std::min(context_.settings.cycle, context_.settings.deadline);
  if (host_.runtime.now() - since > cycle / 2 && !is_minority(pending.missing.size()) &&
      early_.try_emplace(pending.snapshot, all_but(pending.missing)).second) {
    scope_.after(cycle + context_.settings.deadline, [this, snapshot = pending.snapshot] { early_.erase(snapshot); });
  }
}

// Silence means nothing during a solve or a rush, since announcements may wait for those.
void AdvisorySchedule::review(std::vector<round::Pending> pending) {
  // Among many centers, each replica takes others for silent. Each would order an estimate of its own, which asks every
  // center and so silences more. A refusal names the same ones to all.
  for (round::Pending& each : pending | std::views::take(host_.has_many_centers() ? pending.size() : 0)) {
    std::erase_if(each.missing,
                  [&](CenterId center) { return std::ranges::binary_search(each.merely_silent, center); });
  }
  const auto lacks_few = [this](const round::Pending& each) { return is_minority(each.missing.size()); };
  const bool is_busy = context_.is_solving() || std::ranges::count_if(pending, lacks_few) > most_without_a_rush;
  std::vector<Lack> due;
  auto before = std::exchange(undecided_, {});
  for (const round::Pending& each : pending) {
    Wait& wait = undecided_.emplace_hint(undecided_.end(), each.snapshot, std::move(before[each.snapshot]))->second;
    if (wait.missing != each.missing || is_busy) {
      wait = {each.missing, host_.runtime.now(), wait.seen_at};
    }
    wait.seen_at = wait.seen_at.value_or(host_.runtime.now());
    note_the_early(each, *wait.seen_at);
    // Beside an early center, the refusal is near, and the rest may be a moment behind.
    if (is_hopeless(each, wait.since) && !early_.contains(each.snapshot)) {
      Lack& lack = due.emplace_back(Lack{.snapshot = each.snapshot, .lasted = host_.runtime.now() - wait.since});
      std::ranges::transform(each.missing, std::back_inserter(lack.absent), raw<CenterId>);
    } else {
      planned_.erase(each.snapshot);
    }
  }
  std::erase_if(planned_, [this](const auto& each) { return !undecided_.contains(each.first); });
  for (Lack& lack : best_of(std::move(due))) {
    if (planned_.try_emplace(lack.snapshot, host_.runtime).second) {
      plan(std::move(lack), Occasion::pending);
    }
  }
}

void AdvisorySchedule::submitted(SnapshotId snapshot) {
  const peer::Record outcome = context_.outcome_of(snapshot);
  if (outcome.has_incomplete()) {
    follow(outcome.incomplete());
  } else if (!outcome.has_published()) {
    undecided_.try_emplace(snapshot);
  }
}

void AdvisorySchedule::decided(const peer::Record& record) {
  const SnapshotId snapshot{record.has_published() ? record.published().snapshot() : record.incomplete().snapshot()};
  planned_.erase(snapshot);
  if (undecided_.erase(snapshot) > 0 && record.has_incomplete()) {
    follow(record.incomplete());
  }
}

// Where most centers were missing, it is the others that were early. Their readings are of another time, and those of
// the rest may come at any moment.
void AdvisorySchedule::follow(const peer::Incomplete& refusal) {
  const SnapshotId snapshot{refusal.snapshot()};
  const auto& missing = refusal.missing_centers();
  const auto& accused = refusal.suspect_centers().empty() ? refusal.unfinished_centers() : refusal.suspect_centers();
  // Behind hubs that have failed, each center has seemed to itself to be alone.
  const auto is_away = [this](std::uint32_t id) { return !host_.liveness.present(host_.membership.at(CenterId{id})); };
  const auto early = early_.find(snapshot);
  if (early != early_.end() &&
      (std::ranges::count(early->second, raw(host_.self.center)) == 0 || std::ranges::none_of(missing, is_away))) {
    plan_without_the_early({snapshot, early->second});
  } else if (missing.empty()) {
    if (is_minority(accused.size())) {
      plan_soon({snapshot, {accused.begin(), accused.end()}});
    }
  } else if (std::ranges::count(missing, raw(host_.self.center)) == 0) {
    // A replica that has just started has not seen that this center was early.
    if (is_minority(missing.size()) || std::ranges::any_of(missing, is_away)) {
      plan_soon({snapshot, {missing.begin(), missing.end()}});
    }
  } else if (is_minority(host_.membership.centers.size() - missing.size())) {
    plan_without_the_early({snapshot, all_but(missing)});
  }
}

void AdvisorySchedule::plan_without_the_early(const Lack& lack) {
  scope_.after(patience(), [this, lack] {
    if (context_.store.submission_of(lack.snapshot)) {
      host_.outbox.count("advisory_without_the_early");
      plan_soon(lack);
    }
  });
}

void AdvisorySchedule::finished(const Study& study) {
  const center::StudyOrder& order = *study.order;
  const bool is_recent = microseconds_of(host_.runtime.wall_time() - context_.settings.cycle) < order.asked_at_us();
  if (!order.automatic() || !study.has_failed() || !is_recent ||
      study.outcome->failure() == peer::STUDY_FAILURE_NO_EQUIVALENT) {
    return;
  }
  std::set<std::uint32_t> absent(order.absent().begin(), order.absent().end());
  absent.insert(study.outcome->failed_at().begin(), study.outcome->failed_at().end());
  if (std::ssize(absent) > order.absent_size() && is_minority(absent.size() - order.absent_size())) {
    host_.outbox.count("advisory_without_more");
    plan_soon({SnapshotId{order.snapshot()}, {absent.begin(), absent.end()}});
  }
}

void AdvisorySchedule::plan_soon(Lack lack) {
  if (refused_.empty()) {
    scope_.after(burst_span, [this] {
      for (Lack& each : best_of(std::exchange(refused_, {}))) {
        plan(std::move(each), Occasion::refusal);
      }
    });
  }
  refused_.push_back(std::move(lack));
}

// Twice as many centers have each turn as the one before, so the last of hundreds waits for seconds at most.
Duration AdvisorySchedule::turn() const {
  const auto& centers = host_.membership.centers;
  const auto rank = static_cast<unsigned>(std::ranges::find(centers, host_.self.center, &Center::id) - centers.begin());
  const auto is_ahead = [this](ReplicaId sibling) { return sibling < host_.self && host_.liveness.trusted(sibling); };
  const bool is_first = std::ranges::none_of(host_.outbox.siblings(), is_ahead);
  const auto crowds = host_.peers.reaches_far() ? std::ssize(centers) / far_centers_per_turn_length : 0;
  return first_turn +
         (static_cast<int>(std::bit_width(rank)) + (is_first ? 0 : host_.self.index)) * (1 + crowds) * turn_length;
}

void AdvisorySchedule::plan(Lack lack, Occasion occasion) {
  auto& [snapshot, absent, lasted] = lack;
  std::ranges::sort(absent);
  const Digest name =
      Digest::of(fmt::format("advisory {} {} {}", raw(snapshot), raw(occasion), fmt::join(absent, " ")));
  const StudyId id{std::stoull(name.hex().substr(0, 2 * sizeof(StudyId)), nullptr, 16)};
  const Scope& scope = occasion == Occasion::refusal ? scope_ : planned_.at(snapshot);
  const Duration wait = turn() - (lasted >= patience() ? first_turn : Duration());
  scope.after(wait, [this, order = advisory_order(id, snapshot, absent, context_.settings)] {
    const auto worth = [](const center::StudyOrder& each) { return std::pair(-each.absent_size(), each.snapshot()); };
    waiting_.insert(std::ranges::upper_bound(waiting_, worth(order), std::greater{}, worth), order);
    waiting_.resize(std::min(waiting_.size(), 2 * most_at_once));
    proceed();
  });
}

// This replica may have been away when the center took its wish back.
void AdvisorySchedule::proceed() {
  notes_.read_advisories(scope_.guard([this](std::optional<bool> /*confirmed*/) {
    start_next();
    if (!waiting_.empty() && !std::exchange(will_proceed_, true)) {
      scope_.after(turn(), [this] {
        will_proceed_ = false;
        proceed();
      });
    }
  }));
}

// An estimate needs an earlier solution, and a later one makes it useless. Many at once would take the messages and
// cores that the refusals and the next solution need.
void AdvisorySchedule::start_next() {
  std::vector<Study> known = jobs_.newest_first();
  std::erase_if(known, [](const Study& study) { return !study.order->automatic() || study.has_failed(); });
  const std::uint64_t latest = context_.last_published().snapshot();
  std::erase_if(waiting_, [&](const center::StudyOrder& order) {
    const auto serves = [&](const Study& study) {
      return study.order->snapshot() == order.snapshot() &&
             (study.outcome ? std::ranges::includes(order.absent(), study.order->absent())
                            : std::ranges::equal(study.order->absent(), order.absent()));
    };
    return !is_wanted() || latest == 0 || latest >= order.snapshot() || std::ranges::any_of(known, serves);
  });
  const auto next = std::ranges::find_if(waiting_, [&](const center::StudyOrder& order) {
    const auto goes_first = [&](const Study& study) {
      return !study.outcome && !context_.is_in_doubt(study) &&
             std::ranges::equal(study.order->absent(), order.absent());
    };
    return std::ranges::count_if(known, goes_first) < most_without_a_rush;
  });
  if (next != waiting_.end() && !context_.is_solving() && !jobs_.is_unsettled()) {
    jobs_.start(*next, [](bool) {});
    waiting_.erase(next);
  }
}

}  // namespace tieline::study
