#include "node/identity/endorsements.hpp"

#include <algorithm>
#include <chrono>

namespace tieline::node {
namespace {

constexpr std::size_t most_endorsed = 64;

/// The key also signs handshakes, and no signature of one kind may pass for the other.
std::string signed_text(const peer::Endorsement& endorsement) {
  return "Tieline endorsement of authorities\n" + endorsement.authorities();
}

}  // namespace

std::optional<peer::Endorsement> endorse(const NodeConfig& config, const FederationConfig& next) {
  const auto card = next.cards.find(config.self.center);
  if (card == next.cards.end() || card->second.authority_pem == config.card().authority_pem) {
    return std::nullopt;
  }
  peer::Endorsement endorsement;
  endorsement.set_authorities(card->second.authority_pem);
  endorsement.set_certificate(config.certificate_pem);
  endorsement.set_signature(sign(config.private_key_pem, signed_text(endorsement)));
  return endorsement;
}

bool EndorsedAuthorities::add(const peer::Endorsement& endorsement) {
  const bool is_known = std::ranges::any_of(endorsed_, [&](const FederationConfig& each) {
    return each.cards.begin()->second.authority_pem == endorsement.authorities();
  });
  const std::string& certificate = endorsement.certificate();
  if (is_known || endorsed_.size() == most_endorsed ||
      !is_signed(certificate, signed_text(endorsement), endorsement.signature()) ||
      expiry(certificate) < std::chrono::system_clock::now()) {
    return false;
  }
  const std::optional<KnownCertificates::Standing> standing = certificates_.note(certificate);
  const std::optional<ReplicaId> signer = standing ? standing->replica : identify(certificate);
  if (!signer || signer->center == config_.self.center || (standing && standing->retired)) {
    return false;
  }
  endorsed_.push_back({.membership = {.centers = {config_.federation.membership.at(signer->center)}},
                       .cards = {{signer->center, Card{.authority_pem = endorsement.authorities()}}}});
  return true;
}

std::optional<ReplicaId> EndorsedAuthorities::identify(const std::string& certificate_pem) const {
  for (const FederationConfig& each : endorsed_) {
    if (const std::optional<Certified> certified = node::identify(each, certificate_pem)) {
      return certified->replica;
    }
  }
  return std::nullopt;
}

}  // namespace tieline::node
