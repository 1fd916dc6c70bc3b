#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "proto/peer.pb.h"
#include "solver/area/point.hpp"

namespace tieline::solver {

/// The points that recent questions reached, so that the next question of each conductor costs one move.
class Trail {
 public:
  /// The end of the question's path. `start` is called if no part of the path has been kept.
  std::shared_ptr<const Point> reach(const peer::NewtonQuestion& question, const std::function<Point()>& start);
  void clear();

 private:
  struct Mark {
    std::size_t path_hash = 0;
    std::size_t bytes = 0;
  };

  std::shared_ptr<const Point> find(std::size_t path_hash);
  void keep(Mark mark, std::shared_ptr<const Point> point);

  std::mutex mutex_;
  std::unordered_map<std::size_t, std::shared_ptr<const Point>> points_;  ///< By the hash of their path.
  std::deque<Mark> marks_;                                                ///< The oldest first.
  std::size_t bytes_ = 0;
};

}  // namespace tieline::solver
