#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "study/participant.hpp"
#include "study/relief.hpp"
#include "study/tie_fit.hpp"
#include "study/ward_equivalent.hpp"

namespace tieline::study {

peer::Stamp fresh_stamp(Runtime& runtime);
center::StudyOutcome failed(peer::StudyFailure failure, const std::set<CenterId>& centers = {});

/// One attempt at a study, at a replica of the center that asked for it. It finds a delegate in every center that is
/// present, stands in for the others, solves the base case, and has the delegates go on from there.
class Conductor {
 public:
  struct Events {
    /// This replica's participant under that stamp, or null.
    std::function<Participant*(const peer::Stamp&)> participant;
    /// At most one of these three is called, once. After the last two, another attempt may succeed.
    std::function<void(center::StudyOutcome)> finished;
    Task lost;
    Task busy;
  };

  Conductor(const Context& context, Runtime& runtime, Order order, Instant deadline, int lost_attempts, Events events);
  Conductor(const Conductor&) = delete;
  Conductor& operator=(const Conductor&) = delete;

  [[nodiscard]] const peer::Stamp& stamp() const { return beside_ ? beside_->stamp() : delegates_.stamp(); }
  [[nodiscard]] const Order& order() const { return beside_ ? beside_->order() : order_; }
  /// A delegate's request to hear of the end.
  void serve(const Duty& duty);
  void tick();
  /// Releases the delegates, and calls no event. False if it had ended already.
  bool end();

 private:
  enum class State : std::uint8_t { joining, standing_in, base_case, outages, planning, sharing, ended };

  [[nodiscard]] std::uint32_t delegate_in(const Center& center, int lost_attempts) const;
  void invite(ReplicaId delegate, Instant deadline);
  void take(const Result& joined);
  [[nodiscard]] std::set<std::uint64_t> unknown_outages() const;
  void fetch_last_equivalents();
  void fetch_last_equivalent(CenterId absent, std::vector<CenterId> holders);
  void stand_in(const Delegates::Responses& last, std::shared_ptr<const peer::Assessment> solution);
  void build_stand_ins();
  void fit_stand_ins(const peer::BaseResult& result);
  void confirm_slack_units(std::vector<peer::Island> islands);
  void solve_base_case();
  void name_changed(peer::StudyBase& base) const;
  void spread(const peer::BaseResult& result);
  void refuse(const peer::BaseResult& result);
  void explain_divergence(center::StudyOutcome outcome);
  void conclude(center::StudyOutcome outcome);
  void plan(center::StudyOutcome outcome);
  /// Has `done` called unless that fails for another reason than its base case.
  void solve_beside(center::StudyOrder order, std::function<void(center::StudyOutcome)> done);
  /// The others get their parts if it is shared.
  void deliver(center::StudyOutcome outcome);
  void finish(center::StudyOutcome outcome);
  /// Null if the attempt has ended, or is lost with this replica's participant.
  Participant* enter(State state);

  const Context& context_;
  round::SolveHost& host_ = context_.host;
  Runtime& runtime_;
  Instant deadline_;
  int lost_attempts_;
  Order order_;
  peer::Published latest_ = context_.last_published();  ///< As in peer::JoinStudy, like the next.
  std::uint64_t solution_;
  Events events_;
  State state_ = State::joining;
  Task lost_;
  Instant probed_at_ = host_.runtime.now();
  solver::PerCenter<Instant> heard_at_;  ///< Of the centers that are present.
  solver::PerCenter<std::shared_ptr<const peer::JoinedStudy>> joined_;
  solver::PerCenter<peer::Outline> outlines_;
  Delegates::Responses last_equivalents_;
  std::shared_ptr<const peer::Assessment> last_solution_;
  std::optional<TieFit> fit_;  ///< If a center is absent.
  Capacitors capacitors_ = Capacitors::kept;
  bool has_capacitors_ = false;
  peer::StudyInputs inputs_;
  Later<peer::StudySignal> base_allowed_;  ///< By every center's span.
  std::vector<Duty> awaiting_end_;
  /// While it is there, it stands for this one. It is a plan's trial (relief.hpp).
  std::unique_ptr<Conductor> beside_;
  std::optional<Relief> relief_;
  Delegates delegates_;
};

}  // namespace tieline::study
