// Apart from the rest, since the kernel's header clashes with the C library's shorter copy, which Asio includes.

#include "node/transport/tcp_state.hpp"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace tieline::node {

TcpState TcpState::of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  const std::int64_t segment = info.tcpi_snd_mss;
  const auto acknowledged = static_cast<std::int64_t>(info.tcpi_bytes_acked);
  const auto resent = static_cast<std::int64_t>(info.tcpi_bytes_retrans);
  // Not from the count of bytes sent, which keeps those that this machine's own full queue has dropped.
  int queued = 0;
  if (info.tcpi_unacked > 1) {
    ioctl(socket, SIOCOUTQ, &queued);
  }
  const std::int64_t outstanding = std::int64_t{queued} - info.tcpi_notsent_bytes;
  const std::chrono::milliseconds quiet_for(std::min(info.tcpi_last_data_sent, info.tcpi_last_ack_recv));
  return {.least_round_trip = std::chrono::microseconds(info.tcpi_min_rtt),
          .since_arrival = std::chrono::milliseconds(info.tcpi_last_data_recv),
          .unacknowledged_for = info.tcpi_unacked > 0 ? std::optional(quiet_for) : std::nullopt,
          .unsent_bytes = info.tcpi_notsent_bytes,
          .flying_bytes = std::max<std::int64_t>(0, outstanding - segment * (info.tcpi_sacked + info.tcpi_lost + 1)),
          .lost_bytes = segment * info.tcpi_lost,
          .delivered_bytes = acknowledged + segment * info.tcpi_sacked,
          .resent_bytes = resent,
          .sent_segments = info.tcpi_data_segs_out,
          .resent_segments = info.tcpi_total_retrans,
          .interrupted = info.tcpi_ca_state == TCP_CA_Loss || info.tcpi_last_ack_recv > info.tcpi_rtt / 1000 + 1,
          .receiver_full = info.tcpi_notsent_bytes > 0 && info.tcpi_snd_wnd < segment};
}

std::int64_t TcpState::overflow_since(const TcpState& before) const {
  // A new connection counts from nothing.
  return interrupted ? 0 : std::max<std::int64_t>(0, resent_bytes - before.resent_bytes);
}

// A lone packet that is lost is sent again after 200 ms and a round trip or two. A crowd fills narrow links, which then
// lose it again, and each detour would add a handshake to them. So may a link that has lately got over a loss.
bool StallWatch::begins(Instant now, const TcpState& state, int crowd, bool may_hurry) {
  constexpr std::chrono::milliseconds beyond_round_trips(250);
  constexpr std::chrono::milliseconds delayed_acknowledgement(60);
  constexpr std::chrono::seconds loss_remembered(30);
  constexpr int times_longer_after_a_loss = 4;
  if (!is_owed_still(state)) {
    if (std::exchange(resent_segments_, state.resent_segments) != state.resent_segments) {
      lossy_until_ = now + loss_remembered;
    }
    debt_ = state.unacknowledged_for ? std::optional(Debt{now - *state.unacknowledged_for, state.delivered_bytes})
                                     : std::nullopt;
  }
  const int times = crowd * crowd * (now < lossy_until_ ? times_longer_after_a_loss : 1);
  const Duration limit = may_hurry && times == 1 ? delayed_acknowledgement + 3 * state.least_round_trip / 2
                                                 : times * (beyond_round_trips + 3 * state.least_round_trip);
  return debt_ && now - debt_->since > limit && !std::exchange(debt_->is_overdue, true);
}

bool StallWatch::is_owed_still(const TcpState& state) const {
  return debt_ && state.unacknowledged_for && state.delivered_bytes == debt_->delivered_bytes;
}

bool LossWatch::is_lossy(const TcpState& state) {
  constexpr double tolerated_share = 0.01;
  constexpr double telling_excess = 1.5;
  constexpr double most_excess = 10;
  const double resent = state.resent_segments - std::exchange(resent_, state.resent_segments);
  const double sent = state.sent_segments - std::exchange(sent_, state.sent_segments);
  excess_ = std::clamp(excess_ + resent - tolerated_share * sent, 0.0, most_excess);
  is_lossy_ = excess_ > (is_lossy_ ? 0 : telling_excess);
  return is_lossy_;
}

}  // namespace tieline::node
