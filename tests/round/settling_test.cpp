// What an area's devices have done is known at first to one replica alone.

#include <gmock/gmock.h>

#include "round/phases.hpp"

namespace tieline::round::testing {
namespace {

using simulation::Machine;
using Settled = std::map<std::uint64_t, std::pair<peer::Reason, std::uint32_t>>;

/// `fault` strikes the first replica that is asked about a round in which its area has moved a device.
Settled settle(std::uint64_t seed, void (Machine::*fault)()) {
  Federation federation(seed, {.buses = 300, .outages = 400, .ties_per_center = 6, .settles = true});
  spread_out(federation);
  std::optional<ReplicaId> struck;
  federation.on_first(
      [](ReplicaId, ReplicaId, const peer::RoundMessage& message) {
        return !message.request().question().settling().rounds().empty();
      },
      [&](ReplicaId, ReplicaId to, const auto&) {
        struck = to;
        fault != nullptr ? (federation.machine(to).*fault)() : void();
      });
  federation.publish(1);
  Settled settled;
  const ReplicaId reader{struck.value().center, (struck.value().index + 1) % 3};
  const peer::Assessment assessment = federation.assessment_at(reader, federation.outcome(1).published());
  for (const peer::OutageResult& outage : assessment.outages()) {
    if (outage.has_settled()) {
      settled[outage.key()] = {outage.settled().no_solution(), outage.settled().rounds()};
    }
  }
  return settled;
}

TEST(Settling, AReplicaThatFailsBetweenRoundsChangesNoResult) {
  const Settled expected = settle(1, nullptr);
  EXPECT_GT(expected.size(), 10);
  for (const std::uint64_t seed : {1, 2}) {
    for (const auto fault : {&Machine::crash, &Machine::pause, &Machine::restart}) {
      EXPECT_EQ(settle(seed, fault), expected);
    }
  }
}

}  // namespace
}  // namespace tieline::round::testing
