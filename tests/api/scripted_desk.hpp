#pragma once

#include <gmock/gmock.h>

#include "node/service/client_service.hpp"

namespace tieline::api {

class ScriptedService : public node::ClientService {
 public:
  template <typename Value>
  using Answered = node::Answered<Value>;

  MOCK_METHOD(void, decided, (const ledger::Entry&), (override));
  MOCK_METHOD(void, refused, (SnapshotId), (override));
  MOCK_METHOD(void, finished, (const round::Timeline&), (override));
  MOCK_METHOD(bool, healthy, (), (const, override));
  MOCK_METHOD(void, check_synced, (std::function<void(std::optional<node::UnreadyReason>)>), (override));
  MOCK_METHOD(void, check_health, (std::function<void(std::optional<node::UnreadyReason>)>), (override));
  MOCK_METHOD(node::Answer<node::Override>, override_wait, (bool, const std::vector<ReplicaId>&), (override));
  MOCK_METHOD(node::Answer<node::SiteTakeover>, hear_standby, (std::uint64_t), (override));
  MOCK_METHOD(void, assess_takeover, (Answered<node::SiteTakeover>), (override));
  MOCK_METHOD(void, take_over, (bool, Answered<node::SiteTakeover>), (override));
  MOCK_METHOD(void, overview, (std::function<void(node::Overview)>), (override));
  MOCK_METHOD(void, model_ranks, (Answered<store::RankedModels>), (override));
  MOCK_METHOD(void, raise_ranks, ((std::map<std::string, std::uint64_t>), Answered<store::RankedModels>), (override));
  MOCK_METHOD(void, register_model, (node::ModelFiles, Answered<node::Registration>), (override));
  MOCK_METHOD(void, submit, (node::SnapshotFile, Answered<std::string>), (override));
  MOCK_METHOD(void, approve, (node::ApprovalRequest, Answered<std::vector<CenterId>>), (override));
  MOCK_METHOD(void, snapshot, (SnapshotId, Duration, node::Wanted, Answered<node::SnapshotState>), (override));
  MOCK_METHOD(void, outcomes, (ledger::Slot, Duration, Answered<std::vector<node::SnapshotState>>), (override));
  MOCK_METHOD(ledger::Slot, position, (), (const, override));
  MOCK_METHOD(Digest, chain_at, (ledger::Slot), (const, override));
  MOCK_METHOD(void, latest, (bool, Answered<node::SolutionRead>), (override));
  MOCK_METHOD(void, solution, (SnapshotId, bool, Answered<node::SolutionRead>), (override));
  MOCK_METHOD(void, list_solutions, (node::SolutionRange, Answered<std::vector<node::ListedSolution>>), (override));
  MOCK_METHOD(bool, has_expired, (SnapshotId), (const, override));
  void bytes_to_read(SnapshotId /*solution*/, Answered<std::size_t> done) override { done(std::size_t{0}); }
  MOCK_METHOD(void, area,
              (std::shared_ptr<const node::Solution>, std::optional<solver::OutageKey>, Answered<node::AreaRead>),
              (override));
  MOCK_METHOD(void, last_state, (std::shared_ptr<const node::Solution>, solver::OutageKey, Answered<node::AreaRead>),
              (override));
  MOCK_METHOD(void, newest_known, (Answered<node::SolutionRead>), (override));
  MOCK_METHOD(double, age_s, (const peer::Published&), (const, override));
};

}  // namespace tieline::api
