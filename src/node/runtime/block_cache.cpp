#include "node/runtime/block_cache.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdlib>
#include <mutex>
#include <utility>

namespace tieline::node {
namespace {

constexpr std::size_t least_bytes = 1 << 10;
/// Filling a larger block takes far longer than getting it.
constexpr std::size_t most_bytes = 512 << 10;
constexpr std::size_t most_waiting_bytes = 8 << 20;
/// Eight classes for each doubling, so that rounding wastes a sixteenth.
constexpr int class_bits = 3;

struct SizeClass {
  std::size_t index;
  std::size_t bytes;
};

constexpr SizeClass size_class_of(std::size_t bytes) {
  const std::size_t last = std::max(bytes, least_bytes) - 1;
  const std::size_t shift = std::bit_width(last) - 1 - class_bits;
  return {(shift << class_bits) + (last >> shift), ((last >> shift) + 1) << shift};
}

/// Each block holds the address of the next. Nobody waits for the lock: its holder may have lost its core, or be a
/// thread that a child of `fork` lacks.
struct alignas(64) Stack {
  std::mutex mutex;
  void* top = nullptr;
  std::size_t bytes = 0;
};

constinit std::array<Stack, size_class_of(most_bytes).index + 1> stacks;
constinit std::atomic<std::size_t> waiting_bytes = 0;

}  // namespace

void* take_cached(std::size_t bytes) noexcept {
  if (bytes > most_bytes) {
    return std::malloc(bytes);
  }
  const SizeClass size = size_class_of(bytes);
  Stack& stack = stacks[size.index];
  if (const std::unique_lock lock(stack.mutex, std::try_to_lock); lock && stack.top != nullptr) {
    stack.bytes -= size.bytes;
    waiting_bytes -= size.bytes;
    return std::exchange(stack.top, *static_cast<void**>(stack.top));
  }
  return std::malloc(size.bytes);
}

void free_cached(void* block, std::size_t bytes) noexcept {
  if (bytes <= most_bytes) {
    if (waiting_bytes > most_waiting_bytes) {
      empty_block_cache();
    }
    const SizeClass size = size_class_of(bytes);
    Stack& stack = stacks[size.index];
    if (const std::unique_lock lock(stack.mutex, std::try_to_lock); lock) {
      stack.bytes += size.bytes;
      waiting_bytes += size.bytes;
      *static_cast<void**>(block) = std::exchange(stack.top, block);
      return;
    }
  }
  std::free(block);
}

void empty_block_cache() noexcept {
  for (Stack& stack : stacks) {
    void* block = nullptr;
    if (const std::unique_lock lock(stack.mutex, std::try_to_lock); lock && stack.top != nullptr) {
      block = std::exchange(stack.top, nullptr);
      waiting_bytes -= std::exchange(stack.bytes, 0);
    }
    while (block != nullptr) {
      std::free(std::exchange(block, *static_cast<void**>(block)));
    }
  }
}

}  // namespace tieline::node
