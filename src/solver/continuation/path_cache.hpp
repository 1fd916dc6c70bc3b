#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "solver/continuation/area_path.hpp"

namespace tieline::solver {

/// The points that recent questions reached, so that a driver's next question costs one move.
class PathCache {
 public:
  /// The end of the question's path, evaluated and factored unless it has failed. Nothing if the question continues a
  /// path that is not here.
  std::optional<PathPoint> reach(const peer::PathQuestion& question, const std::function<PathPoint()>& start);
  /// Empty if that move is not here.
  peer::PathAnswer answer_at(std::uint64_t id);

 private:
  /// What is kept for as long as it is among the newest: `fewest` entries, and more while they fit in `most_bytes`.
  struct Queue {
    std::size_t fewest = 0;
    std::size_t most_bytes = 0;
    std::deque<std::pair<std::uint64_t, std::size_t>> sizes;
    std::size_t bytes = 0;

    void push(std::uint64_t id, std::size_t size, const std::function<void(std::uint64_t)>& evict);
  };

  std::optional<PathPoint> find(std::uint64_t id);
  void keep(std::uint64_t id, PathPoint point);

  std::mutex mutex_;
  std::unordered_map<std::uint64_t, PathPoint> points_;
  /// All owners' hard outages are under way at once, and each may go back a few points. A point that is missed costs an
  /// exchange and the whole path again, so a large area keeps as many as a small one.
  Queue states_{.fewest = 768, .most_bytes = 32 << 20};
  /// They are most of a point, and making them again costs less than the move that needs them.
  Queue factors_{.fewest = 6, .most_bytes = 24 << 20};
};

}  // namespace tieline::solver
