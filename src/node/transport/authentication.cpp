#include "node/transport/authentication.hpp"

#include <fmt/format.h>

namespace tieline::node {

Authentication::Authentication(const NodeConfig& config, KnownCertificates& certificates, Metrics& metrics)
    : config_(config),
      certificates_(certificates),
      refused_peers_(metrics.refused_peers),
      tls_(peer_tls(config)),
      log_(metrics.failed_peer_handshakes),
      founding_(config.federation) {
  // A center that has left gets as far as its refusal. Only `peer_of` admits, and that checks the signature itself.
  tls_.set_verify_callback([this](bool verified, boost::asio::ssl::verify_context& chain) {
    return verified || claims_former_center(config_.federation.membership,
                                            to_pem(*X509_STORE_CTX_get0_cert(chain.native_handle())));
  });
}

wire::Frame Authentication::greet(ReplicaId peer, wire::Service service, bool knocks) const {
  wire::Frame frame = greeting(service);
  wire::Greeting& own = *frame.mutable_greeting();
  founding_.declare(own);
  own.set_knocks(knocks || !certificates_.is_vouched_for(peer));
  for (std::string& pem : certificates_.of([&](ReplicaId replica) { return replica.center == peer.center; })) {
    own.add_certificates(std::move(pem));
  }
  return frame;
}

void Authentication::hear(ReplicaId peer, const wire::Greeting& greeting) {
  certificates_.hear(peer, {greeting.certificates().begin(), greeting.certificates().end()});
}

void Authentication::trust(const FederationConfig& approved) {
  for (const auto& [center, card] : approved.cards) {
    if (config_.federation.cards.contains(center)) {
      tls_.add_certificate_authority(boost::asio::buffer(card.authority_pem));
    }
  }
  certificates_.trust(approved);
}

std::variant<ReplicaId, std::string> Authentication::peer_of(const Connection& connection) {
  const std::optional<KnownCertificates::Standing> standing = certificates_.note(connection.peer_certificate());
  if (!standing || standing->replica == config_.self) {
    return "the certificate was not issued to another replica by its own center";
  }
  if (standing->retired) {
    return fmt::format("the certificate of {} is retired, since its center has issued a newer one",
                       config_.federation.name_of(standing->replica));
  }
  return standing->replica;
}

void Authentication::failed(const std::string& other_end, const Connection& connection) {
  if (const std::optional<std::string>& cause = connection.failure()) {
    log_.report(other_end, *cause);
  }
}

void Authentication::refuse(const std::string& other_end, Connection& connection, const std::string& cause) {
  refused_peers_.Increment();
  log_.report(other_end, "refused here: " + cause);
  wire::Frame refusal = greeting(wire::SERVICE_PEER, cause);
  founding_.declare(*refusal.mutable_greeting());
  connection.write(refusal, [](bool) {});
}

bool Authentication::dismiss(const std::string& other_end, Connection& connection) {
  if (!claims_former_center(config_.federation.membership, connection.peer_certificate())) {
    return false;
  }
  refused_peers_.Increment();
  wire::Frame refusal = greeting(wire::SERVICE_PEER, "the caller's center has left the federation");
  refusal.mutable_greeting()->set_has_left(true);
  log_.report(other_end, "refused here: " + refusal.greeting().refusal());
  connection.write(refusal, [](bool) {});
  return true;
}

void Authentication::refused_by(const std::string& other_end, const wire::Greeting& refusal) {
  constexpr std::size_t longest_cause = 200;
  log_.report(other_end, "refused there: " + refusal.refusal().substr(0, longest_cause));
}

}  // namespace tieline::node
