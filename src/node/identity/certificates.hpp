#pragma once

// Each center is its own certificate authority, and vouches only for its own replicas. All texts are PEM.

#include <openssl/types.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"
#include "base/ports.hpp"
#include "node/settings/config.hpp"

namespace tieline::node {

struct Credential {
  std::string certificate_pem;
  std::string private_key_pem;
};

/// Of a certificate that lasts only while its center keeps extending it. Absent for an ordinary one.
using ShortLifetime = std::optional<std::chrono::seconds>;

/// The name in a replica's certificate. It is never looked up in DNS.
std::string certificate_name(ReplicaId replica);

/// It is more recent than the first certificate of `replaced_pem`.
Credential make_authority(CenterId center, std::string_view replaced_pem = {});
/// The more recent of two lists of one center's authorities. A list gains a newer one in front, and loses its oldest.
std::string later_authorities(const std::string& one_pem, const std::string& other_pem);
/// Good for both ends of a peer connection, and for HTTPS at `host`. It is more recent than `replaced_pem`.
Credential issue_certificate(const Credential& authority, ReplicaId replica, const std::string& host,
                             std::string_view replaced_pem = {}, ShortLifetime lifetime = {});
/// The same key and start, so that it retires nothing, for its lifetime from now. It must be short-lived.
std::string extend_certificate(const Credential& authority, std::string_view certificate_pem);
ShortLifetime short_lifetime(std::string_view certificate_pem);
/// From when its end is worth a warning.
std::optional<WallTime> renewal_due(std::string_view certificate_pem);

/// Orders one replica's certificates. Whoever holds a center's older authority cannot outdo its newer one.
struct Recency {
  int authority = 0;  ///< 0 for the center's newest, and less for older ones.
  WallTime valid_from;

  auto operator<=>(const Recency&) const = default;
};

struct Certified {
  ReplicaId replica;
  Recency recency;
  std::string pem;  ///< As `to_pem` writes it.
};

/// The replica that a certificate names, provided that an authority of that replica's own center signed it.
/// TLS alone accepts the signature of any member's authority.
std::optional<Certified> identify(const FederationConfig& federation, std::string_view certificate_pem);

/// The Unix time at which it starts, or 0 unless `identify` knows it.
inline std::uint64_t certified_at_s(const FederationConfig& federation, std::string_view certificate_pem) {
  const std::optional<Certified> certified = identify(federation, certificate_pem);
  return certified ? certified->recency.valid_from.time_since_epoch() / std::chrono::seconds(1) : 0;
}

/// The replica that a certificate names, whoever has signed it.
std::optional<ReplicaId> replica_claimed_by(std::string_view certificate_pem);

/// Whether a certificate claims to be of a center that has left. No charter has the authority to check that with.
bool claims_former_center(const Membership& membership, std::string_view certificate_pem);

/// Whether `others_pem` holds a certificate for the same replica that is valid by now, and was issued later.
bool is_outdated(std::string_view certificate_pem, std::string_view others_pem);

std::string to_pem(const X509& certificate);
/// Each certificate of a text that holds several, as `to_pem` writes it.
std::vector<std::string> certificates_in(std::string_view pem);

/// Nothing if the text is not a certificate.
std::optional<WallTime> expiry(std::string_view certificate_pem);
/// Whichever of the credential's certificate and `others_pem` is for its key, and lasts longest.
std::string longest_extension(const Credential& credential, std::string_view others_pem);
bool key_matches(const Credential& credential);

std::string sign(std::string_view private_key_pem, std::string_view text);
bool is_signed(std::string_view certificate_pem, std::string_view text, std::string_view signature);

/// 256 random bits, in hexadecimal.
std::string make_secret();

}  // namespace tieline::node
