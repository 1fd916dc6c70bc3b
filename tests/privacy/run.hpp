#pragma once

#include <functional>
#include <map>
#include <vector>

#include "privacy/audit/audit.hpp"
#include "round/federation.hpp"

namespace tieline::privacy {

/// Simulated production replicas that solve a marked study, with all that crosses between centers kept and audited.
/// An outcome that is not the one described fails the running test.
class TappedRun {
 public:
  TappedRun(const MarkedStudy& study, std::uint64_t seed, Duration one_way = std::chrono::milliseconds(10));

  [[nodiscard]] const Audit& audit() const { return audit_; }
  [[nodiscard]] const std::vector<wire::PeerEnvelope>& traffic() const { return traffic_; }

  void publish();
  /// One center's loads become generation. The outcome does not matter.
  void reverse_loads();
  /// One center's loads rise step by step, to the brink of collapse and over it.
  void strain();
  /// Publishes with one center an island, with a tie to a dead bus, and with no reference bus.
  void split_and_lose_reference();
  /// One center's loads are more than all units can make.
  void overload();
  /// Provokes a refusal of every kind.
  void refuse();
  /// Publishes with a DC line's end dark. Then one center doubles the flows on its lines, which is refused.
  void lose_and_dispute_dc_lines();
  /// Crashes, lost disks and a power cut, mid-solve and on a lossy network.
  void survive_faults();
  /// One center studies the last snapshot with every reading changed. It names two of its outages, or asks for all.
  void study_changes(bool all_outages);
  /// Two centers in turn, the second `with` the first, each with outages of the other.
  void share_studies();
  /// One center shares a relief of an interior branch that is far past its rating, after its first solved outage.
  void relieve();
  /// Every center has a forecast, and then two get advisory studies while the third is down.
  void look_ahead_and_advise();

 private:
  using Edit = std::function<void(grid::Model&, grid::Snapshot&)>;

  /// Submits the next snapshot everywhere. `edit` changes what one center sends.
  void submit_everywhere(const Edit& edit = {}, Duration measured_ago = {});
  void submit(CenterId center, const Edit& edit, Duration measured_ago);
  void expect(peer::Reason refusal);
  [[nodiscard]] std::string other_readings(CenterId center) const;
  void expect_done(CenterId asker, center::StudyOrder order);

  const MarkedStudy& study_;
  Audit audit_;
  std::vector<wire::PeerEnvelope> traffic_;
  round::testing::Federation federation_;
  int snapshot_ = 0;
};

}  // namespace tieline::privacy
