#pragma once

// How a bus-branch grid changes when its taps and shunts take other positions, or its schemes fire.

#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/federation.hpp"
#include "grid/model/actions.hpp"
#include "grid/model/selection.hpp"

namespace tieline::grid {

/// Where the topology step has put the equipment that can move.
struct Placement {
  Rules rules = Rules::current;
  std::shared_ptr<const Equipment> equipment;  ///< With the snapshot's readings.
  std::vector<BusIndex> bus_of_node;
  std::vector<BusIndex> bus_of_load;
  std::vector<BusIndex> bus_of_shunt;
  std::int32_t branch_count = 0;
  std::vector<std::int32_t> branch_of_tie;  ///< Positions in Table::branch, like the next.
  std::map<std::int32_t, std::int32_t> branch_of_switch;
  std::vector<Circuit> untapped;  ///< By tap changer: its branch before any position was applied.
  std::vector<ResolvedAction> actions;
  std::map<TieId, Circuit> untapped_ties;          ///< The same for the ties that have a peer.
  std::vector<bool> is_cut_off;                    ///< By bus, if any action shares. What stands there bears no part.
  std::map<std::int32_t, Generator> worked_units;  ///< Likewise. A part of the grid may lack some that share.
};

/// Adds what the actions from `share` on need to know of the whole of `grid`.
void note_sharers(const Grid& grid, Placement& placement);

/// The rows of a grid that some moves change, with their new values.
struct Alteration {
  std::map<BusIndex, Bus> buses;
  std::map<std::int32_t, Generator> generators;
  std::map<std::int32_t, Circuit> circuits;  ///< By position in Table::branch.

  struct LoadChange {
    BusIndex bus = 0;
    double before_mw = 0;
    double after_mw = 0;
    std::int32_t group = 0;  ///< Shared by the loads of one scheme, and so by schemes with a load in common.
  };
  std::vector<LoadChange> loads;             ///< One by one. `buses` has their sums.
  std::map<std::int32_t, double> handed_mw;  ///< By generator: what others make in its place.

  void apply_to(Grid& grid) const;
};

void apply_step(const TapStep& step, Circuit& circuit);

/// What peers are told of a tie that has a tap changer, in any position. Null for any other tie. Of a circuit that both
/// owners share, the to end keeps this one's half, and the from end makes up the difference.
const Circuit* untapped_circuit(const Grid& grid, const HalfTie& tie);
/// What such a tie's circuit is in each position of its taps.
std::vector<Circuit> tapped_circuits(const Grid& grid, std::int32_t tie);

/// The position of a shunt that stands between steps as the snapshot has it.
inline constexpr std::int32_t as_stated = std::numeric_limits<std::int32_t>::min();

/// The movable equipment of a bus-branch grid, or of a part of one, in which the rest is passed over.
class Movables {
 public:
  /// `grid` has a placement, and must outlive this.
  explicit Movables(const Grid& grid);

  [[nodiscard]] const Equipment& equipment() const { return equipment_; }
  [[nodiscard]] bool has(TableRow device) const;
  // Positions in the grid, or `no_row` for what it lacks.
  [[nodiscard]] BusIndex bus_of_node(BusIndex node) const { return bus_at(placement_.bus_of_node[node]); }
  [[nodiscard]] BusIndex bus_of_shunt(std::int32_t shunt) const { return bus_at(placement_.bus_of_shunt[shunt]); }
  [[nodiscard]] std::int32_t branch_of(std::int32_t model_branch) const;
  /// That of the element which the action works, and a branch's other one.
  [[nodiscard]] std::array<BusIndex, 2> buses_of(const ResolvedAction& action) const;

  [[nodiscard]] std::span<const ResolvedAction> actions_of(std::int32_t scheme) const;
  [[nodiscard]] std::span<const TapStep* const> steps_of_tap(std::int32_t tap) const;
  [[nodiscard]] std::span<const ShuntStep* const> steps_of_shunt(std::int32_t shunt) const;

  /// Of a status or a position, after those moves.
  [[nodiscard]] std::int32_t setting(Field field, std::int32_t row, std::span<const Move> moves) const;
  /// Likewise, but `as_stated` for a shunt that is still between its steps.
  [[nodiscard]] std::int32_t step_of(Field field, std::int32_t row, std::span<const Move> moves) const;
  [[nodiscard]] Alteration altered_by(std::span<const Move> moves) const;

 private:
  class Editor;

  [[nodiscard]] BusIndex bus_at(BusIndex in_whole) const;
  [[nodiscard]] std::int32_t branch_at(std::int32_t in_whole) const;
  /// In the grid's buses, generators or branches.
  [[nodiscard]] std::int32_t place_of(Table table, std::int32_t row) const;

  const Grid& grid_;
  const Placement& placement_;
  const Equipment& equipment_;
  std::vector<const TapStep*> tap_steps_;  ///< In order of device, like the next.
  std::vector<const ShuntStep*> shunt_steps_;
  std::vector<const TapChanger*> taps_by_branch_;
};

}  // namespace tieline::grid
