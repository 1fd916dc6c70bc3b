#pragma once

// The solver takes and frees vectors of a few sizes again and again. The heap would merge each with its cold neighbours
// and split it again, under one lock. So the last few MB that were freed wait in a stack for each class of sizes. See
// journal/decisions/runtime/what-the-cluster-adds.md.

#include <cstddef>

namespace tieline::node {

/// As malloc.
void* take_cached(std::size_t bytes) noexcept;
/// On any thread, with the size that was asked for.
void free_cached(void* block, std::size_t bytes) noexcept;
/// Gives all that waits to large_blocks.hpp.
void empty_block_cache() noexcept;

}  // namespace tieline::node
