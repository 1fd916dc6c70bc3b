#pragma once

#include <string>
#include <utility>

#include "solver_support/federation.hpp"

namespace tieline::solver::testing {

/// A solve that needs a close end of the slack's range begins again, with a budget of its own. As the Tap of one
/// outage, this counts its exchanges on the general path before that.
class AbandonedExchanges {
 public:
  void operator()(CenterId /*center*/, const peer::Question& question, const peer::Answer& answer) {
    const peer::PathQuestion& path = (question.has_several() ? question.several().each(0) : question).path();
    // The answers of one exchange have successive IDs.
    const bool is_first = std::exchange(last_id_, answer.id()) + 1 != answer.id();
    so_far_ += is_first && path.outage() != 0 ? 1 : 0;
    if (path.outage() != 0 && path.has_slack_end()) {
      count_ = so_far_;
      range_.clear();
    } else if (path.outage() != 0 && !path.moves().empty() && path.moves().rbegin()->has_slack_range()) {
      // No area is asked if the end is the driver's own.
      const std::string before = std::exchange(range_, path.moves().rbegin()->slack_range().SerializeAsString());
      count_ = before.empty() || before == range_ ? count_ : so_far_ - 1;
    }
  }

  [[nodiscard]] int count() const { return count_; }

 private:
  std::uint64_t last_id_ = 0;
  std::string range_;
  int so_far_ = 0;
  int count_ = 0;
};

}  // namespace tieline::solver::testing
