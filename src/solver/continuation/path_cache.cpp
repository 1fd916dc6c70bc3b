#include "solver/continuation/path_cache.hpp"

#include "base/malformed.hpp"
#include "solver/codec/path_code.hpp"

namespace tieline::solver {

std::optional<PathPoint> PathCache::reach(const peer::PathQuestion& question, const std::function<PathPoint()>& start) {
  require(question.moves_size() > 0, "a question has a move");
  int done = question.moves_size();
  std::optional<PathPoint> point;
  for (; done > 0 && !(point = find(question.moves(done - 1).id())); --done) {
  }
  if (!point) {
    point = question.has_after() ? find(question.after()) : start();
  }
  if (point && done == question.moves_size() && !point->answer.failed()) {
    point->area.evaluate();
    if (!point->area.tangent().factors) {
      point->area.refactor();
    }
  }
  for (; point && !point->answer.failed() && done < question.moves_size(); ++done) {
    peer::Move move = question.moves(done);
    restore(move, point->asked_boundary);
    point = point->after(move, question.outage() == 0);
    keep(question.moves(done).id(), *point);
  }
  return point;
}

peer::PathAnswer PathCache::answer_at(std::uint64_t id) {
  const std::scoped_lock lock(mutex_);
  const auto found = points_.find(id);
  return found == points_.end() ? peer::PathAnswer() : found->second.answer;
}

std::optional<PathPoint> PathCache::find(std::uint64_t id) {
  const std::scoped_lock lock(mutex_);
  const auto found = points_.find(id);
  return found == points_.end() ? std::nullopt : std::optional(found->second);
}

void PathCache::keep(std::uint64_t id, PathPoint point) {
  point.area.shrink();
  const long sharers = point.jacobian.use_count();
  const std::size_t state_bytes = 2 * sizeof(double) * point.area.state().vm.size() + point.answer.SpaceUsedLong() +
                                  (sharers > 0 ? point.jacobian->bytes() / sharers : 0);
  const Tangent& tangent = point.area.tangent();
  const std::size_t factor_bytes = tangent.factors && !tangent.is_base ? tangent.factors->blocks().size_bytes() : 0;
  const std::scoped_lock lock(mutex_);
  points_.insert_or_assign(id, std::move(point));
  states_.push(id, state_bytes, [this](std::uint64_t old) { points_.erase(old); });
  if (factor_bytes > 0) {
    factors_.push(id, factor_bytes, [this](std::uint64_t old) {
      if (const auto found = points_.find(old); found != points_.end()) {
        found->second.area.drop_tangent();
        found->second.history.directions = {};
      }
    });
  }
}

void PathCache::Queue::push(std::uint64_t id, std::size_t size, const std::function<void(std::uint64_t)>& evict) {
  sizes.emplace_back(id, size);
  for (bytes += size; bytes > most_bytes && sizes.size() > fewest; sizes.pop_front()) {
    bytes -= sizes.front().second;
    evict(sizes.front().first);
  }
}

}  // namespace tieline::solver
