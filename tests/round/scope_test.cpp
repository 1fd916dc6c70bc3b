#include "base/scope.hpp"

#include <gtest/gtest.h>

#include <latch>

#include "base/spare_threads.hpp"
#include "node/runtime/threaded_runtime.hpp"

namespace tieline::round {
namespace {

TEST(Scope, ItsEndStopsAComputationThatHasBegunAndFreesTheThread) {
  constexpr int rounds = 1000;
  for (const bool shared : {false, true}) {
    node::ThreadedRuntime runtime(3, [] { return node::CoreUse{.cores = 8}; });
    auto scope = std::make_unique<Scope>(runtime);
    std::atomic<int> finished = 0;
    // It is freed when the computation ends, in whichever way.
    std::shared_ptr<void> end(nullptr, [&](void*) { runtime.stop(); });
    std::latch queued(1);
    scope->compute(
        Urgency::critical,
        [&, end = std::move(end)] {
          queued.wait();
          for (; finished < rounds; ++finished) {
            for_each_index(
                8,
                [&](int index) {
                  if (finished == 3 && index == 4) {
                    scope.reset();
                  }
                },
                shared);
          }
          return 0;
        },
        [](int) { ADD_FAILURE() << "it has no result"; }, [](const std::string& flaw) { ADD_FAILURE() << flaw; });
    queued.count_down();
    runtime.run();
    EXPECT_EQ(finished, 3);
  }
}

TEST(Scope, AFlawThatAnyThreadOfAComputationFindsIsReported) {
  node::ThreadedRuntime runtime(3, [] { return node::CoreUse{.cores = 8}; });
  const Scope scope(runtime);
  std::string reported;
  scope.compute(
      Urgency::critical,
      [] {
        for_each_index(1000, [](int index) { require(index % 2 == 0, "it is even"); });
        return 0;
      },
      [&](int) { runtime.stop(); },
      [&](const std::string& flaw) {
        reported = flaw;
        runtime.stop();
      });
  runtime.run();
  EXPECT_EQ(reported, "it does not hold that it is even");
}

}  // namespace
}  // namespace tieline::round
