#pragma once

// A snapshot takes and frees millions of small blocks, many of them on another thread than took them. The C library
// merges and splits them under one lock, among cold neighbours. Here blocks of one size share a slab, which comes from
// block_cache.hpp and goes back once it is empty. See journal/decisions/runtime/what-a-node-adds-to-the-solver.md.

#include <cstddef>

namespace tieline::node {

/// Of any size, aligned to 16 bytes. Null if there is no memory.
void* take_block(std::size_t bytes) noexcept;
/// On any thread. `block` may be null.
void free_block(void* block) noexcept;

}  // namespace tieline::node
