#include "node/transport/capacity.hpp"

#include <gtest/gtest.h>

#include <optional>

namespace tieline::node {
namespace {

using namespace std::chrono_literals;

class CapacityTest : public ::testing::Test {
 protected:
  /// Gives the estimate afterwards. Without `owed_bytes`, as much is under way as the estimate allows.
  double deliver(double bytes_per_s, double resent_share, Duration lasting,
                 std::optional<std::int64_t> owed_bytes = {}) {
    for (const Instant end = totals_.at + lasting; totals_.at < end;) {
      totals_.at += 4ms;
      totals_.delivered_bytes += static_cast<std::int64_t>(0.004 * bytes_per_s);
      totals_.resent_bytes += static_cast<std::int64_t>(0.004 * bytes_per_s * resent_share);
      totals_.owed_bytes = owed_bytes.value_or(static_cast<std::int64_t>(0.06 * capacity_.bytes_per_s()));
      capacity_.note(totals_, 60ms);
    }
    return capacity_.bytes_per_s();
  }

  [[nodiscard]] double burst_bytes() const { return capacity_.burst_bytes(); }

 private:
  Capacity::Reading totals_;
  Capacity capacity_;
};

TEST_F(CapacityTest, RisesToWhatIsDeliveredAndOutlastsAQuietSpell) {
  EXPECT_NEAR(deliver(40e6, 0, 100ms), 40e6, 1e3);
  EXPECT_NEAR(deliver(1e3, 0, 30s), 40e6, 1e3);
}

TEST_F(CapacityTest, IsNotLoweredByRandomLoss) {
  EXPECT_NEAR(deliver(20e6, 0.01, 10s), 20e6, 1e3);
}

TEST_F(CapacityTest, FallsAtOnceToWhatAnOverflowingLinkDelivers) {
  EXPECT_NEAR(deliver(4e5, 0.5, 80ms), 4e5, 1e3);
  EXPECT_EQ(burst_bytes(), 0);
}

TEST_F(CapacityTest, FallsWhenTheLinkOverflowsAndRecoversAfterwards) {
  deliver(12e6, 0, 100ms);
  EXPECT_LT(deliver(1e6, 0.3, 1s), 1e6);
  EXPECT_NEAR(deliver(1e6, 0, 200ms), 1e6, 1e3);
}

TEST_F(CapacityTest, AllowsSmallerBurstsForLongAfterAnOverflow) {
  deliver(12e6, 0, 100ms);
  const double whole = burst_bytes();
  deliver(12e6, 0.3, 40ms);
  deliver(12e6, 0, 30s);
  EXPECT_LT(burst_bytes(), 0.6 * whole);
  deliver(12e6, 0, 30min);
  EXPECT_EQ(burst_bytes(), whole);
}

TEST_F(CapacityTest, FallsOnceWhileTheLossesOfOneOverflowAreMadeUpFor) {
  const double fallen = deliver(1.25e6, 0.3, 64ms);
  EXPECT_NEAR(fallen, 1.25e6, 1e3);
  EXPECT_EQ(deliver(1e5, 1, 200ms), fallen);
}

TEST_F(CapacityTest, DoesNotFallToTheRateOfAReplicaThatHadLittleToSend) {
  EXPECT_GT(deliver(1e5, 1, 100ms, 10'000), 2e6);
}

TEST(SharedLosses, AreThoseOfSeveralConnectionsAtOnce) {
  SharedLosses losses;
  const int narrow = 0;
  const int other = 0;
  const Instant start;
  EXPECT_FALSE(losses.note(&narrow, start, 100ms));
  EXPECT_FALSE(losses.note(&narrow, start + 10ms, 100ms));
  EXPECT_TRUE(losses.note(&other, start + 20ms, 100ms));
  EXPECT_TRUE(losses.note(&other, start + 30ms, 100ms));
  EXPECT_FALSE(losses.note(&other, start + 200ms, 100ms));
  EXPECT_FALSE(losses.note(&narrow, start + 400ms, 100ms));
}

}  // namespace
}  // namespace tieline::node
