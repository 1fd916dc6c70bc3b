#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "round/solve_host.hpp"
#include "solver/cancellation.hpp"

namespace tieline::round {

/// Hurries one snapshot's drivers at this replica, so that time is left to seal and decide what they have.
class CancellationTimer {
 public:
  explicit CancellationTimer(SolveHost& host) : host_(host) {}

  [[nodiscard]] solver::SharedCancellation cancellation() const { return cancellation_; }
  /// The time that the work has counts from the first call. A snapshot that waits for this one may have
  /// `next_deadline`.
  void tick(Instant deadline, std::optional<Instant> next_deadline);

 private:
  SolveHost& host_;
  std::optional<Instant> began_at_;
  std::shared_ptr<std::atomic<solver::CancellationLevel>> cancellation_ =
      std::make_shared<std::atomic<solver::CancellationLevel>>();
};

}  // namespace tieline::round
