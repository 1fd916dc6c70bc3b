#include <gtest/gtest.h>

#include "node/transport/tcp_state.hpp"

namespace tieline::node {
namespace {

using namespace std::chrono_literals;

class Stall : public ::testing::Test {
 protected:
  /// Looks every tenth of a second, while nothing more is acknowledged.
  Duration begins_after(bool may_hurry = false, int crowd = 1) {
    const Instant began_at = now;
    state.unacknowledged_for = 0ms;
    while (!watch.begins(now, state, crowd, may_hurry) && now - began_at < 10s) {
      now += 100ms;
      ++state.resent_segments;
    }
    return now - began_at;
  }

  Instant now{1h};
  StallWatch watch;
  TcpState state{.least_round_trip = 40ms};
};

TEST_F(Stall, BeginsOnceAndEndsWithAnyAcknowledgement) {
  EXPECT_EQ(begins_after(), 400ms);
  EXPECT_TRUE(watch.lasts(state));
  EXPECT_FALSE(watch.begins(now + 1s, state, 1));
  ++state.delivered_bytes;
  EXPECT_FALSE(watch.lasts(state));
}

TEST_F(Stall, NeverBeginsOnASlowLink) {
  state.unacknowledged_for = 90ms;
  for (int look = 0; look < 100; ++look, ++state.delivered_bytes) {
    EXPECT_FALSE(watch.begins(now += 100ms, state, 1));
  }
}

TEST_F(Stall, BeginsLaterOnALinkThatHasLatelyLostPackets) {
  ++state.resent_segments;
  EXPECT_EQ(begins_after(), 1500ms);
}

TEST_F(Stall, BeginsInAHurryOnceAnAcknowledgementIsLate) {
  EXPECT_EQ(begins_after(true), 200ms);
}

TEST_F(Stall, IsNeverHurriedOnALossyLink) {
  ++state.resent_segments;
  EXPECT_EQ(begins_after(true), 1500ms);
}

TEST_F(Stall, IsNeverHurriedInACrowd) {
  EXPECT_EQ(begins_after(true, 2), 1500ms);
}

}  // namespace
}  // namespace tieline::node
