#pragma once

#include <memory>
#include <set>
#include <vector>

#include "solver/island.hpp"
#include "solver/island_solver.hpp"
#include "solver/islands/area_controls.hpp"
#include "solver/islands/division.hpp"
#include "solver/side_by_side.hpp"

namespace tieline::solver {

/// All of an area's islands at the base solution.
class SettledArea final : public AreaBase, public std::enable_shared_from_this<SettledArea> {
 public:
  struct OwnIsland {
    std::uint32_t number = 0;
    IslandModel model;
    std::shared_ptr<const IslandBase> base;  ///< Null if it has no solution.

    [[nodiscard]] const Network& network() const { return base->area()->base()->network; }
    /// One of the area's DC terminals, as a unit of this island.
    [[nodiscard]] int unit_of(int terminal) const;
    [[nodiscard]] bool runs(int terminal) const { return network().units[unit_of(terminal)].running; }
  };

  SettledArea(std::shared_ptr<const Division> division, const peer::BaseResult& base, const center::Detail& detail);

  [[nodiscard]] const peer::Equivalent& equivalent() const override { return equivalent_; }
  [[nodiscard]] Reply answer(const peer::Question& question, AnswerId id) const override;
  [[nodiscard]] std::shared_ptr<const OutageOwner> own(const PerCenter<peer::Equivalent>& others,
                                                       SharedCancellation cancellation) const override;

  [[nodiscard]] const IslandModel& whole() const { return division_->whole(); }
  /// Null if nothing can move.
  [[nodiscard]] const AreaControls* controls() const { return controls_ ? &*controls_ : nullptr; }
  [[nodiscard]] const std::vector<OwnIsland>& islands() const { return islands_; }
  /// Null if the area has no part in it.
  [[nodiscard]] const OwnIsland* find(std::uint32_t number) const;
  /// Null for a dark bus.
  [[nodiscard]] const OwnIsland* island_at(Node bus) const;
  [[nodiscard]] bool is_live_in_unsolved_island(TieId tie) const { return unsolved_ties_.contains(raw(tie)); }
  [[nodiscard]] double base_mismatch_pu() const { return base_mismatch_pu_; }
  /// Each island with a tie that is solved, and its centers.
  [[nodiscard]] const std::set<std::pair<std::uint32_t, CenterId>>& members() const { return members_; }
  [[nodiscard]] std::span<const CenterId> precedence() const { return precedence_; }

 private:
  [[nodiscard]] Reply answer_one(const peer::Question& question, AnswerId id) const;
  void describe_islands();
  void store_warm_start(const peer::BaseResult& result) const;

  std::shared_ptr<const Division> division_;
  std::optional<AreaControls> controls_;
  std::vector<OwnIsland> islands_;
  std::map<std::uint32_t, int> positions_;  ///< In `islands_`, by number.
  std::vector<int> island_of_bus_;
  TieSet unsolved_ties_;
  peer::Equivalent equivalent_;
  double base_mismatch_pu_;
  std::vector<CenterId> precedence_;
  std::set<std::pair<std::uint32_t, CenterId>> members_;
};

/// Says which island the states and findings are of.
void mark_island(std::optional<center::Detail>& detail, std::uint32_t number);

/// Says which islands an outage was solved in. Those with no tie stay untold.
void mark_reach(peer::OutageResult& outage, std::vector<std::uint32_t> islands);

}  // namespace tieline::solver
