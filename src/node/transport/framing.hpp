#pragma once

// Serialised envelopes into frames and back. No I/O.

#include <array>
#include <cstddef>
#include <cstdint>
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

enum class CancellationLevel {
  hasty,       ///< Passes all others.
  in_turn,     ///< Keeps its order, except that short envelopes pass long ones.
  patient,     ///< Waits behind long envelopes, however short it is, and for a moment gives way to other peers' too.
  background,  ///< Gives way to all others, unless they leave it no room for a long time.
};

/// The envelopes of one lane keep their order.
enum Lane : std::uint8_t { hasty_lane, short_lane, long_lane, background_lane, lane_count };

/// What waits to go to one peer.
class Outbox {
 public:
  /// Shared by all the receivers of a multicast.
  using Envelope = std::shared_ptr<const std::string>;

  /// Each queue takes no more once it holds this much.
  static constexpr std::size_t short_limit_bytes = std::size_t{16} << 20;
  static constexpr std::size_t long_limit_bytes = std::size_t{128} << 20;

  /// False if the envelope was dropped because the peer is too far behind. It is of no use once `serves` is decided.
  bool push(Envelope envelope, Instant now, CancellationLevel cancellation = CancellationLevel::in_turn,
            SnapshotId serves = {});
  /// Drops what serves that snapshot, but not an envelope that has begun to leave.
  void drop_serving(SnapshotId decided);
  /// Drops what was queued before `limit`, and says how many envelopes that was.
  std::size_t drop_older(Instant limit);
  /// For a new stream, which has not seen the pieces sent so far.
  void rewind();
  /// From now on it keeps the last short envelopes that leave, and no earlier ones.
  void keep_from_now();
  /// Puts those ahead of all that waits. For a new stream, which takes the place of one that may have swallowed them.
  void repeat_kept();

  [[nodiscard]] bool empty() const { return !first_lane(); }
  [[nodiscard]] bool has_hasty() const { return first_lane() == hasty_lane; }
  /// Of several peers that wait for one link, the one with the earliest turn goes first. Not for an empty outbox.
  [[nodiscard]] Instant turn() const { return queues_.at(*first_lane()).entries.front().turn; }

  /// With short envelopes, and the rest of one that was begun or else a piece of a long one.
  wire::Frame next_frame();
  /// With about `bytes` of the lane whose turn it is. Not for an empty outbox.
  wire::Frame next_frame(std::size_t bytes);

 private:
  struct Queue {
    struct Entry {
      Envelope envelope;
      Instant queued;
      Instant turn;
      SnapshotId serves{};
    };
    std::deque<Entry> entries;
    std::size_t bytes = 0;
    std::size_t sent_of_first = 0;
    std::optional<std::vector<Entry>> kept;

    [[nodiscard]] const std::string& front() const { return *entries.front().envelope; }
    void pop();
    void pop_sent();
  };

  [[nodiscard]] std::optional<Lane> first_lane() const;
  [[nodiscard]] std::optional<Lane> first_long_lane() const;
  void take_whole(Lane lane, std::size_t bytes, wire::Frame& frame);
  void take_piece(Lane lane, std::size_t bytes, wire::Frame& frame);

  std::array<Queue, lane_count> queues_;
};

/// Puts one stream's envelopes together again.
class Inbox {
 public:
  /// The envelopes that this frame completes. Nothing if one is longer than any sender's.
  std::optional<std::vector<std::string>> take(wire::Frame frame);

 private:
  std::array<std::string, lane_count> pieces_;
};

}  // namespace tieline::node
