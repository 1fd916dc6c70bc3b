#pragma once

// A heap on huge pages, with lists of free blocks by size and a bitmap of those lists (two-level segregated fit).
// The C library walks through its free blocks to find one, and its trims split huge pages, which then come back by
// a fault for each 4 kB. See journal/decisions/runtime/a-heap-on-huge-pages.md.

#include <algorithm>
#include <bit>
#include <cstddef>

#include "node/runtime/huge_pages.hpp"

namespace tieline::node {

struct SizeClass {
  std::size_t index;
  std::size_t bytes;
};

/// The least that holds `bytes`. There are eight for each doubling, so that rounding wastes a sixteenth.
constexpr SizeClass large_class_of(std::size_t bytes) {
  constexpr int class_bits = 3;
  constexpr std::size_t least_bytes = 1 << 10;
  const std::size_t last = std::max(bytes, least_bytes) - 1;
  const std::size_t shift = std::bit_width(last) - 1 - class_bits;
  return {(shift << class_bits) + (last >> shift), ((last >> shift) + 1) << shift};
}

/// As malloc.
void* take_large_block(std::size_t bytes) noexcept;
/// On any thread, with the size that was asked for.
void free_large_block(void* block, std::size_t bytes) noexcept;
/// Without the very largest blocks, which are the C library's.
PageCounts count_pages() noexcept;
/// The most bytes of pages that were in use at once since the last call.
std::size_t take_peak_of_pages() noexcept;
/// Faults in one more free page, for the long vectors. False if the system gives none.
bool add_free_page() noexcept;
/// Gives free pages back to the system, until only `kept_bytes` of all pages are resident.
void release_free_pages(std::size_t kept_bytes = 0) noexcept;
/// The same, of those that have been free ever since the last call.
void release_stale_pages(std::size_t kept_bytes) noexcept;

}  // namespace tieline::node
