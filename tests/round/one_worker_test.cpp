// Centers whose replicas share a machine leave the work to one of them. Times are simulated, so they do not vary.

#include <gmock/gmock.h>

#include "round/phases.hpp"

namespace tieline::round::testing {
namespace {

using simulation::Machine;
using ::testing::ElementsAre;

const Federation::Shape on_one_machine{.buses = 480, .outages = 700, .is_on_one_machine = true};

/// The indices of the replicas that put or answer questions in this snapshot.
std::set<std::uint32_t> workers_in(Federation& federation, int snapshot) {
  std::set<std::uint32_t> workers;
  federation.peers().drop_if([&](ReplicaId from, ReplicaId, const wire::PeerEnvelope& envelope) {
    const peer::RoundMessage& message = envelope.round();
    if (message.response().has_answer() || message.request().question().has_batch()) {
      workers.insert(from.index);
    }
    return false;
  });
  federation.publish(snapshot);
  federation.peers().drop_if({});
  return workers;
}

void in_every_center(Federation& federation, std::uint32_t index, void (Machine::*action)()) {
  for (const Center& center : federation.membership().centers) {
    (federation.machine({center.id, index}).*action)();
  }
}

TEST(OneWorker, IsTheFirstReplicaThatRuns) {
  Federation federation(1, on_one_machine);
  federation.world().run_for(3s);  // One that has just started settles at once.
  EXPECT_THAT(workers_in(federation, 1), ElementsAre(0));
  EXPECT_EQ(federation.counted("reduced"), 3);
  EXPECT_LT(federation.counted("settled"), 6);

  in_every_center(federation, 0, &Machine::crash);
  EXPECT_THAT(workers_in(federation, 2), ElementsAre(1));

  in_every_center(federation, 0, &Machine::start);
  ASSERT_TRUE(federation.await_ready(60s));
  federation.publish(3);
  federation.world().run_for(5s);
  EXPECT_THAT(workers_in(federation, 4), ElementsAre(0));
}

TEST(OneWorker, IsNotChosenAcrossAWideArea) {
  Federation federation(1, on_one_machine);
  spread_out(federation);
  EXPECT_THAT(workers_in(federation, 1), ElementsAre(0, 1, 2));
}

TEST(OneWorker, DividesTheBatchesOfALongList) {
  Federation federation(1, {.centers = 2, .buses = 1600, .outages = 2600, .is_on_one_machine = true});
  EXPECT_THAT(workers_in(federation, 1), ElementsAre(0, 1, 2));
}

class OneWorkerInEveryPhase : public ::testing::TestWithParam<Phase> {};

INSTANTIATE_TEST_SUITE_P(Round, OneWorkerInEveryPhase, ::testing::ValuesIn(all_phases),
                         ::testing::PrintToStringParamName());

TEST_P(OneWorkerInEveryPhase, MayFailInEveryCenter) {
  for (const auto fault : {&Machine::crash, &Machine::pause, &Machine::restart}) {
    Federation federation(1, on_one_machine);
    federation.publish(1);
    const Duration usual = federation.publish(2);
    bool struck = false;
    federation.on_first(GetParam().match(), [&](ReplicaId, ReplicaId, const auto&) {
      struck = true;
      in_every_center(federation, 0, fault);
    });
    EXPECT_LT(ms(federation.publish(3) - usual), 1000);
    EXPECT_TRUE(struck);
  }
}

}  // namespace
}  // namespace tieline::round::testing
