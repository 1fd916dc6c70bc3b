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

}  // namespace
}  // namespace tieline::node
