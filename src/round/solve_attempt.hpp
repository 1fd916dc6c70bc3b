#pragma once

#include <memory>

#include "round/batches.hpp"
#include "round/copyist.hpp"
#include "round/equivalents.hpp"
#include "round/job_bundler.hpp"
#include "round/lead.hpp"
#include "round/manifest_relay.hpp"
#include "round/question_merger.hpp"
#include "round/sealer.hpp"

namespace tieline::round {

/// This replica's part in all that follows one base solution. Requests that come early wait for what they need.
class SolveAttempt {
 public:
  /// It takes over what still holds of an `earlier` attempt from the same base. That may be null.
  SolveAttempt(Site& site, Solve solve, const SolveAttempt* earlier);
  SolveAttempt(const SolveAttempt&) = delete;
  SolveAttempt& operator=(const SolveAttempt&) = delete;
  ~SolveAttempt() { solve_.host.discard(settled_.release(), owner_.release()); }

  [[nodiscard]] bool settled() const { return settled_.get() != nullptr; }
  /// A replica that stands by does this only at need.
  void settle();
  void serve(const Duty& duty);
  void review_batches();
  void review_answerers() { merger_.review(); }
  /// Gives a sibling that has restarted what would otherwise be lost with the next one.
  void brief(ReplicaId sibling);
  void keep(ReplicaId from, center::FinishedBatch finished);
  void pass_fast_path(center::FinishedBatch batch);
  void keep(center::RelayedManifest relayed);
  void rebuild(store::Rebuilt done) { copyist_.rebuild(std::move(done)); }

 private:
  void settle_from(std::shared_ptr<const solver::AreaCase> area_case);
  void gather_equivalents();
  void remember(const Equivalents::All& others);
  void prefetch_for_the_seal();
  [[nodiscard]] bool is_light(const peer::Question& question) const;
  void own_when_ready();
  void own(std::shared_ptr<const solver::AreaBase> settled, std::shared_ptr<const Equivalents::All> others);
  void serve_seal(const Duty& duty);
  void serve_question(const Duty& duty);
  void when_able(bool to_propose, const Task& answer);

  Solve solve_;
  std::optional<std::ptrdiff_t> buses_;
  JobBundler light_jobs_{solve_.host.runtime};
  Scope light_scope_{light_jobs_};
  Later<solver::AreaBase> settled_;
  Later<Equivalents::All> others_;
  Later<solver::OutageOwner> owner_;
  Equivalents equivalents_{solve_};
  Batches batches_;
  Lead lead_{solve_, batches_};
  WholeResult whole_{solve_};
  Sealer sealer_;
  Copyist copyist_;
  QuestionMerger merger_{solve_};
  ManifestRelay manifest_relay_{solve_};
};

}  // namespace tieline::round
