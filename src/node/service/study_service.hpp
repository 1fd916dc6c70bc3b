#pragma once

// What a center's clients can do with studies at one replica. Like ClientService, it is protocol code.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "node/service/answers.hpp"
#include "solver/results/results.hpp"
#include "study/inherited_outages.hpp"
#include "study/studies.hpp"

namespace tieline::node {

struct ReliefRequest {
  bool is_voltage = false;
  std::string element;                ///< As in a row of a snapshot.
  std::optional<std::string> outage;  ///< As in `outages`.
  bool is_settled = false;
  bool wants_plan = true;
};

struct StudyRequest {
  SnapshotId snapshot{};
  std::optional<WallTime> forecast_for;
  std::string changes;
  /// This center's IDs, and any center's keys. Without it, all of every center.
  std::optional<std::vector<std::string>> outages;
  std::optional<std::string> title;  ///< If it is to be shared.
  std::optional<study::StudyId> with;
  std::optional<ReliefRequest> relieve;
  std::vector<CenterId> absent;
  std::chrono::milliseconds deadline = study::usual_deadline;
  std::optional<study::StudyId> id;  ///< Of every try of this call. Without it, the study gets a new one.
};

/// A study that is done, in the form in which a published solution is read.
struct StudyResult {
  study::Study study;
  Solution solution;  ///< Its record names only the snapshot and the inputs, and it has no digest.
  std::shared_ptr<const solver::AreaSolver> solver;
  grid::Snapshot readings;
  center::AreaResults& results = *google::protobuf::Arena::CreateMessage<center::AreaResults>(&solution.arena);
};

class StudyService {
 public:
  using SharedResult = std::shared_ptr<const StudyResult>;

  StudyService(Replica& replica, const ClientService& service);

  /// Refuses what does not fit this center's model. What other centers make of it shows in the study's outcome.
  void start(StudyRequest request, const Answered<study::Study>& done);
  /// Holds the answer for up to `wait` while the study is pending.
  void find(study::StudyId id, Duration wait, const Answered<study::Study>& done);
  /// Newest first.
  void list(const Answered<std::vector<study::Study>>& done);

  /// For a study that is done.
  void result(const study::Study& study, Answered<SharedResult> done);
  /// As ClientService::area and, if a collapse is `expected`, ClientService::last_state.
  void area(SharedResult result, std::optional<solver::OutageKey> outage, peer::Reason expected,
            Answered<AreaRead> done);

  /// The rows are checked against the model of the latest solution.
  void set_forecast(WallTime time, std::string rows, const study::Turn& turn, const Answered<std::monostate>& done);
  void advisories(const Answered<bool>& done);
  void set_advisories(bool wanted, const study::Turn& turn, const Answered<std::monostate>& done);
  /// For the forecast of that time, or else for the setting.
  void next_rank(std::optional<WallTime> forecast_for, const Answered<std::uint64_t>& done);

 private:
  using SharedInputs = std::shared_ptr<const study::Inputs>;

  void start_on(const study::Study& beneath, StudyRequest request, const Answered<study::Study>& done);
  /// Gives the form in which it is kept.
  void check_forecast(std::string rows, const SharedInputs& latest, const Answered<std::string>& done);
  void inputs(SnapshotId snapshot, const Answered<SharedInputs>& done);

  Replica& replica_;
  const ClientService& service_;
  AnswerCache<study::StudyId, StudyResult> results_;
  std::shared_ptr<study::ExtendedModel> extended_model_ = std::make_shared<study::ExtendedModel>();
};

/// For a write that has waited so long that a later one may have been confirmed, or whose token has ended.
Refusal given_up();

/// As clients see it.
std::string study_name(study::StudyId id);

}  // namespace tieline::node
