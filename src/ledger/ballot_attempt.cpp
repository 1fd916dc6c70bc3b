#include "ledger/ballot_attempt.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"

namespace tieline::ledger {

using namespace std::chrono_literals;

BallotAttempt::BallotAttempt(Context& context, const Survey& survey, peer::Ballot ballot)
    : context_(context), survey_(survey), ballot_(std::move(ballot)), known_boots_(survey.answering_boots()) {
  begin(Phase::preparing);
}

const peer::Record* BallotAttempt::record() const {
  return proposal_ ? &proposal_->record() : nullptr;
}

bool BallotAttempt::counts(ReplicaId from, BootId boot, const peer::LedgerMessage::Vote& vote, Phase phase) {
  if (phase_ != phase || vote.slot() != context_.log.open_slot() || rank(vote.ballot()) != rank(ballot_)) {
    return false;
  }
  const auto known = known_boots_.find(from);
  if (ballot_.cold() && (known == known_boots_.end() || known->second != boot)) {
    context_.count("ledger_vote_from_new_boot");
    met_new_boot_ = true;
    return false;
  }
  return true;
}

void BallotAttempt::promised(ReplicaId from, BootId boot, const peer::LedgerMessage::Vote& vote) {
  if (!counts(from, boot, vote, Phase::preparing)) {
    return;
  }
  voters_[from] = vote.overridden() ? Heard::overridden_answer : Heard::answer;
  if (vote.has_accepted() && (!proposal_ || rank(vote.accepted().ballot()) > rank(proposal_->ballot()))) {
    proposal_ = vote.accepted();
  }
  tally();
}

void BallotAttempt::accepted(ReplicaId from, BootId boot, const peer::LedgerMessage::Vote& vote) {
  if (counts(from, boot, vote, Phase::accepting)) {
    voters_[from] = Heard::answer;
    tally();
  }
}

Heard BallotAttempt::heard(ReplicaId replica) const {
  if (const auto voter = voters_.find(replica); voter != voters_.end()) {
    return voter->second;
  }
  return survey_.is_silent(replica) ? Heard::nothing_for_the_grace : Heard::nothing_yet;
}

void BallotAttempt::tally() {
  if (phase_ != Phase::preparing && phase_ != Phase::accepting) {
    return;
  }
  const bool enough = phase_ == Phase::preparing && ballot_.cold()
                          ? is_cold_quorum(context_.membership, [this](ReplicaId id) { return heard(id); })
                          : is_quorum(context_.membership, [this](ReplicaId id) { return voters_.contains(id); });
  if (enough) {
    context_.observe_round_trip(context_.runtime.now() - begun_at_);
    phase_ = phase_ == Phase::preparing ? Phase::prepared : Phase::chosen;
  }
}

void BallotAttempt::offer(const peer::Record& wish) {
  check(phase_ == Phase::prepared, "a ballot offers one record, after phase 1");
  if (proposal_) {
    context_.count(ballot_.cold() ? "ledger_record_recovered_cold" : "ledger_record_recovered");
  } else {
    *proposal_.emplace().mutable_record() = wish;
  }
  *proposal_->mutable_ballot() = ballot_;
  begin(Phase::accepting);
}

void BallotAttempt::begin(Phase phase) {
  phase_ = phase;
  voters_.clear();
  begun_at_ = context_.runtime.now();
  patience_ = 30ms + 3 * context_.round_trip;
  ask(false);
}

Instant BallotAttempt::remind() {
  if (context_.runtime.now() >= remind_at_) {
    context_.count("ledger_request_repeated");
    patience_ = std::min<Duration>(2 * patience_, context_.crowd() * 1s);
    ask(true);
  }
  return remind_at_;
}

void BallotAttempt::ask(bool again) {
  std::vector<ReplicaId> awaited = context_.everyone;
  std::erase_if(awaited, [&](ReplicaId replica) {
    return voters_.contains(replica) || (again && context_.link.still_sending(replica));
  });
  peer::LedgerMessage message;
  if (phase_ == Phase::preparing) {
    *message.mutable_prepare() = ballot_;
  } else {
    *message.mutable_accept() = *proposal_;
  }
  context_.send(awaited, std::move(message));
  remind_at_ = context_.runtime.now() + patience_;
}

}  // namespace tieline::ledger
