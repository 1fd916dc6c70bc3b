#pragma once

// Serialised envelopes into frames and back. No I/O.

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

/// What waits to go to one peer. Short envelopes keep their order and pass long ones, which keep theirs.
class Outbox {
 public:
  /// Shared by all the receivers of a multicast.
  using Envelope = std::shared_ptr<const std::string>;

  /// Each queue takes no more once it holds this much.
  static constexpr std::size_t short_limit_bytes = std::size_t{16} << 20;
  static constexpr std::size_t long_limit_bytes = std::size_t{128} << 20;

  /// False if the envelope was dropped because the peer is too far behind.
  /// An envelope that is `patient` waits behind long ones, however short it is.
  bool push(Envelope envelope, Instant now, bool patient = false);
  /// Drops what was queued before `limit`, and says how many envelopes that was.
  std::size_t drop_older(Instant limit);
  /// For a new stream, which has not seen the pieces sent so far.
  void rewind() { sent_of_long_ = 0; }

  [[nodiscard]] bool empty() const { return short_.entries.empty() && long_.entries.empty(); }
  wire::Frame next_frame();

 private:
  struct Queue {
    struct Entry {
      Envelope envelope;
      Instant queued;
    };
    std::deque<Entry> entries;
    std::size_t bytes = 0;

    [[nodiscard]] const std::string& front() const { return *entries.front().envelope; }
    void pop();
  };

  Queue short_;
  Queue long_;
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
