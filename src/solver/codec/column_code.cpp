// A double's exponent counts the bits of a whole number, which few instruction sets can do for integers.

#include "solver/codec/column_code.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "base/malformed.hpp"
#include "solver/codec/bit_stream.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/codec/column_code.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Reals = hn::CappedTag<double, fewest_lanes>;
using Words = hn::RebindToUnsigned<Reals>;
using Signed = hn::RebindToSigned<Reals>;
using Real = hn::Vec<Reals>;
using Word = hn::Vec<Words>;
constexpr int lanes = hn::MaxLanes(Reals{});
constexpr int fraction_bits = 52;
constexpr int exponent_bias = 1023;
constexpr int head_bits = 32;

HWY_INLINE Word word(std::uint64_t value) {
  return hn::Set(Words{}, value);
}

HWY_INLINE bool any_above(Word values, std::uint64_t most) {
  return !hn::AllFalse(Signed{}, hn::Gt(hn::BitCast(Signed{}, values), hn::BitCast(Signed{}, word(most))));
}

/// Of a positive value, rounded down.
HWY_INLINE Word log2_of(Real value) {
  return hn::Sub(hn::ShiftRight<fraction_bits>(hn::BitCast(Words{}, value)), word(exponent_bias));
}

HWY_INLINE Real power_of_two(Word exponent) {
  return hn::BitCast(Reals{}, hn::ShiftLeft<fraction_bits>(hn::Add(exponent, word(exponent_bias))));
}

/// Of a value under 2^52.
HWY_INLINE Real real_of(Word value) {
  const Real top = hn::Set(Reals{}, 0x1p52);
  return hn::Sub(hn::BitCast(Reals{}, hn::Or(value, hn::BitCast(Words{}, top))), top);
}

/// Twice the zigzag code, plus one.
HWY_INLINE Real odd_code_of(const double* counts) {
  return hn::Abs(hn::MulAdd(hn::Load(Reals{}, counts), hn::Set(Reals{}, 4), hn::Set(Reals{}, 1)));
}

/// Writes a vector of columns, each to a `room` of its own.
class Writer {
 public:
  HWY_INLINE Writer(char* bytes, std::size_t room) : bytes_(bytes), pending_(word(0)), filled_(word(0)) {
    HWY_ALIGN std::uint64_t starts[lanes];
    for (int lane = 0; lane < lanes; ++lane) {
      starts[lane] = lane * room;
    }
    offsets_ = hn::Load(Words{}, starts);
  }

  /// `count` is at most `sure_bits`.
  HWY_INLINE void put(Word bits, Word count) {
    if (any_above(hn::Add(filled_, count), 63)) {
      flush();
    }
    pending_ = hn::Or(pending_, hn::Shl(bits, filled_));
    filled_ = hn::Add(filled_, count);
  }

  HWY_INLINE void put_run(const ColumnCounts& counts, int run, int first) {
    const int length = counts.run_length();
    const double* const values = counts.row(run, 0) + first;
    const std::ptrdiff_t stride = counts.stride();
    Word widths = word(0);
    for (int index = 0; index < length; ++index) {
      widths = hn::Add(widths, log2_of(odd_code_of(values + index * stride)));
    }
    HWY_ALIGN std::uint64_t orders[lanes];
    hn::Store(widths, Words{}, orders);
    for (std::uint64_t& order : orders) {
      order = order == 0 ? all_zero_order : static_cast<std::uint32_t>(order) / length;
    }
    put(hn::Load(Words{}, orders), word(order_bits));

    const auto is_zero = hn::Eq(widths, word(0));
    const Word order = hn::IfThenZeroElse(is_zero, hn::Load(Words{}, orders));
    const Word one = hn::IfThenZeroElse(is_zero, word(1));
    const Real half = hn::Set(Reals{}, 0.5);
    const Real start = hn::Sub(power_of_two(order), half);
    for (int index = 0; index < length; ++index) {
      const Real code = hn::MulAdd(odd_code_of(values + index * stride), half, start);
      const Word width = log2_of(code);
      const Word low = hn::Shr(hn::And(hn::BitCast(Words{}, code), word((1ULL << fraction_bits) - 1)),
                               hn::Sub(word(fraction_bits), width));
      const Word zeros = hn::Sub(width, order);
      const Word prefix = hn::Add(zeros, one);
      if (any_above(hn::Add(prefix, width), sure_bits)) [[unlikely]] {
        put(hn::Shl(one, zeros), prefix);
        put(low, width);
      } else {
        put(hn::Shl(hn::Add(hn::Add(low, low), one), zeros), hn::Add(prefix, width));
      }
    }
  }

  /// Gives where each column ends.
  HWY_INLINE void finish(std::uint64_t* ends) {
    const Word last = hn::Add(offsets_, hn::ShiftRight<3>(hn::Add(filled_, word(7))));
    flush();
    hn::Store(last, Words{}, ends);
  }

 private:
  HWY_INLINE void flush() {
    HWY_ALIGN std::uint64_t words[lanes];
    HWY_ALIGN std::uint64_t offsets[lanes];
    hn::Store(pending_, Words{}, words);
    hn::Store(offsets_, Words{}, offsets);
#pragma GCC unroll 8
    for (int lane = 0; lane < lanes; ++lane) {
      std::memcpy(bytes_ + offsets[lane], &words[lane], sizeof(std::uint64_t));
    }
    pending_ = hn::Shr(pending_, hn::AndNot(word(7), filled_));
    offsets_ = hn::Add(offsets_, hn::ShiftRight<3>(filled_));
    filled_ = hn::And(filled_, word(7));
  }

  char* bytes_;
  Word pending_;
  Word filled_;
  Word offsets_;
};

PackedColumns pack(const ColumnCounts& counts) {
  // No code is longer than two words.
  const std::size_t room = 2 * sizeof(std::uint64_t) * (2 * counts.run_length() + 1);
  const auto scratch = hwy::AllocateAligned<char>(lanes * room);
  PackedColumns packed;
  packed.sizes.reserve(counts.columns());
  packed.bytes.reserve(std::size_t{2} * counts.run_length() * counts.columns());
  for (int first = 0; first < counts.columns(); first += lanes) {
    const int count = std::min(lanes, counts.columns() - first);
    HWY_ALIGN std::uint64_t each[lanes]{};
    for (int lane = 0; lane < count; ++lane) {
      each[lane] = std::bit_cast<std::uint32_t>(counts.heads[first + lane]);
    }
    Writer writer(scratch.get(), room);
    writer.put(hn::Load(Words{}, each), word(head_bits));
    for (int run = 0; run < 2; ++run) {
      writer.put_run(counts, run, first);
    }
    writer.finish(each);
    for (int lane = 0; lane < count; ++lane) {
      packed.sizes.push_back(each[lane] - lane * room);
      packed.bytes.append(scratch.get() + lane * room, packed.sizes.back());
    }
  }
  return packed;
}

/// At least `sure_bits` from each position. Past `last`, that is what stands there.
HWY_INLINE Word peek(const char* bytes, Word positions, std::uint64_t last) {
  HWY_ALIGN std::uint64_t words[lanes];
  const auto offsets = hn::Min(hn::BitCast(Signed{}, hn::ShiftRight<3>(positions)), hn::BitCast(Signed{}, word(last)));
#if HWY_TARGET <= HWY_AVX2 && HWY_ARCH_X86
  hn::Store(hn::GatherOffset(Words{}, reinterpret_cast<const std::uint64_t*>(bytes), offsets), Words{}, words);
#else
  hn::Store(hn::BitCast(Words{}, offsets), Words{}, words);
  for (std::uint64_t& each : words) {
    std::memcpy(&each, bytes + each, sizeof each);
  }
#endif
  return hn::Shr(hn::Load(Words{}, words), hn::And(positions, word(7)));
}

HWY_INLINE Word low_bits(Word bits, Word count) {
  return hn::And(bits, hn::Sub(hn::Shl(word(1), count), word(1)));
}

/// Reads one count in each lane, from `bits` if `left` of them are enough.
HWY_INLINE Real take_count(const char* bytes, std::uint64_t last, Word order, Word one, Word& position, Word& bits,
                           Word& left) {
  const auto zeros_of = [&](Word from) HWY_ATTR {
    const Word stopped = hn::Or(from, hn::Or(word(1ULL << (fraction_bits - 1)), hn::Xor(one, word(1))));
    return log2_of(real_of(hn::And(stopped, hn::Sub(word(0), stopped))));
  };
  Word zeros = zeros_of(bits);
  Word width = hn::Add(order, zeros);
  Word prefix = hn::Add(zeros, one);
  Word low = hn::Shr(bits, prefix);
  left = hn::Sub(left, hn::Add(prefix, width));
  if (any_above(hn::Sub(word(0), left), 0)) [[unlikely]] {
    zeros = zeros_of(peek(bytes, position, last));
    width = hn::BitCast(
        Words{}, hn::Min(hn::BitCast(Signed{}, hn::Add(order, zeros)), hn::BitCast(Signed{}, word(fraction_bits - 1))));
    prefix = hn::Add(zeros, one);
    low = peek(bytes, hn::Add(position, prefix), last);
    left = hn::Sub(word(sure_bits), width);
  }
  position = hn::Add(position, hn::Add(prefix, width));
  bits = hn::Shr(low, width);
  const Word zigzag = hn::Sub(hn::Or(low_bits(low, width), hn::Shl(word(1), width)), hn::Shl(word(1), order));
  const Real size = real_of(hn::ShiftRight<1>(hn::Add(zigzag, word(1))));
  return hn::Xor(size, hn::BitCast(Reals{}, hn::ShiftLeft<63>(zigzag)));
}

/// Each code's place waits for the last one's length, so the columns take turns of a few codes, which one load serves.
void get_runs(const char* bytes, std::uint64_t last, std::uint64_t* positions, ColumnCounts& counts) {
  constexpr int turn = 3;
  const int length = counts.run_length();
  const int columns = counts.columns();
  const std::ptrdiff_t stride = counts.stride();
  const auto orders = hwy::AllocateAligned<std::uint64_t>(columns + lanes);
  for (int run = 0; run < 2; ++run) {
    for (int first = 0; first < columns; first += lanes) {
      const Word position = hn::Load(Words{}, positions + first);
      hn::Store(hn::And(peek(bytes, position, last), word(all_zero_order)), Words{}, &orders[first]);
      hn::Store(hn::Add(position, word(order_bits)), Words{}, positions + first);
    }
    for (int row = 0; row < length; row += turn) {
      double* const values = counts.row(run, row);
      const int rows = std::min(turn, length - row);
      for (int first = 0; first < columns; first += lanes) {
        const Word given = hn::Load(Words{}, &orders[first]);
        const auto is_zero = hn::Eq(given, word(all_zero_order));
        const Word order = hn::IfThenZeroElse(is_zero, given);
        const Word one = hn::IfThenZeroElse(is_zero, word(1));
        Word position = hn::Load(Words{}, positions + first);
        Word bits = peek(bytes, position, last);
        Word left = word(sure_bits);
        for (int index = 0; index < rows; ++index) {
          hn::Store(take_count(bytes, last, order, one, position, bits, left), Reals{},
                    values + index * stride + first);
        }
        hn::Store(position, Words{}, positions + first);
      }
    }
  }
}

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tieline::solver {
namespace {

/// An odd number of cache lines, so that a column's rows do not share a few sets of the cache.
int padded(int columns) {
  return ((columns + fewest_lanes - 1) / fewest_lanes | 1) * fewest_lanes;
}

}  // namespace

HWY_EXPORT(pack);
HWY_EXPORT(get_runs);

ColumnCounts::ColumnCounts(int run_length, int columns) : heads(columns), counts_(2 * run_length, padded(columns)) {
  for (int row = 0; columns % fewest_lanes != 0 && row < counts_.rows(); ++row) {
    std::fill_n(&counts_(row, 0, columns / fewest_lanes * fewest_lanes), fewest_lanes, 0.0);
  }
}

std::vector<std::size_t> PackedColumns::starts() const {
  std::vector<std::size_t> starts(sizes.size());
  std::exclusive_scan(sizes.begin(), sizes.end(), starts.begin(), std::size_t{0});
  return starts;
}

PackedColumns pack_columns(const ColumnCounts& counts) {
  return HWY_DYNAMIC_DISPATCH(pack)(counts);
}

ColumnCounts unpack_columns(std::string_view bytes, std::span<const std::uint32_t> sizes, int run_length) {
  require(std::reduce(sizes.begin(), sizes.end(), std::size_t{0}) == bytes.size(), "the columns fill their bytes");
  std::string padded_bytes(bytes.size() + sizeof(std::uint64_t), 0);
  bytes.copy(padded_bytes.data(), bytes.size());
  ColumnCounts counts(run_length, static_cast<int>(sizes.size()));
  const auto positions = hwy::AllocateAligned<std::uint64_t>(padded(counts.columns()));
  std::fill_n(positions.get(), padded(counts.columns()), 8 * bytes.size());
  for (std::size_t column = 0, start = 0; column < sizes.size(); start += sizes[column++]) {
    std::memcpy(&counts.heads[column], &padded_bytes[start], sizeof(float));
    positions[column] = 8 * (start + sizeof(float));
  }
  // The spare lanes read runs of zeros.
  padded_bytes[bytes.size()] = padded_bytes[bytes.size() + 1] = -1;
  HWY_DYNAMIC_DISPATCH(get_runs)(padded_bytes.data(), bytes.size(), positions.get(), counts);
  for (std::size_t column = 0, end = 0; column < sizes.size(); ++column) {
    end += sizes[column];
    require((positions[column] + 7) / 8 == end, "a column's string has all its counts and no more");
  }
  return counts;
}

}  // namespace tieline::solver
#endif
