#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "round/jacobian_changes.hpp"
#include "round/solve_host.hpp"

namespace tieline::round {

/// The private sides of this center's answers for one snapshot. Each that may be used is sent to a majority of the
/// center along with its answer, so that a replica that fails seldom takes one with it.
class Details {
 public:
  /// Serialised, by answer.
  using Held = std::map<solver::AnswerId, std::shared_ptr<const std::string>>;

  using Lost = std::function<void(std::vector<solver::AnswerId> missing)>;

  /// A question that this replica has put, with its answer.
  struct Answered {
    std::shared_ptr<const peer::Stamp> stamp;
    std::shared_ptr<const peer::Question> question;
    std::shared_ptr<const peer::Answer> answer;
    ReplicaId answerer;
    Instant at;
    std::shared_ptr<const Answered> earlier;  ///< The one that it builds on, if any.
  };

  explicit Details(SolveHost& host) : host_(host) {}
  Details(const Details&) = delete;
  Details& operator=(const Details&) = delete;
  ~Details() { host_.discard(std::move(held_)); }

  /// These two are for computing threads.
  static std::optional<std::string> pack(const std::optional<center::Detail>& detail);

  /// Shares the detail that a base names, if that is still to do. From now on the majority includes the base's lead,
  /// which will seal.
  void follow(const peer::Base& base);
  void publish(const peer::Stamp& stamp, solver::AnswerId answer, std::optional<std::string> detail);
  void keep(ReplicaId from, center::Details shared);
  /// That sibling has restarted. It gets the details that are now on a minority, or the next failure would take them.
  void replenish(ReplicaId sibling, const peer::Stamp& stamp);
  void serve(const Duty& duty);

  /// The asker's side: no manifest will name this answer of `center`. Word of that goes with the next questions, which
  /// costs no message. If there are none, nothing more is added there either.
  void note_unused(CenterId center, std::uint64_t answer) { unused_[center].push_back(answer); }
  void report_unused(CenterId center, google::protobuf::RepeatedField<std::uint64_t>& to);
  /// The answerer's side.
  void drop(const center::UnusedAnswers& unused);
  /// Tells the siblings of what has been dropped here, but seldom, since each message wakes them.
  void pass_on_unused();

  /// The next in a chain of questions to one center. `last` may be null.
  static std::shared_ptr<const Answered> follow_up(Answered next, std::shared_ptr<const Answered> last);
  /// The asker's side: keeps a question for as long as the detail of its answer may be at the answerer alone.
  void note_answered(std::shared_ptr<const Answered> answered);
  /// Puts the questions of answerers that have failed to their siblings. One that finds the very same answer has a
  /// detail for it, which spares the batch a second solve.
  void restore_from_siblings(const Scope& scope);
  /// The parts of that, for an asker that keeps its questions in another form.
  [[nodiscard]] bool may_be_on_its_way(Instant answered_at) const;
  [[nodiscard]] bool needs_restoring(ReplicaId answerer) const;
  void ask_sibling(const Scope& scope, const Answered& last);

  [[nodiscard]] bool holds(solver::AnswerId answer) const { return held_.contains(answer); }
  /// Gives all of `answers`, asking siblings for those that do not come by themselves, or calls `lost`.
  void gather(const Scope& scope, const peer::Stamp& pin, std::vector<solver::AnswerId> answers,
              std::function<void(Held)> done, Lost lost);

  /// Answers the duty's question from `area`, an AreaCase or an AreaBase.
  template <typename Area>
  void answer(const Scope& scope, const Duty& duty, std::shared_ptr<const Area> area) {
    take_unused(duty->common());
    if (duty->common().repeats_size() > 0) {
      restore(scope, duty,
              [area](const peer::Question& question, solver::AnswerId id) { return area->answer(question, id); });
      return;
    }
    const solver::AnswerId id{host_.runtime.random()};
    auto question = duty.keep(duty->common().question());
    scope.compute(
        urgency_of(duty->common()),
        [area = std::move(area), question, id, known = equivalent_named_in(duty->common(), host_)] {
          solver::Reply reply = area->answer(*question, id);
          shorten_jacobians(known, reply.answer);
          return std::pair(std::move(reply.answer), pack(reply.detail));
        },
        [this, duty, question, id](auto reply) { give(duty, *question, id, std::move(reply)); }, declining(duty));
  }

  /// The same for the questions that a delegate has merged. Those of a large area are `worth_sharing` among threads.
  void answer_merged(const Scope& scope, const Duty& duty, std::shared_ptr<const solver::AreaBase> area,
                     bool worth_sharing);
  /// For a malformed request. The asker turns to a sibling, and in time to this replica again.
  [[nodiscard]] Scope::Refused declining(const Duty& duty);

 private:
  using Siblings = boost::container::small_flat_set<std::uint32_t, 2>;

  struct Gathering {
    const Scope& scope;
    Scope::Alive alive;
    peer::Stamp pin;
    std::vector<solver::AnswerId> answers;
    std::set<solver::AnswerId> missing;
    std::function<void(Held)> done;
    Lost lost;
  };

  static Urgency urgency_of(const peer::Request& request);
  void give(const Duty& duty, const peer::Question& question, solver::AnswerId id,
            std::pair<peer::Answer, std::optional<std::string>> reply);
  void restore(const Scope& scope, const Duty& duty,
               std::function<solver::Reply(const peer::Question&, solver::AnswerId)> answer);
  void hold(solver::AnswerId answer, std::string detail);
  void give_up(const std::shared_ptr<Gathering>& gathering);
  void take_unused(const peer::Request& request);
  void send(const peer::Stamp& stamp, std::span<const solver::AnswerId> answers, std::span<const ReplicaId> to);
  [[nodiscard]] std::vector<ReplicaId> keepers(const peer::Stamp& stamp) const;
  void drain(const std::shared_ptr<Gathering>& gathering);
  void fetch(const std::shared_ptr<Gathering>& gathering);
  void finish(const Gathering& gathering) const;

  SolveHost& host_;
  std::uint32_t lead_ = 0;
  Held held_;
  std::unordered_map<solver::AnswerId, Siblings> other_holders_;  ///< Those known here.
  std::set<solver::AnswerId> withheld_;  ///< Of the base case, and not yet sent to any sibling.
  solver::PerCenter<std::vector<std::uint64_t>> unused_;
  center::IntraCenterMessage dropped_;  ///< What the siblings have yet to hear.
  Instant passed_on_at_ = Instant::min();
  /// By answerer: the last of each chain, oldest first.
  std::map<ReplicaId, std::deque<std::shared_ptr<const Answered>>> answered_;
  std::vector<std::shared_ptr<Gathering>> gatherings_;
};

}  // namespace tieline::round
