#pragma once

#include <functional>
#include <vector>

#include "node/runtime/agreed_clock.hpp"
#include "node/transport/framing.hpp"

namespace tieline::node {

/// The notices by which a replica reads its peers' clocks, and through a hub those of all others. No I/O.
class ClockExchange {
 public:
  using Local = AgreedClock::Local;
  using Holds = std::function<bool(ReplicaId)>;

  /// `strangers` are the replicas of the other centers, in order.
  ClockExchange(AgreedClock& clock, std::vector<ReplicaId> strangers, Holds connected, Instant now)
      : clock_(clock),
        strangers_(std::move(strangers)),
        connected_(std::move(connected)),
        began_at_(now - std::chrono::microseconds(1)) {}

  [[nodiscard]] wire::Notice question(const Local& local) const;
  /// It also asks for the clocks of those that only hubs have `reached`: of all, or of those that have not been read.
  [[nodiscard]] wire::Notice question_for_a_hub(const Holds& reached, bool wants_all, const Local& local) const;
  [[nodiscard]] wire::Notice answer(const wire::Notice& question, const Local& local) const;
  void read(ReplicaId from, const wire::Notice& answer, const Local& local);

 private:
  AgreedClock& clock_;
  std::vector<ReplicaId> strangers_;
  Holds connected_;
  Instant began_at_;  ///< So early that no question is 0.
};

}  // namespace tieline::node
