#include "node/transport/framing.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace tieline::node {
namespace {

// Counted for each entry, so that the limits also bound a queue of tiny envelopes.
constexpr std::size_t entry_bytes = 128;
/// Long enough for a burst of questions to go first, and short enough to bound what a crash takes with it.
constexpr Duration patience = std::chrono::milliseconds(300);

}  // namespace

void Outbox::Queue::pop() {
  bytes -= front().size() + entry_bytes;
  entries.pop_front();
}

bool Outbox::push(Envelope envelope, Instant now, Haste haste) {
  const bool is_long = haste == Haste::patient || envelope->size() > piece_bytes;
  Queue& queue = queues_.at(is_long ? long_queue : (haste == Haste::hasty ? hasty_queue : short_queue));
  // On a slow link a sender may repeat itself before its first copy has left. Queuing both would slow the link more.
  if (is_long && std::ranges::any_of(queue.entries, [&](const auto& entry) { return *entry.envelope == *envelope; })) {
    return true;
  }
  if (envelope->size() > longest_envelope_bytes || queue.bytes >= (is_long ? long_limit_bytes : short_limit_bytes)) {
    return false;
  }
  queue.bytes += envelope->size() + entry_bytes;
  queue.entries.push_back({std::move(envelope), now, haste == Haste::patient ? now + patience : now});
  return true;
}

std::size_t Outbox::drop_older(Instant limit) {
  std::size_t dropped = 0;
  for (Queue& queue : queues_) {
    for (; !queue.entries.empty() && queue.entries.front().queued < limit; ++dropped) {
      queue.pop();
      sent_of_long_ = &queue == &queues_[long_queue] ? 0 : sent_of_long_;
    }
  }
  return dropped;
}

std::optional<std::size_t> Outbox::first_queue() const {
  if (has_hasty()) {
    return hasty_queue;
  }
  const auto& shorts = queues_[short_queue].entries;
  const auto& longs = queues_[long_queue].entries;
  // A long envelope must not hold up the short ones behind it.
  return !shorts.empty() ? std::optional(short_queue) : (longs.empty() ? std::nullopt : std::optional(long_queue));
}

void Outbox::take_whole(Queue& queue, std::size_t bytes, wire::Frame& frame) {
  for (std::size_t taken = 0; !queue.entries.empty(); queue.pop()) {
    const bool first = taken == 0;
    taken += queue.front().size() + entry_bytes;
    if (taken > bytes && !first) {
      return;
    }
    frame.add_envelopes(queue.front());
  }
}

void Outbox::take_piece(std::size_t bytes, wire::Frame& frame) {
  Queue& queue = queues_[long_queue];
  if (queue.entries.empty()) {
    return;
  }
  frame.set_piece(queue.front().substr(sent_of_long_, bytes));
  sent_of_long_ += frame.piece().size();
  if (sent_of_long_ == queue.front().size()) {
    frame.set_last_piece(true);
    queue.pop();
    sent_of_long_ = 0;
  }
}

wire::Frame Outbox::next_frame() {
  wire::Frame frame;
  take_whole(queues_[hasty_queue], piece_bytes, frame);
  take_whole(queues_[short_queue], piece_bytes, frame);
  take_piece(piece_bytes, frame);
  return frame;
}

wire::Frame Outbox::next_frame(std::size_t bytes) {
  wire::Frame frame;
  const std::size_t first = first_queue().value_or(long_queue);
  bytes = std::min(bytes, piece_bytes);
  first == long_queue ? take_piece(bytes, frame) : take_whole(queues_.at(first), bytes, frame);
  return frame;
}

std::optional<std::vector<std::string>> Inbox::take(wire::Frame frame) {
  if (pieces_.size() + frame.piece().size() > longest_envelope_bytes) {
    return std::nullopt;
  }
  std::vector<std::string> whole;
  std::ranges::move(*frame.mutable_envelopes(), std::back_inserter(whole));
  pieces_ += frame.piece();
  if (frame.last_piece()) {
    whole.push_back(std::exchange(pieces_, {}));
  }
  return whole;
}

}  // namespace tieline::node
