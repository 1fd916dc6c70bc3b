// The program takes its memory from node/small_blocks. The forms for arrays and without exceptions call these.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <new>

#include "node/runtime/small_blocks.hpp"

void* operator new(std::size_t bytes) {
  void* const block = tieline::node::take_block(bytes);
  return block != nullptr ? block : throw std::bad_alloc();
}

void operator delete(void* block) noexcept {
  tieline::node::free_block(block);
}

void operator delete(void* block, std::size_t /*bytes*/) noexcept {
  tieline::node::free_block(block);
}

// It lies inside a larger block, after that one's address.
void* operator new(std::size_t bytes, std::align_val_t alignment) {
  const auto step = static_cast<std::size_t>(alignment);
  std::size_t room = bytes < PTRDIFF_MAX ? bytes + step : throw std::bad_alloc();
  void* const outer = operator new(room + sizeof outer);
  void* inner = static_cast<std::byte*>(outer) + sizeof outer;
  static_cast<void**>(std::align(step, bytes, inner, room))[-1] = outer;
  return inner;
}

void operator delete(void* block, std::align_val_t /*alignment*/) noexcept {
  if (block != nullptr) {
    tieline::node::free_block(static_cast<void**>(block)[-1]);
  }
}

void operator delete(void* block, std::size_t /*bytes*/, std::align_val_t alignment) noexcept {
  operator delete(block, alignment);
}
