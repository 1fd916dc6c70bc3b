#include "round/batches.hpp"

#include <algorithm>
#include <set>

#include "solver/results/results.hpp"

namespace tieline::round {
namespace {

/// The first batch has the outages of the furthest reach, which need about this many more exchanges than the rest.
constexpr int first_batch_head_start = 2;
/// After this they are more likely lost on the way than queued, and the sealer will fetch them.
constexpr Duration details_awaited_for = std::chrono::milliseconds(400);
/// Hard outages go first, since their chains are the longest. But only they can be cut short, so after this part of the
/// time they wait for the fast path.
constexpr double share_of_the_head_start = 0.5;

}  // namespace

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
    const Scope& scope = *(batches_[batch].scope = std::make_unique<Scope>(solve_.host.runtime));
    owner_.when(scope.guard([this, batch, &scope](const auto& owner) {
      scope.compute(
          Urgency::long_chain, [owner, batch] { return owner->conduct(batch); },
          [this, batch](auto driver) {
            batches_[batch].own_driver = driver;
            batches_[batch].drivers = 1;
            batches_[batch].is_on_fast_path = true;
            conduct(batch, std::move(driver), false);
          },
          solve_.refusing("a request for a batch"));
    }));
  }
  batches_[batch].manifest.when([this, duty](const auto& manifest) {
    center::Response response;
    *response.mutable_batch() = *manifest;
    solve_.host.outbox.respond(duty, std::move(response));
  });
}

void Batches::offer(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest, ReplicaId worker) {
  offers_.insert_or_assign(batch, Offered{std::move(manifest), worker, solve_.host.runtime.now()});
  review_offers();
}

// Near siblings send their details to a majority alone, and none is long on its way.
void Batches::review_offers() {
  const SolveHost& host = solve_.host;
  const auto has_come = [&](const peer::UsedAnswer& used) {
    return CenterId{used.center()} != host.self.center || solve_.details.holds(solver::AnswerId{used.answer()});
  };
  for (auto& [batch, offer] : std::exchange(offers_, {})) {
    const bool complete = !host.liveness.siblings_far() || std::ranges::all_of(offer.manifest->used(), has_come);
    if (!complete && !host.liveness.trusted(offer.worker)) {
      host.outbox.count("batch_lost_with_its_worker");
    } else if (complete || host.runtime.now() - offer.at > details_awaited_for) {
      keep(batch, std::move(offer.manifest));
    } else {
      offers_.emplace(batch, std::move(offer));
    }
  }
}

void Batches::keep(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest) {
  batches_[batch].scope.reset();
  batches_[batch].is_on_fast_path = false;
  running_hard_tasks_ -= std::exchange(batches_[batch].running_hard_tasks, 0);
  std::erase_if(waiting_, [batch](const HardTask& hard_task) { return hard_task.batch == batch; });
  start_hard_tasks();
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

void Batches::conduct(std::uint32_t batch, std::shared_ptr<solver::SolveDriver> driver, bool is_hard_task) {
  run(solve_.host, *batches_[batch].scope, solve_.details,
      {.stamp = solve_.stamp(),
       .driver = std::move(driver),
       .urgency = is_hard_task ? Urgency::long_chain : Urgency::batch,
       .head_start = batch == 0 ? first_batch_head_start : 0,
       .stepped = [this, batch, is_hard_task](solver::Step& step,
                                              const Delegates&) { stepped(batch, is_hard_task, step); },
       .lost = solve_.lost});
}

void Batches::stepped(std::uint32_t batch, bool is_hard_task, solver::Step& step) {
  Batch& running = batches_[batch];
  if (step.finished.outages_size() > 0) {
    running.parts.push_back(share(std::move(step.finished)));
  }
  if (step.questions.empty() && is_hard_task) {
    --running.running_hard_tasks;
    --running_hard_tasks_;
  }
  bool leaves_fast_path = step.questions.empty() && !is_hard_task;
  for (auto& hard_task : step.hard_tasks) {
    ++running.drivers;
    if (hard_task == running.own_driver.lock()) {
      leaves_fast_path = false;
      conduct(batch, std::move(hard_task), false);
    } else {
      solve_.host.outbox.count("hard_outage");
      waiting_.push_back({batch, std::move(hard_task)});
      if (running_hard_tasks_ + std::ssize(waiting_) > hard_task_window) {
        solve_.host.outbox.count("hard_outage_waited");
      }
    }
  }
  running.is_on_fast_path = running.is_on_fast_path && !leaves_fast_path;
  start_hard_tasks();
  if (step.questions.empty() && --running.drivers == 0) {
    running.scope->compute(
        Urgency::critical, [parts = std::move(running.parts)] { return share(merged(parts)); },
        [this, batch](auto manifest) { finish(batch, std::move(manifest)); }, solve_.refusing("an outage's result"));
  } else if (leaves_fast_path) {
    pass_fast_path(batch);
    tell_siblings(batch, nullptr);
    room_made_();
  }
}

bool Batches::holds_back_hard_tasks() const {
  return solve_.host.runtime.now() - began_at_ > share_of_the_head_start * (solve_.deadline - began_at_) &&
         std::ranges::any_of(batches_, [](const auto& each) { return each.second.is_on_fast_path; });
}

void Batches::start_hard_tasks() {
  for (; !waiting_.empty() && running_hard_tasks_ < hard_task_window && !holds_back_hard_tasks();
       waiting_.pop_front()) {
    ++running_hard_tasks_;
    ++batches_[waiting_.front().batch].running_hard_tasks;
    conduct(waiting_.front().batch, std::move(waiting_.front().driver), true);
  }
}

void Batches::tell_siblings(std::uint32_t batch, const peer::Manifest* manifest) {
  center::IntraCenterMessage message;
  message.set_snapshot(raw(solve_.snapshot()));
  center::FinishedBatch& news = manifest != nullptr ? *message.mutable_finished() : *message.mutable_past_fast_path();
  *news.mutable_stamp() = solve_.stamp();
  news.set_batch(batch);
  if (manifest != nullptr) {
    *news.mutable_manifest() = *manifest;
  }
  solve_.host.outbox.tell(solve_.host.outbox.siblings(), std::move(message));
}

void Batches::finish(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest) {
  tell_siblings(batch, manifest.get());
  keep(batch, std::move(manifest));
}

}  // namespace tieline::round
