#include "store/compression.hpp"

#include <zstd.h>

#include <algorithm>
#include <cstdint>
#include <memory>

#include "base/check.hpp"

namespace tieline::store {

/// zstd stores a block as it is where compression does not pay.
bool compress(std::string_view content, const std::function<bool(std::string_view)>& take) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  check(context != nullptr, "zstd has memory");
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  constexpr std::size_t most_piece_bytes = 1 << 20;
  const std::size_t piece_bytes = std::min(ZSTD_compressBound(content.size()), most_piece_bytes);
  const auto piece = std::make_unique_for_overwrite<char[]>(piece_bytes);  // NOLINT(*-avoid-c-arrays)
  // Given all of it at once, zstd states its size in the header.
  ZSTD_inBuffer input{content.data(), content.size(), 0};
  for (std::size_t left = 1; left > 0;) {
    ZSTD_outBuffer output{piece.get(), piece_bytes, 0};
    left = ZSTD_compressStream2(context.get(), &output, &input, ZSTD_e_end);
    check(ZSTD_isError(left) == 0, "zstd compresses");
    if (!take({piece.get(), output.pos})) {
      return false;
    }
  }
  return true;
}

std::string compress(std::string_view content) {
  std::string packed;
  compress(content, [&](std::string_view piece) {
    packed += piece;
    return true;
  });
  return packed;
}

std::optional<std::string> decompress(std::string_view packed) {
  // No blob passes protobuf's limit, and zstd's two error values lie above it.
  constexpr std::uint64_t largest_bytes = std::uint64_t{2} << 30;
  const std::uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > largest_bytes) {
    return std::nullopt;
  }
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  check(context != nullptr, "zstd has memory");
  // A damaged header may claim any size, so room is made only as content comes. Most blobs fit the first guess.
  constexpr std::size_t usual_ratio = 8;
  std::string content;
  ZSTD_inBuffer input{packed.data(), packed.size(), 0};
  ZSTD_outBuffer output{};
  std::size_t left = 1;
  while (left != 0 && ZSTD_isError(left) == 0 && output.pos == content.size()) {
    const bool all_room = content.size() == size && output.dst != nullptr;
    content.resize(std::min(size, std::max(usual_ratio * packed.size(), 2 * content.size())));
    output = {content.data(), content.size(), output.pos};
    left = ZSTD_decompressStream(context.get(), &output, &input);
    if (all_room) {
      break;
    }
  }
  if (left != 0 || output.pos != size || input.pos != packed.size()) {
    return std::nullopt;
  }
  return content;
}

}  // namespace tieline::store
