#include "solver/continuation/path_cache.hpp"

#include <algorithm>
#include <ranges>

#include "solver/codec/path_code.hpp"
#include "solver/controls/slack_ends.hpp"

namespace tieline::solver {
namespace {

constexpr int moves_between_milestones = 8;

/// The moves of an outage's path, from the last back.
struct Trail {
  std::shared_ptr<const Trail> earlier;
  peer::Move move;
  int length = 1 + (earlier ? earlier->length : 0);

  /// The end of every so many moves keeps its factors for as long as its state, so that few need be made again.
  [[nodiscard]] bool is_milestone() const { return length % moves_between_milestones == 0; }
};

/// Every point of the cache is one.
struct KeptPoint : PathPoint {
  std::shared_ptr<const Trail> trail;  ///< Null at the start, and in a base case.
};

const KeptPoint& as_kept(const PathCache::Point& point) {
  return *std::static_pointer_cast<const KeptPoint>(point);
}

PathCache::Point moved(const PathCache::Point& from, const peer::Move& move, std::shared_ptr<const Trail> trail) {
  const bool is_base_case = trail == nullptr;
  return std::make_shared<const KeptPoint>(from->after(move, is_base_case), std::move(trail));
}

bool has_lost_factors(const PathCache::Point& point) {
  return as_kept(point).trail && !point->answer.failed() && !point->area.tangent().factors;
}

/// Factors pass from move to move. Fresh ones would lead elsewhere, and a search could miss its root by what else was
/// asked meanwhile. So the same moves are made again, from the last point that still has its factors.
PathCache::Point made_again(const std::shared_ptr<const Trail>& trail, const std::function<PathCache::Point()>& start,
                            const std::function<PathCache::Point(std::uint64_t)>& find,
                            const std::function<void(std::uint64_t, PathCache::Point)>& keep) {
  PathCache::Point point;
  std::vector<std::shared_ptr<const Trail>> steps;
  for (auto step = trail; step && !point; step = step->earlier) {
    if (const PathCache::Point found = find(step->move.id()); found && !has_lost_factors(found)) {
      point = found;
      keep(step->move.id(), point);
    } else {
      steps.push_back(step);
    }
  }
  point = point ? point : start();
  for (const auto& step : steps | std::views::reverse) {
    point = point->answer.failed() ? point : moved(point, step->move, step);
    if (step == trail || step->is_milestone()) {
      keep(step->move.id(), point);
    }
  }
  return point;
}

}  // namespace

PathCache::Point PathCache::reach(const peer::PathQuestion& question, const std::function<PathPoint()>& start) {
  int done = question.moves_size();
  Point point;
  for (; done > 0 && !(point = find(question.moves(done - 1).id())); --done) {
  }
  if (!point) {
    point = question.has_after() ? find(question.after()) : start_of(question, start);
  }
  if (point && has_lost_factors(point)) {
    point = made_again(
        as_kept(point).trail, [&] { return start_of(question, start); }, std::bind_front(&PathCache::find, this),
        std::bind_front(&PathCache::keep, this));
  }
  // A search tries many predictions from one point, and each would factor it again.
  const bool needs_factors = done == question.moves_size() || question.moves(done).curve().has_switching_rank();
  if (point && needs_factors && !point->answer.failed() && point->area.voltages().empty()) {
    auto whole = std::make_shared<KeptPoint>(as_kept(point));
    whole->area.evaluate();
    if (!whole->area.tangent().factors) {
      whole->area.refactor();
    }
    keep(done > 0 ? question.moves(done - 1).id() : question.after(), point = std::move(whole));
  }
  for (; point && !point->answer.failed() && done < question.moves_size(); ++done) {
    peer::Move move = question.moves(done);
    restore(move, point->asked_boundary);
    point = moved(point, move,
                  question.outage() == 0 ? nullptr : std::make_shared<const Trail>(as_kept(point).trail, move));
    keep(question.moves(done).id(), point);
  }
  return point;
}

// All waypoints of an outage set out from there.
PathCache::Point PathCache::start_of(const peer::PathQuestion& question, const std::function<PathPoint()>& start) {
  const std::uint64_t id = std::hash<std::string>{}(question.scope().SerializeAsString());
  Point point = question.outage() != 0 ? find(id) : nullptr;
  if (!point || point->area.voltages().empty()) {
    auto fresh = std::make_shared<KeptPoint>(start(), nullptr);
    *fresh->answer.mutable_slack_range() = told_slack_range(fresh->area.network());
    point = std::move(fresh);
    if (question.outage() != 0) {
      keep(id, point);
    }
  }
  return point;
}

peer::PathAnswer PathCache::answer_at(std::uint64_t id) {
  const std::scoped_lock lock(mutex_);
  const auto found = points_.find(id);
  return found == points_.end() ? peer::PathAnswer() : found->second->answer;
}

PathCache::Point PathCache::find(std::uint64_t id) {
  const std::scoped_lock lock(mutex_);
  const auto found = points_.find(id);
  return found == points_.end() ? nullptr : found->second;
}

void PathCache::keep(std::uint64_t id, Point shared) {
  const PathPoint& point = *shared;
  const long sharers = point.jacobian.use_count();
  const std::size_t state_bytes = 2 * sizeof(double) * point.area.state().vm.size() + point.answer.SpaceUsedLong() +
                                  (sharers > 0 ? point.jacobian->bytes() / sharers : 0);
  const Tangent& tangent = point.area.tangent();
  const std::size_t derived_bytes = 3 * point.area.voltages().size_bytes() +
                                    (tangent.factors && !tangent.is_base ? tangent.factors->blocks().size_bytes() : 0);
  const bool stays_whole = as_kept(shared).trail && as_kept(shared).trail->is_milestone();
  const std::scoped_lock lock(mutex_);
  points_.insert_or_assign(id, std::move(shared));
  states_.push(id, state_bytes + (stays_whole ? derived_bytes : 0), [this](std::uint64_t old) { points_.erase(old); });
  if (stays_whole) {
    return;
  }
  derived_.push(id, derived_bytes, [this](std::uint64_t old) {
    if (const auto found = points_.find(old); found != points_.end()) {
      auto shrunk = std::make_shared<KeptPoint>(as_kept(found->second));
      shrunk->area.shrink();
      if (!shrunk->area.tangent().is_base) {
        shrunk->area.drop_tangent();
        shrunk->history.directions = {};
      }
      found->second = std::move(shrunk);
    }
  });
}

void PathCache::Queue::push(std::uint64_t id, std::size_t size, const std::function<void(std::uint64_t)>& evict) {
  const auto [place, is_new] = places.try_emplace(id);
  if (!is_new) {
    bytes -= place->second->second;
    sizes.erase(place->second);
  }
  place->second = sizes.emplace(sizes.end(), id, size);
  const auto holds_all = [this](const Room& room) { return sizes.size() <= room.entries && bytes <= room.bytes; };
  for (bytes += size; std::ranges::none_of(rooms, holds_all); sizes.pop_front()) {
    bytes -= sizes.front().second;
    places.erase(sizes.front().first);
    evict(sizes.front().first);
  }
}

}  // namespace tieline::solver
