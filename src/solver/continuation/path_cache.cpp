#include "solver/continuation/path_cache.hpp"

#include <algorithm>

#include "solver/codec/path_code.hpp"
#include "solver/controls/slack_ends.hpp"

namespace tieline::solver {

PathCache::Point PathCache::reach(const peer::PathQuestion& question, const std::function<PathPoint()>& start) {
  int done = question.moves_size();
  Point point;
  for (; done > 0 && !(point = find(question.moves(done - 1).id())); --done) {
  }
  if (!point) {
    point = question.has_after() ? find(question.after()) : start_of(question, start);
  }
  // A search tries many predictions from one point, and each would factor it again.
  const bool needs_factors = done == question.moves_size() || question.moves(done).curve().has_switching_rank();
  if (point && needs_factors && !point->answer.failed() && point->area.voltages().empty()) {
    auto whole = std::make_shared<PathPoint>(*point);
    whole->area.evaluate();
    if (!whole->area.tangent().factors) {
      whole->area.refactor();
    }
    keep(done > 0 ? question.moves(done - 1).id() : question.after(), point = std::move(whole));
  }
  for (; point && !point->answer.failed() && done < question.moves_size(); ++done) {
    peer::Move move = question.moves(done);
    restore(move, point->asked_boundary);
    point = std::make_shared<const PathPoint>(point->after(move, question.outage() == 0));
    keep(question.moves(done).id(), point);
  }
  return point;
}

// All waypoints of an outage set out from there.
PathCache::Point PathCache::start_of(const peer::PathQuestion& question, const std::function<PathPoint()>& start) {
  const std::uint64_t id = std::hash<std::string>{}(question.scope().SerializeAsString());
  Point point = question.outage() != 0 ? find(id) : nullptr;
  if (!point || point->area.voltages().empty()) {
    auto fresh = std::make_shared<PathPoint>(start());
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
  const std::scoped_lock lock(mutex_);
  points_.insert_or_assign(id, std::move(shared));
  states_.push(id, state_bytes, [this](std::uint64_t old) { points_.erase(old); });
  derived_.push(id, derived_bytes, [this](std::uint64_t old) {
    if (const auto found = points_.find(old); found != points_.end()) {
      auto shrunk = std::make_shared<PathPoint>(*found->second);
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
