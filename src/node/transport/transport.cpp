#include "node/transport/transport.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/check.hpp"
#include "node/transport/dialer.hpp"
#include "node/transport/envelopes.hpp"
#include "node/transport/listener.hpp"
#include "node/transport/notices.hpp"
#include "node/transport/pinger.hpp"
#include "node/transport/uplink.hpp"

namespace tieline::node {
namespace {

struct Wiring {
  const NodeConfig& config;
  Metrics& metrics;
  boost::asio::io_context& loop;
  Uplink& uplink;
  Admission& admission;
  std::optional<Notices>& notices;  ///< Made once the channels are.
};

/// Whether peers may be on other machines.
bool is_remote(const NodeConfig& config) {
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
      }
    }
  }

  void send(std::span<const ReplicaId> to, Envelope envelope) override {
    std::vector<PeerChannel*> channels;
    for (const ReplicaId peer : to) {
      if (peer != self_) {
        check(channels_.contains(peer), "a message goes only to replicas that share its service");
        channels.push_back(&channels_.at(peer));
      }
    }
    const bool to_self = channels.size() < to.size();
    if (!channels.empty()) {
      enqueue(std::move(channels), envelope);
    }
    if (to_self) {
      boost::asio::post(wiring_.loop,
                        [this, envelope = std::move(envelope)]() mutable { receive_(self_, std::move(envelope)); });
    }
  }

  [[nodiscard]] bool connected(ReplicaId replica) const override {
    if (all_connected_) {
      return true;
    }
    const auto found = channels_.find(replica);
    return found == channels_.end() ? replica == self_ : found->second.connected();
  }

  [[nodiscard]] bool stopped(ReplicaId sibling) const override {
    return !connected(sibling) && channels_.at(sibling).refused();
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

  [[nodiscard]] Duration backlog() const override { return wiring_.uplink.backlog(); }
  [[nodiscard]] bool reaches_far() const override { return !far_.empty(); }
  [[nodiscard]] Welcome welcome() const override { return wiring_.admission.welcome(); }

  [[nodiscard]] std::map<ReplicaId, PeerChannel>& channels() { return channels_; }
  /// Those that have connected since the last call.
  std::set<ReplicaId> take_newcomers() { return std::exchange(newcomers_, {}); }

 private:
  struct Outgoing {
    std::vector<PeerChannel*> channels;
    Outbox::Envelope envelope;
    CancellationLevel cancellation;
    SnapshotId serves;
  };

  // What the tasks now waiting send to one peer shares a frame.
  void enqueue(std::vector<PeerChannel*> channels, const Envelope& envelope) {
    auto bytes = std::make_shared<const std::string>(serialise(envelope, is_remote_));
    const CancellationLevel cancellation = cancellation_of(envelope, bytes->size());
    const std::scoped_lock lock(mutex_);
    outgoing_.push_back({std::move(channels), std::move(bytes), cancellation, snapshot_served_by(envelope)});
    if (outgoing_.size() == 1) {
      boost::asio::post(wiring_.loop, [this] { flush(); });
    }
  }

  void flush() {
    std::unique_lock lock(mutex_);
    const std::vector<Outgoing> outgoing = std::exchange(outgoing_, {});
    lock.unlock();
    for (const auto& [channels, envelope, cancellation, serves] : outgoing) {
      for (PeerChannel* channel : channels) {
        channel->queue(envelope, cancellation, serves);
      }
    }
    for (const Outgoing& each : outgoing) {
      std::ranges::for_each(each.channels, &PeerChannel::flush);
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
  void summarise(ReplicaId changed) {
    all_connected_ = connections_ == channels_.size();
    if (channels_.at(changed).far()) {
      far_.insert(changed);
    } else {
      far_.erase(changed);
    }
  }

  void note_change(ReplicaId peer, bool connected) {
    if (connected) {
      newcomers_.insert(peer);
    }
    connections_ = connected ? connections_ + 1 : connections_ - 1;
    summarise(peer);
    if constexpr (std::is_same_v<Envelope, wire::PeerEnvelope>) {
      wiring_.metrics.connected_peers.Increment(connected ? 1 : -1);
      spdlog::info("event={} peer={}", connected ? "connected" : "disconnected",
                   wiring_.config.federation.name_of(peer));
      wiring_.notices->connection_changed(peer, connected);
      if (connected) {
        wiring_.admission.connected(peer);
      }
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
            .received = [this, peer](std::string serialised) { deliver(peer, std::move(serialised)); },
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
  std::atomic<bool> all_connected_ = false;
  std::size_t connections_ = 0;
  std::set<ReplicaId> far_;
  std::set<ReplicaId> newcomers_;
  std::mutex mutex_;
  std::vector<Outgoing> outgoing_;
};

class TlsTransport final : public Transport {
 public:
  TlsTransport(const NodeConfig& config, Metrics& metrics, Delivery delivery)
      : certificates_(delivery.certificates),
        authentication_(config, certificates_, metrics, std::move(delivery.greeter)),
        uplink_(delivery.loop),
        admission_(config, [this](ReplicaId replica) { return peers_.connected(replica); }),
        peers_({config, metrics, delivery.loop, uplink_, admission_, notices_}, config.federation.membership.replicas(),
               std::move(delivery.from_peer)),
        siblings_({config, metrics, delivery.loop, uplink_, admission_, notices_},
                  config.federation.membership.replicas_of(config.self.center), std::move(delivery.from_sibling)),
        listener_(delivery.loop, authentication_, config,
                  [this](ReplicaId peer, wire::Service service, std::shared_ptr<Connection> connection) {
                    channels(service).at(peer).open(std::move(connection), [] {});
                  }),
        dialing_gates_(delivery.loop, peers_.channels().size()),
        ticker_(delivery.loop),
        stall_watch_(delivery.loop) {
    delivery.clock.set_center(config.center());
    notices_.emplace(config.self, peers_.channels(), delivery.clock, certificates_, metrics);
    certificates_.subscribe([this, &loop = delivery.loop, own = config.self.center](ReplicaId renewed) {
      // Later, since the news may come from the very channel that it closes.
      boost::asio::post(loop, [this, renewed, is_own = renewed.center == own] {
        if (is_own) {
          notices_->announce_certificates();
        }
        close_if_retired(renewed);
      });
    });
    std::vector<PeerChannel*> all;
    // One connection serves both directions, which halves the handshakes and the memory.
    for (const wire::Service service : services) {
      for (auto& [peer, channel] : channels(service)) {
        all.push_back(&channel);
        if (peer > config.self || peer.center != config.self.center || service == wire::SERVICE_CENTER) {
          dialers_.emplace_back(delivery.loop, authentication_, admission_, dialing_gates_, config, peer, service,
                                channel);
        }
      }
    }
    if (is_remote(config)) {
      pinger_.emplace(delivery.loop, std::move(all), admission_.crowd());
    }
    tick();
    watch_for_stalls();
  }

  Link<wire::PeerEnvelope>& peers() override { return peers_; }
  Link<wire::CenterEnvelope>& siblings() override { return siblings_; }
  void trust(const FederationConfig& approved) override { authentication_.trust(approved); }
  std::vector<std::string> disputes() override { return authentication_.disputes(); }

  void drop_messages_of(SnapshotId decided) override {
    for (auto& [peer, channel] : peers_.channels()) {
      channel.drop_serving(decided);
    }
  }

 private:
  static constexpr std::array services{wire::SERVICE_PEER, wire::SERVICE_CENTER};

  std::map<ReplicaId, PeerChannel>& channels(wire::Service service) {
    return service == wire::SERVICE_PEER ? peers_.channels() : siblings_.channels();
  }

  void close_if_retired(ReplicaId peer) {
    for (const wire::Service service : services) {
      if (const auto found = channels(service).find(peer);
          found != channels(service).end() && found->second.connected()) {
        const auto standing = certificates_.note(found->second.peer_certificate());
        if (standing && standing->retired) {
          found->second.close();
        }
      }
    }
  }

  std::set<ReplicaId> newcomers() {
    std::set<ReplicaId> all = peers_.take_newcomers();
    all.merge(siblings_.take_newcomers());
    return all;
  }

  void tick() {
    listener_.tick();
    for (const ReplicaId peer : newcomers()) {
      close_if_retired(peer);  // One may have been retired between its handshake and its first frame.
    }
    certificates_.save();
    notices_->tick();
    for (const wire::Service service : services) {
      for (auto& [peer, channel] : channels(service)) {
        channel.tick();
      }
    }
    ticker_.expires_after(PeerChannel::tick_period);
    ticker_.async_wait([this](boost::system::error_code) { tick(); });
  }

  void watch_for_stalls() {
    for (const wire::Service service : services) {
      for (auto& [peer, channel] : channels(service)) {
        channel.spare_stalled_peer();
      }
    }
    stall_watch_.expires_after(std::chrono::seconds(1));
    stall_watch_.async_wait([this](boost::system::error_code) { watch_for_stalls(); });
  }

  KnownCertificates& certificates_;
  Authentication authentication_;
  std::optional<Notices> notices_;
  Uplink uplink_;
  Admission admission_;
  ServiceLink<wire::PeerEnvelope> peers_;
  ServiceLink<wire::CenterEnvelope> siblings_;
  Listener listener_;
  Dialer::Gates dialing_gates_;
  std::list<Dialer> dialers_;
  std::optional<Pinger> pinger_;
  boost::asio::steady_timer ticker_;
  boost::asio::steady_timer stall_watch_;
};

}  // namespace

std::unique_ptr<Transport> Transport::start(const NodeConfig& config, Metrics& metrics, Delivery delivery) {
  return std::make_unique<TlsTransport>(config, metrics, std::move(delivery));
}

}  // namespace tieline::node
