#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "round/cancellation_timer.hpp"
#include "round/driver_windows.hpp"
#include "study/delegates.hpp"
#include "study/inherited_outages.hpp"
#include "study/inputs.hpp"
#include "study/last_solution.hpp"
#include "study/notes.hpp"
#include "study/studied_area.hpp"

namespace tieline::study {

void refuse_to_join(round::SolveHost& host, const Duty& join, peer::StudyFailure failure);

/// A center's part in one attempt at a study, at the replica that is its delegate. It answers for its area, and
/// solves its own outages if they are wanted. It holds everything in memory, and ends when the conductor says so or
/// fails.
class Participant {
 public:
  using Collected = std::function<void(center::StudyOutcome)>;

  /// `order` is null unless this center asked for the study.
  Participant(const Context& context, Runtime& runtime, Notes& forecasts, const Duty& join, Order order);
  Participant(const Participant&) = delete;
  Participant& operator=(const Participant&) = delete;
  ~Participant() { host_.discard(std::move(inputs_), std::move(owner_)); }

  [[nodiscard]] bool has_joined() const { return inputs_ != nullptr; }
  [[nodiscard]] const std::shared_ptr<const Inputs>& inputs() const { return inputs_; }
  /// Null unless the slack is shared, and in an automatic estimate. The asker's own binds nothing.
  [[nodiscard]] const std::shared_ptr<const SlackBound>& bound() const { return bound_; }
  /// Null unless the study is advisory, and until it is read.
  [[nodiscard]] const std::shared_ptr<const LastSolution>& last_solution() const { return last_; }
  [[nodiscard]] bool has_ended() const { return state_ == State::ended; }
  [[nodiscard]] solver::SharedCancellation cancellation() const { return cancellation_timer_.cancellation(); }
  /// These two must come before the base does.
  void collect(Collected collected) { collected_ = std::move(collected); }
  void answer_for(CenterId area, const std::shared_ptr<const solver::AreaCase>& area_case);

  /// Of the stand-ins, at a base case that is not to be the study's. They must be replaced afterwards.
  using Equivalents = solver::PerCenter<peer::Equivalent>;
  void settle_stand_ins(const peer::BaseResult& base, const std::function<void(Equivalents)>& done);

  void serve(const Duty& duty);
  void tick();

 private:
  enum class State : std::uint8_t {
    opening,    ///< It reads its inputs.
    base_case,  ///< It has given its outline.
    outages,    ///< It has the base.
    sharing,    ///< Its siblings are to get its results.
    ended,
  };

  struct Opened {
    std::shared_ptr<const Inputs> inputs;
    std::shared_ptr<const solver::AreaCase> area_case;  ///< Null if `joined` has a failure.
    peer::JoinedStudy joined;                           ///< With only what takes long to find.
    InheritedOutages inherited;
    std::shared_ptr<const SlackBound> bound;
    std::optional<center::ReliefOrder> relieved;
  };

  void hold_results();
  void open_with_layers(const Duty& join, Notes& forecasts);
  void open_with_forecast(const Duty& join, Notes& forecasts, std::int64_t time_us);
  void open(const Duty& join, const Notes::Forecast& forecast);
  void load_solutions(const Duty& join, const Task& done);
  using Models = std::vector<std::shared_ptr<const solver::AreaSolver>>;
  /// Any but the first is null if it is out of reach.
  void load_models(const Duty& join, const std::vector<Digest>& names, Models loaded,
                   const std::function<void(Models)>& done);
  void prepare(const Duty& join, const Notes::Forecast& forecast, std::shared_ptr<const Inputs> stored,
               Models forecast_models);
  void joined(const Duty& join, Opened opened);
  void excuse(const Duty& join, Lack lack);
  void await_end();
  void confirm_slack_unit(const Duty& duty);
  void take_base(const Duty& duty);
  void begin_outages(const peer::StudyBase& base);
  void own(const Delegates::Responses& equivalents, bool others_changed);
  void start_drivers();
  void drive(std::uint32_t batch, std::shared_ptr<solver::SolveDriver> driver, bool is_hard_task);
  void confirm();
  void serve_manifest(const Duty& duty);
  void gather_manifests(std::function<void(Delegates::Responses)> done);
  void serve_doubts(const Duty& duty);
  void find_doubts(Delegates::Responses equivalents, Delegates::Responses manifests);
  void assess(Delegates::Responses responses, Delegates::Responses support);
  void keep_shared(const Duty& duty);
  void serve_tangents(const Duty& duty);
  void end();
  [[nodiscard]] StudiedArea& own_area() { return areas_.at(host_.self.center); }

  const Context& context_;
  round::SolveHost& host_ = context_.host;
  Runtime& runtime_;
  ReplicaId conductor_;
  Instant deadline_;
  std::shared_ptr<const peer::JoinStudy> asked_;
  Order order_;
  std::vector<Order> layers_;  ///< This center's.
  State state_ = State::opening;
  bool is_released_ = false;  ///< The conductor needs it no more.
  Collected collected_;
  Later<center::StudyOutcome> held_;  ///< Of another center's shared study or relief.
  Task lost_ = [this] { end(); };
  round::CancellationTimer cancellation_timer_{host_};
  Later<peer::StudyResponse> joined_;
  std::shared_ptr<const Inputs> inputs_;
  InheritedOutages inherited_;
  std::shared_ptr<const LastSolution> spanned_by_;  ///< Until it has joined, if it is to have a bound.
  std::shared_ptr<const SlackBound> bound_;
  std::optional<center::ReliefOrder> relieved_;  ///< As in the outcome.
  solver::PerCenter<StudiedArea> areas_;
  std::shared_ptr<const peer::BaseResult> base_;
  peer::StudyInputs study_inputs_;
  std::set<CenterId> absent_;
  std::set<CenterId> owners_;                 ///< Of the outages that are studied.
  std::shared_ptr<const LastSolution> last_;  ///< If the study is advisory.
  Delegates::Responses equivalents_;          ///< Likewise.
  std::shared_ptr<const solver::OutageOwner> owner_;
  std::optional<round::DriverWindows> windows_;
  peer::Manifest finished_;
  Later<peer::Manifest> manifest_;       ///< Once every area has confirmed it.
  std::set<std::uint64_t> beyond_span_;  ///< Of its outages.
  bool seeks_doubts_ = false;
  Later<peer::StudyResponse> doubts_;
  Delegates delegates_;
};

}  // namespace tieline::study
