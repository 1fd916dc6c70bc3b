#include "node/runtime/small_blocks.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <random>
#include <span>
#include <thread>
#include <vector>

#include "node/runtime/block_cache.hpp"
#include "node/runtime/heap.hpp"
#include "node/runtime/large_blocks.hpp"

namespace tieline::node {
namespace {

using Blocks = std::vector<std::span<std::uint8_t>>;

std::uint8_t mark_of(std::span<std::uint8_t> block) {
  return static_cast<std::uint8_t>(reinterpret_cast<std::uintptr_t>(block.data()) / 16);
}

/// Frees half of the blocks, and takes as many as it is told.
void churn(Blocks& blocks, int more, std::mt19937& random) {
  std::ranges::shuffle(blocks, random);
  for (const std::size_t left = more > 0 ? blocks.size() / 2 : 0; blocks.size() > left; blocks.pop_back()) {
    ASSERT_EQ(std::ranges::count(blocks.back(), mark_of(blocks.back())), blocks.back().size());
    free_block(blocks.back().data());
  }
  for (int count = 0; count < more; ++count) {
    const std::size_t bytes = random() % (count % 100 == 0 ? 1100 << random() % 11 : 1100);
    blocks.emplace_back(static_cast<std::uint8_t*>(take_block(bytes)), bytes);
    ASSERT_EQ(reinterpret_cast<std::uintptr_t>(blocks.back().data()) % 16, 0);
    std::ranges::fill(blocks.back(), mark_of(blocks.back()));
  }
}

TEST(SmallBlocks, NeverOverlapAndAllGoBackThoughOtherThreadsFreeThem) {
  const std::size_t before = count_pages().blocks;
  std::vector<Blocks> sets(4);
  for (int round = 10; round >= 0; --round) {
    std::vector<std::jthread> threads;
    threads.reserve(sets.size());
    for (Blocks& blocks : sets) {
      threads.emplace_back([&blocks, round, seed = round * sets.size() + threads.size()] {
        std::mt19937 random(seed);
        churn(blocks, round > 0 ? 10'000 : 0, random);
      });
    }
  }
  sets.clear();
  EXPECT_LT(count_pages().blocks, before + (12 << 20));
  empty_block_cache();
  EXPECT_LT(count_pages().blocks, before + (100 << 10));
}

TEST(LargeBlocks, JoinAgainSoThatWholeHugePagesGoBackAndThoseInUseStay) {
  std::mt19937 random(1);
  Blocks blocks;
  for (int count = 0; count < 2000; ++count) {
    const std::size_t bytes = count == 0 ? 40 << 20 : 1 + random() % 100'000;
    blocks.emplace_back(static_cast<std::uint8_t*>(take_large_block(bytes)), bytes);
    std::ranges::fill(blocks.back(), mark_of(blocks.back()));
  }
  const std::size_t before = resident_bytes();
  std::ranges::shuffle(blocks, random);
  for (; !blocks.empty(); blocks.pop_back()) {
    if (blocks.size() % 100 == 5) {
      release_free_pages();
    }
    ASSERT_EQ(std::ranges::count(blocks.back(), mark_of(blocks.back())), blocks.back().size());
    free_large_block(blocks.back().data(), blocks.back().size());
  }
  EXPECT_LT(resident_bytes() + (70 << 20), before);
}

TEST(SmallBlocks, RefuseASizeThatWouldWrapAround) {
  EXPECT_EQ(take_block(SIZE_MAX - 3), nullptr);
}

}  // namespace
}  // namespace tieline::node
