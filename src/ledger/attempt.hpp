#pragma once

#include <map>
#include <optional>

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
  /// True if a boot that this cold ballot cannot count has promised, so that a new ballot would do better.
  [[nodiscard]] bool outdated() const { return outdated_; }

  void promised(ReplicaId from, BootId boot, const peer::LedgerMessage::Vote& vote);
  void accepted(ReplicaId from, const peer::LedgerMessage::Vote& vote);
  /// Moves on if the votes suffice. The end of a grace period can make them suffice.
  void tally();
  /// Begins phase 2, with `wish` unless the ballot is bound already.
  void offer(const peer::Record& wish);
  /// Asks again those who have not voted, if it is time, and gives the next such time.
  Instant remind();

 private:
  [[nodiscard]] bool concerns(const peer::LedgerMessage::Vote& vote, Phase phase) const;
  [[nodiscard]] Witness witness(ReplicaId replica) const;
  void begin(Phase phase);
  void ask();

  Context& context_;
  const Survey& survey_;
  peer::Ballot ballot_;
  /// A cold ballot counts promises only from boots heard before it began. They were all running at that moment, so a
  /// majority of them remembered. Otherwise replicas could lose their disks in turn and each promise from a blank one.
  std::map<ReplicaId, BootId> known_boots_;
  Phase phase_ = Phase::preparing;
  std::map<ReplicaId, Witness> voters_;
  std::optional<peer::Proposal> proposal_;
  bool outdated_ = false;
  Instant begun_at_;
  Instant remind_at_;
  Duration patience_{};
};

}  // namespace tieline::ledger
