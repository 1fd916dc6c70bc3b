#include "node/runtime/block_cache.hpp"

#include <array>
#include <atomic>
#include <mutex>
#include <utility>

#include "node/runtime/large_blocks.hpp"

namespace tieline::node {
namespace {

/// Filling a larger block takes far longer than getting it.
constexpr std::size_t most_bytes = 512 << 10;
constexpr std::size_t most_waiting_bytes = 8 << 20;

/// Each block holds the address of the next. Nobody waits for the lock: its holder may have lost its core, or be a
/// thread that a child of `fork` lacks.
struct alignas(64) Stack {
  std::mutex mutex;
  void* top = nullptr;
  std::size_t bytes = 0;
};

constinit std::array<Stack, large_class_of(most_bytes).index + 1> stacks;
constinit std::atomic<std::size_t> waiting_bytes = 0;

}  // namespace

void* take_cached(std::size_t bytes) noexcept {
  if (bytes > most_bytes) {
    return take_large_block(bytes);
  }
  const SizeClass size = large_class_of(bytes);
  Stack& stack = stacks[size.index];
  if (const std::unique_lock lock(stack.mutex, std::try_to_lock); lock && stack.top != nullptr) {
    stack.bytes -= size.bytes;
    waiting_bytes -= size.bytes;
    return std::exchange(stack.top, *static_cast<void**>(stack.top));
  }
  return take_large_block(size.bytes);
}

void free_cached(void* block, std::size_t bytes) noexcept {
  if (bytes <= most_bytes) {
    if (waiting_bytes > most_waiting_bytes) {
      empty_block_cache();
    }
    const SizeClass size = large_class_of(bytes);
    Stack& stack = stacks[size.index];
    if (const std::unique_lock lock(stack.mutex, std::try_to_lock); lock) {
      stack.bytes += size.bytes;
      waiting_bytes += size.bytes;
      *static_cast<void**>(block) = std::exchange(stack.top, block);
      return;
    }
  }
  free_large_block(block, bytes);
}

void empty_block_cache() noexcept {
  for (Stack& stack : stacks) {
    void* block = nullptr;
    if (const std::unique_lock lock(stack.mutex, std::try_to_lock); lock && stack.top != nullptr) {
      block = std::exchange(stack.top, nullptr);
      waiting_bytes -= std::exchange(stack.bytes, 0);
    }
    while (block != nullptr) {
      free_large_block(std::exchange(block, *static_cast<void**>(block)), most_bytes);
    }
  }
}

}  // namespace tieline::node
