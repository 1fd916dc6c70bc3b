#include "ledger/ballot_attempt.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "ledger/relay.hpp"

namespace tieline::ledger {

using namespace std::chrono_literals;

BallotAttempt::BallotAttempt(Context& context, const Survey& survey, peer::Ballot ballot)
    : context_(context), survey_(survey), ballot_(std::move(ballot)), known_boots_(survey.answering_boots()) {
  // Its own promise comes first, so that the others' need not each bring a copy of the same record.
  if (const rows::Votes& own = context_.log.votes();
      !ballot_.cold() && context_.seated() && own.has_accepted() && rank(ballot_) >= rank(own.promised())) {
    proposal_ = own.accepted();
    context_.log.promise(ballot_);
  }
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
  // In a duel no phase ends, so the waits that settle it would never learn the pace. A crowd has its collector for
  // that.
  if (const Duration waited = context_.runtime.now() - begun_at_;
      context_.crowd() == 1 && waited > context_.round_trip) {
    context_.observe_round_trip(waited);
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
  if (ballot_.cold() || has_majority(context_.membership.at(from.center))) {
    tally();
  }
}

void BallotAttempt::accepted(ReplicaId from, BootId boot, const peer::LedgerMessage::Vote& vote) {
  if (!counts(from, boot, vote, Phase::accepting)) {
    return;
  }
  if (vote.voters().empty()) {
    voters_[from] = Heard::answer;
  }
  for (const std::uint32_t index : vote.voters()) {
    voters_[{from.center, index}] = Heard::answer;
  }
  tally();
}

bool BallotAttempt::has_majority(const Center& center) const {
  return std::distance(voters_.lower_bound({center.id, 0}), voters_.lower_bound({center.id, center.replicas})) >=
         center.majority();
}

std::vector<ReplicaId> BallotAttempt::holders() const {
  constexpr std::size_t most = 16;
  std::vector<ReplicaId> found;
  for (auto voter = voters_.begin(); voter != voters_.end() && found.size() < most; ++voter) {
    if (const CenterId center = voter->first.center;
        center != context_.self.center && (found.empty() || found.back().center != center)) {
      found.push_back(voter->first);
    }
  }
  return found;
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
  repeats_ = 0;
  ask();
}

Instant BallotAttempt::remind() {
  if (context_.runtime.now() >= remind_at_) {
    context_.count("ledger_request_repeated");
    patience_ = std::min<Duration>(2 * patience_, context_.crowd() * 1s);
    ++repeats_;
    ask();
  }
  return remind_at_;
}

std::vector<ReplicaId> BallotAttempt::delegates() const {
  const auto is_awake = [this](ReplicaId replica) { return survey_.is_heard_since(replica, created_at_); };
  std::vector<ReplicaId> chosen;
  for (const Center& center : context_.membership.centers) {
    if (center.id == context_.self.center || has_majority(center)) {
      continue;
    }
    std::vector<ReplicaId> replicas = context_.membership.replicas_of(center.id);
    if (repeats_ > 0 &&
        std::ranges::any_of(replicas, [this](ReplicaId id) { return context_.link.still_sending(id); })) {
      continue;
    }
    std::ranges::rotate(replicas, replicas.begin() + (context_.self.index + repeats_) % center.replicas);
    chosen.push_back(std::ranges::max(
        replicas, {}, [&](ReplicaId id) { return std::pair(context_.link.connected(id), is_awake(id)); }));
  }
  // The first pass it on to others, which is a duty that rotates with the proposer.
  std::ranges::rotate(chosen, std::ranges::lower_bound(chosen, context_.self));
  std::ranges::stable_partition(chosen, is_awake);
  return chosen;
}

void BallotAttempt::ask() {
  // In the end no relay is relied on, since a delegate may be cut off from its siblings.
  constexpr std::uint32_t tries_through_delegates = 2;
  const bool is_relayed = phase_ == Phase::accepting && context_.crowd() > 1 && repeats_ < tries_through_delegates;
  std::vector<ReplicaId> awaited = context_.everyone;
  std::erase_if(awaited, [&](ReplicaId replica) {
    return voters_.contains(replica) || (repeats_ > 0 && context_.link.still_sending(replica)) ||
           (is_relayed && replica.center != context_.self.center);
  });
  peer::LedgerMessage message;
  if (phase_ == Phase::preparing) {
    *message.mutable_prepare() = ballot_;
    if (proposal_ && !ballot_.cold()) {
      *message.mutable_known() = proposal_->ballot();
    }
  } else {
    *message.mutable_accept() = *proposal_;
  }
  context_.send(awaited, std::move(message));
  remind_at_ =
      context_.runtime.now() + patience_ + (is_relayed ? spread(context_, *proposal_, delegates()) : Duration());
}

}  // namespace tieline::ledger
