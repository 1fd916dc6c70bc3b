// One spoilt field in one message of a solve: the solver refuses it or gets by, and never stops the process.

#include <gtest/gtest.h>

#include "base/malformed.hpp"
#include "malformed/mutation.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::malformed {
namespace {

using namespace solver::testing;

constexpr int strikes_per_network = 25;

/// Plain networks and those with islands take turns, and every fourth is too large for lockstep.
RandomStudy study_of(int seed) {
  RandomStudy study = random_study(seed + (seed % 2 == 0 ? 0 : first_seed_with_features));
  if (seed % 8 < 2) {
    enlarge(study.grid, 0);
  }
  std::erase_if(study.outages, [place = 0](const auto&) mutable { return place++ % 7 != 0; });
  study.conditions.threads = 1;
  return study;
}

TEST(MalformedMessage, NeverStopsTheSolver) {
  const auto [first, count] = seeds(16);
  int refused = 0;
  for (int seed = first; seed < first + count; ++seed) {
    RandomStudy study = study_of(seed);
    Mutator mutator(seed);
    Tamper tamper = [&](auto& message) { mutator.study(message); };
    study.conditions.tamper = &tamper;
    const auto solve = [&] { std::ignore = Federation(study.grid, study.outages, study.conditions).solve(); };
    ASSERT_EQ(flaw_in(solve), std::nullopt) << "seed " << seed;
    tamper = [&](auto& message) { mutator.strike(message); };
    for (int strike = 0; strike < strikes_per_network; ++strike) {
      mutator.aim();
      refused += flaw_in(solve) ? 1 : 0;
    }
  }
  EXPECT_GT(refused, count);
}

}  // namespace
}  // namespace tieline::malformed
