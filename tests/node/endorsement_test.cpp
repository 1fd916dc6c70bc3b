#include <gtest/gtest.h>

#include "node/harness.hpp"
#include "node/identity/endorsements.hpp"

namespace tieline::node::harness {
namespace {

/// Replica a0 judges.
class Endorsement : public testing::Test {
 protected:
  static peer::Endorsement signed_by(const NodeConfig& signer, const Credential& authority) {
    FederationConfig next = signer.federation;
    next.cards.at(signer.self.center).authority_pem = authority.certificate_pem;
    return endorse(signer, next).value();
  }
  NodeConfig certified_by(const Credential& authority, ReplicaId replica) {
    NodeConfig renewed = scratch.config(replica);
    const Credential credential = issue_certificate(authority, replica, "127.0.0.1");
    renewed.certificate_pem = credential.certificate_pem;
    renewed.private_key_pem = credential.private_key_pem;
    return renewed;
  }

  Scratch scratch;
  NodeConfig config = scratch.config(a0);
  KnownCertificates certificates{config};
  EndorsedAuthorities endorsed{config, certificates};
  Credential second = make_authority(b0.center);
};

TEST_F(Endorsement, LeadsFromOneAuthorityToTheNextForItsOwnCenterOnly) {
  const Credential third = make_authority(b0.center);
  const peer::Endorsement later = signed_by(certified_by(second, b0), third);
  EXPECT_FALSE(endorsed.add(later));
  EXPECT_TRUE(endorsed.add(signed_by(scratch.config(b0), second)));
  EXPECT_TRUE(endorsed.add(later));
  EXPECT_FALSE(endorsed.add(later));
  const std::string certificate = certified_by(third, b1).certificate_pem;
  EXPECT_EQ(endorsed.identify(certificate), b1);
  EXPECT_FALSE(certificates.note(certificate).has_value());
  EXPECT_EQ(endorsed.identify(certified_by(third, a1).certificate_pem), std::nullopt);
}

TEST_F(Endorsement, IsWorthNothingIfAlteredOrFromASiblingAStrangerOrARetiredKey) {
  peer::Endorsement altered = signed_by(scratch.config(b0), make_authority(b0.center));
  altered.set_authorities(second.certificate_pem);
  EXPECT_FALSE(endorsed.add(altered));
  EXPECT_FALSE(endorsed.add({}));
  EXPECT_FALSE(endorsed.add(signed_by(scratch.config(a1), second)));
  EXPECT_FALSE(endorsed.add(signed_by(certified_by(second, b0), second)));
  const peer::Endorsement outdated = signed_by(scratch.config(b0), second);
  renew_certificate(scratch.center(b0.center), b0, "127.0.0.1");
  certificates.note(scratch.config(b0).certificate_pem);
  EXPECT_FALSE(endorsed.add(outdated));
}

}  // namespace
}  // namespace tieline::node::harness
