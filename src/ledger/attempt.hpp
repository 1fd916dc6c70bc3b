#pragma once

#include <map>
#include <optional>
#include <set>

#include "ledger/context.hpp"
#include "ledger/survey.hpp"

namespace tieline::ledger {

/// One ballot in the open slot, through both phases of Paxos. It carries at most one record.
class Attempt {
 public:
  enum class Phase { preparing, prepared, accepting, chosen };

  /// Sends `prepare` to everyone.
  Attempt(Context& context, const Survey& survey, peer::Ballot ballot);

  [[nodiscard]] const peer::Ballot& ballot() const { return ballot_; }
  [[nodiscard]] Phase phase() const { return phase_; }
  /// The record that this ballot is bound to: one that may already be chosen, or else the one offered.
  [[nodiscard]] const peer::Record* record() const;
  /// True if a new cold ballot would do better, because it could count a new boot or excuse a newly silent replica.
  [[nodiscard]] bool outdated() const;

  void promised(ReplicaId from, BootId boot, const peer::LedgerMessage::Vote& vote);
  void accepted(ReplicaId from, BootId boot, const peer::LedgerMessage::Vote& vote);
  /// Begins phase 2, with `wish` unless the ballot is bound already.
  void offer(const peer::Record& wish);
  /// Asks again those who have not voted, if it is time, and gives the next such time.
  Instant remind();

 private:
  [[nodiscard]] bool counts(ReplicaId from, BootId boot, const peer::LedgerMessage::Vote& vote, Phase phase);
  [[nodiscard]] Witness witness(ReplicaId replica) const;
  void tally();
  void begin(Phase phase);
  void ask();

  Context& context_;
  const Survey& survey_;
  peer::Ballot ballot_;
  /// A cold ballot counts votes only from boots heard before it began. They were all running at that moment, so a
  /// majority of them remembered. Otherwise replicas could lose their disks in turn and each vote from a blank one.
  std::map<ReplicaId, BootId> known_boots_;
  /// Likewise it excuses only the replicas that were silent at that moment.
  std::set<ReplicaId> excused_;
  Phase phase_ = Phase::preparing;
  std::map<ReplicaId, Witness> voters_;
  std::optional<peer::Proposal> proposal_;
  bool met_new_boot_ = false;
  Instant begun_at_;
  Instant remind_at_;
  Duration patience_{};
};

}  // namespace tieline::ledger
