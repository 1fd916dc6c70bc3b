#pragma once

// For what a snapshot leaves to later ones. Among the blocks of `operator new`, which all go when it ends, each would
// keep a huge page from going back to the system. See journal/decisions/runtime/a-bound-on-free-pages.md.

#include <cstddef>
#include <cstdlib>
#include <new>
#include <vector>

namespace tieline {

/// It takes from the C library's heap.
template <typename Value>
struct LastingAllocator {
  using value_type = Value;  // NOLINT(readability-identifier-naming): the standard's name.

  Value* allocate(std::size_t count) {
    void* const block = std::malloc(count * sizeof(Value));
    return block != nullptr ? static_cast<Value*>(block) : throw std::bad_alloc();
  }

  void deallocate(Value* values, std::size_t /*count*/) { std::free(values); }

  bool operator==(const LastingAllocator&) const = default;
};

template <typename Value>
using LastingVector = std::vector<Value, LastingAllocator<Value>>;

}  // namespace tieline
