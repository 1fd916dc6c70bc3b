#include "node/runtime/agreed_clock.hpp"

#include <gtest/gtest.h>

namespace tieline::node {
namespace {

using namespace std::chrono_literals;

constexpr WallTime truth(1'000'000s);
constexpr Instant moment(500s);
constexpr CenterId own{1};
constexpr CenterId other{2};

class AgreedClockTest : public testing::Test {
 protected:
  void SetUp() override { clock.set_center({own, "own", 3}, 8); }

  /// The peer reads its clock halfway through a round trip that ends now.
  void hear(ReplicaId peer, Duration wrong_by, Duration round_trip = 2ms) {
    clock.note(peer, truth + wrong_by - round_trip / 2, moment - round_trip, moment);
  }
  void hear_another_center() {
    for (std::uint32_t index = 0; index < 5; ++index) {
      hear({other, index}, 0s);
    }
  }
  [[nodiscard]] Duration error_if_own_is_wrong_by(Duration wrong_by) const {
    return clock.now({moment, truth + wrong_by}) - truth;
  }

  AgreedClock clock;
};

TEST_F(AgreedClockTest, AWrongClockIsOutvotedWhetherItIsThisOneOrAPeers) {
  hear({own, 1}, 0s);
  hear({own, 2}, 0s);
  EXPECT_EQ(error_if_own_is_wrong_by(-45s), 1ms);
  EXPECT_EQ(error_if_own_is_wrong_by(1h), 1ms);
  EXPECT_EQ(clock.offset({moment, truth - 45s}), -45s + 1ms);
  for (const Duration wrong_by : {-1h, 1h}) {
    hear({own, 2}, wrong_by);
    EXPECT_EQ(error_if_own_is_wrong_by(0s), 0s);
    EXPECT_FALSE(clock.warning({moment, truth}));
  }
}

TEST_F(AgreedClockTest, OfTwoClocksTheLaterCounts) {
  hear({own, 1}, 0s);
  EXPECT_EQ(error_if_own_is_wrong_by(-45s), 1ms);
  EXPECT_EQ(error_if_own_is_wrong_by(45s), 45s);
}

TEST_F(AgreedClockTest, AWholeCenterThatIsBehindIsCorrectedAndOneThatIsAheadKeepsItsTime) {
  hear_another_center();
  for (const auto& [wrong_by, error] : {std::pair<Duration, Duration>(-5s, 1ms), {5s, 5s}}) {
    hear({own, 1}, wrong_by);
    hear({own, 2}, wrong_by);
    EXPECT_EQ(error_if_own_is_wrong_by(wrong_by), error);
    EXPECT_TRUE(clock.warning({moment, truth + wrong_by}));
  }
}

TEST_F(AgreedClockTest, OneSiblingThatIsAheadDoesNotPassForTheCenter) {
  hear_another_center();
  hear({own, 1}, 1h);
  EXPECT_EQ(error_if_own_is_wrong_by(0s), 0s);
}

TEST_F(AgreedClockTest, SiblingsThatAreOutOfReachDoNotSideWithAFastClock) {
  hear_another_center();
  EXPECT_EQ(error_if_own_is_wrong_by(1h), 1ms);
  hear({own, 1}, 0s);
  EXPECT_EQ(error_if_own_is_wrong_by(1h), 1ms);
  hear({own, 2}, 0s);
  clock.note_disconnected({own, 2});
  EXPECT_EQ(error_if_own_is_wrong_by(1h), 1ms);
}

TEST_F(AgreedClockTest, NorDoTheLostReplicasOfOtherCenters) {
  for (const ReplicaId peer : {ReplicaId{own, 1}, {own, 2}, {other, 0}, {other, 1}, {other, 2}}) {
    hear(peer, 0s);
  }
  for (const ReplicaId lost : {ReplicaId{own, 2}, {other, 2}, {other, 1}, {other, 0}}) {
    clock.note_disconnected(lost);
    const bool is_outvoted = lost != ReplicaId{other, 0};
    EXPECT_EQ(error_if_own_is_wrong_by(1h), is_outvoted ? Duration(1ms) : 1h);
    EXPECT_EQ(clock.warning({moment, truth + 1h}).has_value(), is_outvoted);
  }
}

TEST_F(AgreedClockTest, LostPeersDoNotSideWithAFastSiblingEither) {
  hear_another_center();
  hear({own, 1}, 1h);
  for (std::uint32_t index = 0; index < 5; ++index) {
    clock.note_disconnected({other, index});
  }
  EXPECT_EQ(error_if_own_is_wrong_by(0s), 0s);
}

TEST_F(AgreedClockTest, AnswersThatWereHeldUpNeitherMoveARightClockNorBlurAGoodReading) {
  hear({own, 1}, 0s, 8s);
  hear({own, 2}, 0s, 8s);
  EXPECT_EQ(error_if_own_is_wrong_by(0s), 0s);
  EXPECT_FALSE(clock.warning({moment, truth}));
  for (const Duration round_trip : {2ms, 8000ms}) {
    hear({own, 1}, 0s, round_trip);
    hear({own, 2}, 0s, round_trip);
    EXPECT_EQ(error_if_own_is_wrong_by(-45s), 1ms);
  }
}

TEST_F(AgreedClockTest, TheReadingsOfLostPeersOnlyMakeTheTimeLater) {
  for (const std::uint32_t index : {1, 2}) {
    hear({own, index}, 0s);
    clock.note_disconnected({own, index});
  }
  EXPECT_EQ(error_if_own_is_wrong_by(-45s), 1ms);
  EXPECT_EQ(error_if_own_is_wrong_by(1h), 1h) << "as after an hour's suspension";
}

TEST_F(AgreedClockTest, AFastHubIsOutvotedByTheClocksThatItPassesOn) {
  for (const std::uint32_t index : {0, 1}) {
    hear({other, index}, 1h);
    clock.note({CenterId{3}, index}, truth + 1h - 1ms, moment - 2ms, moment, {-1h - 1ms, -1h + 1ms});
  }
  EXPECT_EQ(error_if_own_is_wrong_by(0s), 0s);
  EXPECT_FALSE(clock.warning({moment, truth}));
}

TEST_F(AgreedClockTest, ATimeHasSurelyComeOnlyByThisClockAndMostOfAll) {
  hear({own, 1}, 4h);
  hear({own, 2}, 4h);
  hear({other, 0}, 4h);
  EXPECT_LE(clock.surely_past({moment, truth + 4h}), truth) << "four of eight are no majority";
  hear_another_center();
  EXPECT_EQ(clock.surely_past({moment, truth + 4h}), truth - 1ms);
  EXPECT_EQ(clock.surely_past({moment, truth - 4h}), truth - 4h);
}

}  // namespace
}  // namespace tieline::node
