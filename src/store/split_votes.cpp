#include "store/split_votes.hpp"

#include <algorithm>
#include <memory>
#include <utility>

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

/// Most races are settled sooner, by the other replicas' votes.
constexpr Duration patience_with_a_lower_digest = 200ms;
/// No vote is given meanwhile, so the wait for a writer that has died must end.
constexpr Duration patience_with_writers = 600ms;
/// By then the rival's voters have changed to this side, if they can.
constexpr Duration patience_with_a_higher_digest = 1500ms;

bool is_open(const Record& record) {
  return snapshot_of(record) && !record.decided() && record.content().confirmed().empty();
}

}  // namespace

void SplitVotes::changed(const Record& before, const Record& after) {
  if (!is_open(after)) {
    votes_.erase(after.name());
  } else if (context_.healthy && before.content().seen().empty() && !after.content().seen().empty()) {
    votes_.try_emplace(after.name());
  }
}

Reply::Verdict SplitVotes::qualify(const Record& proposal, Reply::Verdict verdict) {
  const auto found = votes_.find(proposal.name());
  if (found == votes_.end() || proposal.content().seen().empty() || (verdict != Reply::YES && verdict != Reply::NO)) {
    return verdict;
  }
  Vote& vote = found->second;
  if (vote.state == Vote::State::asking_release) {
    return Reply::MAY_CHANGE;
  }
  if (verdict == Reply::YES) {
    return vote.has_changed ? Reply::CHANGED_TO_YES : Reply::YES;
  }
  if (vote.state == Vote::State::firm) {
    return Reply::NO;
  }
  const Instant now = context_.runtime.now();
  vote.rival_heard_at = vote.rival_heard_at.value_or(now);
  const bool is_lower = proposal.content().seen(0) < vote_of(catalog_.get(proposal.name()).content(), context_.boot);
  if (now - *vote.rival_heard_at >= (is_lower ? patience_with_a_lower_digest : patience_with_a_higher_digest)) {
    vote.state = Vote::State::asking_release;
    context_.runtime.after({}, [this, proposal] { ask_release(proposal); });
  }
  return Reply::MAY_CHANGE;
}

void SplitVotes::given(const Record& proposal, std::uint32_t writer) {
  if (const auto found = votes_.find(proposal.name()); found != votes_.end() && !proposal.content().seen().empty()) {
    found->second.writers.insert(writer);
  }
}

void SplitVotes::ask_release(const Record& rival) {
  const auto asking = votes_.find(rival.name());
  if (asking == votes_.end()) {
    return;
  }
  const auto conclude = [this, rival, concluded = std::make_shared<bool>()](bool released) {
    const auto found = votes_.find(rival.name());
    if (std::exchange(*concluded, true) || found == votes_.end()) {
      return;
    }
    if (!released) {
      found->second.state = Vote::State::firm;
      return;
    }
    found->second = {.has_changed = true, .majority_counted = found->second.majority_counted};
    context_.count("vote_changed");
    catalog_.change_vote(rival);
  };
  Calls::Call call{.targets = {asking->second.writers.begin(), asking->second.writers.end()}};
  call.request.set_release(rival.name());
  call.done = [conclude, count = call.targets.size()](const Replies& replies) {
    conclude(count_of(replies, Reply::YES) == count);
  };
  calls_.start(std::move(call));
  context_.runtime.after(patience_with_writers, [conclude] { conclude(false); });
}

void SplitVotes::counted_majority(const std::string& name) {
  if (is_open(catalog_.get(name))) {
    // If this is news, the vote may be an earlier boot's.
    votes_.try_emplace(name, Vote{.state = Vote::State::firm}).first->second.majority_counted = true;
  }
}

bool SplitVotes::release(const std::string& name, std::uint32_t voter) {
  const auto found = votes_.find(name);
  if (found == votes_.end() || found->second.majority_counted) {
    return false;
  }
  calls_.fence(voter);
  return true;
}

}  // namespace tieline::store
