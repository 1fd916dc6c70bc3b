#include "messaging/distances.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tieline::messaging {
namespace {

/// A pause brings two: the silence, and the reply that ends it.
constexpr int strikes_until_sure = 3;
/// Replies that one pause or one lost packet has held up come closer together than this.
constexpr Duration burst_span = std::chrono::milliseconds(300);

}  // namespace

Distances::Distances(const Context& context, const Congestion& congestion, std::function<bool(ReplicaId)> trusted,
                     std::function<Duration()> margin)
    : context_(context), congestion_(congestion), trusted_(std::move(trusted)), margin_(std::move(margin)) {
  for (const ReplicaId replica : context.membership.replicas()) {
    peers_[replica];
  }
}

bool Distances::surely_distant(ReplicaId replica) const {
  return peers_.at(replica).strikes >= strikes_until_sure;
}

// Replicas on one machine have the same links, and behind a congested one each trails the others in turn.
bool Distances::trails_its_center(ReplicaId replica, Duration delay) const {
  const Duration margin = margin_() + peers_.at(replica).queued;
  if (delay <= margin || context_.has_one_worker(replica.center) || !congestion_.is_ruled_out(replica.center)) {
    return false;
  }
  const Center& center = context_.membership.at(replica.center);
  const auto is_much_nearer = [&](std::uint32_t index) {
    const Duration usual = last_delay({center.id, index});
    return index != replica.index && trusted_({center.id, index}) && delay > usual + std::max(margin, usual / 2);
  };
  return std::ranges::count_if(std::views::iota(0U, center.replicas), is_much_nearer) >= center.majority();
}

void Distances::revived(ReplicaId replica, Duration waited) {
  if (Peer& peer = peers_.at(replica); !peer.distant && trails_its_center(replica, waited)) {
    peer.distant = true;
    peer.strikes = 1;
    peer.silence = waited;
  }
}

Distances::Finding Distances::replied(ReplicaId replica, Instant sent_at, Duration queued) {
  if (replica == context_.self) {
    return {};
  }
  Peer& peer = peers_.at(replica);
  const Instant now = context_.runtime.now();
  const Duration previous_delay = std::exchange(peer.last_delay, now - sent_at);
  peer.queued = queued;
  if (!trails_its_center(replica, peer.last_delay)) {
    peer.counts_from = sent_at;
    peer.strikes = 0;
    peer.distant = false;
    return {.passing_delay = std::exchange(peer.silence, {})};
  }
  // What a pause held up comes at once, each reply less late than the last. A slow link keeps them apart and as late,
  // which shows a whole round trip before the reply to a new probe could.
  const bool is_steadily_late = peer.strikes == strikes_until_sure - 1 && now - burst_span > peer.counts_from &&
                                peer.last_delay > previous_delay - burst_span / 4;
  if (sent_at < peer.counts_from && !is_steadily_late) {
    return {};
  }
  const bool was_sure = surely_distant(replica);
  peer.counts_from = now;
  peer.strikes += was_sure ? 0 : 1;
  if (surely_distant(replica)) {
    peer.distant = true;
    peer.silence = {};
  }
  return {.is_late = true, .wants_another = !was_sure};
}

}  // namespace tieline::messaging
