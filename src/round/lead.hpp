#pragma once

#include <vector>

#include "round/batches.hpp"
#include "round/manifest_server.hpp"

namespace tieline::round {

/// Spreads this center's batches over its replicas, and joins their results into the center's manifest. A replica
/// becomes a lead by being asked for that manifest.
class Lead {
 public:
  Lead(const Solve& solve, Batches& batches) : solve_(solve), batches_(batches) {}

  void serve(const Duty& duty);
  /// Gives out what there is room for, also the batches that a failed worker had finished but not yet shared whole.
  void dispatch();

 private:
  void start(std::shared_ptr<const solver::AreaSolver> solver);
  /// The replica that works in that one's place.
  [[nodiscard]] ReplicaId worker_for(std::uint32_t index) const;
  [[nodiscard]] bool has_room(std::uint32_t index) const;
  void follow_idle_cores();
  void give(std::uint32_t replica, std::uint32_t batch);
  void free_place(std::uint32_t batch);

  const Solve& solve_;
  Batches& batches_;
  std::shared_ptr<const solver::AreaSolver> solver_;
  std::vector<std::uint32_t> order_;  ///< Of the batches. Across a wide area, those that took longest go first.
  std::vector<int> running_;          ///< For each replica, the batches that it has on the fast path.
  std::vector<std::optional<std::uint32_t>> places_;  ///< For each of those batches, its replica.
  std::vector<int> given_;                            ///< For each batch, the calls that are open.
  Instant checked_at_ = Instant::min();
  bool is_asked_ = false;
  bool finished_ = false;
  int window_ = batch_window;
  int least_window_ = batch_window;
  int most_window_ = batch_window;
  ManifestServer manifest_server_{solve_};
};

}  // namespace tieline::round
