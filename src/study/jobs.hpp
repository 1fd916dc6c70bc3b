#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "study/conductor.hpp"
#include "study/end_register.hpp"
#include "study/saved_orders.hpp"

namespace tieline::study {

/// This center's studies, as one replica knows them. Each replica that has an order calls the order's home for the
/// outcome. So all get it, and if the home fails, those calls make the next sibling conduct the study.
///
/// Siblings that are parted or have restarted may each come to an outcome. That is only a proposal, until the register
/// has chosen one as the end. A majority holds it before then, so that the end outlasts its author.
///
/// Of another center's study, each attempt's results are such a proposal. Only that center says which is the end.
class Jobs {
 public:
  using FindParticipant = std::function<Participant*(const peer::Stamp&)>;

  Jobs(const Context& context, Runtime& runtime, EndRegister& ends, FindParticipant participant)
      : context_(context), runtime_(runtime), ends_(ends), participant_(std::move(participant)) {
    saved_.watch([this](const center::StudyOrder& order) { recall(order); });
  }

  /// `done` is called once the siblings in reach have the order, and told whether a majority has saved it.
  void start(center::StudyOrder order, std::function<void(bool)> done);
  /// The same for another center's automatic study, whose results `participant` gets. This replica conducts the study
  /// only if that comes to nothing.
  void collect_from(Participant& participant, const peer::Stamp& stamp, center::StudyOrder order);
  /// This center's results of an attempt at a study that another shares, under that attempt's tag. `kept` is called
  /// once a majority holds them.
  void receive(center::StudyOrder order, const Outcome& outcome, const Task& kept);
  /// The siblings' replies to a request to find one study.
  void learn(const std::vector<Result>& replies);
  /// Takes over a sibling's earlier deadline. True if it has more to tell.
  bool compare(const center::ListedStudy& listed);
  /// The register has a tag for it.
  void end_written(StudyId id);

  /// Its order is null if it is unknown.
  [[nodiscard]] Study study(StudyId id);
  [[nodiscard]] bool is_pending(StudyId id) { return knows(id) && !study(id).outcome; }
  [[nodiscard]] bool is_overdue(StudyId id);
  /// It is pending and has only just been shared, so its asker may be telling its clients the end already.
  [[nodiscard]] bool is_about_to_end(StudyId id);
  [[nodiscard]] std::vector<Study> newest_first() const;
  [[nodiscard]] bool knows(StudyId id) { return job_of(id) != nullptr; }
  [[nodiscard]] bool has_unfinished() const;
  [[nodiscard]] bool has_room() const;
  /// Automatic studies wait meanwhile.
  [[nodiscard]] bool is_unsettled() const;

  /// A sibling's request about an order.
  void serve(const Duty& duty);
  /// Null if this replica conducts no such attempt.
  [[nodiscard]] Conductor* conductor_of(const peer::Stamp& stamp) const;
  void tick();

 private:
  enum class State : std::uint8_t {
    recalled,    ///< Only its disk had the order. It asks whether a sibling still has it in memory.
    following,   ///< A sibling is to give the outcome.
    collecting,  ///< Another center conducts it.
    queued,      ///< This replica is to conduct it.
    conducting,
    asking,   ///< It waits for the center that has shared it to tell the end.
    cut_off,  ///< It has lost a center, and asks whether a sibling does better.
    ending,   ///< It has the register choose the end, or fetches the outcome that was chosen.
    finished,
  };

  struct Job {
    Study study;
    Instant deadline;
    State state = State::following;
    Instant not_before = Instant::min();
    std::optional<Instant> end_written_at;
    Instant proposed_at;  ///< The first time, by a sibling.
    Instant heard_at;     ///< Of the order, or last of a proposal.
    std::map<EndTag, Outcome> proposals;
    std::set<std::pair<ReplicaId, EndTag>> holders;  ///< Of this replica's proposal.
    int attempts = 0;
    int lost_attempts = 0;
    int unexplained_losses = 0;
    peer::Stamp collected_under;
    std::vector<Duty> followers;
    std::unique_ptr<Conductor> conductor;
    std::unique_ptr<Scope> call_scope;
    std::unique_ptr<Scope> ending_scope;
    std::unique_ptr<Scope> receiving_scope;
  };

  [[nodiscard]] Job* job_of(StudyId id);
  [[nodiscard]] Order dated(center::StudyOrder order) const;
  [[nodiscard]] center::StudyOrder as_newest(center::StudyOrder order) const;
  Job& add(const center::StudyOrder& order);
  /// Gives it the order's changes, if it lacks them.
  static void complete(Job& job, const center::StudyOrder& order);
  /// Unless it is known. `source` is the replica to call for its outcome.
  Job& adopt(const center::StudyOrder& order, std::uint32_t source);
  void call_for_outcome(Job& job, std::uint32_t source);
  void recall(const center::StudyOrder& order);
  void interrupt_unless_a_sibling_knows(Job& job);
  void ask_for_end(Job& job);
  void fail_unless_a_sibling_conducts(Job& job, Outcome failure);
  [[nodiscard]] bool is_majority(std::size_t siblings) const { return siblings + 1 >= host_.center().majority(); }
  void conduct_queued();
  void conduct(Job& job);
  void queue_again(Job& job, Duration least_pause);
  /// After a lost attempt: here, at a sibling, or no more.
  void try_again(Job& job);
  void take_outcome(StudyId id, const Result& reply);
  /// With a null outcome it only finds out which end is chosen.
  void propose(StudyId id, Outcome outcome);
  void begin_ending(Job& job);
  /// Calls `done` once a majority holds it.
  void spread_proposal(Job& job, const Scope& scope, const Outcome& outcome, const Task& done);
  void choose_end(Job& job, std::optional<EndTag> proposal);
  [[nodiscard]] Duration next_pause(Job& job);
  void conclude(Job& job, EndTag chosen);
  void fetch_chosen(Job& job, EndTag chosen);
  /// With a null outcome the study is gone.
  void finish(Job& job, EndTag chosen, Outcome outcome);
  void give_outcome(const Job& job, EndTag chosen, const Duty& duty);
  void describe(const Job& job, const center::SiblingStudyRequest& request, center::SiblingStudyResponse& response);
  [[nodiscard]] center::ListedStudy listing_of(const Job& job) const;
  void forget_oldest();

  const Context& context_;
  round::SolveHost& host_ = context_.host;
  Runtime& runtime_;
  EndRegister& ends_;
  SavedOrders saved_{host_.runtime, context_.store};
  FindParticipant participant_;
  std::uint64_t forgotten_up_to_rank_ = 0;
  std::list<Job> jobs_;  ///< Oldest first.
  std::map<StudyId, Job*> by_id_;
  Scope scope_{runtime_};
};

}  // namespace tieline::study
