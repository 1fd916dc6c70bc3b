#include "node/transport/route.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace tieline::node {
namespace {

using namespace std::chrono_literals;

class RouteTest : public ::testing::Test {
 protected:
  /// Pings as often as the route asks. The echoes take these times in turn. Gives the round trip afterwards.
  Duration echo(const std::vector<Duration>& times, Duration lasting) {
    std::size_t turn = 0;
    for (const Instant end = now + lasting; now + route.ping_gap() <= end;) {
      now += route.ping_gap();
      route.note_echo(now, times[turn++ % times.size()], kernels_least);
    }
    return route.round_trip(kernels_least);
  }

  static constexpr Duration kernels_least = 1ms;
  Instant now;
  Route route;
};

TEST_F(RouteTest, FollowsALongerRouteWithinSecondsAndAShorterOneAtOnce) {
  EXPECT_EQ(echo({55ms, 40ms, 90ms}, 6s), 40ms);
  EXPECT_EQ(echo({100ms}, 6s), 100ms);
  EXPECT_EQ(echo({20ms}, 3s), 20ms);
}

TEST_F(RouteTest, AQueueThatNowAndThenEmptiesIsNoLongerRoute) {
  EXPECT_EQ(echo({60ms, 60ms, 60ms, 60ms, 60ms, 60ms, 2ms}, 10min), kernels_least);
}

TEST_F(RouteTest, NorAreTheEchoesThatAPausedPeerSendsAtOnce) {
  for (Duration waited = 18s; waited > 0s; waited -= 3s) {
    route.note_echo(now, waited, kernels_least);
  }
  EXPECT_EQ(route.round_trip(kernels_least), kernels_least);
}

}  // namespace
}  // namespace tieline::node
