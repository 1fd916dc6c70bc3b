#include "round/pace.hpp"

#include <algorithm>

namespace tieline::round {
namespace {

/// Solves vary, and one that ends late costs its successor more than one that gives way.
constexpr double margin = 1.2;

}  // namespace

void Pace::begin(SnapshotId snapshot, Instant now, Instant deadline) {
  turn_ = {now, deadline, snapshot <= waiting_ && deadline - now < margin * solve_};
  waiting_ = {};
}

void Pace::ended(Instant now, Ending ending) {
  if (!turn_) {
    return;
  }
  if (ending == Ending::published) {
    solve_ = now - turn_->began_at;
  } else if (ending == Ending::superseded) {
    waiting_ = {};
  } else if (now >= turn_->deadline) {
    solve_ = std::max(solve_, turn_->deadline - turn_->began_at);
  }
  turn_.reset();
}

}  // namespace tieline::round
