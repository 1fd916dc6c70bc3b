#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "ledger/attempt.hpp"
#include "ledger/backlog.hpp"
#include "ledger/context.hpp"
#include "ledger/follower.hpp"
#include "ledger/survey.hpp"

namespace tieline::ledger {

/// Decides what this replica proposes, when, and with which kind of ballot. Safety rests on Attempt, not on this.
class Proposer {
 public:
  /// `chosen` must fill the open slot with the record.
  Proposer(Context& context, Survey& survey, const Follower& follower, std::function<void(peer::Record)> chosen);

  void prepare();
  void propose(peer::Record record);
  /// Sees through the record that this replica has accepted, since its proposer seems to be gone.
  void finish_slot();

  void receive_vote(ReplicaId from, const peer::LedgerMessage& message);
  /// A ballot is under way in the open slot.
  void notice(const peer::Ballot& ballot);
  void slot_filled();
  /// Looks again, soon, at what to do.
  void wake() { wake_at(context_.runtime.now()); }

 private:
  enum class Kind { ordinary, cold };

  struct OpenSlot {
    std::unique_ptr<Attempt> attempt;
    bool outranked = false;
    peer::Ballot highest_ordinary;
    peer::Ballot highest_cold;
    int rivals = 0;
    Instant not_before;
    bool waited_turn = false;
    bool finishing = false;
    bool preparing_ahead = false;
  };

  void wake_at(Instant when);
  void step();
  [[nodiscard]] bool has_wish();
  [[nodiscard]] peer::Record wish();
  [[nodiscard]] std::optional<Kind> possible_kind() const;
  void wait_turn_among_newcomers();
  void begin(Kind kind);
  void drive(Attempt& attempt);
  void hold_back(Duration delay);

  Context& context_;
  Survey& survey_;
  const Follower& follower_;
  std::function<void(peer::Record)> chosen_;
  Backlog backlog_;
  OpenSlot slot_;
  Instant expecting_until_;
  std::optional<Instant> alarm_;
};

}  // namespace tieline::ledger
