#include <gtest/gtest.h>

#include "node/transport/tcp_state.hpp"

namespace tieline::node {
namespace {

TEST(LossWatch, FollowsRecentLossesAndPassesOverASingleOne) {
  LossWatch watch;
  TcpState state;
  const auto after = [&](std::uint32_t sent, std::uint32_t resent) {
    state.sent_segments += sent;
    state.resent_segments += resent;
    return watch.is_lossy(state);
  };
  EXPECT_FALSE(after(UINT32_MAX - 20, 1000));
  EXPECT_FALSE(after(10, 1));
  EXPECT_TRUE(after(40, 2));
  EXPECT_TRUE(after(150, 0));
  EXPECT_TRUE(after(100'000, 5000));
  EXPECT_FALSE(after(1100, 0));
}

TEST(StallWatch, InACrowdOutwaitsAPacketThatAFullLinkLosesTwice) {
  using namespace std::chrono_literals;
  const TcpState owing{.least_round_trip = 150ms, .unacknowledged_for = 1800ms};
  const Instant now;
  EXPECT_TRUE(StallWatch().begins(now, owing, 1));
  StallWatch in_a_crowd;
  EXPECT_FALSE(in_a_crowd.begins(now, owing, 2));
  EXPECT_TRUE(in_a_crowd.begins(now + 2s, owing, 2));
}

}  // namespace
}  // namespace tieline::node
