#pragma once

// The fast path for outages: many side by side in SIMD lanes, on the base case's factors.

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "solver/area/bridges.hpp"
#include "solver/controls/moves.hpp"
#include "solver/task.hpp"

namespace tieline::solver {

class LaneArea;
class OutageMemory;
struct Layout;
struct Schedule;

std::size_t element_count(const grid::Outage& outage);
/// Each batch's positions in the outage list.
std::vector<std::vector<int>> plan_batches(const grid::Model& model, const Layout& layout);

std::shared_ptr<const Schedule> schedule_lanes(const grid::Grid& grid, const Layout& layout);
/// `schedule` lives as long as the area's solver.
std::shared_ptr<const LaneArea> prepare_lanes(const Schedule& schedule, std::shared_ptr<const Settled> area);
/// `moves` may be empty.
Reply answer_batch(const LaneArea& area, const peer::BatchQuestion& question, AnswerId id, const FindMoves& moves = {});

/// What the fast path needs from the general one. Each takes a position in the outage list, on any thread.
struct GeneralPath {
  /// As Bridges::local_change.
  std::function<std::optional<OwnersChange>(int outage)> local_change;
  /// A live tie of the main part that an outage leaves, if it has one. That may take a survey.
  std::function<Task<std::optional<TieId>>(Channel& channel, int outage)> tie_of_main_part;
  /// A driver for one outage that the lanes cannot take or could not solve.
  std::function<std::shared_ptr<SolveDriver>(int outage)> conduct_alone;
};

/// Some of an owner's outages once more, with other moves.
struct RepeatedBatch {
  std::map<int, OutageKey> keys;  ///< By position in the outage list.
  GeneralPath general;
  /// Where the last solve of each has ended. One that it lacks starts from the owner's own memory.
  std::shared_ptr<OutageMemory> memory;
};

/// `owner` is from `own_outages`.
std::shared_ptr<SolveDriver> conduct_again(const OutageOwner& owner, RepeatedBatch batch);

/// `memory` lives as long as the area's solver.
std::shared_ptr<const OutageOwner> own_outages(std::shared_ptr<const LaneArea> area,
                                               std::shared_ptr<const Interconnection> interconnection,
                                               std::vector<std::vector<int>> batches, GeneralPath general,
                                               OutageMemory& memory);

}  // namespace tieline::solver
