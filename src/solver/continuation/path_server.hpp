#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "solver/continuation/path_cache.hpp"
#include "solver/solver.hpp"

namespace tieline::solver {

/// Answers the questions that drivers ask one area about one island.
class PathServer {
 public:
  /// The area's equations within a scope, at a share of 0.
  using Start = std::function<PathPoint(const peer::Scope&, const peer::PathStart&)>;
  /// For a state that may be the result: completes the answer, and gives its private side.
  using Conclude = std::function<center::Detail(const Interior&, const peer::PathQuestion&, peer::PathAnswer&)>;

  PathServer(Start start, Conclude conclude) : start_(std::move(start)), conclude_(std::move(conclude)) {}

  [[nodiscard]] Reply answer(const peer::PathQuestion& question, AnswerId id) const;

 private:
  struct BaseTest {
    std::once_flag once;
    peer::PathAnswer told;
    std::uint64_t known_jacobian = 0;
  };

  struct TestedRoot {
    PathPoint point;
    peer::PathAnswer told;
  };

  /// Null if the replica does not know the move that `path` continues.
  [[nodiscard]] PathCache::Point reach(const peer::PathQuestion& path) const;
  [[nodiscard]] bool has_opposed_plants(const Interior& start) const;
  void tell_branch(const PathPoint& point, const peer::PathQuestion& question, peer::PathAnswer& answer) const;
  [[nodiscard]] peer::PathAnswer brief_test_of_root(const PathPoint& point) const;
  [[nodiscard]] peer::PathAnswer answer_about_link(const peer::PathQuestion& question) const;
  [[nodiscard]] peer::PathAnswer answer_about_reactances(const peer::PathQuestion& question) const;
  [[nodiscard]] Reply solve_alone(const peer::PathQuestion& question) const;

  Start start_;
  Conclude conclude_;
  mutable PathCache cache_;
  mutable std::atomic<std::shared_ptr<const TestedRoot>> tested_root_;  ///< The last, in a base case.
  /// The whole and the brief one, at the start of every outage that leaves this area alone.
  mutable std::array<BaseTest, 2> base_tests_;
  WeakBusesOnce base_weak_;  ///< Likewise, as is the last.
  mutable std::once_flag opposed_once_;
  mutable bool has_opposed_plants_ = false;
};

}  // namespace tieline::solver
