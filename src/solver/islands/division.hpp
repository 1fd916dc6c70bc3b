#pragma once

// An area at one snapshot, and the model that each of its islands is solved on.
//
// The solver of an island works on a whole model, however few of its buses are energised. So only an island with more
// than half the area's buses is solved on the area's model, and each other one on a model of its own. Stored states
// depend on that rule.

#include <memory>
#include <span>
#include <vector>

#include "solver/area/pieces.hpp"
#include "solver/area_solver.hpp"
#include "solver/islands/idle_units.hpp"

namespace tieline::solver {

struct IslandModel {
  std::shared_ptr<const ModelSolver> solver;
  std::shared_ptr<const grid::Grid> grid;  ///< At the snapshot.
  std::shared_ptr<const Network> network;
  std::shared_ptr<const grid::Selection> selection;  ///< Null if it is the area's model.

  using List = grid::Selection::Positions grid::Selection::*;
  /// From a position in this model to one in the area's, and back.
  [[nodiscard]] int in_area(List list, int position) const {
    return selection ? ((*selection).*list)[position] : position;
  }
  [[nodiscard]] std::optional<int> in_island(List list, int position) const {
    return selection ? grid::place_in((*selection).*list, position) : position;
  }
};

/// One of an area's islands, once the base case has ended.
struct AreaIsland {
  std::uint32_t number = 0;
  const center::SavedState* saved = nullptr;  ///< Null if it has no solution, and then the rest is empty.
  IslandModel model;
  peer::BaseResult result;  ///< As if it were the only island.
};

class Division {
 public:
  /// The names of an island's pieces.
  using Names = std::vector<std::uint32_t>;

  struct Islands {
    std::vector<AreaIsland> all;
    std::vector<int> of_bus;  ///< A position in `all`, or -1 for a bus that is dark.
  };

  /// What the centers have agreed on for one snapshot.
  struct Terms {
    std::uint32_t base_decades = 0;
    peer::Circuits shared_circuits;
    IdleUnits idle_units;
    google::protobuf::RepeatedPtrField<peer::FedPiece> fed_pieces;
    google::protobuf::RepeatedPtrField<peer::DcEnd> lone_dc_ends;
    TieIds dark_ties;

    /// Of a question of the base case, or of its result.
    static Terms of(const auto& message) {
      return {message.base_decades(), message.shared_circuits(), IdleUnits::of(message),
              message.fed_pieces(),   message.lone_dc_ends(),    message.dark_ties()};
    }
    [[nodiscard]] bool are_usual() const {
      return base_decades == 0 && shared_circuits.halves().empty() && !idle_units.share && fed_pieces.empty() &&
             lone_dc_ends.empty() && dark_ties.empty();
    }
  };

  /// `at_snapshot` is the solver's model at a snapshot.
  Division(std::shared_ptr<const ModelSolver> solver, grid::Grid at_snapshot, const Terms& terms);
  Division(const Division&) = delete;
  Division& operator=(const Division&) = delete;

  [[nodiscard]] const IslandModel& whole() const { return whole_; }
  [[nodiscard]] const Pieces& pieces() const { return *pieces_; }
  [[nodiscard]] std::vector<IslandModel> models_of(const std::vector<Names>& islands) const;
  /// `states` must outlive the result.
  [[nodiscard]] Islands islands_in(const peer::BaseResult& base,
                                   const google::protobuf::RepeatedPtrField<center::IslandState>& states) const;

 private:
  [[nodiscard]] std::vector<int> island_of_bus(const std::vector<Names>& islands) const;

  IslandModel whole_;
  std::optional<Pieces> pieces_;
  mutable std::mutex mutex_;
  mutable std::map<Names, IslandModel> parts_;
};

}  // namespace tieline::solver
