#pragma once

// Columns of numbers for storage. Digests rest on the bytes, so these depend on the values alone, which no compression
// library promises. See journal/decisions/results/what-is-kept-for-good.md.

#include <cstdint>
#include <span>
#include <vector>

#include "proto/grid.pb.h"

namespace tieline::grid {

/// An integer takes about as many bits as it has.
center::PackedIntegers pack_integers(std::span<const std::int64_t> values);

/// Short for values that were written with few decimals.
center::PackedReals pack_exactly(std::span<const double> values);
/// Cuts each value toward zero, to at most 53 significant bits.
center::PackedReals pack_leading_bits(std::span<const double> values, int significant_bits);

/// They throw std::runtime_error for a malformed column.
std::vector<std::int64_t> unpack(const center::PackedIntegers& packed);
std::vector<double> unpack(const center::PackedReals& packed);

}  // namespace tieline::grid
