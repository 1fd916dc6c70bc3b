#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <utility>

#include "study/study.hpp"

namespace tieline::study {

/// Counts each center's studies of the last minute. Further attempts at one are free.
class RateLimit {
 public:
  explicit RateLimit(int per_minute) : per_minute_(per_minute) {}

  bool admits(CenterId center, StudyId study, Instant now) {
    std::deque<Admitted>& recent = admitted_[center];
    while (!recent.empty() && now - recent.front().at >= std::chrono::minutes(1)) {
      recent.pop_front();
    }
    if (std::ranges::count(recent, study, &Admitted::study) > 0) {
      return true;
    }
    if (std::ssize(recent) >= per_minute_) {
      return false;
    }
    recent.push_back({study, now});
    return true;
  }

 private:
  struct Admitted {
    StudyId study{};
    Instant at;
  };

  int per_minute_;
  std::map<CenterId, std::deque<Admitted>> admitted_;
};

}  // namespace tieline::study
