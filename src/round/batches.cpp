#include "round/batches.hpp"

#include <algorithm>
#include <limits>
#include <set>

#include "round/manifests.hpp"

namespace tieline::round {
namespace {

/// The first batch has the outages of the furthest reach, which need about this many more exchanges than the rest.
constexpr int first_batch_head_start = 2;
/// After this they are more likely lost on the way than queued, and the sealer will fetch them.
constexpr Duration details_awaited_for = std::chrono::milliseconds(400);
/// Results that come within this time share a checkpoint, and a batch that ends within it needs none.
constexpr Duration checkpoint_delay = std::chrono::milliseconds(40);
/// Outages whose answers are lost take the general path if they are this few. More cost less as a batch.
constexpr std::size_t most_solved_again_alone = 8;

}  // namespace

// The lead bounds the batches.
Batches::Batches(const Solve& solve, Later<solver::OutageOwner>& owner, bool settles, Task room_made)
    : solve_(solve),
      owner_(owner),
      settles_(settles),
      room_made_(std::move(room_made)),
      windows_(solve.host, solve.deadline, std::numeric_limits<int>::max(),
               {std::bind_front(&Batches::start, this), std::bind_front(&Batches::conduct, this)}) {}

void Batches::serve(const Duty& duty) {
  const std::uint32_t batch = duty->batch();
  if (batches_[batch].manifest.claim()) {
    const Scope& scope = *(batches_[batch].scope = std::make_unique<Scope>(solve_.host.runtime));
    owner_.when(scope.guard([this, batch](const auto&) { windows_.add(batch); }));
  }
  batches_[batch].manifest.when([this, duty](const auto& manifest) {
    center::Response response;
    *response.mutable_batch() = *manifest;
    solve_.host.outbox.respond(duty, std::move(response));
  });
}

void Batches::start(std::uint32_t batch) {
  Batch& running = batches_[batch];
  if (running.checkpoint && !has_details_of(*running.checkpoint)) {
    running.checkpoint = running.earlier_checkpoint;
  }
  if (running.checkpoint) {
    solve_.host.outbox.count("batch_resumed");
    running.results.add(running.checkpoint);
  } else if (solve_.host.peers.reaches_far()) {
    running.began_at = solve_.host.runtime.now();
    const auto& efforts = solve_.host.last_efforts;
    if (const auto last = efforts.find(batch); last != efforts.end() && !last->second.hard().empty()) {
      start_with_the_hard(batch, last->second);
      return;
    }
  }
  running.scope->compute(
      Urgency::long_chain,
      [owner = owner_.get(), batch, checkpoint = running.checkpoint] {
        return checkpoint ? solver::resume_batch(*owner, batch, *checkpoint) : owner->conduct(batch);
      },
      [this, batch, &running](auto driver) {
        running.drivers = running.fast_path_drivers = 1;
        conduct(batch, std::move(driver), false);
      },
      solve_.refusing("a request for a batch"));
}

// Most outages that were hard last time are so again, and the fast path may take many exchanges to find that out.
void Batches::start_with_the_hard(std::uint32_t batch, const center::BatchEffort& last) {
  std::vector<solver::OutageKey> keys(last.hard_size());
  std::ranges::transform(last.hard(), keys.begin(), [](std::uint64_t key) { return solver::OutageKey{key}; });
  Batch& running = batches_[batch];
  running.scope->compute(
      Urgency::long_chain,
      [owner = owner_.get(), batch, keys = std::move(keys)] { return solver::begin_batch(*owner, batch, keys); },
      [this, batch, &running](solver::Step step) {
        solve_.host.outbox.count("batch_began_with_hard_outages");
        running.drivers = running.fast_path_drivers = 1;
        Conducted first{.batch = batch, .is_fast_path = true};
        stepped(first, step);
      },
      solve_.refusing("a request for a batch"));
}

void Batches::keep_checkpoint(std::uint32_t batch, std::shared_ptr<const peer::Manifest> checkpoint) {
  Batch& known = batches_[batch];
  if (!known.manifest.get() && checkpoint->outages_size() > (known.checkpoint ? known.checkpoint->outages_size() : 0)) {
    if (known.checkpoint && has_details_of(*known.checkpoint)) {
      known.earlier_checkpoint = known.checkpoint;
    }
    known.checkpoint = std::move(checkpoint);
  }
}

void Batches::offer(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest, ReplicaId worker) {
  offers_.insert_or_assign(batch, Offered{std::move(manifest), worker, solve_.host.runtime.now()});
  review_offers();
}

// Near siblings send their details to a majority alone, and none is long on its way.
bool Batches::has_details_of(const peer::Manifest& manifest) const {
  const auto has_come = [this](const peer::UsedAnswer& used) {
    return CenterId{used.center()} != solve_.host.self.center || solve_.details.holds(solver::AnswerId{used.answer()});
  };
  return !solve_.host.liveness.siblings_far() || std::ranges::all_of(manifest.used(), has_come);
}

void Batches::review() {
  review_offers();
  credit_.review();
}

void Batches::review_offers() {
  const SolveHost& host = solve_.host;
  for (auto& [batch, offer] : std::exchange(offers_, {})) {
    const bool complete = has_details_of(*offer.manifest);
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
  batches_[batch].checkpoint = batches_[batch].earlier_checkpoint = nullptr;
  windows_.drop(batch);
  batches_[batch].manifest.set(std::move(manifest));
}

void Batches::brief(ReplicaId sibling) {
  for (const auto& [batch, state] : batches_) {
    if (const auto& manifest = state.manifest.get(); manifest || state.checkpoint) {
      tell(std::span(&sibling, 1), batch, manifest ? *manifest : *state.checkpoint, manifest != nullptr);
    }
  }
}

void Batches::inherit(const Batches& earlier) {
  const std::set<std::uint64_t> lost(solve_.base->lost_answers().begin(), solve_.base->lost_answers().end());
  for (const auto& [batch, state] : earlier.batches_) {
    const auto& manifest = state.manifest.get() ? state.manifest.get() : state.checkpoint;
    if (!manifest) {
      continue;
    }
    const std::set<std::uint64_t> spoilt = outages_resting_on(*manifest, lost);
    if (spoilt.empty() && state.manifest.get()) {
      keep(batch, manifest);
    } else if (spoilt.size() <= most_solved_again_alone) {
      keep_checkpoint(batch, share(without(*manifest, spoilt)));
    }
  }
}

std::shared_ptr<const peer::Manifest> Batches::finished(std::uint32_t batch) const {
  const auto found = batches_.find(batch);
  return found == batches_.end() ? nullptr : found->second.manifest.get();
}

void Batches::conduct(std::uint32_t batch, std::shared_ptr<solver::SolveDriver> driver, bool is_hard_task) {
  const auto conducted =
      std::make_shared<Conducted>(batch, is_hard_task, driver->is_fast_path(), solve_.host.runtime.now());
  std::function<void(Task)> take_turn;
  if (is_hard_task) {
    take_turn = std::bind_front(&DriverWindows::take_turn, &windows_, batch);
  }
  run(solve_.host, *batches_[batch].scope, solve_.details,
      {.stamp = solve_.stamp(),
       .driver = std::move(driver),
       .base = solve_.base,
       .urgency = conducted->is_fast_path ? Urgency::batch : Urgency::long_chain,
       .head_start = batch == 0 ? first_batch_head_start : 0,
       .credit = is_hard_task ? &credit_ : nullptr,
       .take_turn = std::move(take_turn),
       .stepped = [this, conducted](solver::Step& step, const Answerers&) { stepped(*conducted, step); },
       .lost = solve_.lost});
}

void Batches::stepped(Conducted& conducted, solver::Step& step) {
  const std::uint32_t batch = conducted.batch;
  Batch& running = batches_[batch];
  const bool has_ended = step.questions.empty();
  if (step.finished.outages_size() > 0) {
    conducted.unsettled.push_back(share(std::move(step.finished)));
  }
  if (has_ended || !settles_) {
    for (auto& part : std::exchange(conducted.unsettled, {})) {
      conducted.is_fast_path
          ? running.results.add(std::move(part))
          : running.results.add_hard(std::move(part), solve_.host.runtime.now() - conducted.began_at);
    }
  }
  running.fast_path_drivers -= has_ended && conducted.is_fast_path ? 1 : 0;
  for (const auto& task : step.hard_tasks) {
    ++running.drivers;
    running.fast_path_drivers += task->is_fast_path() ? 1 : 0;
  }
  const bool leaves_fast_path = windows_.stepped(batch, conducted.is_hard_task, step);
  if (has_ended && --running.drivers == 0) {
    running.scope->compute(
        Urgency::critical, [results = std::exchange(running.results, {})] { return results.merge(); },
        [this, batch](BatchResults::Merged all) { finish(batch, std::move(all)); },
        solve_.refusing("an outage's result"));
    return;
  }
  checkpoint_soon(batch);
  if (leaves_fast_path) {
    pass_fast_path(batch);
    tell(solve_.host.outbox.siblings(), batch, {}, false);
    room_made_();
  }
}

// Each checkpoint stands alone, so none is missed by a sibling that has restarted or lost a message.
void Batches::checkpoint_soon(std::uint32_t batch) {
  Batch& running = batches_[batch];
  if (running.fast_path_drivers > 0 || running.results.part_count() == running.checkpointed_parts ||
      solve_.host.outbox.siblings().empty() || std::exchange(running.checkpoint_is_due, true)) {
    return;
  }
  running.scope->after(checkpoint_delay, [this, batch, &running] {
    running.checkpoint_is_due = false;
    running.checkpointed_parts = running.results.part_count();
    if (running.drivers > 0) {
      running.checkpoint = share(running.results.merge().manifest);
      tell(solve_.host.outbox.siblings(), batch, *running.checkpoint, false);
    }
  });
}

void Batches::tell(std::span<const ReplicaId> siblings, std::uint32_t batch, const peer::Manifest& manifest,
                   bool is_finished, const center::BatchEffort* effort) {
  center::IntraCenterMessage message;
  message.set_snapshot(raw(solve_.snapshot()));
  center::FinishedBatch& news = is_finished ? *message.mutable_finished() : *message.mutable_past_fast_path();
  *news.mutable_stamp() = solve_.stamp();
  news.set_batch(batch);
  *news.mutable_manifest() = manifest;
  if (effort != nullptr) {
    *news.mutable_effort() = *effort;
  }
  solve_.host.outbox.tell(siblings, std::move(message));
}

void Batches::finish(std::uint32_t batch, BatchResults::Merged all) {
  SolveHost& host = solve_.host;
  center::BatchEffort* effort = nullptr;
  if (const std::optional<Instant> began_at = batches_[batch].began_at) {
    effort = &host.last_efforts[batch];
    effort->set_took_ms((host.runtime.now() - *began_at) / std::chrono::milliseconds(1));
    effort->mutable_hard()->Assign(all.hard.begin(), all.hard.end());
  }
  tell(host.outbox.siblings(), batch, all.manifest, true, effort);
  keep(batch, share(std::move(all.manifest)));
}

}  // namespace tieline::round
