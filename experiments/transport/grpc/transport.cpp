#include "node/transport/transport.hpp"

#include <absl/synchronization/mutex.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <map>
#include <thread>

#include "base/check.hpp"
#include "node/transport/dialer.hpp"
#include "node/transport/listener.hpp"

namespace tieline::node {
namespace {

/// Reading slows down while this much waits for the protocol thread.
constexpr std::size_t backlog_limit_bytes = std::size_t{256} << 20;

/// A frame's size in its TCP stream: gRPC's prefix, and for each 16 kB an HTTP/2 header and a TLS 1.3 record's.
std::size_t wire_bytes(const wire::Frame& frame) {
  constexpr std::size_t grpc_prefix = 5;
  constexpr std::size_t record_bytes = 16384;
  constexpr std::size_t record_overhead = 9 + 22;
  const std::size_t bytes = frame.ByteSizeLong() + grpc_prefix;
  return bytes + (bytes / record_bytes + 1) * record_overhead;
}

struct Wiring {
  const NodeConfig& config;
  Metrics& metrics;
  NetworkLoop& loop;
  std::function<void(Task)> post;
};

/// One service's conduits to all the replicas that share it with this one.
template <typename Envelope>
class ServiceLink final : public Link<Envelope> {
 public:
  using Receive = std::function<void(ReplicaId, Envelope)>;

  ServiceLink(Wiring wiring, std::span<const ReplicaId> replicas, Receive receive)
      : wiring_(std::move(wiring)), self_(wiring_.config.self), receive_(std::move(receive)) {
    for (const ReplicaId peer : replicas) {
      if (peer != self_) {
        conduits_.try_emplace(peer, wiring_.loop, events(peer));
      }
    }
  }

  void send(std::span<const ReplicaId> to, Envelope envelope) override {
    std::vector<Conduit*> conduits;
    for (const ReplicaId peer : to) {
      if (peer != self_) {
        check(conduits_.contains(peer), "a message goes only to replicas that share its service");
        conduits.push_back(&conduits_.at(peer));
      }
    }
    if (conduits.empty() && !to.empty()) {
      send_to_self(std::move(envelope));
    } else if (!conduits.empty()) {
      if (conduits.size() < to.size()) {
        send_to_self(envelope);
      }
      wiring_.loop.post(
          [this, conduits = std::move(conduits), envelope = std::move(envelope)] { enqueue(conduits, envelope); });
    }
  }

  [[nodiscard]] bool connected(ReplicaId replica) const override {
    const auto found = conduits_.find(replica);
    return found == conduits_.end() ? replica == self_ : found->second.connected();
  }

  [[nodiscard]] std::map<ReplicaId, Conduit>& conduits() { return conduits_; }

 private:
  void send_to_self(Envelope envelope) {
    wiring_.post([this, envelope = std::move(envelope)]() mutable { receive_(self_, std::move(envelope)); });
  }

  void enqueue(const std::vector<Conduit*>& conduits, const Envelope& envelope) {
    const auto bytes = std::make_shared<const std::string>(envelope.SerializeAsString());
    for (Conduit* conduit : conduits) {
      conduit->send(bytes);
    }
  }

  bool deliver(ReplicaId from, const std::vector<std::string>& serialised) {
    std::vector<Envelope> envelopes;
    std::size_t bytes = 0;
    for (const std::string& each : serialised) {
      if (Envelope envelope; envelope.ParseFromString(each)) {
        envelopes.push_back(std::move(envelope));
        bytes += each.size() + sizeof envelope;
      } else {
        wiring_.metrics.count("unreadable_message");
      }
    }
    const bool keeping_up = (backlog_bytes_ += bytes) < backlog_limit_bytes;
    wiring_.post([this, from, bytes, envelopes = std::move(envelopes)]() mutable {
      backlog_bytes_ -= bytes;
      for (Envelope& envelope : envelopes) {
        receive_(from, std::move(envelope));
      }
    });
    return keeping_up;
  }

  void note_change(ReplicaId peer, bool connected) {
    if (std::is_same_v<Envelope, wire::PeerEnvelope> && !wiring_.loop.stopping()) {
      wiring_.metrics.connected_peers.Increment(connected ? 1 : -1);
      spdlog::info("event={} peer={}", connected ? "connected" : "disconnected",
                   wiring_.config.federation.name_of(peer));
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

  Conduit::Events events(ReplicaId peer) {
    return {.changed = [this, peer](bool connected) { note_change(peer, connected); },
            .received = [this, peer](const std::vector<std::string>& serialised) { return deliver(peer, serialised); },
            .sent = [this, peer](const wire::Frame& frame) { count_sent(peer, frame); },
            .dropped = [this](std::size_t envelopes) { wiring_.metrics.dropped_messages.Increment(envelopes); }};
  }

  Wiring wiring_;
  ReplicaId self_;
  Receive receive_;
  std::map<ReplicaId, Conduit> conduits_;
  std::atomic<std::size_t> backlog_bytes_ = 0;
};

class GrpcTransport final : public Transport {
 public:
  GrpcTransport(const NodeConfig& config, Metrics& metrics, Delivery delivery)
      : listener_(config, {.admitted =
                               [this](ReplicaId peer, Service service, std::shared_ptr<Stream> stream) {
                                 conduits(service).at(peer).open(std::move(stream), [] {});
                               },
                           .refused = [&metrics] { metrics.refused_peers.Increment(); }}),
        peers_({config, metrics, listener_.loop(), delivery.post}, config.federation.membership.replicas(),
               std::move(delivery.from_peer)),
        siblings_({config, metrics, listener_.loop(), delivery.post},
                  config.federation.membership.replicas_of(config.self.center), std::move(delivery.from_sibling)),
        thread_([this, &config] {
          pthread_setname_np(pthread_self(), "network");
          dial_higher_replicas(config);
          listener_.loop().run();
        }) {}

  ~GrpcTransport() override {
    listener_.loop().post([this] { hang_up(); });
    listener_.shut_down();
  }

  Link<wire::PeerEnvelope>& peers() override { return peers_; }
  Link<wire::CenterEnvelope>& siblings() override { return siblings_; }

 private:
  std::map<ReplicaId, Conduit>& conduits(Service service) {
    return service == Service::peer ? peers_.conduits() : siblings_.conduits();
  }

  // One connection serves both directions, which halves the handshakes and the memory.
  void dial_higher_replicas(const NodeConfig& config) {
    for (const ReplicaId peer : config.federation.membership.replicas()) {
      if (peer <= config.self) {
        continue;
      }
      const auto channel = make_channel(config, peer);
      for (const Service service : {Service::peer, Service::center}) {
        if (const auto conduit = conduits(service).find(peer); conduit != conduits(service).end()) {
          dialers_.emplace_back(listener_.loop(), channel, service, conduit->second, config.federation.name_of(peer))
              .dial();
        }
      }
    }
  }

  void hang_up() {
    listener_.loop().stop();
    std::ranges::for_each(dialers_, &Dialer::cancel);
    for (const Service service : {Service::peer, Service::center}) {
      for (auto& [peer, conduit] : conduits(service)) {
        conduit.close();
      }
    }
  }

  Listener listener_;
  ServiceLink<wire::PeerEnvelope> peers_;
  ServiceLink<wire::CenterEnvelope> siblings_;
  std::list<Dialer> dialers_;
  std::jthread thread_;  // Last, so that it is joined first.
};

}  // namespace

std::unique_ptr<Transport> Transport::start(const NodeConfig& config, Metrics& metrics, Delivery delivery) {
  // Debian builds Abseil with this debugging aid on, and every lock inside gRPC pays for it.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  return std::make_unique<GrpcTransport>(config, metrics, std::move(delivery));
}

}  // namespace tieline::node
