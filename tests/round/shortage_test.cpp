// Scenes with a shortage of CPU. Each tries several seeds, since any change to the messages gives a seed another run.

#include "round/federation.hpp"

namespace tieline::round::testing {
namespace {

void until_a_seed_fails(const Federation::Shape& shape, const std::function<void(Federation&)>& scene) {
  for (std::uint64_t seed = 1; seed <= 10 && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Federation federation(seed, shape);
    federation.publish(1);
    scene(federation);
  }
}

Federation::Shape behind_hubs(std::chrono::milliseconds deadline) {
  return {.centers = 22, .buses = 220, .outages = 22, .ties_per_center = 2, .deadline = deadline, .hubs = 3};
}

/// With snapshot 2 the replicas get used to it.
void leave_half_a_core(Federation& federation) {
  federation.world().conditions().cores = 0.5;
  federation.publish(2);
  federation.world().run_for(5s);
}

TEST(Restarts, CostFewMessages) {
  until_a_seed_fails(behind_hubs(30s), [](Federation& federation) {
    simulation::World& world = federation.world();
    const auto cost_of = [&](int snapshot) {
      const std::uint64_t before = federation.counted("message relayed");
      const Duration took = federation.publish(snapshot);
      return std::pair(took, federation.counted("message relayed") - before);
    };
    leave_half_a_core(federation);
    const auto [usual, messages] = cost_of(3);
    world.run_for(5s);
    for (const Center& center : federation.membership().centers) {
      simulation::Machine& machine = federation.machine({center.id, 0});
      world.after(usual / 4, [&machine] { machine.crash(); });
      world.after(world.random().between(usual / 3, usual * 2 / 3), [&machine] { machine.start(); });
    }
    EXPECT_LT(cost_of(4).second, 3 * messages) << "restarts flood the hubs";
  });
}

void expect_no_blame_with(double cores) {
  until_a_seed_fails({.centers = 4, .buses = 100, .outages = 12, .hubs = 1}, [cores](Federation& federation) {
    federation.world().conditions().cores = cores;
    for (const Center& center : federation.membership().centers) {
      federation.machine({center.id, 0}).pause();
    }
    for (int snapshot = 2; snapshot <= 5; ++snapshot) {
      federation.submit_everywhere(snapshot);
      ASSERT_NE(federation.outcome(snapshot).incomplete().reason(), peer::REASON_UNREACHABLE)
          << "a running center is blamed";
      federation.world().run_for(10s);
    }
  });
}

TEST(Starvation, DuelsInTheLedgerGetNoRunningCenterBlamed) {
  expect_no_blame_with(0.01);
}

TEST(Starvation, AHubThatIsFarBehindGetsNoRunningCenterBlamed) {
  expect_no_blame_with(0.005);
  expect_no_blame_with(0.002);
}

}  // namespace
}  // namespace tieline::round::testing
