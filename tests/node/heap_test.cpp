#include "node/runtime/heap.hpp"

#include <gtest/gtest.h>

#include <cstring>
#include <memory>
#include <string>
#include <vector>

#include "node/runtime/large_blocks.hpp"

namespace tieline::node {
namespace {

constexpr std::size_t mb = 1 << 20;
constexpr std::size_t plenty = 100'000 * mb;
constexpr PageCounts at_rest{.blocks = 20 * mb, .used = 40 * mb};

TEST(HeapBound, KeepsWhatTheLastSnapshotNeededAndForgetsATurnAsCombiner) {
  HeapBound bound(1, plenty);
  bound.note_snapshot(400 * mb, at_rest);
  EXPECT_GE(bound.kept_bytes(at_rest), 400 * mb);
  bound.note_snapshot(60 * mb, at_rest);
  EXPECT_GE(bound.kept_bytes(at_rest), 60 * mb);
  EXPECT_LT(bound.kept_bytes(at_rest), 80 * mb);
}

TEST(HeapBound, DoesNotGrowWithTheMemoryOfTheMachine) {
  for (const auto& [replicas, most_free] : {std::pair(1U, 2048 * mb), {4U, 512 * mb}, {42U, 128 * mb}}) {
    HeapBound bound(replicas, plenty);
    EXPECT_EQ(bound.kept_bytes(at_rest), at_rest.blocks + most_free);
    bound.note_snapshot(5000 * mb, at_rest);
    EXPECT_EQ(bound.kept_bytes(at_rest), at_rest.blocks + most_free);
  }
}

TEST(HeapBound, ShrinksWithTheMemoryThatIsLeft) {
  HeapBound bound(2, plenty);
  bound.note_snapshot(1000 * mb, at_rest);
  bound.note_available(400 * mb);
  EXPECT_EQ(bound.kept_bytes(at_rest), at_rest.blocks + 50 * mb);
}

TEST(HeapBound, ExpectsAFirstSnapshotByTheModelAndWithinTheBound) {
  HeapBound bound(1, plenty);
  EXPECT_LT(bound.first_need_bytes(100, 100, at_rest), 2 * mb);
  EXPECT_LT(bound.first_need_bytes(20'000, 0, at_rest), 200 * mb);
  EXPECT_GT(bound.first_need_bytes(20'000, 10'000, at_rest), 1000 * mb);
  EXPECT_EQ(bound.first_need_bytes(1'000'000, 10'000, at_rest), bound.kept_bytes(at_rest));
  bound.note_snapshot(60 * mb, at_rest);
  EXPECT_EQ(bound.first_need_bytes(20'000, 10'000, at_rest), 0);
}

/// Blocks of 3 MB, written to.
class Taken {
 public:
  static constexpr std::size_t block_bytes = 3 * mb;

  explicit Taken(std::size_t bytes) {
    while (blocks.size() * block_bytes < bytes) {
      std::memset(blocks.emplace_back(take_large_block(block_bytes), give_back).get(), 1, block_bytes);
    }
  }

  static void give_back(void* block) { free_large_block(block, block_bytes); }

  std::vector<std::unique_ptr<void, decltype(&give_back)>> blocks;
};

void take_and_free(std::size_t bytes) {
  const Taken taken(bytes);
}

TEST(HugePages, GoBackDownToTheBoundAndTheRestServeTheNextSnapshot) {
  release_free_pages();
  const std::size_t at_first = count_pages().used;
  Taken first(400 * mb);
  first.blocks[100].swap(first.blocks[0]);
  first.blocks.erase(first.blocks.begin() + 1, first.blocks.end());
  EXPECT_GE(take_peak_of_pages(), at_first + 398 * mb);
  EXPECT_LE(take_peak_of_pages(), at_first + 14 * mb);

  const std::size_t before = resident_bytes();
  const std::size_t kept = at_first + 100 * mb;
  release_free_pages(kept);
  EXPECT_EQ(count_pages().resident(), kept);
  EXPECT_LT(resident_bytes() + 280 * mb, before);

  const Taken second(70 * mb);
  EXPECT_EQ(count_pages().resident(), kept);
}

TEST(HugePages, ThatAreFaultedInBeforehandServeTheFirstSnapshot) {
  release_free_pages();
  const std::size_t before = resident_bytes();
  while (count_pages().free < 300 * mb) {
    ASSERT_TRUE(add_free_page());
  }
  EXPECT_GT(resident_bytes(), before + 290 * mb);
  const std::size_t prepared = count_pages().resident();
  const Taken first(270 * mb);
  EXPECT_EQ(count_pages().resident(), prepared);
}

TEST(HugePages, StayWhileTheyAreTakenAgainAndAgain) {
  release_free_pages();
  take_and_free(200 * mb);
  for (int sweep = 0; sweep < 3; ++sweep) {
    take_and_free(60 * mb);
    release_stale_pages(0);
  }
  EXPECT_GE(count_pages().free, 54 * mb);
  EXPECT_LE(count_pages().free, 70 * mb);
  release_stale_pages(0);
  EXPECT_EQ(count_pages().free, 0);
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(_GLIBCXX_TSAN)  // They bring their own allocator.
TEST(CHeap, GivesBackWhatIsFreeBetweenBlocksInUse) {
  std::vector<std::string> blocks(1000, std::string(100'000, 'x'));
  for (std::size_t block = 0; block < blocks.size(); ++block) {
    if (block % 100 != 99) {
      std::string().swap(blocks[block]);
    }
  }
  const std::size_t before = resident_bytes();
  trim_c_heap(200 * mb);
  EXPECT_GT(resident_bytes() + 20 * mb, before);
  trim_c_heap(32 * mb);
  EXPECT_LT(resident_bytes() + 80 * mb, before);
}
#endif

}  // namespace
}  // namespace tieline::node
