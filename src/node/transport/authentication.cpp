#include "node/transport/authentication.hpp"

#include <fmt/format.h>

namespace tieline::node {
namespace {

std::string version_text(ledger::Protocol protocol) {
  return fmt::format("protocol version {}", protocol);
}

}  // namespace

Authentication::Authentication(const NodeConfig& config, KnownCertificates& certificates, Metrics& metrics,
                               std::shared_ptr<Greeter> greeter)
    : config_(config),
      certificates_(certificates),
      refused_peers_(metrics.refused_peers),
      tls_(peer_tls(config)),
      log_(metrics.failed_peer_handshakes),
      founding_(config.federation),
      greeter_(std::move(greeter)) {
  certificates_.subscribe([this](ReplicaId changed) {
    if (changed == config_.self) {
      const std::string pem = certificates_.own();
      tls_.use_certificate_chain(boost::asio::buffer(pem));
    }
  });
  // A center that has left gets as far as its refusal. Only `peer_of` admits, and that checks the signature itself.
  tls_.set_verify_callback([this](bool verified, boost::asio::ssl::verify_context& chain) {
    return verified || claims_former_center(config_.federation.membership,
                                            to_pem(*X509_STORE_CTX_get0_cert(chain.native_handle())));
  });
  const auto verify = [](X509_STORE_CTX* chain, void* self) {
    static_cast<Authentication*>(self)->load_authority_of(to_pem(*X509_STORE_CTX_get0_cert(chain)));
    return X509_verify_cert(chain);
  };
  SSL_CTX_set_cert_verify_callback(tls_.native_handle(), verify, this);
}

// Parsing them all would be most of the start of a replica that connects with few.
void Authentication::load_authority_of(const std::string& certificate_pem) {
  const std::optional<ReplicaId> named = replica_claimed_by(certificate_pem);
  for (const auto& [center, card] : config_.federation.cards) {
    const bool is_needed = config_.federation.hubs.empty() || (named && named->center == center);
    if (boost::system::error_code unusable; is_needed && loaded_authorities_.insert(center).second) {
      std::ignore = tls_.add_certificate_authority(boost::asio::buffer(card.authority_pem), unusable);
    }
  }
  ERR_clear_error();  // The end of each text counts as one.
}

wire::Frame Authentication::introduction(wire::Service service) const {
  wire::Frame frame = greeting(service);
  founding_.declare(*frame.mutable_greeting());
  greeter_->introduce(*frame.mutable_greeting());
  return frame;
}

std::optional<std::string> Authentication::compare(ReplicaId peer, const Connection& connection,
                                                   const wire::Greeting& greeting) {
  if (greeting.protocol() == ledger::own_protocol()) {
    other_protocols_.erase(peer);
    return founding_.compare(peer, greeting, *greeter_);
  }
  const std::string& theirs = other_protocols_[peer] = version_text(greeting.protocol());
  if (is_trusted(peer, connection)) {
    greeter_->found_incompatible(peer, greeting);
  }
  return fmt::format("{} supports {}, and {} {}", config_.federation.name_of(peer), theirs,
                     config_.federation.name_of(config_.self), version_text(ledger::own_protocol()));
}

std::vector<std::string> Authentication::disputes() const {
  std::vector<std::string> found = founding_.disputes();
  for (const auto& [protocols, names] : names_by_difference(other_protocols_, config_.federation)) {
    found.push_back(fmt::format("the program at {} supports {}, and this one {}, so they cannot connect", names,
                                protocols, version_text(ledger::own_protocol())));
  }
  return found;
}

wire::Frame Authentication::greet(ReplicaId peer, const Connection& connection, wire::Service service,
                                  bool knocks) const {
  wire::Frame frame = introduction(service);
  wire::Greeting& own = *frame.mutable_greeting();
  own.set_knocks(knocks || !is_trusted(peer, connection));
  if (peer.center == config_.self.center) {
    greeter_->add_endorsements(own);
  }
  for (std::string& pem : certificates_.of([&](ReplicaId replica) { return replica.center == peer.center; })) {
    own.add_certificates(std::move(pem));
  }
  return frame;
}

void Authentication::hear(ReplicaId peer, const wire::Greeting& greeting) {
  certificates_.hear(peer, {greeting.certificates().begin(), greeting.certificates().end()});
  if (!certificates_.is_vouched_for(peer)) {
    take_endorsements(greeting);
  }
}

// One may be signed under the authority that another brings.
void Authentication::take_endorsements(const wire::Greeting& greeting) {
  for (bool any_new = true; std::exchange(any_new, false);) {
    for (const std::string& bytes : greeting.endorsements()) {
      if (peer::Endorsement endorsement; endorsement.ParseFromString(bytes) && endorsed_.add(endorsement)) {
        boost::system::error_code unusable;
        std::ignore = tls_.add_certificate_authority(boost::asio::buffer(endorsement.authorities()), unusable);
        any_new = true;
      }
    }
  }
}

bool Authentication::is_trusted(ReplicaId peer, const Connection& connection) const {
  const std::string& certificate = connection.peer_certificate();
  return certificates_.is_vouched_for(peer) && (!endorsed_.identify(certificate) || certificates_.note(certificate));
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
  if (const auto voucher = standing ? std::nullopt : endorsed_.identify(connection.peer_certificate())) {
    return *voucher;
  }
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

void Authentication::refuse(const std::string& other_end, Connection& connection, const std::string& cause,
                            bool replaced) {
  refused_peers_.Increment();
  log_.report(other_end, "refused here: " + cause);
  wire::Frame refusal = introduction(wire::SERVICE_PEER);
  refusal.mutable_greeting()->set_refusal(cause);
  refusal.mutable_greeting()->set_replaced(replaced);
  connection.write(refusal, [](bool) {});
}

bool Authentication::dismiss(const std::string& other_end, Connection& connection) {
  if (!claims_former_center(config_.federation.membership, connection.peer_certificate())) {
    return false;
  }
  refused_peers_.Increment();
  wire::Frame refusal = greeting(wire::SERVICE_PEER);
  refusal.mutable_greeting()->set_refusal("the caller's center has left the federation");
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
