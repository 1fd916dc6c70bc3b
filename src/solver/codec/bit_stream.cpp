#include "solver/codec/bit_stream.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <tuple>
#include <utility>
#include <vector>

#include "base/malformed.hpp"

namespace tieline::solver {
namespace {

static_assert(std::endian::native == std::endian::little);

std::uint64_t low_bits(std::uint64_t bits, int count) {
  return bits & ((std::uint64_t{1} << count) - 1);
}

std::uint64_t zigzag(std::int64_t value) {
  return (static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63);
}

int width_of(std::uint64_t bits) {
  return 64 - std::countl_zero(bits);
}

/// `pending` has the bits of the byte that `position` is in.
inline void append(char* bytes, std::size_t& position, std::uint64_t& pending, std::uint64_t bits, int count) {
  const std::size_t filled = position % 8;
  pending |= bits << filled;
  std::memcpy(bytes + position / 8, &pending, sizeof pending);
  pending >>= (filled + count) / 8 * 8;
  position += count;
}

inline std::uint64_t peek(std::string_view bytes, std::size_t position) {
  const std::size_t byte = position / 8;
  std::uint64_t bits = 0;
  if (byte + sizeof bits <= bytes.size()) [[likely]] {
    std::memcpy(&bits, bytes.data() + byte, sizeof bits);
  } else {
    for (std::size_t last = bytes.size(); last > byte; --last) {
      bits = bits << 8 | static_cast<unsigned char>(bytes[last - 1]);
    }
  }
  return bits >> (position % 8);
}

std::uint64_t take(std::string_view bytes, std::size_t& position, int count) {
  return low_bits(peek(bytes, std::exchange(position, position + count)), count);
}

/// Any code, and the position after it. Callers add to a peer's values and write them again, so one that no writer
/// takes is read as 0, and leaves the position past the end.
std::pair<std::uint64_t, std::size_t> long_code_at(std::string_view bytes, std::size_t position, int order) {
  int zeros = 0;
  while (zeros < 63 && take(bytes, position, 1) == 0) {
    ++zeros;
  }
  const int width = std::min(order + zeros, 63);
  const std::uint64_t low = take(bytes, position, width / 2);
  const std::uint64_t high = take(bytes, position, width - width / 2);
  const std::uint64_t code = low | high << (width / 2) | std::uint64_t{1} << width;
  if (const std::uint64_t zero = std::uint64_t{1} << order; code - zero >= zigzag(std::int64_t{1} << 60)) {
    return {zero, std::max(position, 8 * bytes.size() + 1)};
  }
  return {code, position};
}

}  // namespace

void BitWriter::make_room(std::size_t bit_count) {
  // A whole word is written for each code.
  if (const std::size_t needed = (position_ + bit_count) / 8 + sizeof(std::uint64_t); needed > bytes_.size()) {
    bytes_.resize(needed, boost::container::default_init);
  }
}

void BitWriter::put(std::uint64_t bits, int count) {
  make_room(count);
  append(bytes_.data(), position_, pending_, bits, count);
}

void BitWriter::put_zeros() {
  put(all_zero_order, order_bits);
}

void BitWriter::put_run(std::span<const std::int64_t> values) {
  std::size_t widths = 0;
  for (const std::int64_t value : values) {
    widths += width_of(2 * zigzag(value) + 1) - 1;
  }
  if (widths == 0) {
    put_zeros();
    return;
  }
  const int order = static_cast<int>(widths / values.size());
  put(order, order_bits);
  make_room(2 * widths + values.size() * (order + 3));
  char* const bytes = bytes_.data();
  std::size_t position = position_;
  std::uint64_t pending = pending_;
  for (const std::int64_t value : values) {
    // As many zeros as the code has bits beyond the order, a one, and then the code without its leading one.
    const std::uint64_t code = zigzag(value) + (std::uint64_t{1} << order);
    const int width = width_of(code) - 1;
    const int zeros = width - order;
    if (zeros + 1 + width <= sure_bits) [[likely]] {
      append(bytes, position, pending, (2 * low_bits(code, width) + 1) << zeros, zeros + 1 + width);
      continue;
    }
    for (auto [bits, count] : {std::pair(std::uint64_t{1} << zeros, zeros + 1), {low_bits(code, width), width}}) {
      const int low = count / 2;
      append(bytes, position, pending, low_bits(bits, low), low);
      append(bytes, position, pending, bits >> low, count - low);
    }
  }
  position_ = position;
  pending_ = pending;
}

std::string BitWriter::finish() const {
  return {bytes_.data(), (position_ + 7) / 8};
}

std::uint64_t BitReader::get(int count) {
  return take(bytes_, position_, count);
}

bool BitReader::skip_zeros() {
  const bool is_zero = low_bits(peek(bytes_, position_), order_bits) == all_zero_order;
  position_ += is_zero ? order_bits : 0;
  return is_zero;
}

void BitReader::get_run(std::span<std::int64_t> values) {
  if (skip_zeros()) {
    std::ranges::fill(values, 0);
    return;
  }
  const int order = static_cast<int>(get(order_bits));
  // Each code's place waits for the last one's length, so one load serves two codes.
  std::size_t position = position_;
  std::uint64_t bits = 0;
  int left = 0;
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (index % 2 == 0) {
      bits = peek(bytes_, position);
      left = sure_bits;
    }
    const int zeros = std::countr_zero(bits | std::uint64_t{1} << sure_bits);
    const int width = order + zeros;
    const int length = zeros + 1 + width;
    std::uint64_t code = 0;
    if (length <= left) [[likely]] {
      code = low_bits(bits >> (zeros + 1), width) | std::uint64_t{1} << width;
      bits >>= length;
      left -= length;
      position += length;
    } else {
      std::tie(code, position) = long_code_at(bytes_, position, order);
      left = 0;
    }
    code -= std::uint64_t{1} << order;
    values[index] = static_cast<std::int64_t>(code >> 1) ^ -static_cast<std::int64_t>(code & 1);
  }
  position_ = position;
}

std::string runs_at(std::string_view runs, std::size_t length, std::span<const int> places) {
  BitReader reader(runs);
  BitWriter writer;
  std::vector<std::int64_t> values(length);
  for (int place = 0; !places.empty(); ++place) {
    const std::size_t start = reader.position();
    if (!reader.skip_zeros()) {
      reader.get_run(values);
    }
    if (place == places.front()) {
      constexpr std::size_t piece = 32;
      for (std::size_t position = start; position < reader.position();) {
        const int count = static_cast<int>(std::min(piece, reader.position() - position));
        writer.put(take(runs, position, count), count);
      }
      places = places.subspan(1);
    }
  }
  return writer.finish();
}

std::string add_runs(std::string_view runs, int sign, std::string_view others, std::size_t length, std::size_t count) {
  BitReader reader(runs);
  BitReader other_reader(others);
  BitWriter writer;
  std::vector<std::int64_t> values(length);
  std::vector<std::int64_t> other_values(length);
  for (std::size_t run = 0; run < count; ++run) {
    reader.get_run(values);
    other_reader.get_run(other_values);
    std::ranges::transform(values, other_values, values.begin(),
                           [sign](std::int64_t value, std::int64_t other) { return value + sign * other; });
    writer.put_run(values);
  }
  require(reader.at_end() && other_reader.at_end(), "both strings have as many runs");
  return writer.finish();
}

}  // namespace tieline::solver
