#pragma once

// An area's side of the rounds in which outages settle.
//
// Each round is solved as an outage of its own, under a key of its own. What the area's devices have done stays here,
// under the ID of the answer whose state moved them, and the owner names that answer. A replica that did not give it
// asks for the earlier questions, and answers them again.

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "solver/controls/outer_loops.hpp"

namespace tieline::solver {

class SettledArea;

class AreaControls {
 public:
  using Answerer = std::function<Reply(const peer::Question&, AnswerId)>;

  enum class Role : std::uint8_t { owner, answerer };

  /// `area` owns this, and its grid has a placement.
  explicit AreaControls(const SettledArea& area);

  /// The schemes that are part of one of the model's outages. One whose equipment is all out or dark fires none.
  [[nodiscard]] Moves schemes_of(int outage) const;
  /// The buses at which those schemes act.
  [[nodiscard]] std::vector<Node> buses_of(std::span<const grid::Move> schemes) const;
  /// False if the moves, after that outage of any center, lead to a state that no snapshot could have. Or if they light
  /// a dark bus or join two islands, to which no curve leads from the base case.
  [[nodiscard]] bool can_solve(std::span<const grid::Move> moves, OutageKey outage) const;

  [[nodiscard]] Moves moves_in(OutageKey round) const;
  /// False if this replica does not know the answer that the round follows.
  bool begin(const peer::Round& round) const;
  /// For a round of one of the model's outages in which only other areas have moved devices.
  void begin_unmoved(OutageKey round, int outage) const;
  /// Runs the outer loops on the states of `detail`, and takes their readings out of it. Gives the outages in which a
  /// device has moved.
  std::vector<peer::Stepping> check(center::Detail& detail, AnswerId id, Role role) const;
  /// Does all that around `solve`.
  [[nodiscard]] Reply answer(const peer::Question& question, AnswerId id, const Answerer& solve) const;

 private:
  using Findings = std::vector<center::OutageFindings*>;

  [[nodiscard]] std::vector<Excursion> take_excursions(const Findings& findings, OutageKey outage) const;
  [[nodiscard]] bool takes_anything(const grid::Outage& named) const;
  [[nodiscard]] bool act_where_they_watch(std::span<const Excursion> excursions,
                                          std::span<const grid::TableRow> moved) const;
  void add_outlines(const Moves& moves, peer::Stepping& stepping) const;

  struct Settling {
    OutageKey outage{};
    Progress progress;
    std::vector<grid::TableRow> moved;  ///< By the last check.

    /// Takes in the check of another island in the same round. Doing that again changes nothing.
    void join(const Settling& other);
  };

  const SettledArea& area_;
  grid::Movables movables_;
  /// By scheme, the outages that list it. One that none lists is armed for all.
  std::map<std::int32_t, std::set<OutageKey>> armed_for_;
  std::set<Node> idle_bays_;  ///< The buses of their own that loads and shunts have, where those are out of service.

  mutable std::mutex mutex_;
  mutable std::unordered_map<OutageKey, Settling> rounds_;
  mutable std::map<std::pair<AnswerId, OutageKey>, Settling> checked_;
  mutable std::unordered_set<AnswerId> answered_;
};

}  // namespace tieline::solver
