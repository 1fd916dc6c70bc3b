#include "node/identity/certificates.hpp"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/provider.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <boost/asio/ip/address.hpp>
#include <charconv>
#include <ctime>
#include <map>
#include <memory>
#include <stdexcept>

#include "base/digest.hpp"

namespace tieline::node {
namespace {

constexpr int authority_days = 20 * 365;
constexpr int replica_days = 2 * 365;
// A peer whose clock is behind must still accept a new certificate.
constexpr int backdating_days = 30;
/// Begins a short-lived certificate's comment. Its dates cannot tell, since an extension keeps the start.
constexpr std::string_view lifetime_label = "lifetime_s=";

template <auto Free>
struct Freeing {
  void operator()(auto* object) const { Free(object); }
};
using Certificate = std::unique_ptr<X509, Freeing<X509_free>>;
using Key = std::unique_ptr<EVP_PKEY, Freeing<EVP_PKEY_free>>;
using Buffer = std::unique_ptr<BIO, Freeing<BIO_free>>;
using Extension = std::unique_ptr<X509_EXTENSION, Freeing<X509_EXTENSION_free>>;
using Hashing = std::unique_ptr<EVP_MD_CTX, Freeing<EVP_MD_CTX_free>>;

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

void require(bool succeeded) {
  if (!succeeded) {
    throw std::runtime_error(fmt::format("OpenSSL: {}", ERR_error_string(ERR_get_error(), nullptr)));
  }
}

/// OpenSSL queues its errors per thread, where a later TLS call would take them for its own.
template <typename Result>
Result quietly(Result result) {
  ERR_clear_error();
  return result;
}

Buffer reading(std::string_view pem) {
  return Buffer(BIO_new_mem_buf(pem.empty() ? "" : pem.data(), static_cast<int>(pem.size())));
}

Certificate parse_certificate(std::string_view pem) {
  return quietly(Certificate(PEM_read_bio_X509(reading(pem).get(), nullptr, nullptr, nullptr)));
}

Key parse_key(std::string_view pem) {
  return quietly(Key(PEM_read_bio_PrivateKey(reading(pem).get(), nullptr, nullptr, nullptr)));
}

std::string written(auto write) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  require(write(buffer.get()) == 1);
  char* text = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &text));
  return {text, size};
}

std::optional<WallTime> time_of(const ASN1_TIME* time) {
  std::tm parts{};
  return ASN1_TIME_to_tm(time, &parts) == 1 ? std::optional(std::chrono::system_clock::from_time_t(timegm(&parts)))
                                            : std::nullopt;
}

std::vector<Certificate> parse_certificates(std::string_view pem) {
  const Buffer text = reading(pem);
  std::vector<Certificate> all;
  while (Certificate next{quietly(PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr))}) {
    all.push_back(std::move(next));
  }
  return all;
}

/// OpenSSL 3.0 spends nearly all of a certificate's parsing on its key. A library with no algorithms leaves that coded.
OSSL_LIB_CTX* library_without_algorithms() {
  static OSSL_LIB_CTX* const library = OSSL_LIB_CTX_new();
  static const OSSL_PROVIDER* const provider = OSSL_PROVIDER_load(library, "null");
  require(provider != nullptr);
  return library;
}

/// The next one, good for its names, dates and bytes. Nothing can be verified with it.
Certificate read_without_key(const Buffer& text) {
  X509* certificate = X509_new_ex(library_without_algorithms(), nullptr);
  const bool is_read = quietly(PEM_read_bio_X509(text.get(), &certificate, nullptr, nullptr)) != nullptr;
  Certificate owned(certificate);
  return is_read ? std::move(owned) : nullptr;
}

std::vector<Certificate> parse_without_keys(std::string_view pem) {
  const Buffer text = reading(pem);
  std::vector<Certificate> all;
  while (Certificate next = read_without_key(text)) {
    all.push_back(std::move(next));
  }
  return all;
}

/// Each is needed again for every replica of its center. Only charters give the texts, so they stay few.
const std::vector<Certificate>& parsed_authorities(const std::string& pem) {
  thread_local std::map<std::string, std::vector<Certificate>> parsed;
  const auto [place, is_new] = parsed.try_emplace(pem);
  if (is_new) {
    place->second = parse_certificates(pem);
  }
  return place->second;
}

bool renumber(X509& certificate) {
  std::uint64_t serial = 0;
  return RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(&certificate), serial) == 1;
}

/// A new key and its certificate, not yet signed.
class Draft {
 public:
  Draft(const std::string& name, int days) {
    require(key_ && X509_set_version(certificate(), X509_VERSION_3) == 1 && renumber(*certificate()) &&
            X509_time_adj_ex(X509_getm_notBefore(certificate()), -backdating_days, 0, nullptr) != nullptr &&
            X509_time_adj_ex(X509_getm_notAfter(certificate()), days, 0, nullptr) != nullptr &&
            X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate()), NID_commonName, MBSTRING_UTF8,
                                       reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) == 1 &&
            X509_set_pubkey(certificate(), key()) == 1);
  }

  [[nodiscard]] X509* certificate() const { return certificate_.get(); }
  [[nodiscard]] EVP_PKEY* key() const { return key_.get(); }

  /// The replaced one may be from this same second, or from a clock that was ahead. One not yet valid was never used.
  void follow(std::string_view replaced_pem) const {
    if (const Certificate replaced = parse_certificate(replaced_pem)) {
      const ASN1_TIME* before = X509_get0_notBefore(replaced.get());
      if (ASN1_TIME_compare(before, X509_get0_notBefore(certificate())) >= 0 && X509_cmp_current_time(before) < 0) {
        const std::time_t later = std::chrono::system_clock::to_time_t(time_of(before).value()) + 1;
        require(ASN1_TIME_set(X509_getm_notBefore(certificate()), later) != nullptr);
      }
    }
  }

  Credential sign(X509* issuer, EVP_PKEY* issuer_key, std::vector<std::pair<int, std::string>> extensions) const {
    require(X509_set_issuer_name(certificate(), X509_get_subject_name(issuer)) == 1);
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer, certificate(), nullptr, nullptr, 0);
    extensions.emplace_back(NID_subject_key_identifier, "hash");
    extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
    for (const auto& [kind, value] : extensions) {
      const Extension extension(X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
      require(extension && X509_add_ext(certificate(), extension.get(), -1) == 1);
    }
    require(X509_sign(certificate(), issuer_key, EVP_sha256()) > 0);
    return {to_pem(*certificate()), written([&](BIO* out) {
              return PEM_write_bio_PrivateKey(out, key(), nullptr, nullptr, 0, nullptr, nullptr);
            })};
  }

 private:
  Key key_{EVP_EC_gen("P-256")};
  Certificate certificate_{X509_new()};
};

std::string common_name(const X509& certificate) {
  std::array<char, 128> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_commonName, name.data(), name.size());
  return name.data();
}

std::optional<ReplicaId> replica_named_in(const X509& certificate) {
  const std::string name = common_name(certificate);
  const auto number_after = [&name](std::size_t dash) {
    std::uint32_t number = 0;
    std::from_chars(name.data() + (dash + 1), name.data() + name.size(), number);
    return number;
  };
  const ReplicaId replica{CenterId{number_after(name.rfind('-'))}, number_after(name.find('-'))};
  return name == certificate_name(replica) ? std::optional(replica) : std::nullopt;
}

bool is_later(const X509& certificate, const X509& other) {
  return ASN1_TIME_compare(X509_get0_notBefore(&certificate), X509_get0_notBefore(&other)) > 0;
}

}  // namespace

std::string certificate_name(ReplicaId replica) {
  return fmt::format("replica-{}.center-{}.tieline", replica.index, raw(replica.center));
}

Credential make_authority(CenterId center, std::string_view replaced_pem) {
  const Draft draft(fmt::format("Tieline authority of center {}", raw(center)), authority_days);
  draft.follow(replaced_pem);
  return draft.sign(draft.certificate(), draft.key(),
                    {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}});
}

std::string later_authorities(const std::string& one_pem, const std::string& other_pem) {
  const std::vector<Certificate> one = parse_certificates(one_pem);
  const std::vector<Certificate> other = parse_certificates(other_pem);
  if (one.empty() || other.empty()) {
    return other.empty() ? one_pem : other_pem;
  }
  const bool same_newest = X509_cmp(one.front().get(), other.front().get()) == 0;
  return (same_newest ? other.size() < one.size() : is_later(*other.front(), *one.front())) ? other_pem : one_pem;
}

Credential issue_certificate(const Credential& authority, ReplicaId replica, const std::string& host,
                             std::string_view replaced_pem, ShortLifetime lifetime) {
  const Certificate issuer = parse_certificate(authority.certificate_pem);
  const Key issuer_key = parse_key(authority.private_key_pem);
  require(issuer && issuer_key);
  boost::system::error_code not_numeric;
  boost::asio::ip::make_address(host, not_numeric);
  const std::string name = certificate_name(replica);
  const Draft draft(name, replica_days);
  draft.follow(replaced_pem);
  std::vector<std::pair<int, std::string>> extensions = {
      {NID_basic_constraints, "critical,CA:FALSE"},
      {NID_key_usage, "critical,digitalSignature"},
      {NID_ext_key_usage, "serverAuth,clientAuth"},
      {NID_subject_alt_name, fmt::format("DNS:{},{}:{}", name, not_numeric ? "DNS" : "IP", host)}};
  if (lifetime) {
    require(X509_gmtime_adj(X509_getm_notAfter(draft.certificate()), lifetime->count()) != nullptr);
    extensions.emplace_back(NID_netscape_comment, fmt::format("{}{}", lifetime_label, lifetime->count()));
  }
  return draft.sign(issuer.get(), issuer_key.get(), std::move(extensions));
}

std::string extend_certificate(const Credential& authority, std::string_view certificate_pem) {
  const Certificate certificate = parse_certificate(certificate_pem);
  const Key issuer_key = parse_key(authority.private_key_pem);
  require(certificate && issuer_key && X509_verify(certificate.get(), issuer_key.get()) == 1 &&
          renumber(*certificate) &&
          X509_gmtime_adj(X509_getm_notAfter(certificate.get()), short_lifetime(certificate_pem).value().count()) !=
              nullptr &&
          X509_sign(certificate.get(), issuer_key.get(), EVP_sha256()) > 0);
  return to_pem(*certificate);
}

ShortLifetime short_lifetime(std::string_view certificate_pem) {
  const Certificate certificate = read_without_key(reading(certificate_pem));
  const std::unique_ptr<ASN1_IA5STRING, Freeing<ASN1_IA5STRING_free>> comment(static_cast<ASN1_IA5STRING*>(
      certificate ? quietly(X509_get_ext_d2i(certificate.get(), NID_netscape_comment, nullptr, nullptr)) : nullptr));
  const std::string text = comment ? std::string(comment->data, comment->data + comment->length) : "";
  std::int32_t seconds = 0;
  if (text.starts_with(lifetime_label)) {
    std::from_chars(text.data() + lifetime_label.size(), text.data() + text.size(), seconds);
  }
  return seconds > 0 ? ShortLifetime(seconds) : std::nullopt;
}

std::optional<WallTime> renewal_due(std::string_view certificate_pem) {
  constexpr std::chrono::seconds notice = std::chrono::days(30);
  const std::optional<WallTime> end = expiry(certificate_pem);
  const ShortLifetime lifetime = short_lifetime(certificate_pem);
  return end ? std::optional(*end - (lifetime ? *lifetime * 3 / 4 : notice)) : std::nullopt;
}

std::optional<Certified> identify(const FederationConfig& federation, std::string_view certificate_pem) {
  const Certificate certificate = parse_certificate(certificate_pem);
  const std::optional<WallTime> from = certificate ? time_of(X509_get0_notBefore(certificate.get())) : std::nullopt;
  if (!from) {
    return std::nullopt;
  }
  const std::optional<ReplicaId> named = replica_named_in(*certificate);
  if (!named || !federation.membership.has(*named)) {
    return std::nullopt;
  }
  Recency recency{.valid_from = *from};
  for (const Certificate& authority : parsed_authorities(federation.cards.at(named->center).authority_pem)) {
    if (quietly(X509_verify(certificate.get(), X509_get0_pubkey(authority.get()))) == 1) {
      return Certified{*named, recency, to_pem(*certificate)};
    }
    --recency.authority;
  }
  return std::nullopt;
}

std::optional<ReplicaId> replica_claimed_by(std::string_view certificate_pem) {
  const Certificate certificate = read_without_key(reading(certificate_pem));
  return certificate ? replica_named_in(*certificate) : std::nullopt;
}

bool claims_former_center(const Membership& membership, std::string_view certificate_pem) {
  const Certificate certificate = read_without_key(reading(certificate_pem));
  return certificate && std::ranges::any_of(membership.former, [&](const Center& center) {
           const std::string name = certificate_name({center.id, 0});
           return common_name(*certificate).ends_with(name.substr(name.find('.')));
         });
}

bool is_outdated(std::string_view certificate_pem, std::string_view others_pem) {
  const Certificate certificate = read_without_key(reading(certificate_pem));
  return certificate && std::ranges::any_of(parse_without_keys(others_pem), [&](const Certificate& other) {
           return common_name(*other) == common_name(*certificate) && is_later(*other, *certificate) &&
                  X509_cmp_current_time(X509_get0_notBefore(other.get())) < 0;
         });
}

std::string to_pem(const X509& certificate) {
  return written([&](BIO* out) { return PEM_write_bio_X509(out, &certificate); });
}

std::vector<std::string> certificates_in(std::string_view pem) {
  std::vector<std::string> texts;
  for (const Certificate& certificate : parse_without_keys(pem)) {
    texts.push_back(to_pem(*certificate));
  }
  return texts;
}

std::optional<WallTime> expiry(std::string_view certificate_pem) {
  const Certificate certificate = read_without_key(reading(certificate_pem));
  return certificate ? time_of(X509_get0_notAfter(certificate.get())) : std::nullopt;
}

std::string longest_extension(const Credential& credential, std::string_view others_pem) {
  std::string longest = credential.certificate_pem;
  const std::optional<ReplicaId> replica = replica_claimed_by(longest);
  for (const std::string& other : certificates_in(short_lifetime(longest) ? others_pem : "")) {
    if (replica_claimed_by(other) == replica && expiry(other) > expiry(longest) &&
        key_matches({other, credential.private_key_pem})) {
      longest = other;
    }
  }
  return longest;
}

bool key_matches(const Credential& credential) {
  const Certificate certificate = parse_certificate(credential.certificate_pem);
  const Key key = parse_key(credential.private_key_pem);
  return certificate && key && quietly(X509_check_private_key(certificate.get(), key.get())) == 1;
}

std::string sign(std::string_view private_key_pem, std::string_view text) {
  const Key key = parse_key(private_key_pem);
  const Hashing hashing(EVP_MD_CTX_new());
  require(key && EVP_DigestSignInit(hashing.get(), nullptr, EVP_sha256(), nullptr, key.get()) == 1);
  std::string signature(EVP_PKEY_get_size(key.get()), '\0');
  std::size_t size = signature.size();
  require(EVP_DigestSign(hashing.get(), reinterpret_cast<unsigned char*>(signature.data()), &size, bytes_of(text),
                         text.size()) == 1);
  signature.resize(size);
  return signature;
}

bool is_signed(std::string_view certificate_pem, std::string_view text, std::string_view signature) {
  const Certificate certificate = parse_certificate(certificate_pem);
  const Hashing hashing(EVP_MD_CTX_new());
  return quietly(
      certificate &&
      EVP_DigestVerifyInit(hashing.get(), nullptr, EVP_sha256(), nullptr, X509_get0_pubkey(certificate.get())) == 1 &&
      EVP_DigestVerify(hashing.get(), bytes_of(signature), signature.size(), bytes_of(text), text.size()) == 1);
}

std::string make_secret() {
  Digest bits;
  require(RAND_priv_bytes(bits.value.data(), bits.value.size()) == 1);
  return bits.hex();
}

}  // namespace tieline::node
