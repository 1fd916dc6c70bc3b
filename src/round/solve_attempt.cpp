#include "round/solve_attempt.hpp"

#include <algorithm>

#include "round/base_summary.hpp"

namespace tieline::round {
namespace {

/// Up to this size, a question about a path takes about as long as waking a thread.
constexpr int most_light_buses = 1000;
/// A replica that stands by settles one of so many all the same, so that its next base case would start from nearby.
constexpr int snapshots_per_warm_start = 16;

}  // namespace

SolveAttempt::SolveAttempt(Site& site, Solve solve, const SolveAttempt* earlier)
    : solve_(std::move(solve)),
      batches_(solve_, owner_, site.settings.physics.settles, [this] { lead_.dispatch(); }),
      sealer_(site, solve_, whole_, equivalents_),
      copyist_(site, solve_, whole_, equivalents_) {
  if (earlier != nullptr && earlier->solve_.stamp().base() == solve_.stamp().base()) {
    settled_.set(earlier->settled_.get());
    owner_.set(earlier->owner_.get());
    batches_.inherit(earlier->batches_);
    equivalents_.inherit_kept(earlier->equivalents_);
  }
  settled_.when([this](const auto& settled) {
    solve_.area.open(solve_.scope.guard([this, settled](const auto& open) {
      buses_ = std::ssize(open->solver->model().grid.buses);
      peer::Equivalent own = settled->equivalent();
      own.set_all_propose(open->solver->batch_count() >= solve_.host.center().replicas);
      equivalents_.offer(std::move(own));
    }));
  });
  if (!solve_.host.liveness.stands_by() || solve_.host.runtime.random() % snapshots_per_warm_start == 0) {
    settle();
  }
  if (owner_.get() || solve_.is_latecomer) {
    return;
  }
  if (!solve_.host.has_many_centers()) {
    gather_equivalents();
    return;
  }
  // Hundreds of equivalents are too many to fetch only in case a sibling fails.
  solve_.area.open(solve_.scope.guard([this](const auto& open) {
    const std::size_t fetchers = std::clamp<std::size_t>(open->solver->batch_count(), 1, solve_.host.center().replicas);
    equivalents_.set_fetchers(static_cast<std::uint32_t>(fetchers));
    solve_.host.self.index < fetchers ? gather_equivalents() : prefetch_for_the_seal();
  }));
}

void SolveAttempt::gather_equivalents() {
  if (others_.claim()) {
    equivalents_.gather([this](Equivalents::All others) {
      solve_.reached("equivalents");
      prefetch_for_the_seal();  // The link is idle for the moment.
      remember(others);
      others_.set(share(std::move(others)));
    });
  }
}

void SolveAttempt::remember(const Equivalents::All& others) {
  LastSolve& last = solve_.host.last_solve = {.base = solve_.base, .equivalents = others};
  for (const auto& [center, announcement] : solve_.announcements) {
    last.measured_at_us[center] = announcement.measured_at_us();
  }
}

void SolveAttempt::prefetch_for_the_seal() {
  if (solve_.lead_of(solve_.host.self.center) == solve_.host.self.index || solve_.host.liveness.siblings_far()) {
    whole_.fetch([](const auto&) {});
    equivalents_.gather_kept([](const auto&) {});
  }
}

void SolveAttempt::settle() {
  if (settled_.claim()) {
    solve_.area.open(solve_.scope.guard([this](const auto& open) { settle_from(open->area_case); }));
  }
}

void SolveAttempt::settle_from(std::shared_ptr<const solver::AreaCase> area_case) {
  auto compute = [this, area_case = std::move(area_case)](Details::Held details) {
    solve_.scope.compute(
        Urgency::critical,
        [area_case, center = solve_.host.self.center, base = solve_.base, held = std::move(details)] {
          const auto find = [&](solver::AnswerId answer) -> std::string_view { return *held.at(answer); };
          return area_case->settle(expand(*base, area_case->outline()),
                                   solver::base_detail(center, base->result(), find));
        },
        [this](auto settled) {
          solve_.reached("settled");
          solve_.host.outbox.count("settled");
          settled_.set(std::move(settled));
        },
        solve_.refusing("a base case"));
  };
  solve_.details.gather(solve_.scope, pin_stamp(solve_.stamp()), solve_.base_answers(), std::move(compute),
                        [lost = solve_.lost](const auto&) { lost(); });
}

// The reduction takes more time and memory than all else that a replica without a batch does.
void SolveAttempt::own_when_ready() {
  if (owner_.claim()) {
    settle();
    gather_equivalents();
    others_.when(
        [this](const auto& others) { settled_.when([this, others](const auto& settled) { own(settled, others); }); });
  }
}

void SolveAttempt::own(std::shared_ptr<const solver::AreaBase> settled,
                       std::shared_ptr<const Equivalents::All> others) {
  solve_.scope.compute(
      Urgency::critical,
      [settled = std::move(settled), others = std::move(others), cancellation = solve_.cancellation] {
        solver::PerCenter<peer::Equivalent> equivalents;
        for (const auto& [center, equivalent] : *others) {
          equivalents[center] = *equivalent;
        }
        return settled->own(equivalents, cancellation);
      },
      [this](auto owner) {
        solve_.reached("owned");
        solve_.host.outbox.count("reduced");
        owner_.set(std::move(owner));
      },
      solve_.refusing("the equivalents"));
}

void SolveAttempt::serve(const Duty& duty) {
  const peer::Request& common = duty->common();
  if (duty->has_batch()) {
    if (!batches_.finished(duty->batch())) {
      own_when_ready();
    }
    batches_.serve(duty);
  } else if (common.has_question()) {
    serve_question(duty);
  } else if (common.has_merged_questions()) {
    when_able(common.merged_questions().wants_proposals(), [this, duty] {
      solve_.details.answer_merged(solve_.scope, duty, settled_.get(), buses_ > most_light_buses);
    });
  } else if (common.has_region_questions()) {
    merger_.serve(duty);
  } else if (common.has_members_equivalents()) {
    settle();
    equivalents_.serve_members(duty);
  } else if (common.has_manifests()) {
    manifest_relay_.serve(duty);
  } else if (common.has_equivalent() &&
             solve_.host.membership.find(CenterId{common.equivalent().center()}) != nullptr) {
    if (CenterId{common.equivalent().center()} == solve_.host.self.center) {
      settle();
    }
    equivalents_.serve(duty);
  } else if (common.has_manifest()) {
    lead_.serve(duty);
  } else if (common.has_seal()) {
    serve_seal(duty);
  } else if (common.has_base_result()) {
    whole_.serve(duty);
  }
}

// An estimate without all of a center's keepers needs its equivalent from memory. Only a batch waits for all of them,
// so with none the seal has to.
void SolveAttempt::serve_seal(const Duty& duty) {
  solve_.area.open(solve_.scope.guard([this, duty](const auto& open) {
    if (open->solver->batch_count() > 0 || owner_.get()) {
      sealer_.serve(duty);
      return;
    }
    gather_equivalents();
    others_.when([this, duty](const auto&) { sealer_.serve(duty); });
  }));
}

// It takes about as long to answer as to wake a thread and send the answer by itself.
bool SolveAttempt::is_light(const peer::Question& question) const {
  constexpr int outages_worth_a_path = 64;
  constexpr int most_bus_outages = most_light_buses * outages_worth_a_path;
  const int outages = question.has_batch() ? question.batch().keys_size()
                                           : outages_worth_a_path * std::max(1, question.several().each_size());
  return solve_.host.has_many_centers() && buses_ && *buses_ * outages <= most_bus_outages;
}

void SolveAttempt::serve_question(const Duty& duty) {
  when_able(!duty->common().question().batch().assumed().empty(), [this, duty] {
    solve_.details.answer(is_light(duty->common().question()) ? light_scope_ : solve_.scope, duty, settled_.get());
  });
}

// A proposal is solved against the other areas' equivalents.
void SolveAttempt::when_able(bool to_propose, const Task& answer) {
  solve_.reached("outages");
  const auto go_on = [answer](const auto&) { answer(); };
  if (to_propose) {
    own_when_ready();
    owner_.when(go_on);
  } else {
    settle();
    settled_.when(go_on);
  }
}

void SolveAttempt::review_batches() {
  if (!solve_.host.liveness.stands_by()) {
    settle();
  }
  batches_.review();
  lead_.dispatch();
}

void SolveAttempt::brief(ReplicaId sibling) {
  whole_.brief(sibling);
  solve_.details.replenish(sibling, solve_.stamp());
  batches_.brief(sibling);
}

void SolveAttempt::pass_fast_path(center::FinishedBatch batch) {
  if (same(batch.stamp(), solve_.stamp())) {
    batches_.pass_fast_path(batch.batch());
    batches_.keep_checkpoint(batch.batch(), share(std::move(*batch.mutable_manifest())));
    lead_.dispatch();
  }
}

void SolveAttempt::keep(ReplicaId from, center::FinishedBatch finished) {
  if (same(finished.stamp(), solve_.stamp())) {
    if (finished.has_effort()) {
      solve_.host.last_efforts[finished.batch()] = finished.effort();
    }
    batches_.offer(finished.batch(), share(std::move(*finished.mutable_manifest())), from);
    lead_.dispatch();
  }
}

void SolveAttempt::keep(center::RelayedManifest relayed) {
  if (same(relayed.stamp(), solve_.stamp())) {
    copyist_.take(std::move(relayed));
  }
}

}  // namespace tieline::round
