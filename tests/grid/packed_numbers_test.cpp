#include "grid/stored/packed_numbers.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <random>

namespace tieline::grid {
namespace {

template <typename Draw>
auto drawn(int count, Draw draw) {
  std::mt19937_64 random(count);
  std::vector<decltype(draw(random))> values(count);
  std::ranges::generate(values, [&] { return draw(random); });
  return values;
}

TEST(PackedNumbers, IntegersOfEveryLengthComeBack) {
  using Limits = std::numeric_limits<std::int64_t>;
  for (const int count : {0, 1, 2, 65, 20'000}) {
    auto values = drawn(count, [](auto& random) {
      const auto bits = static_cast<std::int64_t>(random());
      return bits >> random() % 64;
    });
    EXPECT_EQ(unpack(pack_integers(values)), values);
    values.insert(values.end(), {Limits::min(), Limits::max(), 0});
    EXPECT_EQ(unpack(pack_integers(values)), values);
  }
  const std::vector<std::int64_t> equal(100'000, 1);
  EXPECT_EQ(unpack(pack_integers(equal)), equal);
  EXPECT_LT(pack_integers(equal).ByteSizeLong(), 30);
}

TEST(PackedNumbers, DecimalsTakeTheirDigitsAndOtherValuesAreExactToo) {
  auto values = drawn(1000, [](auto& random) { return static_cast<double>(random() % (1 << 20)) / 1e4; });
  EXPECT_EQ(unpack(pack_exactly(values)), values);
  EXPECT_LT(pack_exactly(values).ByteSizeLong(), 1000 * 21 / 8);
  for (const double odd : {1.0 / 3, -1e300, 5e-324, std::numeric_limits<double>::infinity()}) {
    values.back() = odd;
    EXPECT_EQ(unpack(pack_exactly(values)), values);
    EXPECT_EQ(unpack(pack_leading_bits(values, 53)), values);
  }
}

TEST(PackedNumbers, LeadingBitsNeverRaiseAValue) {
  const auto values = drawn(1000, [](auto& random) { return std::cauchy_distribution<>()(random); });
  const std::vector<double> back = unpack(pack_leading_bits(values, 8));
  for (std::size_t place = 0; place < values.size(); ++place) {
    EXPECT_LE(back.at(place) / values[place], 1);
    EXPECT_GT(back.at(place) / values[place], 1 - 0x1p-7);
  }
}

TEST(PackedNumbers, AStoredSeriesOfVoltagesIsRead) {
  center::PackedReals packed;
  packed.set_fraction_bits(28);
  *packed.mutable_integers() = pack_integers(std::vector<std::int64_t>{1 << 28, 3, -(1 << 29)});
  *packed.mutable_further_bits() = pack_integers(std::vector<std::int64_t>{0, 1, 2});
  EXPECT_EQ(unpack(packed), (std::vector<double>{1, 1 + 3.5 * 0x1p-28, -1 + 3.25 * 0x1p-28}));
}

TEST(PackedNumbers, TheBytesAreThoseOfStoredData) {
  center::PackedIntegers packed = pack_integers(std::vector<std::int64_t>{3, -1, 0, 2});
  EXPECT_EQ(packed.ShortDebugString(),
            "count: 4 frequencies: 1008 frequencies: 1008 frequencies: 0 frequencies: 2080 words: 1074273154 "
            "words: 512 is_signed: true");
  packed.set_count(50);
  EXPECT_THROW(unpack(packed), std::runtime_error);
  packed.set_shortest(64);
  EXPECT_THROW(unpack(packed), std::runtime_error);
}

}  // namespace
}  // namespace tieline::grid
