#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/ssl/context.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <variant>

#include "node/identity/endorsements.hpp"
#include "node/identity/known_certificates.hpp"
#include "node/metrics.hpp"
#include "node/transport/connection.hpp"
#include "node/transport/founding.hpp"
#include "node/transport/greeter.hpp"
#include "node/transport/handshake_log.hpp"

namespace tieline::node {

/// Decides who is at the other end of a connection, for the listener and the dialers alike.
class Authentication {
 public:
  Authentication(const NodeConfig& config, KnownCertificates& certificates, Metrics& metrics,
                 std::shared_ptr<Greeter> greeter);

  [[nodiscard]] boost::asio::ssl::context& tls() { return tls_; }
  [[nodiscard]] Greeter& greeter() { return *greeter_; }
  /// Why the peer is refused, if the two have no protocol version in common or differ in their founding charters. It is
  /// remembered until that peer's next greeting.
  std::optional<std::string> compare(ReplicaId peer, const Connection& connection, const wire::Greeting& greeting);
  /// One sentence for each such way in which peers differ.
  [[nodiscard]] std::vector<std::string> disputes() const;
  /// This replica's first frame to a peer. It only knocks at a sibling that nobody has vouched for, and at a
  /// peer whose authority is merely endorsed.
  [[nodiscard]] wire::Frame greet(ReplicaId peer, const Connection& connection, wire::Service service,
                                  bool knocks) const;
  /// Takes the certificates and endorsements in a greeting that is no refusal.
  void hear(ReplicaId peer, const wire::Greeting& greeting);
  /// See KnownCertificates::trust.
  void trust(const FederationConfig& approved);
  /// The other replica, or why its certificate is refused.
  std::variant<ReplicaId, std::string> peer_of(const Connection& connection);

  /// Whether the peer that `peer_of` has found may be given a connection, and so may end this replica by its word.
  [[nodiscard]] bool is_trusted(ReplicaId peer, const Connection& connection) const;

  /// For a connection that ended before the greetings were through. `other_end` is as for HandshakeLog.
  void failed(const std::string& other_end, const Connection& connection);
  /// Tells the other end the cause, and the log.
  void refuse(const std::string& other_end, Connection& connection, const std::string& cause, bool replaced = false);
  /// Tells a caller whose center has left just that. False for any other.
  bool dismiss(const std::string& other_end, Connection& connection);
  void refused_by(const std::string& other_end, const wire::Greeting& refusal);

 private:
  [[nodiscard]] wire::Frame introduction(wire::Service service) const;
  void load_authority_of(const std::string& certificate_pem);
  void take_endorsements(const wire::Greeting& greeting);

  const NodeConfig& config_;
  KnownCertificates& certificates_;
  prometheus::Counter& refused_peers_;
  boost::asio::ssl::context tls_;
  std::set<CenterId> loaded_authorities_;
  HandshakeLog log_;
  Founding founding_;
  EndorsedAuthorities endorsed_{config_, certificates_};
  std::shared_ptr<Greeter> greeter_;
  std::map<ReplicaId, std::string> other_protocols_;
};

}  // namespace tieline::node
