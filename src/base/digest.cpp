#include "base/digest.hpp"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>

#include "base/check.hpp"

namespace tieline {
namespace {

const unsigned char* unsigned_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

Digest Digest::of(std::string_view content) {
  Digest digest;
  check(SHA256(unsigned_bytes(content), content.size(), digest.value.data()) != nullptr, "SHA-256 is available");
  return digest;
}

Digest Digest::keyed(std::string_view key, std::string_view content) {
  Digest digest;
  const auto* result = HMAC(EVP_sha256(), unsigned_bytes(key), static_cast<int>(key.size()), unsigned_bytes(content),
                            content.size(), digest.value.data(), nullptr);
  check(result != nullptr, "HMAC is available");
  return digest;
}

std::optional<Digest> Digest::from_bytes(std::string_view bytes) {
  Digest digest;
  if (bytes.size() != digest.value.size()) {
    return std::nullopt;
  }
  std::ranges::copy(bytes, digest.value.begin());
  return digest;
}

std::string Digest::bytes() const {
  return {value.begin(), value.end()};
}

std::string Digest::hex() const {
  return fmt::format("{:02x}", fmt::join(value, ""));
}

Blob Blob::of(std::string content) {
  const Digest digest = Digest::of(content);
  return {digest, std::make_shared<const std::string>(std::move(content))};
}

}  // namespace tieline
