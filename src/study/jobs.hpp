#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "study/conductor.hpp"

namespace tieline::study {

/// This center's studies, as one replica knows them. Each replica that has an order calls the order's home for the
/// outcome. So all get it, and if the home fails, those calls make the next sibling conduct the study.
class Jobs {
 public:
  using FindParticipant = std::function<Participant*(const peer::Stamp&)>;
  using Found = std::function<void(Study, bool all_answered)>;

  Jobs(const Context& context, Runtime& runtime, FindParticipant participant)
      : context_(context), runtime_(runtime), participant_(std::move(participant)) {}

  /// `done` is called once the siblings in reach have the order.
  void start(center::StudyOrder order, Task done);
  /// The same for another center's shared study, whose results `participant` gets. This replica conducts the study
  /// only if that comes to nothing.
  void collect_from(Participant& participant, const peer::Stamp& stamp, center::StudyOrder order);
  /// Asks the siblings if need be. The order is null if none in reach has it, or too few answer to vouch for its
  /// outcome.
  ///
  /// Siblings that are parted may each conduct a study, and end differently. Results outrank a failure. They are given
  /// only once a majority has them, and a failure only while a majority has none. So a study that was done stays done.
  void find(StudyId id, const Found& done);
  [[nodiscard]] std::vector<Study> newest_first() const;
  [[nodiscard]] bool knows(StudyId id) { return job_of(id) != nullptr; }
  [[nodiscard]] bool has_unfinished() const;
  [[nodiscard]] bool has_room() const;

  /// A sibling's request about an order.
  void serve(const Duty& duty);
  /// Null if this replica conducts no such attempt.
  [[nodiscard]] Conductor* conductor_of(const peer::Stamp& stamp) const;
  void tick();

 private:
  enum class State : std::uint8_t {
    following,   ///< A sibling is to give the outcome.
    collecting,  ///< Another center conducts it.
    queued,      ///< This replica is to conduct it.
    conducting,
    cut_off,  ///< It has lost a center, and asks whether a sibling does better.
    finished,
  };

  struct Job {
    Study study;
    Instant deadline;
    State state = State::following;
    Instant not_before = Instant::min();
    bool is_done_at_majority = false;
    int attempts = 0;
    int lost_attempts = 0;
    peer::Stamp collected_under;
    std::vector<Duty> followers;
    std::unique_ptr<Conductor> conductor;
    std::unique_ptr<Scope> call_scope;
  };

  [[nodiscard]] Job* job_of(StudyId id);
  /// Unless it is known. `source` is the replica to call for its outcome.
  Job& adopt(const center::StudyOrder& order, std::uint32_t source);
  void call_for_outcome(Job& job, std::uint32_t source);
  void fail_unless_a_sibling_conducts(Job& job, Outcome failure);
  /// Gives the study's results once a majority has them. `replies` are the siblings' latest.
  void share_results(const Study& study, const std::vector<Result>& replies, const Found& done);
  [[nodiscard]] bool is_majority(std::size_t siblings) const { return siblings + 1 >= host_.center().majority(); }
  void conduct_queued();
  void conduct(Job& job);
  void queue_again(Job& job, Duration least_pause);
  void finish(StudyId id, Outcome outcome);
  void give_outcome(const Job& job, const Duty& duty);
  void forget_oldest();

  const Context& context_;
  round::SolveHost& host_ = context_.host;
  Runtime& runtime_;
  FindParticipant participant_;
  std::list<Job> jobs_;  ///< Oldest first.
  Scope scope_{runtime_};
};

}  // namespace tieline::study
