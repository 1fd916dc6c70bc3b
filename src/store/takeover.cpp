#include "store/takeover.hpp"

#include <algorithm>

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

/// How long the replica that took a submission has to confirm it, before the others that hold it step in.
constexpr Duration first_delay = 250ms;
constexpr Duration longest_delay = 2s;

}  // namespace

void Takeover::watch(SnapshotId snapshot) {
  if (watched_.insert(snapshot).second) {
    submit_after(snapshot, first_delay);
  }
}

void Takeover::confirm_rival(SnapshotId snapshot, const Digest& beaten, const Vault::Done& done) {
  const Record record = catalog_.get(name_of(snapshot));
  const auto vote = vote_of(record.content(), context_.boot);
  if (!record.decided() || !vote || *vote == beaten.bytes()) {
    done(Saved::conflict);
    return;
  }
  finder_.find(to_digest(*vote), Finder::Purpose::read, [this, snapshot, done](const Finder::Found& found) {
    if (!found.blob) {
      done(Saved::conflict);
      return;
    }
    context_.count("submission_taken_over");
    const auto answer = [done](Saved saved) { done(saved == Saved::yes ? Saved::conflict : saved); };
    majority_.write_content(name_of(snapshot), *found.blob, answer, true);
  });
}

void Takeover::submit_after(SnapshotId snapshot, Duration delay) {
  context_.runtime.after(delay, [this, snapshot, delay] {
    const Record record = catalog_.get(name_of(snapshot));
    if (delay == first_delay && !record.decided() && !record.content().seen().empty()) {
      unconfirmed_(snapshot);
    }
    const auto vote = vote_of(record.content(), context_.boot);
    if (!vote || record.decided()) {
      watched_.erase(snapshot);
      return;
    }
    const auto again = [this, snapshot, delay](Saved) { submit_after(snapshot, std::min(2 * delay, longest_delay)); };
    finder_.find(to_digest(*vote), Finder::Purpose::upkeep, [this, snapshot, again](const Finder::Found& found) {
      if (found.blob) {
        context_.count("submission_taken_over");
        majority_.write_content(name_of(snapshot), *found.blob, again, true);
      } else {
        again(Saved::unavailable);
      }
    });
  });
}

}  // namespace tieline::store
