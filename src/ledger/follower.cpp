#include "ledger/follower.hpp"

#include <algorithm>
#include <utility>

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;

/// About 0.5 MB of published records at 14 centers.
constexpr std::size_t batch_entries = 256;
constexpr std::size_t first_batch_entries = 16;
constexpr std::size_t asked_at_random = 3;
/// One center's part of an entry, on a link of 1.6 Mbit/s.
constexpr Duration usual_area = 750us;
/// The entry of a hundred centers, on a link of 3 Mbit/s.
constexpr Duration slowest_entry = 50ms;
/// Up to this many entries cross any link in a moment, so it does no harm to get them twice.
constexpr Slot few_entries = 8;

peer::LedgerMessage batch_of(std::vector<Entry> entries) {
  peer::LedgerMessage message;
  peer::LedgerMessage::Entries& batch = *message.mutable_entries();
  batch.set_first_slot(entries.front().slot);
  batch.set_last_chain(entries.back().chain.bytes());
  for (Entry& entry : entries) {
    *batch.add_records() = std::move(entry.record);
  }
  return message;
}

}  // namespace

void Follower::hear(ReplicaId from, Slot position) {
  if (position > context_.log.position()) {
    ahead_[from] = position;
    pursue();
  }
}

bool Follower::behind() const {
  return std::ranges::any_of(ahead_, [this](const auto& known) { return known.second > context_.log.position(); });
}

void Follower::pursue() {
  const Slot position = context_.log.position();
  std::erase_if(ahead_, [position](const auto& known) { return known.second <= position; });
  if (ahead_.empty() || fetching_after_ == position || !context_.log.has_room()) {
    return;
  }
  const auto sibling =
      std::ranges::find(ahead_, context_.self.center, [](const auto& known) { return known.first.center; });
  const ReplicaId source =
      (sibling != ahead_.end() ? sibling : std::next(ahead_.begin(), context_.runtime.random() % ahead_.size()))->first;
  plan_fetch(ahead_.at(source) - position);
  fetching_after_ = position;
  fetch_from(std::span(&source, 1));
  context_.runtime.after(last_fetch_.patience, [this, source, fetch = ++fetches_] {
    if (fetch == fetches_ && std::exchange(fetching_after_, std::nullopt) == context_.log.position()) {
      context_.count("ledger_fetch_timed_out");
      ahead_.erase(source);
      pursue();
    }
  });
}

// A copy that is asked for too soon delays all that follows it. So the wait allows for the bytes, grows fourfold with
// each repeat, and in a run of batches is twice the time that the last one took.
void Follower::plan_fetch(Slot lacking) {
  const Instant now = context_.runtime.now();
  const bool repeats = last_fetch_.after == context_.log.position();
  const Duration since_last = last_fetch_.lacking > first_batch_entries ? now - last_fetch_.first_asked_at : Duration();
  const int further = static_cast<int>(std::min<Slot>(lacking, batch_entries)) - 1;
  const Duration one_entry = 50ms + 4 * context_.round_trip;
  const Duration least = one_entry + further * std::ssize(context_.membership.centers) * usual_area;
  const Duration most = std::max(least, one_entry + further * slowest_entry);
  last_fetch_ = {.after = context_.log.position(),
                 .lacking = lacking,
                 .first_asked_at = repeats ? last_fetch_.first_asked_at : now,
                 .patience = std::clamp(repeats ? 4 * last_fetch_.patience : 2 * since_last, least, most)};
}

bool Follower::awaits_batch() const {
  return fetching_after_ == context_.log.position() && last_fetch_.lacking > few_entries;
}

void Follower::gossip() {
  if (awaits_batch()) {
    return;
  }
  siblings_turn_ = !siblings_turn_;
  const auto sibling = pick(context_.membership.replicas_of(context_.self.center), siblings_turn_ ? 1 : 0);
  fetch_from(sibling.empty() ? pick(context_.everyone, 1) : sibling);
}

void Follower::ask_around() {
  if (awaits_batch()) {
    return;
  }
  if (std::exchange(asked_around_, true)) {
    ask_around_again_ = true;
    return;
  }
  std::vector<ReplicaId> strangers = context_.everyone;
  std::erase_if(strangers, [this](ReplicaId replica) { return replica.center == context_.self.center; });
  fetch_from(pick(std::move(strangers), asked_at_random));
  fetch_from(pick(context_.membership.replicas_of(context_.self.center), context_.everyone.size()));
  context_.runtime.after(context_.round_trip, [this] {
    asked_around_ = false;
    if (std::exchange(ask_around_again_, false)) {
      ask_around();
    }
  });
}

// A batch that takes seconds would be asked of others meanwhile. So batches grow only while the asker is soon back.
std::size_t Follower::batch_size(ReplicaId to, Slot after) {
  Served& last = served_[to];
  const Duration took = context_.runtime.now() - last.at;
  const bool goes_on = last.entries > 0 && after >= last.after + last.entries && took < 2s;
  const std::size_t entries =
      goes_on ? std::min((took < 500ms ? 4 : 1) * last.entries, batch_entries) : first_batch_entries;
  last = {.after = after, .entries = entries, .at = context_.runtime.now()};
  return entries;
}

void Follower::serve(ReplicaId to, Slot after) {
  std::vector<Entry> entries = context_.log.entries(after, batch_size(to, after));
  if (entries.empty()) {
    return;
  }
  while (entries.back().record.continues()) {
    entries.push_back(std::move(context_.log.entries(entries.back().slot, 1).at(0)));
  }
  context_.send(to, batch_of(std::move(entries)));
}

void Follower::fetch_from(std::span<const ReplicaId> sources) const {
  if (context_.log.has_room()) {
    peer::LedgerMessage message;
    message.mutable_fetch();
    context_.send(sources, std::move(message));
  }
}

std::vector<ReplicaId> Follower::pick(std::vector<ReplicaId> candidates, std::size_t count) const {
  std::erase_if(candidates,
                [this](ReplicaId replica) { return replica == context_.self || !context_.link.connected(replica); });
  while (candidates.size() > count) {
    std::swap(candidates[context_.runtime.random() % candidates.size()], candidates.back());
    candidates.pop_back();
  }
  return candidates;
}

}  // namespace tieline::ledger
