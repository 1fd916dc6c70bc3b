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
  bool receiver_full = false;  ///< The peer's machine has said that its program does not read.

  static TcpState of(int socket);
};

}  // namespace tieline::node
