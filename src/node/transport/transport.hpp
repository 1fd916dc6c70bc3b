#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/ports.hpp"
#include "node/identity/known_certificates.hpp"
#include "node/metrics.hpp"
#include "node/runtime/agreed_clock.hpp"
#include "node/settings/config.hpp"
#include "node/transport/greeter.hpp"
#include "proto/envelope.pb.h"

namespace tieline::node {

/// The real links: streams of frames over mutual TLS. They run on the protocol thread, since handing a message to
/// another thread costs more than encrypting it.
class Transport {
 public:
  struct Delivery {
    /// The protocol thread's.
    boost::asio::io_context& loop;
    /// The transport keeps these two up to date with what the peers say.
    AgreedClock& clock;
    KnownCertificates& certificates;
    /// These two are called on the protocol thread. The sender is the one that its certificate names.
    std::function<void(ReplicaId from, wire::PeerEnvelope)> from_peer;
    std::function<void(ReplicaId from, wire::CenterEnvelope)> from_sibling;
    std::shared_ptr<Greeter> greeter = std::make_shared<Greeter>();
  };

  /// Listens before it returns, and throws if it cannot. `config` and `metrics` must outlive it.
  static std::unique_ptr<Transport> start(const NodeConfig& config, Metrics& metrics, Delivery delivery);

  /// The loop must have stopped for good.
  virtual ~Transport() = default;

  [[nodiscard]] virtual Link<wire::PeerEnvelope>& peers() = 0;
  [[nodiscard]] virtual Link<wire::CenterEnvelope>& siblings() = 0;
  /// See KnownCertificates::trust.
  virtual void trust(const FederationConfig& approved) = 0;
  /// See Authentication::disputes.
  [[nodiscard]] virtual std::vector<std::string> disputes() = 0;
  /// Those that still wait to leave would only hold up the next snapshot's.
  virtual void drop_messages_of(SnapshotId decided) = 0;
};

}  // namespace tieline::node
