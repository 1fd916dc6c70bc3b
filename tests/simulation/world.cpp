#include "simulation/world.hpp"

#include <algorithm>

namespace tieline::simulation {

World::World(std::uint64_t seed) : random_(seed) {}

World::~World() {
  for (const auto& [id, machine] : machines_) {
    machine->crash();
  }
}

Machine& World::machine(ReplicaId id) {
  std::unique_ptr<Machine>& machine = machines_[id];
  if (!machine) {
    machine = std::make_unique<Machine>(*this, id);
  }
  return *machine;
}

void World::after(Duration delay, Task task) {
  events_.push_back({elapsed_ + std::max(delay, Duration::zero()), scheduled_++, std::move(task)});
  std::ranges::push_heap(events_, std::greater<>());
}

void World::run_for(Duration span) {
  run_until([] { return false; }, span);
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration end = elapsed_ + limit;
  while (!done()) {
    if (events_.empty() || events_.front().at > end) {
      elapsed_ = end;
      return false;
    }
    std::ranges::pop_heap(events_, std::greater<>());
    const Event event = std::move(events_.back());
    events_.pop_back();
    elapsed_ = event.at;
    event.task();
  }
  return true;
}

void World::partition(std::span<const ReplicaId> left, std::span<const ReplicaId> right) {
  for (const ReplicaId one : left) {
    for (const ReplicaId other : right) {
      if (one != other) {
        cut(one, other);
        cut(other, one);
      }
    }
  }
}

std::vector<Duration> World::route(ReplicaId from, ReplicaId to) {
  if (is_cut(from, to)) {
    count("message cut off");
    return {};
  }
  if (random_.chance(conditions_.loss)) {
    count("message lost");
    return {};
  }
  std::vector<Duration> delays(1);
  if (random_.chance(conditions_.duplication)) {
    count("message doubled");
    delays.emplace_back();
  }
  for (Duration& delay : delays) {
    delay = (from.center == to.center ? conditions_.within_center : conditions_.between_centers).draw(random_);
    if (conditions_.extra_delay && from != to) {
      delay += conditions_.extra_delay(from, to);
    }
    if (random_.chance(conditions_.late)) {
      count("message late");
      delay += conditions_.lateness.draw(random_);
    }
  }
  return delays;
}

Duration World::queue_on_link(CenterId center, Duration delay, std::int64_t bytes) {
  if (!conditions_.link_bytes_per_s) {
    return delay;
  }
  constexpr double header_bytes = 130;  // Of TLS, TCP and IP, and an acknowledgement.
  const std::chrono::duration<double> crossing((static_cast<double>(bytes) + header_bytes) /
                                               *conditions_.link_bytes_per_s);
  Duration& free_at = link_free_at_[center];
  free_at = std::max(free_at, elapsed_) + std::chrono::round<Duration>(crossing);
  return std::max(free_at - elapsed_, delay);
}

Duration World::link_backlog(CenterId center) const {
  const auto found = link_free_at_.find(center);
  return found == link_free_at_.end() ? Duration() : std::max(found->second - elapsed_, Duration());
}

void World::count(std::string_view what) {
  const auto found = counters_.find(what);
  if (found == counters_.end()) {
    counters_.emplace(what, 1);
  } else {
    ++found->second;
  }
}

std::uint64_t World::counted(std::string_view what) const {
  const auto found = counters_.find(what);
  return found == counters_.end() ? 0 : found->second;
}

}  // namespace tieline::simulation
