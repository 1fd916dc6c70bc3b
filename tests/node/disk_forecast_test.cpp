#include "node/disk_forecast.hpp"

#include <gtest/gtest.h>

namespace tieline::node {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t size_bytes = 100'000'000'000;
constexpr std::uint64_t inodes = 20 * 4 * 2880;
constexpr std::int64_t gigabyte_a_day = 1'000'000'000 / 2880;

class Forecast : public testing::Test {
 protected:
  void publish(Duration during, std::int64_t bytes_each, Duration cycle = 30s) {
    for (const Instant end = now + during; now < end;) {
      now += cycle;
      free_bytes -= bytes_each;
      free_inodes -= inodes_each;
      forecast.sample(now, room());
    }
  }
  [[nodiscard]] DiskOutlook outlook() const { return forecast.outlook(now, room()); }
  [[nodiscard]] Room room() const { return {free_bytes, size_bytes, free_inodes, inodes}; }
  [[nodiscard]] double days_left() const { return outlook().left_s.value_or(-1) / 86'400; }

  DiskForecast forecast;
  Instant now;
  std::uint64_t free_bytes = size_bytes;
  std::uint64_t free_inodes = inodes;
  std::uint64_t inodes_each = 0;
};

TEST_F(Forecast, ASteadyPaceIsKnownFromTheSecondSnapshotAndWarnsAFortnightAhead) {
  publish(30s, gigabyte_a_day);
  EXPECT_FALSE(outlook().left_s);
  publish(30s, gigabyte_a_day);
  EXPECT_NEAR(days_left(), 100, 0.01);
  publish(85 * 24h, gigabyte_a_day);
  EXPECT_NEAR(days_left(), 15, 0.01);
  EXPECT_FALSE(outlook().fills_soon);
  publish(25h, gigabyte_a_day);
  EXPECT_TRUE(outlook().fills_soon);
}

TEST_F(Forecast, OneOffChangesMoveTheRoomAndNotThePace) {
  publish(6h, gigabyte_a_day);
  free_bytes -= 80'000'000'000;
  publish(6h, gigabyte_a_day);
  EXPECT_NEAR(days_left(), 19.5, 0.01);
  free_bytes += 30'000'000'000;
  publish(6h, gigabyte_a_day);
  EXPECT_NEAR(days_left(), 49.25, 0.01);
}

TEST_F(Forecast, ItFollowsANewPaceWithinADay) {
  publish(72h, gigabyte_a_day);
  publish(24h, 10 * gigabyte_a_day);
  EXPECT_NEAR(days_left(), 8.7, 0.01);
  publish(24h, 0);
  EXPECT_FALSE(outlook().left_s);
}

TEST_F(Forecast, ADiskWithDaysLeftWarnsFromTheSecondSnapshot) {
  publish(1min, 10 * gigabyte_a_day);
  EXPECT_NEAR(days_left(), 10, 0.01);
  EXPECT_TRUE(outlook().fills_soon);
}

TEST_F(Forecast, TheWarningOfABurstEndsInTheRestThatFollows) {
  publish(20s, gigabyte_a_day, 1s);
  EXPECT_TRUE(outlook().fills_soon);
  now += 2min;
  EXPECT_FALSE(outlook().fills_soon);
}

TEST_F(Forecast, ThePaceHoldsUntilTheNextSnapshotIsDue) {
  publish(1min, 10 * gigabyte_a_day);
  now += 30s;
  EXPECT_NEAR(days_left(), 10, 0.01);
}

TEST_F(Forecast, ItFollowsTheInodesWhereTheyRunOutFirst) {
  inodes_each = 4;
  publish(7 * 24h, gigabyte_a_day);
  EXPECT_NEAR(days_left(), 13, 0.01);
  EXPECT_TRUE(outlook().fills_soon);
  EXPECT_FALSE(outlook().lacks_inodes);
  publish(12 * 24h + 1h, gigabyte_a_day);
  EXPECT_TRUE(outlook().lacks_inodes);
}

}  // namespace
}  // namespace tieline::node
