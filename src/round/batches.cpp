#include "round/batches.hpp"

#include <algorithm>
#include <set>

#include "solver/results.hpp"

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
    const Scope& scope = *(batches_[batch].scope = std::make_unique<Scope>(solve_.site.runtime));
    owner_.when(scope.guard([this, batch, &scope](const auto& owner) {
      scope.compute(
          Urgency::long_chain, [owner, batch] { return owner->conduct(batch); },
          [this, batch](auto conductor) {
            batches_[batch].own_conductor = conductor;
            batches_[batch].conductors = 1;
            batches_[batch].is_on_fast_path = true;
            conduct(batch, std::move(conductor), false);
          },
          solve_.refusing("a request for a batch"));
    }));
  }
  batches_[batch].manifest.when([this, duty](const auto& manifest) {
    center::Response response;
    *response.mutable_batch() = *manifest;
    solve_.site.post.respond(duty, std::move(response));
  });
}

void Batches::offer(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest, ReplicaId worker) {
  offers_.insert_or_assign(batch, Offered{std::move(manifest), worker, solve_.site.runtime.now()});
  review_offers();
}

// Near siblings send their details to a majority alone, and none is long on its way.
void Batches::review_offers() {
  const Site& site = solve_.site;
  const auto has_come = [&](const peer::UsedAnswer& used) {
    return CenterId{used.center()} != site.self.center || solve_.details.holds(solver::AnswerId{used.answer()});
  };
  for (auto& [batch, offer] : std::exchange(offers_, {})) {
    const bool complete = !site.liveness.siblings_far() || std::ranges::all_of(offer.manifest->used(), has_come);
    if (!complete && !site.liveness.trusted(offer.worker)) {
      site.post.count("batch_lost_with_its_worker");
    } else if (complete || site.runtime.now() - offer.at > details_awaited_for) {
      keep(batch, std::move(offer.manifest));
    } else {
      offers_.emplace(batch, std::move(offer));
    }
  }
}

void Batches::keep(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest) {
  batches_[batch].scope.reset();
  batches_[batch].is_on_fast_path = false;
  running_offshoots_ -= std::exchange(batches_[batch].running_offshoots, 0);
  std::erase_if(waiting_, [batch](const Offshoot& offshoot) { return offshoot.batch == batch; });
  start_offshoots();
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

void Batches::conduct(std::uint32_t batch, std::shared_ptr<solver::Conductor> conductor, bool is_offshoot) {
  run(solve_.site, *batches_[batch].scope, solve_.details,
      {.stamp = solve_.stamp(),
       .conductor = std::move(conductor),
       .urgency = is_offshoot ? Urgency::long_chain : Urgency::batch,
       .head_start = batch == 0 ? first_batch_head_start : 0,
       .stepped = [this, batch, is_offshoot](solver::Step& step,
                                             const Delegates&) { stepped(batch, is_offshoot, step); },
       .lost = solve_.lost});
}

void Batches::stepped(std::uint32_t batch, bool is_offshoot, solver::Step& step) {
  Batch& running = batches_[batch];
  if (step.finished.outages_size() > 0) {
    running.parts.push_back(share(std::move(step.finished)));
  }
  if (step.questions.empty() && is_offshoot) {
    --running.running_offshoots;
    --running_offshoots_;
  }
  bool leaves_fast_path = step.questions.empty() && !is_offshoot;
  for (auto& offshoot : step.offshoots) {
    ++running.conductors;
    if (offshoot == running.own_conductor.lock()) {
      leaves_fast_path = false;
      conduct(batch, std::move(offshoot), false);
    } else {
      solve_.site.post.count("hard_outage");
      waiting_.push_back({batch, std::move(offshoot)});
      if (running_offshoots_ + std::ssize(waiting_) > offshoot_window) {
        solve_.site.post.count("hard_outage_waited");
      }
    }
  }
  running.is_on_fast_path = running.is_on_fast_path && !leaves_fast_path;
  start_offshoots();
  if (step.questions.empty() && --running.conductors == 0) {
    running.scope->compute(
        Urgency::critical, [parts = std::move(running.parts)] { return share(merged(parts)); },
        [this, batch](auto manifest) { finish(batch, std::move(manifest)); }, solve_.refusing("an outage's result"));
  } else if (leaves_fast_path) {
    pass_fast_path(batch);
    tell_siblings(batch, nullptr);
    room_made_();
  }
}

bool Batches::holds_back_offshoots() const {
  return solve_.site.runtime.now() - began_at_ > share_of_the_head_start * (solve_.deadline - began_at_) &&
         std::ranges::any_of(batches_, [](const auto& each) { return each.second.is_on_fast_path; });
}

void Batches::start_offshoots() {
  for (; !waiting_.empty() && running_offshoots_ < offshoot_window && !holds_back_offshoots(); waiting_.pop_front()) {
    ++running_offshoots_;
    ++batches_[waiting_.front().batch].running_offshoots;
    conduct(waiting_.front().batch, std::move(waiting_.front().conductor), true);
  }
}

void Batches::tell_siblings(std::uint32_t batch, const peer::Manifest* manifest) {
  center::CrewMessage message;
  message.set_snapshot(raw(solve_.snapshot()));
  center::FinishedBatch& news = manifest != nullptr ? *message.mutable_finished() : *message.mutable_past_fast_path();
  *news.mutable_stamp() = solve_.stamp();
  news.set_batch(batch);
  if (manifest != nullptr) {
    *news.mutable_manifest() = *manifest;
  }
  solve_.site.post.tell(solve_.site.post.siblings(), std::move(message));
}

void Batches::finish(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest) {
  tell_siblings(batch, manifest.get());
  keep(batch, std::move(manifest));
}

}  // namespace tieline::round
