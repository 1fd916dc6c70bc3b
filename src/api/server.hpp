#pragma once

#include <prometheus/counter.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ports.hpp"
#include "node/disk_forecast.hpp"
#include "node/identity/known_certificates.hpp"
#include "node/identity/tokens.hpp"
#include "node/service/client_service.hpp"
#include "node/settings/config.hpp"

namespace tieline::node {
class Access;
class Replica;
class StudyService;
}  // namespace tieline::node

namespace tieline::api {

/// A replica's HTTP service for its own center's staff and programs. It runs on a thread of its own.
class Server {
 public:
  struct Context {
    const node::NodeConfig& config;
    std::shared_ptr<const node::Tokens> tokens;
    node::ClientService& service;  ///< Used on the protocol thread only, as is `runtime`.
    Runtime& runtime;
    /// Runs a task on the protocol thread. It is called from the server's thread.
    std::function<void(Task)> post;
    /// Prometheus text, given whether the replica is healthy. It is called on the protocol thread.
    std::function<std::string(bool)> metrics;
    prometheus::Counter& failed_handshakes;
    /// These three are used on the protocol thread only.
    node::KnownCertificates& certificates;
    std::function<std::vector<std::string>()> machine_warnings;
    std::function<std::optional<node::DiskOutlook>()> disk = [] { return std::nullopt; };
    /// Why peers that answer are not connected. Health tells that to anyone, so it holds nothing private.
    std::function<std::vector<std::string>()> disputes = [] { return std::vector<std::string>(); };
    /// See Node::trust_if_pending.
    std::function<void(const peer::Amendment&)> trust_if_pending = [](const peer::Amendment&) {};
    node::StudyService* studies = nullptr;    ///< Without it, the calls for studies answer 503.
    node::Access* access = nullptr;           ///< Likewise for named tokens and the audit log.
    store::ReplicatedStore* store = nullptr;  ///< For approvals that are held.
    node::Replica* replica = nullptr;         ///< With `studies`, for constraints.
    /// The `addresses` of the server before it in this process. With them it waits for no name server.
    std::vector<std::string> addresses;
  };

  /// Listens before it returns. Throws std::runtime_error if the address cannot be used.
  static std::unique_ptr<Server> start(const Context& context);

  /// Closes every connection. Tasks that were already posted may still run afterwards, or be dropped.
  virtual ~Server() = default;

  /// Differs from the configured port if that is 0.
  [[nodiscard]] virtual std::uint16_t port() const = 0;
  /// Those that its host's name last had. It follows that name.
  [[nodiscard]] virtual std::vector<std::string> addresses() const = 0;
};

}  // namespace tieline::api
