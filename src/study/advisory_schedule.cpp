#include "study/advisory_schedule.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <ranges>

namespace tieline::study {
namespace {

using namespace std::chrono_literals;

/// Of a backlog, only the newest are of use.
constexpr int most_watched = 8;
/// For the others' submissions to be confirmed, and for a center that only restarts.
constexpr Duration first_turn = 500ms;
/// An order reaches every center's replicas in this time.
constexpr Duration turn_length = 250ms;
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

void AdvisorySchedule::review(const std::vector<round::Pending>& pending) {
  const auto is_down = [this](CenterId center) { return !host_.liveness.reachable(host_.membership.at(center)); };
  for (const round::Pending& each : pending | std::views::reverse | std::views::take(most_watched)) {
    std::optional<Scope>& planned = watched_[each.snapshot];
    if (each.missing.empty() || !(each.overdue || std::ranges::all_of(each.missing, is_down))) {
      planned.reset();
    } else if (!planned) {
      planned.emplace(host_.runtime);
      std::vector<std::uint32_t> absent(each.missing.size());
      std::ranges::transform(each.missing, absent.begin(), raw<CenterId>);
      plan(each.snapshot, std::move(absent), Occasion::known_down);
    }
  }
  while (std::ssize(watched_) > most_watched) {
    watched_.erase(watched_.begin());
  }
}

void AdvisorySchedule::decided(const peer::Record& record) {
  watched_.erase(SnapshotId{record.published().snapshot()});
  const SnapshotId refused{record.incomplete().snapshot()};
  if (const auto& missing = record.incomplete().missing_centers(); watched_.erase(refused) > 0 && !missing.empty()) {
    plan(refused, {missing.begin(), missing.end()}, Occasion::refusal);
  }
}

// Twice as many centers have each turn as the one before, so the last of hundreds waits for seconds at most.
Duration AdvisorySchedule::turn() const {
  const auto& centers = host_.membership.centers;
  const auto rank = static_cast<unsigned>(std::ranges::find(centers, host_.self.center, &Center::id) - centers.begin());
  const auto is_ahead = [this](ReplicaId sibling) { return sibling < host_.self && host_.liveness.trusted(sibling); };
  const bool is_first = std::ranges::none_of(host_.outbox.siblings(), is_ahead);
  return first_turn + (static_cast<int>(std::bit_width(rank)) + (is_first ? 0 : host_.self.index)) * turn_length;
}

void AdvisorySchedule::plan(SnapshotId snapshot, std::vector<std::uint32_t> absent, Occasion occasion) {
  if (std::ranges::count(absent, raw(host_.self.center)) > 0) {
    return;
  }
  std::ranges::sort(absent);
  const Digest name =
      Digest::of(fmt::format("advisory {} {} {}", raw(snapshot), raw(occasion), fmt::join(absent, " ")));
  const StudyId id{std::stoull(name.hex().substr(0, 2 * sizeof(StudyId)), nullptr, 16)};
  const Scope& scope = occasion == Occasion::refusal ? scope_ : watched_.at(snapshot).value();
  scope.after(turn(), [this, order = advisory_order(id, snapshot, absent, context_.settings)] { start(order); });
}

// This replica may have been away when the center took its wish back.
void AdvisorySchedule::start(const center::StudyOrder& order) {
  notes_.read_advisories(scope_.guard([this, order](std::optional<bool> /*confirmed*/) {
    const auto serves = [&](const Study& study) {
      return study.order->automatic() && study.order->snapshot() == order.snapshot() && !study.has_failed() &&
             (study.outcome ? std::ranges::includes(order.absent(), study.order->absent())
                            : std::ranges::equal(study.order->absent(), order.absent()));
    };
    if (is_wanted() && std::ranges::none_of(jobs_.newest_first(), serves)) {
      jobs_.start(order, [] {});
    }
  }));
}

}  // namespace tieline::study
