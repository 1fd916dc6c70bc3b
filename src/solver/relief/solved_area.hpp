#pragma once

// One center's part of a solved study, from which its states are rebuilt as for a read.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/relief.pb.h"
#include "solver/controls/moves.hpp"
#include "solver/islands/division.hpp"
#include "solver/relief/linear_island.hpp"

namespace tieline::solver {

struct OutageStage {
  std::optional<peer::OutageResult> result;  ///< If it is solved.
  std::vector<center::OutageState> states;
};

struct RelievedState {
  peer::ReliefState name;
  OutageStage stage;
  OutageStage other_stage;  ///< It has no result unless devices settle.

  /// `states` are an AreaRecord's.
  static RelievedState in(const peer::Assessment& assessment, std::shared_ptr<const std::string> states,
                          const peer::ReliefState& name);
};

class SolvedArea {
 public:
  SolvedArea(std::shared_ptr<const AreaSolver> solver, grid::Snapshot readings, const center::AreaResults& results,
             RelievedState relieved);

  [[nodiscard]] const AreaSolver& solver() const { return *solver_; }
  [[nodiscard]] const grid::Snapshot& readings() const { return readings_; }
  /// The buses and branches of the whole area.
  [[nodiscard]] const grid::Grid& grid() const { return *division_->whole().grid; }
  /// The relieved state has a solution.
  [[nodiscard]] bool is_solved() const { return !relieved().has_outage() || relieved_.stage.result; }
  [[nodiscard]] const peer::ReliefState& relieved() const { return relieved_.name; }
  [[nodiscard]] bool has_other_stage() const { return relieved_.other_stage.result.has_value(); }
  /// What the outage takes: this area's load in MW, and whether it darkens anything anywhere.
  struct Loss {
    double load_mw = 0;
    bool darkens = false;
  };
  /// In the relieved stage, and in the other.
  [[nodiscard]] const std::array<Loss, 2>& losses() const { return losses_; }
  /// Of the devices, in the relieved state.
  [[nodiscard]] Moves moves() const;

  /// Each is null unless the island has a solution in the base case.
  [[nodiscard]] const AreaIsland* island(std::uint32_t number) const;
  [[nodiscard]] const AreaIsland* island_at(grid::BusIndex bus) const;

  [[nodiscard]] LinearIsland in_base_case(const AreaIsland& island) const { return linearised(island, {}); }
  [[nodiscard]] LinearIsland in_relieved_state(const AreaIsland& island) const {
    return linearised(island, relieved_.stage);
  }
  [[nodiscard]] LinearIsland in_other_stage(const AreaIsland& island) const {
    return linearised(island, relieved_.other_stage);
  }
  /// For the center that asks.
  [[nodiscard]] peer::Tangents tangents() const;

 private:
  [[nodiscard]] LinearIsland linearised(const AreaIsland& island, const OutageStage& stage) const;

  std::shared_ptr<const AreaSolver> solver_;
  grid::Snapshot readings_;
  RelievedState relieved_;
  std::array<Loss, 2> losses_;
  std::unique_ptr<const google::protobuf::RepeatedPtrField<center::IslandState>> saved_;
  std::unique_ptr<const Division> division_;
  Division::Islands islands_;
};

}  // namespace tieline::solver
