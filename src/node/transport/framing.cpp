#include "node/transport/framing.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace tieline::node {
namespace {

// Counted for each entry, so that the limits also bound a queue of tiny envelopes.
constexpr std::size_t entry_bytes = 128;
constexpr std::size_t most_kept = 64;

Lane lane_of(CancellationLevel cancellation, std::size_t bytes) {
  if (cancellation == CancellationLevel::background) {
    return background_lane;
  }
  if (cancellation == CancellationLevel::patient || bytes > piece_bytes) {
    return long_lane;
  }
  return cancellation == CancellationLevel::hasty ? hasty_lane : short_lane;
}

Duration giving_way(CancellationLevel cancellation) {
  using namespace std::chrono_literals;
  // Long enough for a burst of questions to go first, and short enough to bound what a crash takes with it.
  constexpr Duration moment = 300ms;
  return cancellation == CancellationLevel::background ? 20s
                                                       : (cancellation == CancellationLevel::patient ? moment : 0s);
}

}  // namespace

void Outbox::Queue::pop() {
  bytes -= front().size() + entry_bytes;
  sent_of_first = 0;
  entries.pop_front();
}

void Outbox::Queue::pop_sent() {
  if (kept) {
    kept->erase(kept->begin(), kept->begin() + (kept->size() == most_kept ? most_kept / 2 : 0));
    kept->push_back(entries.front());
  }
  pop();
}

bool Outbox::push(Envelope envelope, Instant now, CancellationLevel cancellation, SnapshotId serves) {
  const Lane lane = lane_of(cancellation, envelope->size());
  const bool is_long = lane >= long_lane;
  Queue& queue = queues_.at(lane);
  // On a slow link a sender may repeat itself before its first copy has left. Queuing both would slow the link more.
  if (is_long && std::ranges::any_of(queue.entries, [&](const auto& entry) { return *entry.envelope == *envelope; })) {
    return true;
  }
  if (envelope->size() > longest_envelope_bytes || queue.bytes >= (is_long ? long_limit_bytes : short_limit_bytes)) {
    return false;
  }
  queue.bytes += envelope->size() + entry_bytes;
  queue.entries.push_back({std::move(envelope), now, now + giving_way(cancellation), serves});
  return true;
}

std::size_t Outbox::drop_older(Instant limit) {
  std::size_t dropped = 0;
  for (Queue& queue : queues_) {
    for (; !queue.entries.empty() && queue.entries.front().queued < limit; ++dropped) {
      queue.pop();
    }
  }
  return dropped;
}

void Outbox::drop_serving(SnapshotId decided) {
  for (Queue& queue : queues_) {
    const auto unsent = queue.entries.begin() + (queue.sent_of_first > 0 ? 1 : 0);
    const auto kept_end = std::remove_if(unsent, queue.entries.end(), [&](const Queue::Entry& entry) {
      queue.bytes -= entry.serves == decided ? entry.envelope->size() + entry_bytes : 0;
      return entry.serves == decided;
    });
    queue.entries.erase(kept_end, queue.entries.end());
  }
}

void Outbox::rewind() {
  for (Queue& queue : queues_) {
    queue.sent_of_first = 0;
  }
}

void Outbox::keep_from_now() {
  queues_[hasty_lane].kept.emplace();
  queues_[short_lane].kept.emplace();
}

void Outbox::repeat_kept() {
  for (Queue& queue : queues_) {
    for (; queue.kept && !queue.kept->empty(); queue.kept->pop_back()) {
      queue.bytes += queue.kept->back().envelope->size() + entry_bytes;
      queue.entries.push_front(std::move(queue.kept->back()));
    }
  }
}

std::optional<Lane> Outbox::first_lane() const {
  for (const Lane lane : {hasty_lane, short_lane}) {
    if (!queues_.at(lane).entries.empty()) {
      return lane;
    }
  }
  return first_long_lane();
}

std::optional<Lane> Outbox::first_long_lane() const {
  const auto& usual = queues_[long_lane].entries;
  const auto& background = queues_[background_lane].entries;
  if (!background.empty() && (usual.empty() || background.front().turn < usual.front().turn)) {
    return background_lane;
  }
  return usual.empty() ? std::nullopt : std::optional(long_lane);
}

void Outbox::take_whole(Lane lane, std::size_t bytes, wire::Frame& frame) {
  Queue& queue = queues_.at(lane);
  for (std::size_t taken = 0; !queue.entries.empty() && queue.sent_of_first == 0; queue.pop_sent()) {
    if (taken + queue.front().size() > bytes) {
      return;
    }
    taken += queue.front().size() + entry_bytes;
    frame.add_envelopes(queue.front());
  }
}

void Outbox::take_piece(Lane lane, std::size_t bytes, wire::Frame& frame) {
  Queue& queue = queues_.at(lane);
  frame.set_lane(lane);
  frame.set_piece(queue.front().substr(queue.sent_of_first, bytes));
  queue.sent_of_first += frame.piece().size();
  if (queue.sent_of_first == queue.front().size()) {
    frame.set_last_piece(true);
    queue.pop_sent();
  }
}

wire::Frame Outbox::next_frame() {
  wire::Frame frame;
  take_whole(hasty_lane, piece_bytes, frame);
  take_whole(short_lane, piece_bytes, frame);
  // While the peer was far, a frame may have ended in the middle of a short envelope.
  for (const Lane lane : {hasty_lane, short_lane}) {
    if (queues_.at(lane).sent_of_first > 0) {
      take_piece(lane, piece_bytes, frame);
      return frame;
    }
  }
  if (const auto lane = first_long_lane()) {
    take_piece(*lane, piece_bytes, frame);
  }
  return frame;
}

wire::Frame Outbox::next_frame(std::size_t bytes) {
  wire::Frame frame;
  const Lane lane = *first_lane();
  bytes = std::min(bytes, piece_bytes);
  take_whole(lane, bytes, frame);
  if (frame.envelopes().empty()) {
    take_piece(lane, bytes, frame);
  }
  return frame;
}

std::optional<std::vector<std::string>> Inbox::take(wire::Frame frame) {
  if (frame.lane() >= lane_count || pieces_.at(frame.lane()).size() + frame.piece().size() > longest_envelope_bytes) {
    return std::nullopt;
  }
  std::vector<std::string> whole;
  std::ranges::move(*frame.mutable_envelopes(), std::back_inserter(whole));
  std::string& pieces = pieces_.at(frame.lane()) += frame.piece();
  if (frame.last_piece()) {
    whole.push_back(std::exchange(pieces, {}));
  }
  return whole;
}

}  // namespace tieline::node
