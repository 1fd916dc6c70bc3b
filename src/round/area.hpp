#pragma once

#include <memory>
#include <optional>

#include "proto/stored.pb.h"
#include "round/model_cache.hpp"
#include "round/solve_host.hpp"

namespace tieline::round {

/// This center's submission for one snapshot, from the store to the solver.
class Area {
 public:
  struct Open {
    std::shared_ptr<const solver::AreaSolver> solver;
    std::shared_ptr<const solver::AreaCase> area_case;
  };

  Area(SolveHost& host, store::ReplicatedStore& store, ModelCache& model_cache)
      : host_(host), store_(store), model_cache_(model_cache), scope_(host.runtime) {}
  Area(const Area&) = delete;
  Area& operator=(const Area&) = delete;
  ~Area() { host_.discard(submission_.release(), open_.release()); }

  /// Only the first call counts.
  void confirm(const Digest& submission);
  [[nodiscard]] const Digest& submission() const { return digest_; }
  /// `waiter` is called once the submission is confirmed and read. The announcement still lacks its settings.
  void announcement(std::function<void(peer::Announcement)> waiter);
  /// Opens the case, if that has not been done.
  void open(Later<Open>::Waiter waiter);

 private:
  void read();
  void load();

  SolveHost& host_;
  store::ReplicatedStore& store_;
  ModelCache& model_cache_;
  Digest digest_;
  Later<center::Submission> submission_;
  Later<Open> open_;
  Scope scope_;
};

}  // namespace tieline::round
