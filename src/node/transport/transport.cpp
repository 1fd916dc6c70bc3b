#include "node/transport/transport.hpp"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <map>
#include <optional>
#include <set>

#include "node/transport/dialer.hpp"
#include "node/transport/listener.hpp"
#include "node/transport/pinger.hpp"
#include "node/transport/service_link.hpp"

namespace tieline::node {
namespace {

class TlsTransport final : public Transport {
 public:
  TlsTransport(const NodeConfig& config, Metrics& metrics, Delivery delivery)
      : config_(config),
        loop_(delivery.loop),
        certificates_(delivery.certificates),
        authentication_(config, certificates_, metrics, std::move(delivery.greeter)),
        uplink_(delivery.loop),
        admission_(config, [this](ReplicaId replica) { return peers_.connected(replica); }),
        peers_({config, metrics, delivery.loop, uplink_, admission_, notices_}, config.federation.membership.replicas(),
               std::move(delivery.from_peer)),
        siblings_({config, metrics, delivery.loop, uplink_, admission_, notices_},
                  config.federation.membership.replicas_of(config.self.center), std::move(delivery.from_sibling)),
        detours_(delivery.loop, config, metrics, peers_.channels(), admission_.crowd()),
        listener_(
            delivery.loop, authentication_, detours_, config,
            [this](ReplicaId peer, wire::Service service, std::shared_ptr<Connection> connection) {
              channels(service).at(peer).open(std::move(connection), [] {});
            },
            [this](ReplicaId peer) {
              if (peers_.router()) {
                peers_.router()->knocked(peer);
              }
            }),
        dialing_gates_(delivery.loop, peers_.channels().size()),
        ticker_(delivery.loop),
        second_timer_(delivery.loop) {
    delivery.clock.set_center(config.center(), config.federation.membership.replicas().size());
    notices_.emplace(config.self, peers_.channels(), delivery.clock, certificates_, detours_, metrics);
    certificates_.subscribe([this, &loop = delivery.loop, own = config.self.center](ReplicaId renewed) {
      // Later, since the news may come from the very channel that it closes.
      boost::asio::post(loop, [this, renewed, is_own = renewed.center == own] {
        if (is_own) {
          notices_->announce_certificates();
        }
        close_if_retired(renewed);
      });
    });
    if (!hubs_.empty()) {
      peers_.use_hubs(hubs_, [this](ReplicaId peer) { dial(peer, wire::SERVICE_PEER); });
    }
    std::vector<PeerChannel*> all;
    for (const wire::Service service : services) {
      for (auto& [peer, channel] : channels(service)) {
        all.push_back(&channel);
        if (is_always_connected(peer)) {
          dial(peer, service);
        }
      }
    }
    if (is_remote(config)) {
      pinger_.emplace(delivery.loop, std::move(all), admission_.crowd());
    }
    tick();
    every_second();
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

  [[nodiscard]] bool is_hub(ReplicaId replica) const { return std::ranges::count(hubs_, replica) > 0; }

  [[nodiscard]] bool is_always_connected(ReplicaId peer) const {
    return hubs_.empty() || peer.center == config_.self.center || is_hub(peer) || is_hub(config_.self);
  }

  // One connection serves both directions, which halves the handshakes and the memory.
  void dial(ReplicaId peer, wire::Service service) {
    if (peer < config_.self && peer.center == config_.self.center && service == wire::SERVICE_PEER) {
      return;
    }
    const auto need = [this, peer] {
      if (is_always_connected(peer)) {
        return Dialer::Need::shared;
      }
      if (!peers_.router()->wants_connection(peer)) {
        return Dialer::Need::none;
      }
      return peers_.router()->reaches(peer) ? Dialer::Need::shared : Dialer::Need::own;
    };
    dialers_
        .try_emplace({peer, service}, loop_, authentication_, admission_, dialing_gates_, detours_, config_, peer,
                     service, channels(service).at(peer), need)
        .first->second.wake();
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

  void for_each_open_channel(void (PeerChannel::*visit)()) {
    std::ranges::for_each(peers_.open_channels(), visit);
    std::ranges::for_each(siblings_.open_channels(), visit);
  }

  void tick() {
    listener_.tick();
    for (const ReplicaId peer : newcomers()) {
      close_if_retired(peer);  // One may have been retired between its handshake and its first frame.
    }
    certificates_.save();
    notices_->tick();
    for_each_open_channel(&PeerChannel::tick);
    ticker_.expires_after(PeerChannel::tick_period);
    ticker_.async_wait([this](boost::system::error_code) { tick(); });
  }

  void every_second() {
    if (const auto hub = hubs_.empty() || is_hub(config_.self) ? std::nullopt : peers_.router()->first_hub()) {
      notices_->ask_for_all_certificates(*hub);
      notices_->ask_for_others_clocks(*hub, [this](ReplicaId peer) { return peers_.connected(peer); });
    }
    for_each_open_channel(&PeerChannel::spare_stalled_peer);
    second_timer_.expires_after(std::chrono::seconds(1));
    second_timer_.async_wait([this](boost::system::error_code) { every_second(); });
  }

  const NodeConfig& config_;
  boost::asio::io_context& loop_;
  std::vector<ReplicaId> hubs_ = config_.federation.hub_replicas();
  KnownCertificates& certificates_;
  Authentication authentication_;
  std::optional<Notices> notices_;
  Uplink uplink_;
  Admission admission_;
  ServiceLink<wire::PeerEnvelope> peers_;
  ServiceLink<wire::CenterEnvelope> siblings_;
  Detours detours_;
  Listener listener_;
  Dialer::Gates dialing_gates_;
  std::map<std::pair<ReplicaId, wire::Service>, Dialer> dialers_;
  std::optional<Pinger> pinger_;
  boost::asio::steady_timer ticker_;
  boost::asio::steady_timer second_timer_;
};

}  // namespace

std::unique_ptr<Transport> Transport::start(const NodeConfig& config, Metrics& metrics, Delivery delivery) {
  return std::make_unique<TlsTransport>(config, metrics, std::move(delivery));
}

}  // namespace tieline::node
