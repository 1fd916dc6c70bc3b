#pragma once

#include <map>
#include <optional>

#include "ledger/context.hpp"
#include "ledger/survey.hpp"

namespace tieline::ledger {

/// One ballot in the open slot, through both phases of Paxos. It carries at most one record.
class BallotAttempt {
 public:
  enum class Phase { preparing, prepared, accepting, chosen };

  /// Sends `prepare` to everyone.
  BallotAttempt(Context& context, const Survey& survey, peer::Ballot ballot);

  [[nodiscard]] const peer::Ballot& ballot() const { return ballot_; }
  [[nodiscard]] Phase phase() const { return phase_; }
  /// The record that this ballot is bound to: one that may already be chosen, or else the one offered.
  [[nodiscard]] const peer::Record* record() const;
  /// True if a new cold ballot would do better, because it could count a new boot.
  [[nodiscard]] bool outdated() const { return met_new_boot_; }

  /// A few that have accepted, each of another center.
  [[nodiscard]] std::vector<ReplicaId> holders() const;

  void promised(ReplicaId from, BootId boot, const peer::LedgerMessage::Vote& vote);
  void accepted(ReplicaId from, BootId boot, const peer::LedgerMessage::Vote& vote);
  /// Ends the phase if it has enough votes.
  void tally();
  /// Begins phase 2, with `wish` unless the ballot is bound already.
  void offer(const peer::Record& wish);
  /// Asks again those who have not voted, if it is time, and gives the next such time.
  Instant remind();

 private:
  [[nodiscard]] bool counts(ReplicaId from, BootId boot, const peer::LedgerMessage::Vote& vote, Phase phase);
  [[nodiscard]] Heard heard(ReplicaId replica) const;
  void begin(Phase phase);
  /// A repeat passes over those to whom the last copy may not even have left.
  void ask();
  [[nodiscard]] bool has_majority(const Center& center) const;
  /// One of each other center whose majority is lacking. Those that have been heard in this ballot come first.
  [[nodiscard]] std::vector<ReplicaId> delegates() const;

  Context& context_;
  const Survey& survey_;
  peer::Ballot ballot_;
  /// A cold ballot counts votes only from boots heard before it began. They were all running at that moment, so a
  /// majority of them remembered. Otherwise replicas could lose their disks in turn and each vote from a blank one.
  std::map<ReplicaId, BootId> known_boots_;
  Phase phase_ = Phase::preparing;
  std::map<ReplicaId, Heard> voters_;
  std::optional<peer::Proposal> proposal_;
  bool met_new_boot_ = false;
  Instant created_at_ = context_.runtime.now();
  Instant begun_at_;  ///< This phase, as is the next.
  std::uint32_t repeats_ = 0;
  Instant remind_at_;
  Duration patience_{};
};

}  // namespace tieline::ledger
