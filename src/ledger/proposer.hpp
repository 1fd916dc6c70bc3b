#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "ledger/backlog.hpp"
#include "ledger/ballot_attempt.hpp"
#include "ledger/context.hpp"
#include "ledger/declarations.hpp"
#include "ledger/follower.hpp"
#include "ledger/survey.hpp"
#include "ledger/version_gate.hpp"

namespace tieline::ledger {

/// Decides what this replica proposes, when, and with which kind of ballot. Safety rests on BallotAttempt, not on this.
class Proposer {
 public:
  /// It must fill the open slot with the record, which the holders have accepted.
  using Chosen = std::function<void(peer::Record, const std::vector<ReplicaId>& holders)>;

  Proposer(Context& context, Survey& survey, const Follower& follower, const Declarations& declarations,
           const VersionGate& gate, Chosen chosen);

  void prepare();
  void propose(peer::Record record, Instant until);
  /// Sees through the record that this replica has accepted, since its proposer seems to be gone.
  void finish_slot();
  /// This replica has made a new declaration.
  void declared();

  void receive_vote(ReplicaId from, const peer::LedgerMessage& message);
  /// That replica has answered a hello.
  void answered(ReplicaId from);
  /// A ballot is under way in the open slot.
  void notice(const peer::Ballot& ballot);
  /// A ballot has come for this slot, which may have passed. If it is urgent, records that can wait do so.
  void give_way(const peer::Ballot& ballot, Slot slot);
  void slot_filled(const Entry& entry);
  /// Looks again, soon, at what to do.
  void wake() { wake_at(context_.runtime.now()); }

 private:
  enum class Kind { ordinary, cold };

  /// Each kind of ballot has its own contest. Ordinary ballots that lack a quorum must not hold back the cold ballot
  /// that would restore it.
  struct Contest {
    peer::Ballot highest;
    int rivals = 0;
    Instant not_before;
  };

  struct OpenSlot {
    std::unique_ptr<BallotAttempt> attempt;
    bool outranked = false;
    Contest ordinary;
    Contest cold;
    bool gathered = false;
    bool hurried = false;  ///< This replica has begun an urgent ballot.
    bool finishing = false;
    bool preparing_ahead = false;
  };

  static Kind kind_of(const peer::Ballot& ballot) { return ballot.cold() ? Kind::cold : Kind::ordinary; }

  void wake_at(Instant when);
  void step();
  [[nodiscard]] bool has_collected() const;
  [[nodiscard]] bool has_wish();
  [[nodiscard]] bool has_urgent_wish();
  void count_overtaking(const peer::Record& decided);
  [[nodiscard]] Instant next_turn(Kind kind);
  [[nodiscard]] std::optional<peer::Record> wish();
  [[nodiscard]] std::optional<Kind> possible_kind() const;
  void begin(Kind kind);
  void drive(BallotAttempt& attempt);
  [[nodiscard]] bool is_worth_continuing(const BallotAttempt& attempt, Kind kind) const;
  Contest& contest(Kind kind) { return kind == Kind::cold ? slot_.cold : slot_.ordinary; }
  /// True while this replica leaves its wishes to the last proposer.
  bool hands_over();
  void time_the_links();
  void hold_back(Kind kind, Duration delay);

  Context& context_;
  Survey& survey_;
  const Follower& follower_;
  const Declarations& declarations_;
  const VersionGate& gate_;
  Chosen chosen_;
  Backlog backlog_;
  OpenSlot slot_;
  Instant expecting_until_;
  Instant giving_way_until_ = Instant::min();
  /// In a crowd it collects the declarations and models, of which hundreds may wait at once.
  ReplicaId last_proposer_ = context_.self;
  std::optional<Instant> handed_over_at_;
  std::optional<ReplicaId> timed_;  ///< It was greeted then, and has yet to answer.
  Duration timed_round_trip_{};
  Slot last_urgent_slot_ = 0;
  int declarations_let_pass_ = 0;  ///< Their slots, while a refusal has waited here and none was recorded.
  std::optional<Instant> alarm_;
};

}  // namespace tieline::ledger
