// A replica has excused a sibling, and falls silent before it can withdraw that.

#include <gmock/gmock.h>

#include "round/federation.hpp"

namespace tieline::round::testing {
namespace {

constexpr CenterId home{1};
constexpr ReplicaId writer{home, 0};
constexpr ReplicaId holder{home, 1};
constexpr ReplicaId absentee{home, 2};

class SilentWriter : public ::testing::TestWithParam<int> {
 protected:
  SilentWriter() {
    federation_.publish(1);
    federation_.machine(absentee).crash();
    federation_.world().run_for(5s);
    EXPECT_TRUE(write("before"));
  }

  bool write(const std::string& key) {
    center::Note note;
    note.set_version(1);
    const auto saved = std::make_shared<std::optional<store::Saved>>();
    federation_.replica(writer)->store().write_note(key, note, [saved](store::Saved result) { *saved = result; });
    federation_.world().run_until([&] { return saved->has_value(); }, 20s);
    return *saved == store::Saved::yes;
  }

  void let_the_absentee_catch_up() {
    federation_.machine(absentee).start();
    ASSERT_TRUE(federation_.world().run_until(
        [&] { return federation_.serves(absentee) && !federation_.replica(holder)->ledger().is_excused(absentee); },
        30s));
  }

  Federation federation_{static_cast<std::uint64_t>(GetParam()), {.centers = 3, .buses = 100, .outages = 12}};
};

TEST_P(SilentWriter, KeepsNoSurvivorFromStartingOnceTheAbsenteeHasCaughtUp) {
  federation_.machine(writer).crash();
  let_the_absentee_catch_up();
  federation_.machine(holder).restart();
  ASSERT_TRUE(federation_.world().run_until([&] { return federation_.serves(holder); }, 30s));
  EXPECT_EQ(federation_.replica(absentee)->store().note("before").version(), 1);
  federation_.publish(2);
}

TEST_P(SilentWriter, NeedsANewExcuseIfItWasOnlyPaused) {
  federation_.machine(writer).pause();
  let_the_absentee_catch_up();
  federation_.machine(absentee).pause();
  federation_.machine(writer).resume();
  ASSERT_TRUE(write("after"));
  const peer::Absence& declared = federation_.replica(writer)->ledger().declared(writer);
  EXPECT_FALSE(declared.is_relieved());
  EXPECT_THAT(declared.excused(), ::testing::Contains(absentee.index));

  federation_.machine(writer).crash();
  federation_.lose_disk(holder);
  federation_.world().partition(std::array{writer}, std::array{absentee});
  federation_.machine(absentee).resume();
  federation_.machine(holder).start();
  federation_.world().run_for(30s);
  EXPECT_FALSE(federation_.replica(holder)->store().serves());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SilentWriter, ::testing::Range(0, 8));

}  // namespace
}  // namespace tieline::round::testing
