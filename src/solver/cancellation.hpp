#pragma once

// The solver has no clock. Its caller says when the deadline is so near that going on would cost the whole snapshot.

#include <atomic>
#include <cstdint>
#include <memory>

namespace tieline::solver {

/// Each also ends what those before it end.
enum class CancellationLevel : std::uint8_t {
  none,
  ends_last_resorts,  ///< Of a base case whose load is many times what the network carries.
  ends_searches,      ///< All that follows a hard outage's first questions. Such an outage is undetermined.
  ends_hard_outages
};

/// It only rises. Where it is null, there is no deadline.
using SharedCancellation = std::shared_ptr<const std::atomic<CancellationLevel>>;

inline bool has_reached(const SharedCancellation& cancellation, CancellationLevel level) {
  return cancellation && *cancellation >= level;
}

}  // namespace tieline::solver
