#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/check.hpp"
#include "node/transport/admission.hpp"
#include "node/transport/envelopes.hpp"
#include "node/transport/hub.hpp"
#include "node/transport/notices.hpp"
#include "node/transport/router.hpp"
#include "node/transport/uplink.hpp"

namespace tieline::node {

struct Wiring {
  const NodeConfig& config;
  Metrics& metrics;
  boost::asio::io_context& loop;
  Uplink& uplink;
  Admission& admission;
  std::optional<Notices>& notices;  ///< Made once the channels are.
};

/// Whether peers may be on other machines.
inline bool is_remote(const NodeConfig& config) {
  return !config.card().replicas.at(config.self.index).is_loopback();
}

/// One service's channels to all the replicas that share it with this one.
template <typename Envelope>
class ServiceLink final : public Link<Envelope> {
 public:
  using Receive = std::function<void(ReplicaId, Envelope)>;

  ServiceLink(Wiring wiring, std::span<const ReplicaId> replicas, Receive receive)
      : wiring_(wiring), self_(wiring_.config.self), receive_(std::move(receive)) {
    for (const ReplicaId peer : replicas) {
      if (peer != self_) {
        channels_.try_emplace(peer, events(peer), peer.center == self_.center ? 1 : wiring_.admission.crowd());
        reached_[peer];
      }
    }
  }

  /// From now on it needs no connection with most peers. For the peer service only.
  void use_hubs(std::vector<ReplicaId> hubs, const std::function<void(ReplicaId)>& connection_wanted) {
    const Membership& membership = wiring_.config.federation.membership;
    std::vector<ReplicaId> peers = membership.replicas();
    std::erase(peers, self_);
    const RelayPorts ports{.send = [this](ReplicaId peer, const Dispatch& dispatch) { queue(peer, dispatch); },
                           .after = [this](Duration delay, Task task) { after(delay, std::move(task)); },
                           .count = [this](std::string_view event) { wiring_.metrics.count(event); }};
    if (std::erase(hubs, self_) > 0) {
      hub_.emplace(ports, peers, wiring_.admission.crowd());
    }
    Router::Events events{.received = [this](ReplicaId from, std::string bytes) { deliver(from, std::move(bytes)); },
                          .reach_changed = [this](ReplicaId peer) { note_reach(peer); },
                          .connection_wanted = connection_wanted};
    router_.emplace(ports, std::move(events), self_, membership, hubs);
  }

  [[nodiscard]] std::optional<Router>& router() { return router_; }

  void send(std::span<const ReplicaId> to, Envelope envelope) override {
    std::vector<ReplicaId> others;
    for (const ReplicaId peer : to) {
      if (peer != self_) {
        check(channels_.contains(peer), "a message goes only to replicas that share its service");
        others.push_back(peer);
      }
    }
    const bool to_self = others.size() < to.size();
    if (!others.empty()) {
      enqueue(std::move(others), envelope);
    }
    if (to_self) {
      boost::asio::post(wiring_.loop,
                        [this, envelope = std::move(envelope)]() mutable { receive_(self_, std::move(envelope)); });
    }
  }

  [[nodiscard]] bool connected(ReplicaId replica) const override {
    if (reached_count_ == reached_.size()) {
      return true;
    }
    const auto found = reached_.find(replica);
    return found == reached_.end() ? replica == self_ : found->second.load();
  }

  [[nodiscard]] bool stopped(ReplicaId sibling) const override {
    return !connected(sibling) && channels_.at(sibling).refused();
  }

  [[nodiscard]] bool untried(ReplicaId replica) const override {
    return router_ && replica != self_ && router_->is_untried(replica);
  }

  [[nodiscard]] bool still_sending(ReplicaId replica) const override {
    const auto found = channels_.find(replica);
    if (found == channels_.end() || !found->second.connected()) {
      return false;
    }
    // On a very slow link, what the kernel has taken is worth seconds.
    const TcpState kernels = found->second.tcp_state();
    return !found->second.outbox().empty() || kernels.unsent_bytes + kernels.flying_bytes + kernels.lost_bytes > 0;
  }

  [[nodiscard]] Duration backlog() const override {
    return std::max(wiring_.uplink.backlog(), router_ ? router_->backlog() : Duration());
  }
  [[nodiscard]] bool reaches_far() const override { return !far_.empty(); }
  [[nodiscard]] Welcome welcome() const override { return wiring_.admission.welcome(); }

  [[nodiscard]] std::map<ReplicaId, PeerChannel>& channels() { return channels_; }
  /// A copy, since a visit may close one.
  [[nodiscard]] std::vector<PeerChannel*> open_channels() const { return {open_.begin(), open_.end()}; }
  /// Those that have connected since the last call.
  std::set<ReplicaId> take_newcomers() { return std::exchange(newcomers_, {}); }

 private:
  struct Outgoing {
    std::vector<ReplicaId> to;
    Dispatch dispatch;
  };

  void after(Duration delay, Task task) {
    auto timer = std::make_unique<boost::asio::steady_timer>(wiring_.loop, delay);
    auto& started = *timer;
    started.async_wait([timer = std::move(timer), task = std::move(task)](boost::system::error_code) { task(); });
  }

  // What the tasks now waiting send to one peer shares a frame.
  void enqueue(std::vector<ReplicaId> to, const Envelope& envelope) {
    auto bytes = std::make_shared<const std::string>(serialise(envelope, is_remote_));
    const CancellationLevel cancellation = cancellation_of(envelope, bytes->size());
    const std::scoped_lock lock(mutex_);
    outgoing_.push_back({std::move(to), {std::move(bytes), cancellation, snapshot_served_by(envelope)}});
    if (outgoing_.size() == 1) {
      boost::asio::post(wiring_.loop, [this] { flush(); });
    }
  }

  void flush() {
    std::unique_lock lock(mutex_);
    const std::vector<Outgoing> outgoing = std::exchange(outgoing_, {});
    lock.unlock();
    will_flush_ = true;
    for (const auto& [to, dispatch] : outgoing) {
      if (router_) {
        router_->send(to, dispatch);
        continue;
      }
      for (const ReplicaId peer : to) {
        queue(peer, dispatch);
      }
    }
    will_flush_ = false;
    std::ranges::for_each(std::exchange(unflushed_, {}), &PeerChannel::flush);
  }

  void queue(ReplicaId peer, const Dispatch& dispatch) {
    unflushed_.push_back(&channels_.at(peer));
    unflushed_.back()->queue(dispatch.bytes, dispatch.priority, dispatch.serves);
    if (!std::exchange(will_flush_, true)) {
      boost::asio::post(wiring_.loop, [this] { flush(); });
    }
  }

  void take(ReplicaId from, std::string serialised) {
    if (!router_ || !is_relayed(serialised)) {
      deliver(from, std::move(serialised));
      return;
    }
    std::optional<wire::Relayed> relayed = parse_relayed(std::exchange(serialised, {}));
    if (relayed && relayed->has_parcel() && hub_) {
      wiring_.metrics.relayed_messages.Increment(relayed->parcel().to_size());
      hub_->forward(from, std::move(*relayed->mutable_parcel()));
    } else if (!relayed || relayed->has_parcel() || !router_->receive(from, std::move(*relayed))) {
      wiring_.metrics.count("unreadable_message");
    }
  }

  // A seal is tens of MB, and the store makes its own copy, so the bytes are freed first.
  void deliver(ReplicaId from, std::string serialised) {
    Envelope envelope;
    const bool is_readable = parse(std::exchange(serialised, {}), envelope);
    if (is_readable) {
      receive_(from, std::move(envelope));
    } else {
      wiring_.metrics.count("unreadable_message");
    }
  }

  // The protocol asks on every tick, about every replica.
  void note_reach(ReplicaId peer) {
    const bool is_reached = channels_.at(peer).connected() || (router_ && router_->reaches(peer));
    if (reached_.at(peer).exchange(is_reached) == is_reached) {
      return;
    }
    is_reached ? ++reached_count_ : --reached_count_;
    if constexpr (std::is_same_v<Envelope, wire::PeerEnvelope>) {
      wiring_.metrics.connected_peers.Set(static_cast<double>(reached_count_));
      if (is_reached) {
        wiring_.admission.connected(peer);
      } else if (peer.center != self_.center) {
        wiring_.notices->lost(peer);
      }
    }
  }

  void summarise(ReplicaId changed) {
    const PeerChannel& channel = channels_.at(changed);
    const Reach reach = channel.far() ? Reach::far : (channel.connected() ? Reach::near : Reach::none);
    if (reach == Reach::far) {
      far_.insert(changed);
    } else {
      far_.erase(changed);
    }
    if (hub_) {
      hub_->reach_changed(changed, reach);
    }
    if (router_) {
      router_->reach_changed(changed, reach);
    }
    note_reach(changed);
  }

  void note_change(ReplicaId peer, bool connected) {
    if (connected) {
      newcomers_.insert(peer);
      open_.insert(&channels_.at(peer));
    } else {
      open_.erase(&channels_.at(peer));
    }
    summarise(peer);
    if constexpr (std::is_same_v<Envelope, wire::PeerEnvelope>) {
      wiring_.metrics.peer_connections.Increment(connected ? 1 : -1);
      spdlog::info("event={} peer={}", connected ? "connected" : "disconnected",
                   wiring_.config.federation.name_of(peer));
      wiring_.notices->connection_changed(peer, connected);
    } else {
      wiring_.notices->sibling_connection_changed(peer, channels_.at(peer));
    }
  }

  void note_move(ReplicaId peer, bool far, Duration round_trip) {
    summarise(peer);
    if constexpr (std::is_same_v<Envelope, wire::PeerEnvelope>) {
      spdlog::info("event=route_is_{} peer={} round_trip_ms={}", far ? "far" : "near",
                   wiring_.config.federation.name_of(peer), round_trip / std::chrono::milliseconds(1));
    }
  }

  void count_sent(ReplicaId peer, const wire::Frame& frame) {
    Metrics& metrics = wiring_.metrics;
    if (peer.center == self_.center) {
      metrics.center_sent_bytes.Increment(wire_bytes(frame));
    } else {
      metrics.federation_sent_bytes.Increment(wire_bytes(frame));
      metrics.federation_sent_messages.Increment(frame.envelopes_size() + (frame.last_piece() ? 1 : 0));
    }
  }

  PeerChannel::Events events(ReplicaId peer) {
    return {.changed = [this, peer](bool connected) { note_change(peer, connected); },
            .moved = [this, peer](bool far, Duration round_trip) { note_move(peer, far, round_trip); },
            .received = [this, peer](std::string serialised) { take(peer, std::move(serialised)); },
            .noticed = [this, peer](
                           const wire::Notice& notice) { wiring_.notices->receive(peer, channels_.at(peer), notice); },
            .sent = [this, peer](const wire::Frame& frame) { count_sent(peer, frame); },
            .dropped = [this](std::size_t envelopes) { wiring_.metrics.dropped_messages.Increment(envelopes); },
            .waiting = [this](PeerChannel& channel) { wiring_.uplink.offer(channel); }};
  }

  Wiring wiring_;
  bool is_remote_ = is_remote(wiring_.config);
  ReplicaId self_;
  Receive receive_;
  std::map<ReplicaId, PeerChannel> channels_;
  std::optional<Hub> hub_;
  std::optional<Router> router_;
  std::map<ReplicaId, std::atomic<bool>> reached_;  ///< By a connection, or through a hub.
  std::atomic<std::size_t> reached_count_ = 0;
  std::vector<PeerChannel*> unflushed_;
  bool will_flush_ = false;
  std::set<PeerChannel*> open_;
  std::set<ReplicaId> far_;
  std::set<ReplicaId> newcomers_;
  std::mutex mutex_;
  std::vector<Outgoing> outgoing_;
};

}  // namespace tieline::node
