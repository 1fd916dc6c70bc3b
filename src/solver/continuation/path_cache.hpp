#pragma once

#include <cstddef>
#include <functional>
#include <limits>
#include <list>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "solver/continuation/area_path.hpp"

namespace tieline::solver {

/// The points that recent questions reached, so that a driver's next question costs one move.
class PathCache {
 public:
  using Point = std::shared_ptr<const PathPoint>;

  /// The end of the question's path, evaluated and factored unless it has failed. Null if the question continues a
  /// path that is not here.
  Point reach(const peer::PathQuestion& question, const std::function<PathPoint()>& start);
  /// Empty if that move is not here.
  peer::PathAnswer answer_at(std::uint64_t id);

 private:
  /// So many entries, if they fit in so many bytes.
  struct Room {
    std::size_t entries = std::numeric_limits<std::size_t>::max();
    std::size_t bytes = std::numeric_limits<std::size_t>::max();
  };

  /// What is kept for as long as it is among the newest: as much as any of its rooms holds.
  struct Queue {
    std::vector<Room> rooms;
    std::list<std::pair<std::uint64_t, std::size_t>> sizes;
    std::unordered_map<std::uint64_t, decltype(sizes)::iterator> places;
    std::size_t bytes = 0;

    void push(std::uint64_t id, std::size_t size, const std::function<void(std::uint64_t)>& evict);
  };

  Point start_of(const peer::PathQuestion& question, const std::function<PathPoint()>& start);
  Point find(std::uint64_t id);
  void keep(std::uint64_t id, Point shared);

  std::mutex mutex_;
  std::unordered_map<std::uint64_t, Point> points_;
  /// All owners' hard outages are under way at once, and each may go back a few points. A point that is missed costs an
  /// exchange and the whole path again, so a large area keeps as many as a small one.
  Queue states_{.rooms = {{.entries = 768}, {.bytes = 32 << 20}}};
  /// Factors and evaluations are most of a point, and can be made again. Those of one chain stay for its links, and so
  /// do those of some dozens of outages whose questions come in turn.
  Queue derived_{.rooms = {{.entries = 12}, {.bytes = 24 << 20}, {.entries = 64, .bytes = 96 << 20}}};
};

}  // namespace tieline::solver
