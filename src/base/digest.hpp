#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace tieline {

/// A SHA-256 value.
struct Digest {
  std::array<std::uint8_t, 32> value{};

  static Digest of(std::string_view content);
  /// HMAC-SHA-256. Salts and outage keys derive from the center's key this way.
  static Digest keyed(std::string_view key, std::string_view content);
  /// Empty unless `bytes` has a digest's length.
  static std::optional<Digest> from_bytes(std::string_view bytes);

  [[nodiscard]] std::string bytes() const;
  [[nodiscard]] std::string hex() const;

  auto operator<=>(const Digest&) const = default;
};

/// Immutable content, named by its digest and cheap to copy.
struct Blob {
  Digest digest;
  std::shared_ptr<const std::string> content;

  static Blob of(std::string content);
};

}  // namespace tieline
