#pragma once

#include <memory>
#include <optional>

#include "proto/stored.pb.h"
#include "round/site.hpp"

namespace tieline::round {

/// This center's submission for one snapshot, from the store to the solver.
class Area {
 public:
  struct Open {
    std::shared_ptr<const solver::AreaSolver> solver;
    std::shared_ptr<const solver::AreaCase> area_case;
  };

  explicit Area(Site& site) : site_(site), scope_(site.runtime) {}
  Area(const Area&) = delete;
  Area& operator=(const Area&) = delete;
  ~Area() { site_.discard(submission_.release(), open_.release()); }

  /// Only the first call counts.
  void confirm(const Digest& submission);
  [[nodiscard]] const Digest& submission() const { return digest_; }
  /// `waiter` is called once the submission is confirmed and read.
  void announcement(std::function<void(peer::Announcement)> waiter);
  /// Opens the case, if that has not been done.
  void open(Later<Open>::Waiter waiter);

 private:
  void read();
  void load();

  Site& site_;
  Digest digest_;
  Later<center::Submission> submission_;
  Later<Open> open_;
  Scope scope_;
};

}  // namespace tieline::round
