#pragma once

#include <functional>
#include <memory>

#include "base/ports.hpp"
#include "node/metrics.hpp"
#include "node/settings/config.hpp"
#include "proto/envelope.pb.h"

namespace tieline::node {

/// The real links: gRPC streams over mutual TLS. One network thread does all the serialising, encrypting and parsing.
class Transport {
 public:
  struct Delivery {
    /// Runs a task on the protocol thread. It is called from any thread.
    std::function<void(Task)> post;
    /// These two are called on the protocol thread. The sender is the one that its certificate names.
    std::function<void(ReplicaId from, wire::PeerEnvelope)> from_peer;
    std::function<void(ReplicaId from, wire::CenterEnvelope)> from_sibling;
  };

  /// Listens before it returns, and throws InputError if it cannot. `config` and `metrics` must outlive it.
  static std::unique_ptr<Transport> start(const NodeConfig& config, Metrics& metrics, Delivery delivery);

  /// No task that it posted may run afterwards.
  virtual ~Transport() = default;

  [[nodiscard]] virtual Link<wire::PeerEnvelope>& peers() = 0;
  [[nodiscard]] virtual Link<wire::CenterEnvelope>& siblings() = 0;
};

}  // namespace tieline::node
