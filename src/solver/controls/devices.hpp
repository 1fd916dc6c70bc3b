#pragma once

// The taps, switched shunts, phase shifters and schemes of one island, as a solve sees them: what their moves do to the
// network, and what they read in a solved state. No device moves during a solve. See outer_loops.hpp.

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "solver/area/base_solution.hpp"
#include "solver/area/violations.hpp"
#include "solver/controls/moves.hpp"
#include "solver/controls/watches.hpp"

namespace tieline::solver {

/// Moves, as the batch solver takes them.
struct MoveEffects {
  struct Gain {
    Complex shunt;
    Complex load;
  };

  std::map<int, Line> lines;  ///< As they are now, like the next. All are live.
  std::map<int, Unit> units;
  std::map<Node, Gain> buses;
  std::vector<int> closed_lines;  ///< Among those.
};

class Devices {
 public:
  /// `grid` has a placement, and `scope` is the base solution's.
  Devices(grid::Grid grid, peer::Scope scope, Physics physics);
  Devices(const Devices&) = delete;
  Devices& operator=(const Devices&) = delete;

  /// Before any outage.
  void note_lit_buses(const Network& base) { was_lit_.assign(base.energised.begin(), base.energised.end()); }
  /// Draws the thresholds in to the devices' bands. Whatever finds or rules out violations then does so for those.
  void watch(const Network& base, std::span<const Complex> voltages, Thresholds& thresholds);
  /// Null for one that is held.
  [[nodiscard]] const Watch* watch_of(grid::TableRow device) const;

  [[nodiscard]] grid::Alteration altered_by(std::span<const grid::Move> moves) const {
    return movables_.altered_by(moves);
  }
  [[nodiscard]] Network network_after(const Network& base, std::span<const grid::Move> moves) const;
  /// Of the moves of `change`, on what it leaves. Nothing if they need the general path.
  [[nodiscard]] std::optional<MoveEffects> effects_of(const Network& base, const Change& change) const;
  /// What the schemes of `change` take off at the buses that are lit, each load and unit by its own sign. Only the
  /// loads that they raise count against it.
  [[nodiscard]] Stake shed(const std::function<bool(Node)>& is_lit, const Change& change) const;
  /// For findings that have their dark buses.
  void add_shed_load(const std::function<bool(Node)>& is_lit, const Change& change,
                     center::OutageFindings& findings) const;

  /// `findings` has what is past the thresholds. This leaves the true violations, and adds a reading for each live
  /// device that is outside its band.
  void read(const StateProbe& state, std::span<const grid::Move> moves, center::OutageFindings& findings) const;

 private:
  /// The first of the buses that closed switches join to `bus`.
  [[nodiscard]] Node first_joined(Node bus, const StateProbe& state) const;

  grid::Grid grid_;
  peer::Scope scope_;
  Physics physics_;
  grid::Movables movables_;
  Watches watches_;
  std::vector<const Watch*> by_bus_;   ///< The taps and shunts that watch a voltage.
  std::vector<const Watch*> probed_;   ///< The others, which are read in every state.
  std::multimap<Node, int> switches_;  ///< The lines that are switches, by their ends.
  std::vector<double> vm_low_;         ///< The thresholds of violations, like the next.
  std::vector<double> vm_high_;
  std::vector<bool> was_lit_;  ///< By bus, in the base case.
};

}  // namespace tieline::solver
