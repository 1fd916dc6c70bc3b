#pragma once

#include <memory>

#include "solver/continuation/method.hpp"
#include "solver/islands/island_map.hpp"
#include "solver/islands/settling_driver.hpp"

namespace tieline::solver {

/// What an outage's questions are about.
struct Topic {
  std::uint32_t island = 0;
  bool is_instant = false;  ///< The state before any round, though a round asks.
};

/// Takes any one outage to the end, in every island that it touches.
class OutageDriver final : public SolveDriver {
 public:
  OutageDriver(std::shared_ptr<const IslandMap> map, int outage);
  OutageDriver(std::shared_ptr<const IslandMap> map, OutageRound round);
  Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) override;
  [[nodiscard]] bool can_give_up() const override { return true; }
  void give_up() override { has_given_up_ = has_asked_; }
  [[nodiscard]] OutageKey key() const { return round_.key; }
  /// Before the first step.
  void set_handover(Handover handover) { handover_ = std::move(handover); }

 private:
  std::shared_ptr<const IslandMap> map_;
  OutageRound round_;
  Handover handover_;
  Topic topic_;
  Script<Step> script_;
  bool has_asked_ = false;
  bool has_given_up_ = false;
};

/// A live tie of the main part that an outage leaves of an island, if it has one. `outage` is a position in the list
/// of the island's own model.
Task<std::optional<TieId>> tie_of_main_part(Channel& channel, std::shared_ptr<const OwnerView> view, int outage,
                                            std::span<const CenterId> precedence);

/// The result of an outage that needs no solve: it changes nothing, or it is left unstudied.
peer::OutageResult result_without_solve(const SettledArea& area, int outage, peer::OutageResult::Unstudied unstudied);

/// An area's side of another center's outage that takes DC lines from its islands with no tie.
Reply answer_untied_outage(std::shared_ptr<const SettledArea> area, const peer::UntiedQuestion& question, AnswerId id);

}  // namespace tieline::solver
