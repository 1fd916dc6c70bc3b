#include "round/lead.hpp"

#include <algorithm>
#include <deque>
#include <limits>
#include <numeric>
#include <ranges>

namespace tieline::round {
namespace {

/// Batches wait for answers in bursts, so at a mean load of 1 some cores still idle.
constexpr double ample_load = 1.5;
constexpr Duration idle_check_gap = std::chrono::milliseconds(30);

}  // namespace

void Lead::serve(const Duty& duty) {
  if (!std::exchange(is_asked_, true)) {
    solve_.area.open(solve_.scope.guard([this](const auto& open) { start(open->solver); }));
  }
  manifest_server_.serve(duty);
}

// A batch has the same home at every lead and in every snapshot. So a lead that takes over mostly asks for work that is
// under way already, and a solver finds what it kept from the last time.
void Lead::start(std::shared_ptr<const solver::AreaSolver> solver) {
  solver_ = std::move(solver);
  running_.resize(solve_.host.center().replicas);
  given_.resize(solver_->batch_count());
  places_.resize(given_.size());
  order_.resize(given_.size());
  std::iota(order_.begin(), order_.end(), 0);
  if (solve_.host.peers.reaches_far()) {
    const auto& efforts = solve_.host.last_efforts;
    std::ranges::stable_sort(order_, std::greater{}, [&](std::uint32_t batch) {
      const auto last = efforts.find(batch);
      return last == efforts.end() ? std::numeric_limits<std::uint32_t>::max() : last->second.took_ms();
    });
  } else if (solver_->batch_count() > batch_window * running_.size()) {
    window_ = least_window_ = least_batch_window;
    most_window_ = widest_batch_window;
  }
  dispatch();
}

ReplicaId Lead::worker_for(std::uint32_t index) const {
  const SolveHost& host = solve_.host;
  return divides_batches(host, *solver_) ? ReplicaId{host.self.center, index} : host.self;
}

bool Lead::has_room(std::uint32_t index) const {
  const SolveHost& host = solve_.host;
  const ReplicaId replica = worker_for(index);
  return running_[index] < window_ &&
         (replica == host.self || (host.liveness.fit(replica) && !host.liveness.lagging(replica)));
}

void Lead::dispatch() {
  if (!solver_ || finished_) {
    return;
  }
  std::vector<std::deque<std::uint32_t>> waiting(running_.size());
  ManifestServer::Batches manifests(order_.size());
  finished_ = true;
  for (const std::uint32_t batch : order_) {
    if (batches_.is_past_fast_path(batch)) {
      free_place(batch);
    }
    manifests[batch] = batches_.finished(batch);
    if (!manifests[batch]) {
      finished_ = false;
      if (given_[batch] == 0 && !batches_.offered(batch)) {
        waiting[batch % waiting.size()].push_back(batch);
      }
    }
  }
  follow_idle_cores();
  const auto replicas = std::views::iota(0U, static_cast<std::uint32_t>(running_.size()));
  for (const std::uint32_t index : replicas) {
    for (auto& own = waiting[index]; !own.empty() && has_room(index); own.pop_front()) {
      give(index, own.front());
    }
  }
  // What is left belongs to replicas that are full or unfit, and goes to the least busy of the others.
  for (auto& left : waiting) {
    for (; !left.empty(); left.pop_back()) {
      const std::uint32_t idlest = std::ranges::min(
          replicas, {}, [this](std::uint32_t index) { return has_room(index) ? running_[index] : window_; });
      if (!has_room(idlest)) {
        break;
      }
      give(idlest, left.back());
    }
  }
  manifest_server_.follow(std::move(manifests), solver_);
}

// Siblings have like machines and like shares of the work, so this one's load stands for theirs.
void Lead::follow_idle_cores() {
  const SolveHost& host = solve_.host;
  const Instant now = host.runtime.now();
  if (host.peers.reaches_far() && batches_.is_under_way() && now - idle_check_gap >= checked_at_) {
    checked_at_ = now;
    window_ = std::clamp(window_ + (host.runtime.load() <= 1 ? 2 : -1), batch_window, far_batch_window);
  }
}

void Lead::give(std::uint32_t replica, std::uint32_t batch) {
  ++given_[batch];
  ++running_[replica];
  places_[batch] = replica;
  Calls::Call call{.center = solve_.host.self.center,
                   .preferred = worker_for(replica).index,
                   .call_kind = CallKind::batch,
                   .done = [this, batch](const Result& result) {
                     batches_.offer(batch, result.keep(result->batch()), result.from());
                     --given_[batch];
                     free_place(batch);
                     dispatch();
                   }};
  call.request.set_batch(batch);
  solve_.call(std::move(call));
}

void Lead::free_place(std::uint32_t batch) {
  if (const std::optional<std::uint32_t> replica = std::exchange(places_[batch], std::nullopt)) {
    --running_[*replica];
    if (least_window_ < most_window_) {
      window_ = std::clamp(window_ + (solve_.host.runtime.load() < ample_load ? 1 : -1), least_window_, most_window_);
    }
  }
}

}  // namespace tieline::round
