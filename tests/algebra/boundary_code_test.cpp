#include "solver/codec/boundary_code.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>

namespace tieline::solver {
namespace {

// A reader may write the values again, as for a Jacobian's changes, and the writer makes no room for such a one.
TEST(BitStream, AValueThatNoWriterTakesSpoilsTheString) {
  BitWriter writer;
  writer.put(0, order_bits);
  for (const std::uint64_t word : {0U, 1U << 31, 1U, 0U}) {
    writer.put(word, 32);
  }
  const std::string bytes = writer.finish();
  std::vector<std::int64_t> values(1);
  BitReader reader(bytes);
  reader.get_run(values);
  EXPECT_EQ(values[0], 0);
  EXPECT_FALSE(reader.at_end());
}

TEST(BitStream, RunsOfEverySizeComeBackExactly) {
  std::mt19937_64 random(1);
  std::vector<std::vector<std::int64_t>> runs{{}, {0, 0, 0}, {0, 0, 0, 0, (std::int64_t{1} << 60) - 1}};
  for (int bits = 1; bits <= 60; ++bits) {
    auto& run = runs.emplace_back(random() % 40);
    for (std::int64_t& value : run) {
      value = static_cast<std::int64_t>(random()) >> (64 - 1 - static_cast<int>(random() % bits));
    }
  }
  BitWriter writer;
  for (const auto& run : runs) {
    writer.put_run(run);
  }
  const std::string bytes = writer.finish();
  BitReader reader(bytes);
  for (const auto& run : runs) {
    EXPECT_FALSE(reader.at_end() && !run.empty());
    std::vector<std::int64_t> read(run.size(), 7);
    reader.get_run(read);
    EXPECT_EQ(read, run);
  }
  EXPECT_TRUE(reader.at_end());
}

/// Columns of very different sizes, with zeros and outliers. `expected` gets their strings from a BitWriter.
ColumnCounts random_counts(std::mt19937_64& random, PackedColumns& expected) {
  ColumnCounts counts(static_cast<int>(random() % 30), static_cast<int>(1 + random() % 40));
  for (int column = 0; column < counts.columns(); ++column) {
    BitWriter writer;
    counts.heads[column] = static_cast<float>(random());
    writer.put(std::bit_cast<std::uint32_t>(counts.heads[column]), 32);
    for (int run = 0; run < 2; ++run) {
      const auto usual_bits = random() % (random() % 4 == 0 ? 51 : 6);
      std::vector<std::int64_t> values(counts.run_length());
      for (int index = 0; index < counts.run_length(); ++index) {
        const auto bits = random() % 50 == 0 ? random() % 51 : usual_bits;
        values[index] = bits == 0 ? 0 : static_cast<std::int64_t>(random()) >> (64 - bits);
        counts.row(run, index)[column] = static_cast<double>(values[index]);
      }
      writer.put_run(values);
    }
    expected.bytes += writer.finish();
    expected.sizes.push_back(writer.finish().size());
  }
  return counts;
}

TEST(ColumnCode, IsTheBitStreamsInEveryInstructionSet) {
  std::mt19937_64 random(3);
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (int trial = 0; trial < 300; ++trial) {
      PackedColumns expected;
      const ColumnCounts counts = random_counts(random, expected);
      const PackedColumns packed = pack_columns(counts);
      EXPECT_TRUE(packed.bytes == expected.bytes && packed.sizes == expected.sizes) << hwy::TargetName(target);
      const ColumnCounts read = unpack_columns(expected.bytes, expected.sizes, counts.run_length());
      EXPECT_EQ(read.heads, counts.heads);
      for (int row = 0; row < 2 * counts.run_length(); ++row) {
        const double* given = counts.row(row % 2, row / 2);
        EXPECT_TRUE(std::equal(given, given + counts.columns(), read.row(row % 2, row / 2))) << hwy::TargetName(target);
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(BoundaryGrid, NamesTheColumnsThatItsCodeCannotHold) {
  Matrix boundaries(5, 5);
  boundaries[0][0] = 3.9;
  boundaries[0][1] = 4.1;
  boundaries[3][2] = std::nan("");
  boundaries[4][4] = 1e4;
  EXPECT_EQ(BoundaryGrid(std::string{20, 46}).round_each(boundaries), (std::vector{1, 2, 4}));
}

// Both owners of a tie must evaluate the very same voltage, whatever else their questions hold.
TEST(BoundaryGrid, TheRoundedVoltageIsTheQuestion) {
  std::mt19937_64 random(2);
  std::uniform_real_distribution<double> draw(-1, 1);
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<double> admittances_pu(1 + random() % 30);
    std::vector<bool> fine;
    std::string exponents;
    for (double& admittance : admittances_pu) {
      admittance = std::pow(10, 3.5 + 3.9 * draw(random));
      fine.push_back(random() % 2 == 0);
      exponents += BoundaryGrid::exponent_for(admittance, fine.back());
    }
    std::vector<double> exact(2 * admittances_pu.size() + 1);
    std::ranges::generate(exact, [&] { return std::pow(draw(random), 5); });
    const BoundaryGrid grid(exponents);
    std::vector<double> rounded = exact;
    grid.round(rounded);
    EXPECT_EQ(grid.unpack(grid.pack(rounded)), rounded);
    for (std::size_t row = 0; row + 1 < exact.size(); ++row) {
      EXPECT_LT(std::abs(rounded[row] - exact[row]) * admittances_pu[row / 2], fine[row / 2] ? 1e-6 : 1.51e-5);
    }
  }
}

// Packed boundaries are stored. Each angle counts from the one before it, on a finer grid or a coarser one.
TEST(BoundaryGrid, KeepsItsBytes) {
  const BoundaryGrid grid(std::string{20, 24, 21, 46, 20});
  const std::vector<double> boundary{-0x3p-20, 0x1p-20, -0x34p-24, 0, 0x7p-21, -0x1p-10,
                                     0x3p-21,  0x1p-46, 0.5,       0, 0.25};
  const std::string bytes = grid.pack(boundary);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(std::vector<unsigned char>(bytes.begin(), bytes.end()), "")),
            "0000803ecb023c400e0000f87f000000f21fc05001e0015400");
  EXPECT_EQ(grid.unpack(bytes), boundary);
}

TEST(Flows, AreRoundedByHalfAQuantumOverTheirWeightAtMost) {
  const std::vector<double> flows_pu{0, 4.9e-6, -5.1e-6, 0.123456789, -999.9, 1.234567e-4};
  const std::vector<double> weights{1, 1, 1, 1, 8, 8};
  const BoundaryGrid grid({20, 20, 20}, {0, 0, 3});
  for (const bool is_loose : {false, true}) {
    BitWriter writer;
    grid.put_flows(writer, flows_pu, is_loose);
    const std::string bytes = writer.finish();
    BitReader reader(bytes);
    std::vector<double> read(flows_pu.size());
    std::vector<std::int64_t> counts(read.size());
    reader.get_run(counts);
    grid.to_flows(counts, read, is_loose);
    for (std::size_t index = 0; index < read.size(); ++index) {
      EXPECT_NEAR(read[index], flows_pu[index],
                  (is_loose ? fine_flow_quantum_pu : flow_quantum_pu) / 2 / weights[index]);
    }
  }
  EXPECT_FALSE(encodable(std::vector{0.0, std::nan("")}));
}

}  // namespace
}  // namespace tieline::solver
