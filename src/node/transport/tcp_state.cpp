// Apart from the rest, since the kernel's header clashes with the C library's shorter copy, which Asio includes.

#include "node/transport/tcp_state.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace tieline::node {

TcpState TcpState::of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  const std::int64_t segment = info.tcpi_snd_mss;
  const auto acknowledged = static_cast<std::int64_t>(info.tcpi_bytes_acked);
  const auto resent = static_cast<std::int64_t>(info.tcpi_bytes_retrans);
  const std::int64_t outstanding = static_cast<std::int64_t>(info.tcpi_bytes_sent) - resent - acknowledged;
  return {.least_round_trip = std::chrono::microseconds(info.tcpi_min_rtt),
          .since_arrival = std::chrono::milliseconds(info.tcpi_last_data_recv),
          .unsent_bytes = info.tcpi_notsent_bytes,
          .flying_bytes = std::max<std::int64_t>(0, outstanding - segment * (info.tcpi_sacked + info.tcpi_lost + 1)),
          .lost_bytes = segment * info.tcpi_lost,
          .delivered_bytes = acknowledged + segment * info.tcpi_sacked,
          .resent_bytes = resent,
          .receiver_full = info.tcpi_notsent_bytes > 0 && info.tcpi_snd_wnd < segment};
}

}  // namespace tieline::node
