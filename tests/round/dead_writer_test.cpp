// A replica has excused a sibling, and dies before it can withdraw that.

#include "round/federation.hpp"
#include "simulation/open_bug.hpp"

namespace tieline::round::testing {
namespace {

constexpr CenterId home{1};
constexpr ReplicaId writer{home, 0};
constexpr ReplicaId holder{home, 1};
constexpr ReplicaId absentee{home, 2};

bool does_the_holder_start_again(bool is_absentee_back_in_time) {
  Federation federation(0, {.centers = 3, .buses = 100, .outages = 12});
  simulation::World& world = federation.world();
  federation.publish(1);
  federation.machine(absentee).crash();
  world.run_for(5s);
  center::Note note;
  note.set_version(1);
  federation.replica(writer)->store().write_note("before", note,
                                                 [](store::Saved saved) { EXPECT_EQ(saved, store::Saved::yes); });
  world.run_for(5s);
  if (!is_absentee_back_in_time) {
    federation.machine(writer).crash();
  }
  federation.machine(absentee).start();
  world.run_for(30s);
  EXPECT_TRUE(federation.serves(absentee));
  if (is_absentee_back_in_time) {
    federation.machine(writer).crash();
  }
  federation.machine(holder).restart();
  return world.run_until([&] { return federation.serves(holder); }, 30s);
}

TEST(DeadWriter, KeepsNoSurvivorFromStartingOnceTheAbsenteeHasCaughtUp) {
  ASSERT_TRUE(does_the_holder_start_again(true));
  simulation::open_bug("dead-replicas-excuse-never-ends", does_the_holder_start_again(false));
}

}  // namespace
}  // namespace tieline::round::testing
