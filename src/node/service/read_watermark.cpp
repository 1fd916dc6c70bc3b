#include "node/service/read_watermark.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "node/service/answers.hpp"

namespace tieline::node {
namespace {

/// Shorter than a write's wait, since the reader can ask a sibling.
constexpr Duration majority_limit = std::chrono::seconds(2);
constexpr Duration catch_up_limit = std::chrono::seconds(2);

/// Reads begin as soon as the store has caught up, which may be long before the ledger has.
constexpr Duration start_poll = std::chrono::milliseconds(50);

/// Time enough for a redial to show that a sibling which has just hung up has stopped.
constexpr Duration redial_limit = std::chrono::milliseconds(500);

/// Twice the HTTP server's limit on connections, which bounds the callers that still wait.
constexpr std::size_t most_held = 4096;

Refusal behind_siblings() {
  return {Obstacle::unavailable, "this replica is behind its siblings, and is catching up"};
}

}  // namespace

Refusal out_of_touch() {
  return {Obstacle::unavailable,
          "no majority of this center's replicas answered, so this one may be behind the others"};
}

void ReadWatermark::hold(Duration limit, std::function<bool()> ready, Task done) {
  if (held_.size() >= most_held) {
    context_.runtime.after(Duration::zero(), [this] { wake(); });  // Most are held for clients that have left.
  }
  if (limit <= Duration::zero() || ready()) {
    done();
    return;
  }
  const std::uint64_t ticket = next_ticket_++;
  held_.emplace(ticket, Held{std::move(ready), std::move(done)});
  context_.runtime.after(limit, [this, ticket] { release(ticket); });
}

void ReadWatermark::wake() {
  std::vector<std::uint64_t> due;
  for (const auto& [ticket, held] : held_) {
    if (held.ready()) {
      due.push_back(ticket);
    }
  }
  for (const std::uint64_t ticket : due) {
    release(ticket);
  }
}

void ReadWatermark::release(std::uint64_t ticket) {
  if (auto held = held_.extract(ticket)) {
    held.mapped().done();
  }
}

Duration ReadWatermark::patience() const {
  return patience_for(context_.connected);
}

Duration ReadWatermark::patience_for(const std::function<bool(ReplicaId)>& may_answer) const {
  const auto in_reach = [&](ReplicaId replica) { return replica == context_.self || may_answer(replica); };
  const Center& center = context_.membership.at(context_.self.center);
  return std::ranges::count_if(context_.membership.replicas_of(center.id), in_reach) >= center.majority()
             ? majority_limit
             : Duration::zero();
}

ledger::Slot ReadWatermark::newest_solution() const {
  const std::optional<ledger::Entry> newest = context_.ledger.latest_published();
  return newest ? newest->slot : 0;
}

void ReadWatermark::offer(ledger::Slot slot, Answered<ledger::Slot> done) {
  // A cut may have ended just now, with the siblings yet to be dialled.
  const auto limit = [this] { return patience_for(std::not_fn(context_.stopped)); };
  const auto answer = or_nothing_after<ledger::Slot>(context_.runtime, limit(),
                                                     [done = std::move(done)](std::optional<ledger::Slot> position) {
                                                       position ? done(*position) : done(out_of_touch());
                                                     });
  context_.store.read_position(slot, [this, answer](std::optional<ledger::Slot> position) {
    confirmed_ = std::max(confirmed_, position.value_or(0));
    answer(position);
  });
  context_.runtime.after(redial_limit, [limit, answer] {
    if (limit() == Duration::zero()) {
      answer(std::nullopt);
    }
  });
}

void ReadWatermark::before_showing(ledger::Slot slot, const Answered<ledger::Slot>& done) {
  if (slot <= confirmed_) {
    done(slot);
  } else {
    offer(slot, then<ledger::Slot>(done, [slot, done](ledger::Slot /*position*/) { done(slot); }));
  }
}

void ReadWatermark::find_decision(SnapshotId snapshot, const Answered<store::Share>& done) {
  const auto answer = [done](std::optional<store::Share> share) { share ? done(*share) : done(out_of_touch()); };
  context_.store.find_decision(snapshot, or_nothing_after<store::Share>(context_.runtime, majority_limit, answer));
}

void ReadWatermark::before_showing_refusal(ledger::Slot slot, SnapshotId snapshot, const Answered<ledger::Slot>& done,
                                           Duration waited) {
  if (slot <= std::max(confirmed_, shown_refusal_)) {
    done(slot);
    return;
  }
  const auto go_on = [=, this, began_at = context_.runtime.now() - waited](store::Share share) {
    const Duration so_far = context_.runtime.now() - began_at;
    if (share == store::Share::all) {
      shown_refusal_ = std::max(shown_refusal_, slot);
      done(slot);
    } else if (so_far >= catch_up_limit) {
      done(Refusal{Obstacle::unavailable, "most of this center's replicas have yet to learn this snapshot's outcome"});
    } else {
      const Duration pause = so_far / 4 + std::chrono::milliseconds(2);
      context_.runtime.after(pause, [=, this] { before_showing_refusal(slot, snapshot, done, so_far + pause); });
    }
  };
  find_decision(snapshot, then<store::Share>(done, go_on));
}

void ReadWatermark::before_showing_all(const std::vector<SnapshotState>& outcomes, const Answered<ledger::Slot>& done) {
  ledger::Slot solution = 0;
  std::pair<ledger::Slot, SnapshotId> refusal;
  for (const SnapshotState& each : outcomes) {
    if (each.stage == SnapshotState::Stage::published) {
      solution = std::max(solution, each.slot.value_or(0));
    } else {
      refusal = std::max(refusal, {each.slot.value_or(0), each.snapshot});
    }
  }
  before_showing(solution, then<ledger::Slot>(done, [=, this](ledger::Slot) {
                   before_showing_refusal(refusal.first, refusal.second, done);
                 }));
}

void ReadWatermark::rule_out_decision(SnapshotId snapshot, const std::function<bool()>& ended,
                                      const Answered<bool>& done) {
  find_decision(snapshot, then<store::Share>(done, [=, this](store::Share share) {
                  if (share == store::Share::none) {
                    done(false);
                    return;
                  }
                  context_.ledger.catch_up();
                  hold(catch_up_limit, ended, [done] { done(behind_siblings()); });
                }));
}

void ReadWatermark::find_refusals(std::vector<SnapshotId> snapshots, bool or_decided,
                                  const Answered<std::set<SnapshotId>>& done) {
  using Found = std::set<SnapshotId>;
  if (snapshots.empty()) {
    done(Found());
    return;
  }
  const auto answer = [done](std::optional<Found> found) { found ? done(std::move(*found)) : done(out_of_touch()); };
  context_.store.find_refusals(std::move(snapshots), or_decided,
                               or_nothing_after<Found>(context_.runtime, majority_limit, answer));
}

void ReadWatermark::confirm_refusal(SnapshotId snapshot, const Answered<bool>& done) {
  const auto answer = [snapshot, done](std::optional<store::Saved> saved) {
    if (saved == store::Saved::yes) {
      done(true);
    } else {
      done(Refusal{Obstacle::unavailable,
                   fmt::format("snapshot {} is past its deadline, and this replica cannot know yet whether its center "
                               "has refused it",
                               raw(snapshot))});
    }
  };
  find_refusals({snapshot}, false, then<std::set<SnapshotId>>(done, [=, this](const std::set<SnapshotId>& found) {
                  found.empty() ? done(false)
                                : context_.store.refuse(snapshot, or_nothing_after<store::Saved>(
                                                                      context_.runtime, majority_limit, answer));
                }));
}

void ReadWatermark::keep_up() {
  const ledger::Slot newest = newest_solution();
  if (keeping_up_ || newest <= confirmed_ || context_.ledger.forked()) {
    return;
  }
  keeping_up_ = true;
  const auto again = [this](Duration pause) {
    context_.runtime.after(pause, [this] {
      keeping_up_ = false;
      keep_up();
    });
  };
  if (!context_.store.serves()) {
    again(start_poll);
    return;
  }
  offer(newest, [again](const Answer<ledger::Slot>& answer) {
    again(std::holds_alternative<Refusal>(answer) ? majority_limit : Duration::zero());
  });
}

void ReadWatermark::reach(const Answered<ledger::Slot>& done) {
  offer(newest_solution(), then<ledger::Slot>(done, [this, done](ledger::Slot position) {
          const auto reached = [this, position] { return context_.ledger.position() >= position; };
          if (!reached()) {
            context_.ledger.catch_up();
          }
          hold(catch_up_limit, reached, [reached, position, done] {
            if (reached()) {
              done(position);
            } else {
              done(behind_siblings());
            }
          });
        }));
}

}  // namespace tieline::node
