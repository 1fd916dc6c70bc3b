#include "node/desk_horizon.hpp"

#include <algorithm>
#include <vector>

namespace tieline::node {
namespace {

constexpr Duration catch_up_limit = std::chrono::seconds(2);

/// Past this, a caller gets the present answer at once. The HTTP server's limit on connections is lower.
constexpr std::size_t most_held = 4096;

}  // namespace

void Horizon::hold(Duration limit, std::function<bool()> ready, Task done) {
  if (limit <= Duration::zero() || held_.size() >= most_held || ready()) {
    done();
    return;
  }
  const std::uint64_t ticket = next_ticket_++;
  held_.emplace(ticket, Held{std::move(ready), std::move(done)});
  runtime_.after(limit, [this, ticket] { release(ticket); });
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

void Horizon::before_showing(ledger::Slot slot, Task done) {
  if (slot <= offered_) {
    done();
    return;
  }
  vault_.read_position(slot, [this, slot, done = std::move(done)](std::optional<std::uint64_t> position) {
    offered_ = std::max({offered_, slot, position.value_or(0)});
    done();
  });
}

void Horizon::reach(Answered<ledger::Slot> done) {
  const std::optional<ledger::Entry> newest = ledger_.latest_published();
  vault_.read_position(
      newest ? newest->slot : 0, [this, done = std::move(done)](std::optional<std::uint64_t> position) {
        if (!position) {
          done(Refusal{Obstacle::unavailable,
                       "no majority of this center's replicas answered, so this one may be behind the others"});
          return;
        }
        offered_ = std::max(offered_, *position);
        const auto reached = [this, position] { return ledger_.position() >= *position; };
        if (!reached()) {
          ledger_.catch_up();
        }
        hold(catch_up_limit, reached, [reached, position, done] {
          if (reached()) {
            done(*position);
          } else {
            done(Refusal{Obstacle::unavailable, "this replica is behind its siblings, and is catching up"});
          }
        });
      });
}

}  // namespace tieline::node
