#pragma once

// The solver takes and frees vectors of a few sizes again and again. The C library merges each with its cold
// neighbours, sorts it into a list and splits it again, all under one lock. Here sizes are rounded up to classes, and
// the last few MB that were freed wait in a stack for each class. See
// journal/decisions/runtime/what-the-cluster-adds.md.

#include <cstddef>

namespace tieline::node {

/// As malloc.
void* take_cached(std::size_t bytes) noexcept;
/// On any thread, with the size that was asked for.
void free_cached(void* block, std::size_t bytes) noexcept;
/// Gives all that waits to the C library.
void empty_block_cache() noexcept;

}  // namespace tieline::node
