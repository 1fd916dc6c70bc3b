#include "grid/stored/packed_numbers.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <optional>
#include <ranges>
#include <stdexcept>

namespace tieline::grid {
namespace {

using Naturals = std::vector<std::uint64_t>;
using Words = google::protobuf::RepeatedField<std::uint32_t>;

constexpr int length_count = 65;
constexpr int frequency_bits = 12;
constexpr std::uint32_t all_frequencies = 1U << frequency_bits;
constexpr int word_bits = 32;
/// Plain bits pass through the coder in pieces of this many.
constexpr int piece_bits = 24;
constexpr std::uint64_t least_state = std::uint64_t{1} << 31;
/// Equal values take no room, so the size of a column does not bound their number.
constexpr std::uint32_t most_values = 1U << 24;
constexpr std::array powers_of_ten{1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12};
constexpr int double_bits = 53;

void require(bool holds) {
  if (!holds) {
    throw std::runtime_error("a stored column of numbers is malformed");
  }
}

std::uint64_t lowest(std::uint64_t value, int bits) {
  return value & ((std::uint64_t{1} << bits) - 1);
}

/// Range asymmetric numeral systems. A symbol is `frequency` of the 2^bits slots, from `start` on. The last symbol
/// that was put is the first to be taken.
class Coder {
 public:
  void put(std::uint64_t start, std::uint64_t frequency, int bits, Words& words) {
    if (state_ >= ((least_state >> bits) << word_bits) * frequency) {
      words.Add(static_cast<std::uint32_t>(state_));
      state_ >>= word_bits;
    }
    state_ = ((state_ / frequency) << bits) + state_ % frequency + start;
  }

  void finish(Words& words) const {
    words.Add(static_cast<std::uint32_t>(state_));
    words.Add(static_cast<std::uint32_t>(state_ >> word_bits));
  }

 private:
  std::uint64_t state_ = least_state;
};

class Decoder {
 public:
  explicit Decoder(const Words& words) : words_(words), unread_(words.size()) {
    read_word();
    read_word();
  }

  [[nodiscard]] std::uint64_t slot(int bits) const { return lowest(state_, bits); }

  void take(std::uint64_t start, std::uint64_t frequency, int bits) {
    state_ = frequency * (state_ >> bits) + slot(bits) - start;
    if (state_ < least_state) {
      read_word();
    }
  }

  [[nodiscard]] bool is_at_end() const { return unread_ == 0 && state_ == least_state; }

 private:
  void read_word() {
    require(unread_ > 0);
    state_ = state_ << word_bits | words_[--unread_];
  }

  const Words& words_;
  int unread_;
  std::uint64_t state_ = 0;
};

center::PackedIntegers pack_naturals(const Naturals& values) {
  center::PackedIntegers packed;
  if (values.empty()) {
    return packed;
  }
  std::array<std::uint64_t, length_count> frequencies{};
  for (const std::uint64_t value : values) {
    ++frequencies[std::bit_width(value)];
  }
  for (std::uint64_t& frequency : frequencies) {
    frequency = frequency == 0 ? 0 : 1 + frequency * (all_frequencies - length_count) / values.size();
  }
  const std::uint64_t given = std::reduce(frequencies.begin(), frequencies.end());
  *std::ranges::max_element(frequencies) += all_frequencies - given;
  std::array<std::uint64_t, length_count> starts{};
  std::exclusive_scan(frequencies.begin(), frequencies.end(), starts.begin(), std::uint64_t{0});

  const auto [least, most] = std::ranges::minmax(values);
  packed.set_count(values.size());
  packed.set_shortest(std::bit_width(least));
  packed.mutable_frequencies()->Add(&frequencies[std::bit_width(least)], &frequencies[std::bit_width(most)] + 1);
  Words& words = *packed.mutable_words();
  Coder coder;
  for (const std::uint64_t value : values | std::views::reverse) {
    const int length = static_cast<int>(std::bit_width(value));
    for (int done = 0; done < length - 1; done += piece_bits) {
      const int bits = std::min(piece_bits, length - 1 - done);
      coder.put(lowest(value >> done, bits), 1, bits, words);
    }
    coder.put(starts[length], frequencies[length], frequency_bits, words);
  }
  coder.finish(words);
  return packed;
}

Naturals unpack_naturals(const center::PackedIntegers& packed) {
  if (packed.count() == 0) {
    return {};
  }
  const auto& frequencies = packed.frequencies();
  require(packed.count() <= most_values && std::uint64_t{packed.shortest()} + frequencies.size() <= length_count &&
          std::accumulate(frequencies.begin(), frequencies.end(), std::uint64_t{0}) == all_frequencies);
  std::array<std::uint32_t, length_count> starts{};
  std::exclusive_scan(frequencies.begin(), frequencies.end(), starts.begin(), 0U);
  std::array<std::uint8_t, all_frequencies> symbols{};
  for (int symbol = 0; symbol < frequencies.size(); ++symbol) {
    std::fill_n(symbols.begin() + starts[symbol], frequencies[symbol], symbol);
  }
  Decoder decoder(packed.words());
  Naturals values(packed.count());
  for (std::uint64_t& value : values) {
    const int symbol = symbols[decoder.slot(frequency_bits)];
    decoder.take(starts[symbol], frequencies[symbol], frequency_bits);
    const int length = static_cast<int>(packed.shortest()) + symbol;
    value = length > 0 ? 1 : 0;
    for (int left = length - 1; left > 0;) {
      const int bits = (left - 1) % piece_bits + 1;
      value = value << bits | decoder.slot(bits);
      decoder.take(decoder.slot(bits), 1, bits);
      left -= bits;
    }
  }
  require(decoder.is_at_end());
  return values;
}

std::uint32_t reversed(std::uint32_t bits) {
  bits = (bits & 0x55555555U) << 1 | (bits >> 1 & 0x55555555U);
  bits = (bits & 0x33333333U) << 2 | (bits >> 2 & 0x33333333U);
  return __builtin_bswap32((bits & 0x0f0f0f0fU) << 4 | (bits >> 4 & 0x0f0f0f0fU));
}

double from_decimals(std::int64_t integer, std::size_t decimals) {
  return static_cast<double>(integer) / powers_of_ten[decimals];
}

std::optional<std::vector<std::int64_t>> in_decimals(std::span<const double> values, std::size_t decimals) {
  std::vector<std::int64_t> integers;
  integers.reserve(values.size());
  for (const double value : values) {
    const double scaled = value * powers_of_ten[decimals];
    const std::int64_t integer = std::abs(scaled) < 0x1p50 ? std::llround(scaled) : 0;
    if (std::bit_cast<std::uint64_t>(from_decimals(integer, decimals)) != std::bit_cast<std::uint64_t>(value)) {
      return std::nullopt;
    }
    integers.push_back(integer);
  }
  return integers;
}

/// The form in which 0.4.0 stored voltages: steps from one value to the next, and further bits where there are any.
std::vector<double> unpack_series(const std::vector<std::int64_t>& steps, const center::PackedReals& packed) {
  constexpr int usual_fraction_bits = 28;
  const Naturals further = unpack_naturals(packed.further_bits());
  require(packed.fraction_bits() == usual_fraction_bits && further.size() == steps.size());
  constexpr double unit = 1.0 / (1 << usual_fraction_bits);
  std::vector<double> values(steps.size());
  std::uint64_t sum = 0;
  for (std::size_t place = 0; place < values.size(); ++place) {
    sum += steps[place];
    values[place] = (static_cast<double>(static_cast<std::int64_t>(sum)) + reversed(further[place]) * 0x1p-32) * unit;
  }
  return values;
}

}  // namespace

center::PackedIntegers pack_integers(std::span<const std::int64_t> values) {
  Naturals naturals(values.begin(), values.end());
  const bool is_signed = std::ranges::any_of(values, [](std::int64_t value) { return value < 0; });
  if (is_signed) {
    for (std::uint64_t& natural : naturals) {
      natural = natural >> 63 == 0 ? natural << 1 : ~(natural << 1);
    }
  }
  center::PackedIntegers packed = pack_naturals(naturals);
  packed.set_is_signed(is_signed);
  return packed;
}

std::vector<std::int64_t> unpack(const center::PackedIntegers& packed) {
  const Naturals naturals = unpack_naturals(packed);
  std::vector<std::int64_t> values(naturals.begin(), naturals.end());
  if (packed.is_signed()) {
    std::ranges::transform(naturals, values.begin(),
                           [](std::uint64_t natural) { return natural % 2 == 0 ? natural >> 1 : ~(natural >> 1); });
  }
  return values;
}

center::PackedReals pack_exactly(std::span<const double> values) {
  for (std::size_t decimals = 0; decimals < powers_of_ten.size(); ++decimals) {
    if (const auto integers = in_decimals(values, decimals)) {
      center::PackedReals packed;
      packed.set_decimals(decimals);
      *packed.mutable_integers() = pack_integers(*integers);
      return packed;
    }
  }
  return pack_leading_bits(values, double_bits);
}

center::PackedReals pack_leading_bits(std::span<const double> values, int significant_bits) {
  const int dropped = double_bits - significant_bits;
  std::vector<std::int64_t> integers(values.size());
  std::ranges::transform(values, integers.begin(), [dropped](double value) {
    return std::bit_cast<std::uint64_t>(std::abs(value)) >> dropped << 1 | (std::signbit(value) ? 1U : 0U);
  });
  center::PackedReals packed;
  packed.set_dropped_bits(dropped);
  if (std::vector<std::int64_t> ranked = integers; !ranked.empty()) {
    std::ranges::nth_element(ranked, ranked.begin() + std::ssize(ranked) / 2);
    packed.set_middle(ranked[ranked.size() / 2]);
  }
  for (std::int64_t& integer : integers) {
    integer = static_cast<std::int64_t>(static_cast<std::uint64_t>(integer) - packed.middle());
  }
  *packed.mutable_integers() = pack_integers(integers);
  return packed;
}

std::vector<double> unpack(const center::PackedReals& packed) {
  const std::vector<std::int64_t> integers = unpack(packed.integers());
  if (packed.has_fraction_bits()) {
    return unpack_series(integers, packed);
  }
  require(packed.decimals() < powers_of_ten.size() && packed.dropped_bits() < double_bits);
  std::vector<double> values(integers.size());
  std::ranges::transform(integers, values.begin(), [&packed](std::int64_t integer) {
    if (packed.has_decimals()) {
      return from_decimals(integer, packed.decimals());
    }
    const std::uint64_t bits = static_cast<std::uint64_t>(integer) + packed.middle();
    return std::bit_cast<double>(bits >> 1 << packed.dropped_bits() | bits << 63);
  });
  return values;
}

}  // namespace tieline::grid
