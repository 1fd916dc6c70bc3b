#include "round/upkeep.hpp"

#include <algorithm>
#include <ranges>

namespace tieline::round {
namespace {

using namespace std::chrono_literals;

/// So many need no budget.
constexpr std::int64_t few_rounds = 4;
/// Of the lowest IDs that still need one, and of the highest. Without a quorum only a few are surveyed for.
constexpr std::int64_t most_inquiries = 512;
constexpr std::int64_t few_inquiries = 8;
/// Each inquiry asks every replica.
constexpr std::int64_t most_reports_awaited = 4608;
constexpr Duration tick_gap_per_round = 500us;
constexpr Duration longest_tick_gap = 250ms;

}  // namespace

std::set<SnapshotId> Upkeep::most_promising(const Undecided& rounds) {
  std::vector<std::pair<std::size_t, SnapshotId>> gathering;
  for (const auto& [snapshot, round] : rounds) {
    if (round.state() == SnapshotRound::State::gathering) {
      gathering.emplace_back(round.announcements().size(), snapshot);
    }
  }
  std::ranges::sort(gathering, std::greater{});
  auto best = gathering | std::views::take(few_rounds) | std::views::values;
  return {best.begin(), best.end()};
}

std::optional<std::int64_t> Upkeep::place_for_backlog(const Undecided& rounds) const {
  if (std::ranges::count_if(rounds | std::views::values, &SnapshotRound::over) <= few_rounds) {
    return std::nullopt;
  }
  return std::ranges::count_if(site_.ahead_for_backlog, [this](ReplicaId each) { return site_.liveness.fit(each); });
}

void Upkeep::tick(Undecided& rounds) {
  const Instant now = site_.runtime.now();
  const bool are_all_due = std::ssize(rounds) <= few_rounds ||
                           now - std::min(std::ssize(rounds) * tick_gap_per_round, longest_tick_gap) >= all_ticked_at_;
  if (are_all_due) {
    all_ticked_at_ = now;
    asking_ = most_promising(rounds);
  }
  Outlook outlook{.quorum_reachable = site_.liveness.quorum_reachable(),
                  .place_for_backlog = place_for_backlog(rounds),
                  .is_one_of_many = std::ssize(rounds) > few_rounds};
  const std::int64_t most = outlook.quorum_reachable
                                ? std::clamp(most_reports_awaited / site_.replica_count, few_inquiries, most_inquiries)
                                : few_inquiries;
  const auto next =
      std::find_if(rounds.rbegin(), rounds.rend(), [](const auto& each) { return each.second.solvable(); });
  const auto [next_id, next_deadline] =
      next == rounds.rend() ? std::pair<SnapshotId, Instant>() : std::pair(next->first, next->second.deadline());
  std::int64_t inquiries = 0;
  auto higher = std::ssize(rounds);
  for (auto& [snapshot, round] : rounds) {
    // A backlog is cleared from both ends, since clients wait for the newest.
    outlook.may_inquire = --higher < few_inquiries || inquiries < most;
    outlook.may_ask = asking_.contains(snapshot);
    outlook.next_deadline = snapshot < next_id ? std::optional(next_deadline) : std::nullopt;
    const bool is_refusing = round.state() == SnapshotRound::State::refusing;
    if (are_all_due || round.is_awaited() || outlook.may_ask || (is_refusing && outlook.may_inquire)) {
      round.tick(outlook);
    }
    inquiries += round.state() == SnapshotRound::State::refusing ? 1 : 0;
  }
}

}  // namespace tieline::round
