#include "solver/area/trail.hpp"

#include <string>

#include "base/check.hpp"

namespace tieline::solver {
namespace {

constexpr std::size_t most_bytes = 48 << 20;
constexpr std::size_t most_marks = 4096;
constexpr std::size_t fewest_marks = 4;

/// One hash for each beginning of the path, the empty one first.
std::vector<std::size_t> path_hashes(const peer::NewtonQuestion& question) {
  const std::hash<std::string> hash;
  std::vector<std::size_t> hashes{hash(std::to_string(question.start()) + question.scope().SerializeAsString())};
  for (const peer::Move& move : question.path()) {
    hashes.push_back(hash(move.SerializeAsString() + std::to_string(hashes.back())));
  }
  return hashes;
}

}  // namespace

std::shared_ptr<const Point> Trail::reach(const peer::NewtonQuestion& question, const std::function<Point()>& start) {
  check(question.path_size() > 0, "a question has a move");
  const std::vector<std::size_t> hashes = path_hashes(question);
  int done = question.path_size();
  std::shared_ptr<const Point> point = find(hashes[done]);
  while (!point && done > 0) {
    point = find(hashes[--done]);
  }
  if (!point) {
    point = std::make_shared<const Point>(start());
    keep({hashes[0], point->bytes_beyond(*point)}, point);
  }
  for (; done < question.path_size(); ++done) {
    auto next = std::make_shared<const Point>(point->after(question.path(done)));
    keep({hashes[done + 1], next->bytes_beyond(*point)}, next);
    point = std::move(next);
  }
  return point;
}

void Trail::clear() {
  const std::scoped_lock lock(mutex_);
  points_.clear();
  marks_.clear();
  bytes_ = 0;
}

std::shared_ptr<const Point> Trail::find(std::size_t path_hash) {
  const std::scoped_lock lock(mutex_);
  const auto found = points_.find(path_hash);
  return found == points_.end() ? nullptr : found->second;
}

void Trail::keep(Mark mark, std::shared_ptr<const Point> point) {
  const std::scoped_lock lock(mutex_);
  points_.insert_or_assign(mark.path_hash, std::move(point));
  bytes_ += mark.bytes;
  marks_.push_back(mark);
  while (marks_.size() > most_marks || (bytes_ > most_bytes && marks_.size() > fewest_marks)) {
    bytes_ -= marks_.front().bytes;
    points_.erase(marks_.front().path_hash);
    marks_.pop_front();
  }
}

}  // namespace tieline::solver
