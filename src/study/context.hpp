#pragma once

#include <functional>
#include <string>
#include <vector>

#include "proto/ledger.pb.h"
#include "round/model_cache.hpp"
#include "round/solve_host.hpp"
#include "study/study.hpp"

namespace tieline::study {

using messaging::Asked;
using messaging::Calls;
using messaging::Duty;
using messaging::Result;

class ExtendedModel;

/// What studies use of their replica. They have no ledger, and write only notes to the store, so they can publish
/// nothing.
struct Context {
  round::SolveHost& host;
  Settings settings;
  std::string settings_digest;  ///< As in an announcement.
  std::function<std::uint64_t()> ledger_position;
  /// The center has recovered without some replica since the study was ordered. See EndRegister.
  std::function<bool(const Study&)> is_in_doubt;
  store::ReplicatedStore& store;
  round::ModelCache& model_cache;
  std::function<peer::Record(SnapshotId)> outcome_of;  ///< Empty while it is undecided.
  std::shared_ptr<ExtendedModel> extended_model;
  std::function<bool()> is_solving;                 ///< As in round::Rounds.
  std::function<std::uint64_t()> last_solved;       ///< As in peer::JoinedStudy.
  std::function<peer::Published()> last_published;  ///< Empty before the first solution.
  /// This center's, in the solutions that may have been the latest at that time. The likeliest is first.
  std::function<std::vector<Digest>(std::int64_t time_us)> models_at;
  std::function<void(const Study&)> finished;
  std::function<void(StudyId, std::function<void(Study, bool all_answered)>)> find;  ///< As in Lookup.
  std::function<void(center::StudyOrder, Outcome, Task)> receive;                    ///< As in Jobs.
  Task missed;  ///< Siblings may know more of some study than this replica does.
};

void respond(round::SolveHost& host, const Duty& duty, peer::StudyResponse content = {});
void respond(round::SolveHost& host, const Duty& duty, center::SiblingStudyResponse content);

/// Puts `request` to every sibling, and gives the responses of those that answer in time, or as soon as they are
/// `enough`.
void ask_siblings(round::SolveHost& host, const Scope& scope, const center::SiblingStudyRequest& request,
                  std::function<void(std::vector<Result>)> done,
                  std::function<bool(const std::vector<Result>&)> enough = {});

}  // namespace tieline::study
