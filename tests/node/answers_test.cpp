#include "node/service/answers.hpp"

#include <gtest/gtest.h>

#include "node/runtime/threaded_runtime.hpp"

namespace tieline::node {
namespace {

using Cache = AnswerCache<int, int>;
using Loaded = Answered<Cache::Shared>;

TEST(AnswerCache, SharesOneLoadAmongItsCallers) {
  ThreadedRuntime runtime(1);
  Cache cache(runtime, 1);
  std::vector<Loaded> loads;
  int sum = 0;
  const auto ask = [&] {
    cache.get(
        1, [&](Loaded loaded) { loads.push_back(std::move(loaded)); },
        [&](const Answer<Cache::Shared>& answer) { sum += *std::get<Cache::Shared>(answer); });
  };
  ask();
  ask();
  ASSERT_EQ(loads.size(), 1);
  EXPECT_TRUE(cache.has(1));
  loads.front()(std::make_shared<const int>(7));
  ask();
  EXPECT_EQ(loads.size(), 1);
  EXPECT_EQ(sum, 21);
}

TEST(AnswerCache, LetsGoOfTheCallersOfALoadThatIsDropped) {
  ThreadedRuntime runtime(1);
  const auto cache = std::make_shared<Cache>(runtime, 1);
  Loaded pending;
  cache->get(1, [&](Loaded loaded) { pending = std::move(loaded); }, [cache](const auto& /*answer*/) {});
  EXPECT_EQ(cache.use_count(), 2);
  pending = nullptr;
  EXPECT_EQ(cache.use_count(), 1);
  EXPECT_FALSE(cache->has(1));
}

}  // namespace
}  // namespace tieline::node
