#pragma once

#include <cstdint>

#include "base/ports.hpp"

namespace tieline::node {

/// What the kernel knows of one connection. All zero for a closed socket.
struct TcpState {
  Duration least_round_trip{};
  Duration since_arrival{};  ///< Of the latest bytes from the peer, to within a few milliseconds.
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
