#pragma once

// Serialised envelopes into frames and back. No I/O.

#include <array>
#include <cstddef>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ports.hpp"
#include "proto/frame.pb.h"

namespace tieline::node {

inline constexpr std::size_t piece_bytes = std::size_t{64} << 10;
inline constexpr std::size_t longest_envelope_bytes = std::size_t{512} << 20;

enum class Haste {
  hasty,    ///< Passes all others.
  in_turn,  ///< Keeps its order, except that short envelopes pass long ones.
  patient,  ///< Waits behind long envelopes, however short it is, and for a while gives way to other peers' too.
};

/// What waits to go to one peer.
class Outbox {
 public:
  /// Shared by all the receivers of a multicast.
  using Envelope = std::shared_ptr<const std::string>;

  /// Each queue takes no more once it holds this much.
  static constexpr std::size_t short_limit_bytes = std::size_t{16} << 20;
  static constexpr std::size_t long_limit_bytes = std::size_t{128} << 20;

  /// False if the envelope was dropped because the peer is too far behind.
  bool push(Envelope envelope, Instant now, Haste haste = Haste::in_turn);
  /// Drops what was queued before `limit`, and says how many envelopes that was.
  std::size_t drop_older(Instant limit);
  /// For a new stream, which has not seen the pieces sent so far.
  void rewind() { sent_of_long_ = 0; }

  [[nodiscard]] bool empty() const { return !first_queue(); }
  [[nodiscard]] bool has_hasty() const { return !queues_[hasty_queue].entries.empty(); }
  /// Of several peers that wait for one link, the one with the earliest turn goes first. Not for an empty outbox.
  [[nodiscard]] Instant turn() const { return queues_.at(*first_queue()).entries.front().turn; }

  /// With something from every queue.
  wire::Frame next_frame();
  /// With only what has its turn, and no more than `bytes` unless one short envelope is longer.
  wire::Frame next_frame(std::size_t bytes);

 private:
  enum : std::size_t { hasty_queue, short_queue, long_queue, queue_count };

  struct Queue {
    struct Entry {
      Envelope envelope;
      Instant queued;
      Instant turn;
    };
    std::deque<Entry> entries;
    std::size_t bytes = 0;

    [[nodiscard]] const std::string& front() const { return *entries.front().envelope; }
    void pop();
  };

  [[nodiscard]] std::optional<std::size_t> first_queue() const;
  static void take_whole(Queue& queue, std::size_t bytes, wire::Frame& frame);
  void take_piece(std::size_t bytes, wire::Frame& frame);

  std::array<Queue, queue_count> queues_;
  std::size_t sent_of_long_ = 0;
};

/// Puts one stream's envelopes together again.
class Inbox {
 public:
  /// The envelopes that this frame completes. Nothing if one is longer than any sender's.
  std::optional<std::vector<std::string>> take(wire::Frame frame);

 private:
  std::string pieces_;
};

}  // namespace tieline::node
