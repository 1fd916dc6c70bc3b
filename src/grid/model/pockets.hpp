#pragma once

// A pocket is an island whose own units cannot run it: none holds a voltage, none has a prime mover, or they are too
// small. Its ties to non-members cannot be mere loads, so the networks behind them, its *outsiders*, hold its voltage
// and balance it.
//
// The topology step puts an outsider, which is off, behind each such tie that might be needed. Whoever sees
// the whole island starts them: that step if the part has no tie to a member, and otherwise the base case's driver.

#include <array>
#include <bitset>
#include <functional>
#include <vector>

#include "base/federation.hpp"
#include "grid/model/equipment.hpp"

namespace tieline::grid {

/// What shows that a network behind a tie is live, from the weakest sign to the strongest. As peer::FedPiece::Sign.
enum class Sign : std::uint8_t { none, takes_surplus, delivers_power, has_voltage };

/// An outsider's bus is a reference of the last rank. Outsiders have no order that all centers know, so where one
/// would take the whole slack, all of its island share that equally.
inline constexpr std::int32_t outsider_rank = std::numeric_limits<std::int32_t>::max();

/// Which outsiders feed an island.
struct Feeders {
  Sign sign = Sign::none;
  /// One without a stated range delivers at most so many times its flow. Earlier releases have 0, for no limit.
  double most_of_flow = 0;
};

/// What a part of an island has to run on.
struct Supply {
  bool holds_voltage = false;
  bool has_prime_mover = false;  ///< Or a reference that its owner has stated, where the balance is found.
  std::bitset<raw(Sign::has_voltage) + 1> signs;  ///< Of its outsiders that are off.
  double infeed_mw = 0;                           ///< From those.
  double surplus_mw = 0;                          ///< Without those.
  // Its units are too small if either is negative.
  double spare_mw = 0;       ///< What they can make beyond its load, if the outsiders with a voltage take nothing.
  double room_mw = 0;        ///< What they can make beyond their output, less a margin for the rounding of files.
  bool lacks_range = false;  ///< One of its outsiders that are off could feed, and nothing states how much.
  double drawn_mw = 0;       ///< By its loads, whoever covers that.
  std::array<double, raw(Sign::has_voltage) + 1> delivered_mw{};  ///< By sign, from those outsiders. Never 0 for one.

  void add(const Supply& other);
  /// By the kind of its units.
  [[nodiscard]] bool runs_itself() const { return holds_voltage && has_prime_mover; }
  [[nodiscard]] bool has(Sign sign) const { return sign != Sign::none && signs[raw(sign)]; }
  /// Of a whole island: which of its outsiders feed it.
  [[nodiscard]] Sign feeders() const;
  /// Of a whole island that those with this sign feed. As in Feeders.
  [[nodiscard]] double most_of_flow(Sign sign) const;
  /// Whether its feeders depend on its powers.
  [[nodiscard]] bool goes_by_flows() const;
  /// Whether it depends on the size of its units.
  [[nodiscard]] bool goes_by_size() const { return runs_itself() && has(Sign::has_voltage); }
};

/// The positions of the ties of a named model that get an outsider in this state.
std::vector<std::int32_t> outsider_ties(const Grid& stated, Rules rules);

// The rest is for bus-branch grids.

/// At the to end of such a tie. It would hold the tie's `vm_pu`, or at 0 the voltage that follows from the load there
/// and the stored voltage of the from end.
void add_outsider(std::int32_t branch, const TieDetail& tie, Grid& grid);
/// Turns the load at its bus into its output, with no limits but the tie's range or its flow's multiple. The bus keeps
/// its angle, since the solver takes a reference's angle from the model, whatever the snapshot.
void start_outsider(Generator& outsider, Grid& grid, double most_of_flow = 0);
/// The buses from whose stored voltage an outsider that is still off would take its own.
std::vector<BusIndex> gauges_of_outsiders(const Grid& grid);
/// Those whose sign is the one that `feeders_at` gives for their bus.
void start_outsiders(const std::function<Feeders(BusIndex)>& feeders_at, Grid& grid);
/// Those of the pockets that have no tie to a member.
void feed_own_pockets(Grid& grid, Rules rules);
void remove_idle_outsiders(Grid& grid);

/// By part. `part_of` is by bus, and negative for one that is in none.
std::vector<Supply> supplies_of(const Grid& grid, const std::vector<int>& part_of);

}  // namespace tieline::grid
