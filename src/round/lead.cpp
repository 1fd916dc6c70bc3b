#include "round/lead.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace tieline::round {
namespace {

/// Enough batches under way at a replica to keep it busy across wide-area round trips, and few enough to bound memory.
constexpr int window = 6;

}  // namespace

void Lead::serve(const Duty& duty) {
  if (joined_.claim()) {
    solve_.area.open(solve_.scope.guard([this](const auto& open) { start(open->solver); }));
  }
  joined_.when([this, duty](const auto& joined) {
    const std::string& wanted = duty->common().manifest().digest();
    if (!wanted.empty() && wanted != joined->digest) {
      solve_.site.post.decline(duty.received(), peer::EXCUSE_LOST);
      return;
    }
    center::Response response;
    peer::NamedManifest& named = *response.mutable_common()->mutable_manifest();
    named.set_digest(joined->digest);
    *named.mutable_manifest() = joined->copies.at(duty.from().center);
    solve_.site.post.respond(duty, std::move(response));
  });
}

// Every lead gives a batch the same home, so one that takes over mostly asks for work that is under way already.
void Lead::start(std::shared_ptr<const solver::AreaSolver> solver) {
  solver_ = std::move(solver);
  workers_.resize(solve_.site.center().replicas);
  for (std::uint32_t batch = 0; batch < solver_->batch_count(); ++batch) {
    workers_[(solve_.lead_of(solve_.site.self.center) + batch) % workers_.size()].waiting.push_back(batch);
  }
  dispatch();
}

std::optional<std::uint32_t> Lead::next_for(Worker& worker) {
  for (;;) {  // Each pass takes a batch from a queue.
    auto& longest =
        std::ranges::max_element(workers_, {}, [](const Worker& each) { return each.waiting.size(); })->waiting;
    if (longest.empty()) {
      return std::nullopt;
    }
    std::uint32_t batch = 0;
    if (worker.waiting.empty()) {
      batch = longest.back();
      longest.pop_back();
    } else {
      batch = worker.waiting.front();
      worker.waiting.pop_front();
    }
    if (!batches_.finished(batch)) {
      return batch;
    }
  }
}

void Lead::dispatch() {
  const Site& site = solve_.site;
  const std::uint32_t first = solve_.lead_of(site.self.center);
  for (int depth = 1; depth <= window; ++depth) {
    for (std::uint32_t step = 0; step < workers_.size(); ++step) {
      const ReplicaId replica{site.self.center, static_cast<std::uint32_t>((first + step) % workers_.size())};
      const bool fit = replica == site.self || (site.liveness.trusted(replica) && !site.liveness.lagging(replica));
      if (!fit || workers_[replica.index].running >= depth) {
        continue;
      }
      if (const auto batch = next_for(workers_[replica.index])) {
        give(replica.index, *batch);
      }
    }
  }
  if (std::ranges::all_of(workers_, [](const Worker& worker) { return worker.running == 0; })) {
    finish();
  }
}

void Lead::give(std::uint32_t replica, std::uint32_t batch) {
  ++workers_[replica].running;
  Calls::Call call{.center = solve_.site.self.center,
                   .preferred = replica,
                   .errand = Errand::batch,
                   .done = [this, replica, batch](const Result& result) {
                     batches_.keep(batch, result.keep(result->batch()));
                     --workers_[replica].running;
                     dispatch();
                   }};
  call.request.set_batch(batch);
  solve_.call(std::move(call));
}

void Lead::finish() {
  std::vector<std::shared_ptr<const peer::Manifest>> parts;
  parts.reserve(solver_->batch_count());
  for (std::uint32_t batch = 0; batch < solver_->batch_count(); ++batch) {
    parts.push_back(batches_.finished(batch));
  }
  solve_.scope.compute(
      Urgency::critical,
      [parts = std::move(parts), solver = solver_, membership = solve_.site.membership] {
        return share(join(parts, *solver, membership));
      },
      [this](auto joined) {
        solve_.reached("outages");
        joined_.set(std::move(joined));
      });
}

Lead::Joined Lead::join(const std::vector<std::shared_ptr<const peer::Manifest>>& parts,
                        const solver::AreaSolver& solver, const Membership& membership) {
  const peer::Manifest whole = merged(parts);
  std::vector<solver::OutageKey> listed(solver.keys().begin(), solver.keys().end());
  std::vector<solver::OutageKey> covered;
  for (const peer::OutageResult& outage : whole.outages()) {
    check(CenterId{outage.center()} == solver.center(), "a manifest lists its owner's outages");
    covered.push_back(solver::OutageKey{outage.key()});
  }
  std::ranges::sort(listed);
  std::ranges::sort(covered);
  check(listed == covered, "the batches cover every outage exactly once");

  Joined joined{.digest = Digest::of(whole.SerializeAsString()).bytes()};
  for (const Center& center : membership.centers) {
    *joined.copies[center.id].mutable_outages() = whole.outages();
  }
  for (const peer::UsedAnswer& used : whole.used()) {
    *joined.copies.at(CenterId{used.center()}).add_used() = used;
  }
  return joined;
}

}  // namespace tieline::round
