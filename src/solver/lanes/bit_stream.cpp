#include "solver/lanes/bit_stream.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

namespace tieline::solver {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr int order_bits = 6;
constexpr std::uint64_t all_zero = (1 << order_bits) - 1;
constexpr int word_bits = 32;

std::uint64_t low_bits(std::uint64_t bits, int count) {
  return bits & ((std::uint64_t{1} << count) - 1);
}

std::uint64_t zigzag(std::int64_t value) {
  return (static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63);
}

int width_of(std::uint64_t bits) {
  return 64 - std::countl_zero(bits);
}

}  // namespace

void BitWriter::put(std::uint64_t bits, int count) {
  pending_ |= bits << pending_count_;
  pending_count_ += count;
  if (pending_count_ >= word_bits) {
    bytes_.append(reinterpret_cast<const char*>(&pending_), word_bits / 8);
    pending_ >>= word_bits;
    pending_count_ -= word_bits;
  }
}

void BitWriter::put_long(std::uint64_t bits, int count) {
  for (; count > word_bits; count -= word_bits, bits >>= word_bits) {
    put(low_bits(bits, word_bits), word_bits);
  }
  put(bits, count);
}

void BitWriter::put_run(std::span<const std::int64_t> values) {
  std::size_t widths = 0;
  for (const std::int64_t value : values) {
    widths += width_of(zigzag(value));
  }
  if (widths == 0) {
    put(all_zero, order_bits);
    return;
  }
  const int order = static_cast<int>(widths / values.size());
  put(order, order_bits);
  for (const std::int64_t value : values) {
    // As many zeros as the code has bits beyond the order, a one, and then the code without its leading one.
    const std::uint64_t code = zigzag(value) + (std::uint64_t{1} << order);
    const int width = width_of(code) - 1;
    const int zeros = width - order;
    if (zeros + 1 + width <= word_bits) [[likely]] {
      put((2 * low_bits(code, width) + 1) << zeros, zeros + 1 + width);
    } else {
      put_long(std::uint64_t{1} << zeros, zeros + 1);
      put_long(low_bits(code, width), width);
    }
  }
}

std::string BitWriter::finish() {
  bytes_.append(reinterpret_cast<const char*>(&pending_), (pending_count_ + 7) / 8);
  return std::move(bytes_);
}

std::uint64_t BitReader::peek() const {
  const std::size_t byte = position_ / 8;
  std::uint64_t bits = 0;
  if (byte + sizeof bits <= bytes_.size()) [[likely]] {
    std::memcpy(&bits, bytes_.data() + byte, sizeof bits);
  } else if (byte < bytes_.size()) {
    std::memcpy(&bits, bytes_.data() + byte, bytes_.size() - byte);
  }
  return bits >> (position_ % 8);
}

std::uint64_t BitReader::get(int count) {
  const std::uint64_t bits = low_bits(peek(), count);
  position_ += count;
  return bits;
}

std::uint64_t BitReader::get_long(int count) {
  const std::uint64_t low = get(std::min(count, word_bits));
  return count > word_bits ? low | get(count - word_bits) << word_bits : low;
}

void BitReader::get_run(std::span<std::int64_t> values) {
  const int order = static_cast<int>(get(order_bits));
  if (order == all_zero) {
    std::ranges::fill(values, 0);
    return;
  }
  for (std::int64_t& value : values) {
    int zeros = std::min(std::countr_zero(peek()), word_bits);
    position_ += zeros;
    if (zeros == word_bits) [[unlikely]] {
      const int more = std::min(std::countr_zero(peek()), word_bits);
      position_ += more;
      zeros += more;
    }
    ++position_;
    const int width = std::min(order + zeros, 63);
    const std::uint64_t code = (get_long(width) | std::uint64_t{1} << width) - (std::uint64_t{1} << order);
    value = static_cast<std::int64_t>(code >> 1) ^ -static_cast<std::int64_t>(code & 1);
  }
}

}  // namespace tieline::solver
