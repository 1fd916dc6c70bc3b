#pragma once

#include <memory>
#include <optional>

#include "node/service/answers.hpp"
#include "node/service/area_read.hpp"
#include "node/service/client_service.hpp"
#include "node/service/solution_list.hpp"
#include "proto/stored.pb.h"
#include "solver/results/results.hpp"

namespace tieline::node {

/// The physics that a seal's results were solved with.
Physics physics_of(const center::Seal& seal);

/// Reads published solutions back from the store, by the digests that the ledger names.
class Archive {
 public:
  explicit Archive(const ClientService::Context& context);

  /// `entry` is a published one.
  void solution(const ledger::Entry& entry, Answered<std::shared_ptr<const Solution>> done);
  /// An outage whose verdict is not the `expected` one is refused, so that no caller takes one state for the other.
  void area(const std::shared_ptr<const Solution>& solution, std::optional<solver::OutageKey> outage,
            peer::Reason expected, const Answered<AreaRead>& done);
  /// As in ClientService.
  void bytes_to_read(const ledger::Entry& entry, const Answered<std::size_t>& done);

 private:
  using SharedSolution = std::shared_ptr<const Solution>;

  /// This center's inputs and results for one solution.
  struct Part {
    SharedSolution solution;
    std::shared_ptr<const solver::AreaSolver> solver;
    grid::Snapshot readings;
    google::protobuf::Arena arena;
    center::AreaResults& results = *google::protobuf::Arena::CreateMessage<center::AreaResults>(&arena);
    center::Seal seal;
    std::vector<Jump> jumps;
  };
  using SharedPart = std::shared_ptr<const Part>;
  using SharedStates = std::shared_ptr<const solver::StateIndex>;

  /// What a blob belongs to, for the message if it is not found.
  struct Subject {
    SnapshotId snapshot{};
    std::string text;
  };

  void fetch(const std::string& digest, Subject what, Answered<Blob> done);
  /// Empty for an assessment that has none.
  void fetch_roster(const Blob& assessment, const Subject& what, const Answered<Blob>& done);
  [[nodiscard]] bool is_newest(const Solution& solution) const;
  void find_jumps(const SharedSolution& solution, const std::function<void(std::vector<Jump>)>& done);
  void part_of(const SharedSolution& solution, Answered<SharedPart> done);
  void load_part(const SharedSolution& solution, std::vector<Jump> jumps, const Answered<SharedPart>& done);
  void load_results(const peer::SealedArea& area, const Subject& what, std::shared_ptr<Part> part,
                    const Answered<SharedPart>& done);
  void report_outage(const SharedPart& part, OutagePlace place, const Answered<AreaRead>& done);

  const ClientService::Context& context_;
  AnswerCache<SnapshotId, Solution> solutions_;
  AnswerCache<SnapshotId, Part> parts_;
  AnswerCache<SnapshotId, solver::StateIndex> states_;
  std::optional<Blob> last_roster_;
  OldestTimes oldest_times_;
  std::pair<SnapshotId, TieFlows> last_ties_;  ///< So that the next solution's reader need not unpack this one again.
};

}  // namespace tieline::node
