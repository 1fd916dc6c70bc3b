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
