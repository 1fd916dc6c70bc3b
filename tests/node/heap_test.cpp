#include "node/runtime/heap.hpp"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace tieline::node {
namespace {

constexpr std::size_t mb = 1 << 20;

TEST(Heap, IsTrimmedAfterEachTurnAsCombinerAndNotBetween) {
  HeapWatch watch;
  for (int snapshot = 1; snapshot <= 1000; ++snapshot) {
    const bool combines = snapshot % 72 == 0;
    EXPECT_EQ(watch.is_swollen((combines ? 130 : 55 + snapshot % 5) * mb), combines) << snapshot;
  }
}

TEST(Heap, KeepsWhatEverySnapshotHasComeToNeed) {
  HeapWatch watch;
  int trims = 0;
  for (int snapshot = 1; snapshot <= 100; ++snapshot) {
    trims += watch.is_swollen((snapshot < 10 ? 50 : 100) * mb) ? 1 : 0;
  }
  EXPECT_GT(trims, 0);
  EXPECT_LE(trims, 6);
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(_GLIBCXX_TSAN)  // They bring their own allocator.
TEST(Heap, GivesBackWhatIsFreeBetweenBlocksInUse) {
  std::vector<std::string> blocks(1000, std::string(100'000, 'x'));
  for (std::size_t block = 0; block < blocks.size(); ++block) {
    if (block % 100 != 99) {
      std::string().swap(blocks[block]);
    }
  }
  const std::size_t before = resident_bytes();
  trim_heap_if_much_is_free(200 * mb);
  EXPECT_GT(resident_bytes() + 20 * mb, before);
  trim_heap_if_much_is_free(32 * mb);
  EXPECT_LT(resident_bytes() + 80 * mb, before);
}
#endif

}  // namespace
}  // namespace tieline::node
