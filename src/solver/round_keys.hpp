#pragma once

#include <cstdint>

namespace tieline::solver {

/// The bits of its key that a round of settling takes from its outage's. By them an area in a study tells what stage a
/// round has led to.
inline constexpr std::uint64_t inherited_key_bits = (1U << 20) - 1;

}  // namespace tieline::solver
