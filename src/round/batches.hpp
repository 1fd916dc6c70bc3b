#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "round/batch_results.hpp"
#include "round/driver_windows.hpp"
#include "round/exchange.hpp"
#include "round/solve.hpp"

namespace tieline::round {

/// A center's one worker keeps a list that fits one window. Of a longer one its failure would take too much, and
/// preparing the area at its siblings hardly counts. But among many centers each would hold all their equivalents.
inline bool divides_batches(const SolveHost& host, const solver::AreaSolver& solver) {
  return !host.has_one_worker(host.self.center) || (solver.batch_count() > batch_window && !host.has_many_centers());
}

/// Conducts the batches of this center's outages that a lead gives to this replica, each at most once.
class Batches {
 public:
  Batches(const Solve& solve, Later<solver::OutageOwner>& owner, bool settles, Task room_made);

  void serve(const Duty& duty);
  /// That replica has finished it. It counts once this center's details for it have come, and not if the worker fails
  /// first: solving it again at once is far cheaper than finding the loss at the seal.
  void offer(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest, ReplicaId worker);
  void review();
  /// Only hard outages are left of it, at some replica. The next batch need not wait for them.
  void pass_fast_path(std::uint32_t batch) { past_fast_path_.insert(batch); }
  /// All that a sibling has finished of such a batch. If it fails, only the rest is solved again.
  void keep_checkpoint(std::uint32_t batch, std::shared_ptr<const peer::Manifest> checkpoint);
  [[nodiscard]] bool is_past_fast_path(std::uint32_t batch) const { return past_fast_path_.contains(batch); }
  /// Tells a sibling that has restarted of all that is finished.
  void brief(ReplicaId sibling);
  /// Keeps what an earlier attempt from the same base has finished, unless it used an answer that is lost.
  void inherit(const Batches& earlier);
  [[nodiscard]] bool offered(std::uint32_t batch) const { return offers_.contains(batch); }
  [[nodiscard]] bool is_under_way() const { return !windows_.is_empty(); }
  /// Null unless some replica is known to have finished it.
  [[nodiscard]] std::shared_ptr<const peer::Manifest> finished(std::uint32_t batch) const;

 private:
  struct Batch {
    Later<peer::Manifest> manifest;
    BatchResults results;
    std::optional<Instant> began_at;                           ///< Unset if it was taken up from a checkpoint.
    std::shared_ptr<const peer::Manifest> checkpoint;          ///< The fullest that is known.
    std::shared_ptr<const peer::Manifest> earlier_checkpoint;  ///< One whose details have come.
    std::size_t checkpointed_parts = 0;
    bool checkpoint_is_due = false;
    int drivers = 0;  ///< Running or waiting, like the next.
    int fast_path_drivers = 0;
    std::unique_ptr<Scope> scope;  ///< Ends as soon as any replica has finished the batch.
  };

  /// One driver of a batch.
  struct Conducted {
    std::uint32_t batch = 0;
    bool is_hard_task = false;  ///< It has a place in that window.
    bool is_fast_path = false;
    Instant began_at;
    BatchResults::Parts unsettled;  ///< Outages that may yet get a settled state.
  };

  struct Offered {
    std::shared_ptr<const peer::Manifest> manifest;
    ReplicaId worker;
    Instant at;
  };

  void review_offers();
  void keep(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest);
  [[nodiscard]] bool has_details_of(const peer::Manifest& manifest) const;
  void start(std::uint32_t batch);
  void start_with_the_hard(std::uint32_t batch, const center::BatchEffort& last);
  void conduct(std::uint32_t batch, std::shared_ptr<solver::SolveDriver> driver, bool is_hard_task);
  void stepped(Conducted& conducted, solver::Step& step);
  void checkpoint_soon(std::uint32_t batch);
  void tell(std::span<const ReplicaId> siblings, std::uint32_t batch, const peer::Manifest& manifest, bool is_finished,
            const center::BatchEffort* effort = nullptr);
  void finish(std::uint32_t batch, BatchResults::Merged all);

  const Solve& solve_;
  Later<solver::OutageOwner>& owner_;
  bool settles_;
  Task room_made_;
  std::set<std::uint32_t> past_fast_path_;
  std::map<std::uint32_t, Batch> batches_;
  std::map<std::uint32_t, Offered> offers_;
  DriverWindows windows_;
  AnswerCredit credit_{solve_.cancellation};
};

}  // namespace tieline::round
