#include "ledger/relay.hpp"

#include <cmath>
#include <utility>

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;

/// On a link of 100 Mbit/s.
constexpr Duration usual_byte = 80ns;
/// Copies that take longer than this to leave are worth a further hop.
constexpr Duration usual_hop = 30ms;
/// On one of 4 Mbit/s.
constexpr Duration narrow_byte = 2us;

std::int64_t bytes_of(const peer::Proposal& proposal) {
  return static_cast<std::int64_t>(proposal.ByteSizeLong());
}

std::int64_t branches_for(const peer::Proposal& proposal, std::int64_t all) {
  return all * bytes_of(proposal) * usual_byte <= usual_hop ? all : std::lround(std::sqrt(all));
}

}  // namespace

Duration time_down_a_tree(const Context& context, const peer::Proposal& proposal) {
  const auto all = std::ssize(context.membership.centers) - 1;
  const auto branches = branches_for(proposal, all);
  return branches == all ? Duration() : 2 * branches * bytes_of(proposal) * narrow_byte;
}

Duration spread(const Context& context, const peer::Proposal& proposal, std::span<const ReplicaId> delegates) {
  const auto all = std::ssize(delegates);
  const auto branches = branches_for(proposal, all);
  peer::LedgerMessage message;
  *message.mutable_accept() = proposal;
  message.mutable_route();
  if (branches == all) {
    context.send(delegates, std::move(message));
    return all * bytes_of(proposal) * usual_byte;
  }
  context.count("ledger_proposal_sent_down_a_tree");
  for (std::int64_t branch = 0; branch < branches; ++branch) {
    message.mutable_route()->Clear();
    for (std::int64_t leaf = branch + branches; leaf < all; leaf += branches) {
      *message.mutable_route()->add_onward() = encode_boot(delegates[leaf], {});
    }
    context.send(delegates[branch], message);
  }
  return time_down_a_tree(context, proposal) + context.round_trip;
}

ReplicaId Relay::pass_on(ReplicaId from, const peer::LedgerMessage& message) const {
  const peer::Ballot& ballot = message.accept().ballot();
  if (message.has_route()) {
    peer::LedgerMessage copy;
    *copy.mutable_accept() = message.accept();
    std::vector<ReplicaId> siblings = context_.membership.replicas_of(context_.self.center);
    std::erase(siblings, context_.self);
    context_.send(siblings, copy);
    copy.mutable_route();
    context_.send(context_.members_among(message.route().onward()), std::move(copy));
  }
  // A cold ballot counts boots, which each names in its own header.
  if (const ReplicaId proposer = replica_of(ballot.proposer()); ballot.cold() && context_.membership.has(proposer)) {
    return proposer;
  }
  return message.has_route() ? context_.self : from;
}

void Relay::gather(ReplicaId from, const peer::LedgerMessage::Vote& accepted) {
  const ReplicaId proposer = replica_of(accepted.ballot().proposer());
  const std::pair ballot(accepted.slot(), rank(accepted.ballot()));
  if (from.center != context_.self.center || proposer.center == from.center || accepted.ballot().cold() ||
      accepted.slot() != context_.log.open_slot() || ballot < ballot_ || !context_.membership.has(proposer)) {
    return;
  }
  if (std::exchange(ballot_, ballot) != ballot) {
    voters_.clear();
  }
  voters_.insert(from.index);
  if (voters_.size() == context_.membership.at(from.center).majority()) {
    context_.count("ledger_votes_gathered");
    peer::LedgerMessage message;
    *message.mutable_accepted() = accepted;
    message.mutable_accepted()->mutable_voters()->Assign(voters_.begin(), voters_.end());
    context_.send(proposer, std::move(message));
    voters_.clear();  // The rest are no majority, and a repeated request brings all again.
  }
}

}  // namespace tieline::ledger
