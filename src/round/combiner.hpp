#pragma once

#include <functional>
#include <memory>
#include <set>

#include "ledger/ledger.hpp"
#include "round/announcement_set.hpp"
#include "round/exchange.hpp"

namespace tieline::round {

/// An outline, and the replica that gave it.
struct Offer {
  std::uint32_t replica = 0;
  std::shared_ptr<const peer::Outline> outline;
};

/// Solves one snapshot's base case, has every center seal, and proposes the outcome. Several may run at once: they
/// all move to the best base, and the ledger takes one proposal.
class Combiner {
 public:
  using Solved = std::function<void(peer::Base, peer::BaseResult whole)>;

  /// `announcements` has its pin. `solved` must lead to `follow`, unless a better base is known.
  Combiner(SolveHost& host, const Settings& settings, ledger::Ledger& ledger, const AnnouncementSet& announcements,
           Details& details, std::uint32_t rank, Instant deadline, solver::SharedCancellation cancellation,
           Solved solved);

  /// It is next in order, and solves the base case beside the first, with other replicas. Its result waits a moment, so
  /// that it is used only if the first's is late.
  void set_standby(bool standby) { standby_ = standby; }
  [[nodiscard]] bool standby() const { return standby_; }
  [[nodiscard]] bool has_all_seals() const { return seals_.size() == host_.membership.centers.size(); }

  /// Starts from nothing. The outlines that were not offered are asked for.
  void solve_base(solver::PerCenter<Offer> offers);
  void offer(CenterId center, Offer offer);
  /// Drops what it was doing.
  void rest() { next_stage(); }
  /// Drops what it was doing, and carries on from this base.
  void follow(const peer::Base& base);

 private:
  void next_stage();
  void conduct();
  void conclude(peer::BaseResult result, const Answerers& answerers);
  void request_seal(CenterId center, std::uint32_t replica, const peer::WantSeal& wanted);
  void compare_seals();
  void publish();
  void propose(const peer::Record& record);
  void watch_seals();
  void refuse(peer::Incomplete incomplete, const std::set<CenterId>& suspects);
  void start_over();

  SolveHost& host_;
  const Settings& settings_;
  ledger::Ledger& ledger_;
  const AnnouncementSet& announcements_;
  Details& details_;
  std::uint32_t rank_;
  Instant deadline_;
  solver::SharedCancellation cancellation_;
  Solved solved_;
  solver::PerCenter<Offer> offers_;
  bool standby_ = false;
  bool awaiting_outlines_ = false;
  peer::Stamp followed_;
  std::map<CenterId, Result> seals_;
  std::unique_ptr<Scope> scope_;  ///< Of the present stage.
};

}  // namespace tieline::round
