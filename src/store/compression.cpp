#include "store/compression.hpp"

#include <zstd.h>

#include <cstdint>

#include "base/check.hpp"

namespace tieline::store {

/// zstd stores a block as it is where compression does not pay.
std::string compress(std::string_view content) {
  std::string packed(ZSTD_compressBound(content.size()), '\0');
  const std::size_t size = ZSTD_compress(packed.data(), packed.size(), content.data(), content.size(), 1);
  check(ZSTD_isError(size) == 0, "zstd compresses within its own bound");
  packed.resize(size);
  return packed;
}

std::optional<std::string> decompress(std::string_view packed) {
  // A damaged header may claim any size. No blob passes protobuf's limit, and zstd's two error values lie above it.
  constexpr std::uint64_t largest_bytes = std::uint64_t{2} << 30;
  const std::uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > largest_bytes) {
    return std::nullopt;
  }
  std::string content(size, '\0');
  if (ZSTD_decompress(content.data(), content.size(), packed.data(), packed.size()) != size) {
    return std::nullopt;
  }
  return content;
}

}  // namespace tieline::store
