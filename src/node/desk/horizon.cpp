#include "node/desk/horizon.hpp"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "node/desk/answers.hpp"

namespace tieline::node {
namespace {

/// Shorter than a write's wait, since the reader can ask a sibling.
constexpr Duration majority_limit = std::chrono::seconds(2);
constexpr Duration catch_up_limit = std::chrono::seconds(2);

/// Time enough for a redial to show that a sibling which has just hung up has stopped.
constexpr Duration redial_limit = std::chrono::milliseconds(500);

/// Twice the HTTP server's limit on connections, which bounds the callers that still wait.
constexpr std::size_t most_held = 4096;

}  // namespace

void Horizon::hold(Duration limit, std::function<bool()> ready, Task done) {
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

void Horizon::wake() {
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

void Horizon::release(std::uint64_t ticket) {
  if (auto held = held_.extract(ticket)) {
    held.mapped().done();
  }
}

Duration Horizon::patience() const {
  return patience_for(context_.connected);
}

Duration Horizon::patience_for(const std::function<bool(ReplicaId)>& may_answer) const {
  const auto in_reach = [&](ReplicaId replica) { return replica == context_.self || may_answer(replica); };
  const Center& center = context_.membership.at(context_.self.center);
  return std::ranges::count_if(context_.membership.replicas_of(center.id), in_reach) >= center.majority()
             ? majority_limit
             : Duration::zero();
}

void Horizon::offer(ledger::Slot slot, Duration limit, std::function<void(std::optional<ledger::Slot>)> done) {
  auto note = [this, slot, done = std::move(done)](std::optional<ledger::Slot> position) {
    offered_ = std::max({offered_, slot, position.value_or(0)});
    done(position);
  };
  context_.vault.read_position(slot, or_nothing_after<ledger::Slot>(context_.runtime, limit, std::move(note)));
}

void Horizon::before_showing(ledger::Slot slot, Task done) {
  if (slot <= offered_) {
    done();
  } else {
    offer(slot, patience(), [done = std::move(done)](std::optional<ledger::Slot> /*position*/) { done(); });
  }
}

void Horizon::reach(Answered<ledger::Slot> done) {
  const std::optional<ledger::Entry> newest = context_.ledger.latest_published();
  // A cut may have ended just now, with the siblings yet to be dialled.
  const Duration limit = patience_for(std::not_fn(context_.stopped));
  const auto waiting = std::make_shared<Answered<ledger::Slot>>(std::move(done));
  const auto go_on = [this, waiting](std::optional<ledger::Slot> position) {
    const Answered<ledger::Slot> done = std::exchange(*waiting, nullptr);
    if (!done) {
      return;
    }
    if (!position) {
      done(Refusal{Obstacle::unavailable,
                   "no majority of this center's replicas answered, so this one may be behind the others"});
      return;
    }
    const auto reached = [this, position] { return context_.ledger.position() >= *position; };
    if (!reached()) {
      context_.ledger.catch_up();
    }
    hold(catch_up_limit, reached, [reached, position, done] {
      if (reached()) {
        done(*position);
      } else {
        done(Refusal{Obstacle::unavailable, "this replica is behind its siblings, and is catching up"});
      }
    });
  };
  offer(newest ? newest->slot : 0, limit, go_on);
  context_.runtime.after(redial_limit, [this, go_on] {
    if (patience_for(std::not_fn(context_.stopped)) == Duration::zero()) {
      go_on(std::nullopt);
    }
  });
}

}  // namespace tieline::node
