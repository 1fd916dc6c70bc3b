#pragma once

#include <cstdint>
#include <optional>

#include "base/ports.hpp"

namespace tieline::node {

/// What the kernel knows of one connection. All zero for a closed socket.
struct TcpState {
  Duration least_round_trip{};
  Duration since_arrival{};  ///< Of the latest bytes from the peer, to within a few milliseconds.
  /// If bytes await their acknowledgement: the time since any last left, or any acknowledgement came.
  std::optional<Duration> unacknowledged_for;
  std::int64_t unsent_bytes = 0;
  /// Without the last segment, whose acknowledgement the receiver may delay.
  std::int64_t flying_bytes = 0;
  std::int64_t lost_bytes = 0;       ///< Not yet delivered, and taken for lost.
  std::int64_t delivered_bytes = 0;  ///< Since the connection began, like the next.
  std::int64_t resent_bytes = 0;
  std::uint32_t sent_segments = 0;  ///< These two wrap around.
  std::uint32_t resent_segments = 0;
  /// Its peer has acknowledged nothing for a round trip, or it is still making up for a timeout.
  bool interrupted = false;
  bool receiver_full = false;  ///< The peer's machine has said that its program does not read.

  static TcpState of(int socket);
  /// What has been sent again for want of room on the link. What a cut swallows says nothing about that.
  [[nodiscard]] std::int64_t overflow_since(const TcpState& before) const;
};

/// Tells a route that is cut from one that is slow or lossy, and from a peer that is paused: the peer's machine has
/// acknowledged nothing at all for longer than a lost packet explains.
class StallWatch {
 public:
  /// To be called often while bytes are under way. True once for each stall. A caller that `may_hurry` is told as soon
  /// as an acknowledgement is late, and must send something more: its answer ends a stall that was only a lost packet.
  bool begins(Instant now, const TcpState& state, int crowd, bool may_hurry = false);
  /// The peer has seen one. It lasts until something is acknowledged.
  void presume(const TcpState& state) { debt_ = {.delivered_bytes = state.delivered_bytes, .is_overdue = true}; }
  [[nodiscard]] bool lasts(const TcpState& state) const { return is_owed_still(state) && debt_->is_overdue; }

 private:
  struct Debt {
    Instant since;
    std::int64_t delivered_bytes = 0;
    bool is_overdue = false;
  };

  [[nodiscard]] bool is_owed_still(const TcpState& state) const;

  std::optional<Debt> debt_;
  std::uint32_t resent_segments_ = 0;  ///< When bytes were last seen to arrive.
  Instant lossy_until_;
};

/// Tells whether a connection has lately lost over one segment in a hundred.
class LossWatch {
 public:
  bool is_lossy(const TcpState& state);

 private:
  std::uint32_t sent_ = 0;
  std::uint32_t resent_ = 0;
  double excess_ = 0;
  bool is_lossy_ = false;
};

}  // namespace tieline::node
