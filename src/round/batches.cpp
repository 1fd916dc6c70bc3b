#include "round/batches.hpp"

#include <algorithm>
#include <set>

#include "solver/results.hpp"

namespace tieline::round {

peer::Manifest merged(const std::vector<std::shared_ptr<const peer::Manifest>>& parts) {
  peer::Manifest whole;
  for (const auto& part : parts) {
    solver::merge(whole, *part);
  }
  return whole;
}

void Batches::serve(const Duty& duty) {
  const std::uint32_t batch = duty->batch();
  if (batches_[batch].manifest.claim()) {
    const Scope& scope = *(batches_[batch].scope = std::make_unique<Scope>(solve_.site.runtime));
    owner_.when(scope.guard([this, batch, &scope](const auto& owner) {
      scope.compute(
          Urgency::batch, [owner, batch] { return owner->conduct(batch); },
          [this, batch](auto conductor) { conduct(batch, std::move(conductor), Urgency::batch); });
    }));
  }
  batches_[batch].manifest.when([this, duty](const auto& manifest) {
    center::Response response;
    *response.mutable_batch() = *manifest;
    solve_.site.post.respond(duty, std::move(response));
  });
}

void Batches::keep(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest) {
  batches_[batch].scope.reset();
  batches_[batch].manifest.set(std::move(manifest));
}

void Batches::inherit(const Batches& earlier) {
  const std::set<std::uint64_t> lost(solve_.base->lost_answers().begin(), solve_.base->lost_answers().end());
  for (const auto& [batch, state] : earlier.batches_) {
    const auto& manifest = state.manifest.get();
    if (manifest &&
        std::ranges::none_of(manifest->used(), [&](const auto& used) { return lost.contains(used.answer()); })) {
      keep(batch, manifest);
    }
  }
}

std::shared_ptr<const peer::Manifest> Batches::finished(std::uint32_t batch) const {
  const auto found = batches_.find(batch);
  return found == batches_.end() ? nullptr : found->second.manifest.get();
}

void Batches::conduct(std::uint32_t batch, std::shared_ptr<solver::Conductor> conductor, Urgency urgency) {
  ++batches_[batch].conductors;
  run(solve_.site, *batches_[batch].scope, solve_.details,
      {.stamp = solve_.stamp(),
       .conductor = std::move(conductor),
       .urgency = urgency,
       .stepped = [this, batch](solver::Step& step, const Delegates&) { stepped(batch, step); },
       .lost = solve_.lost});
}

void Batches::stepped(std::uint32_t batch, solver::Step& step) {
  Batch& running = batches_[batch];
  if (step.finished.outages_size() > 0) {
    running.parts.push_back(share(std::move(step.finished)));
  }
  // A hard outage has the longest chain of exchanges ahead of it, so it goes before ordinary batches.
  for (auto& offshoot : step.offshoots) {
    solve_.site.post.count("hard_outage");
    conduct(batch, std::move(offshoot), Urgency::critical);
  }
  if (step.questions.empty() && --running.conductors == 0) {
    running.scope->compute(
        Urgency::critical, [parts = std::move(running.parts)] { return share(merged(parts)); },
        [this, batch](auto manifest) { finish(batch, std::move(manifest)); });
  }
}

void Batches::finish(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest) {
  center::CrewMessage message;
  message.set_snapshot(raw(solve_.snapshot()));
  *message.mutable_finished()->mutable_stamp() = solve_.stamp();
  message.mutable_finished()->set_batch(batch);
  *message.mutable_finished()->mutable_manifest() = *manifest;
  solve_.site.post.tell(solve_.site.post.siblings(), std::move(message));
  keep(batch, std::move(manifest));
}

}  // namespace tieline::round
