#pragma once

#include <map>
#include <optional>

#include "round/federation.hpp"

namespace tieline::round::testing {

/// The clients of every center that set forecasts, order studies, and keep reading them at any replica. Advisory
/// studies are on. Every other order is shared, and is with the last one that was. It fails the running test as soon as
/// an answer breaks a promise.
class StudyDesk {
 public:
  explicit StudyDesk(Federation& federation);

  /// These two try once, and do not wait.
  void order(ReplicaId at, int snapshot, std::chrono::milliseconds deadline);
  void forecast(ReplicaId at);

  /// False if some study that a client knows of is still pending by then.
  bool await_ends(Duration limit);
  /// For a federation without faults, which has published `snapshot`. All replicas of a center must list the same
  /// studies, none of them pending, and a new study must use every forecast that was confirmed.
  void check_at_rest(int snapshot);
  void expect_all_done() const;
  /// For a test that has set most clocks wrong.
  void allow_lost_forecasts() { may_lose_forecasts_ = true; }

 private:
  struct Seen {
    study::Study study;
    /// The ranks of the forecasts that were confirmed before it was ordered.
    std::map<CenterId, std::uint64_t> least_forecasts;
    std::map<ReplicaId, std::uint64_t> lives;  ///< Of the machines then. None unless a client got its ID.
    bool is_gone = false;
  };

  study::Studies& studies_at(ReplicaId id) { return federation_.replica(id)->studies(); }
  void start(ReplicaId at, const center::StudyOrder& order);
  void share(ReplicaId at, center::StudyOrder& order);
  void read();
  /// `had_ended` as seen before the read began.
  void take(CenterId center, const study::Study& study, bool had_ended);
  void check_forecasts(const Seen& seen) const;
  void check_flows(const study::Study& study);
  void check_lists(const Center& center);
  [[nodiscard]] bool may_have_lost(const Center& center, const Seen& seen) const;

  Federation& federation_;
  simulation::World& world_ = federation_.world();
  WallTime forecast_for_;
  std::uint64_t last_rank_ = 0;
  int orders_ = 0;
  std::map<CenterId, std::uint64_t> confirmed_forecasts_;
  std::map<CenterId, std::map<study::StudyId, Seen>> seen_;
  std::map<study::StudyId, std::uint64_t> shared_ends_;  ///< Their tags.
  bool may_lose_forecasts_ = false;
};

}  // namespace tieline::round::testing
