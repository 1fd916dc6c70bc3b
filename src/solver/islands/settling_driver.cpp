#include "solver/islands/settling_driver.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <set>

#include "base/digest.hpp"
#include "solver/results/results.hpp"
#include "solver/round_keys.hpp"
#include "solver/side_by_side.hpp"

namespace tieline::solver {
namespace {

/// Outages whose next round is due wait so many exchanges at most for others to fill their lanes.
constexpr int longest_wait = 2;
/// Of one outage's rounds, when an area cannot tell any more what its devices have done.
constexpr int most_restarts = 2;
/// Of the questions kept for one center. An outage whose rounds need those that were dropped starts them again.
constexpr std::size_t most_history_bytes = 2 << 20;

/// Siblings that conduct one outage may see other devices move, so no two of their rounds have one key.
OutageKey round_key(OutageKey earlier, AnswerId own_id) {
  const std::string digest = Digest::of(std::to_string(raw(earlier)) + ' ' + std::to_string(raw(own_id))).bytes();
  std::uint64_t key = 0;
  std::memcpy(&key, digest.data(), sizeof key);
  return OutageKey{(key & ~inherited_key_bits) | (raw(earlier) & inherited_key_bits)};
}

/// Adds what an area says in its answer about another island. Both answers repeat the outlines from `before`.
void add_stepping(peer::Stepping& sum, const peer::Stepping& more, const peer::Stepping& before) {
  std::map<std::uint32_t, std::array<std::string, 2>> outlines;
  for (const peer::Stepping::Rewired& each : before.rewired()) {
    outlines[each.island()][0] = each.SerializeAsString();
  }
  for (const peer::Stepping::Rewired& each : more.rewired()) {
    outlines[each.island()][1] = each.SerializeAsString();
  }
  const auto has_changed = [&](const auto& each) { return outlines[each.island()][0] != outlines[each.island()][1]; };
  auto& rewired = *sum.mutable_rewired();
  rewired.erase(std::remove_if(rewired.begin(), rewired.end(), has_changed), rewired.end());
  std::copy_if(more.rewired().begin(), more.rewired().end(), google::protobuf::RepeatedFieldBackInserter(&rewired),
               has_changed);
  sum.set_unsolvable(sum.unsolvable() || more.unsolvable());
}

/// Keeps what each area has been asked, for a replica that must catch up with its sibling.
class QuestionLog {
 public:
  void note(const PerCenter<peer::Question>& questions) {
    asked_ = questions;
    answers_.clear();
    has_repeated_ = false;
  }

  /// Gives the questions that must be put again. Once there are none, `answers()` is complete.
  PerCenter<peer::Question> take(const PerCenter<peer::Answer>& answers) {
    PerCenter<peer::Question> again;
    for (const auto& [center, answer] : answers) {
      auto& history = *histories_[center].mutable_history();
      if (!answer.unknown_rounds().empty() && !has_repeated_) {
        *(again[center] = asked_.at(center)).mutable_settling()->mutable_history() = history;
      } else {
        peer::Settling::Asked& asked = *history.Add();
        asked.set_answer(answer.id());
        *asked.mutable_question() = std::move(asked_.at(center));
        answers_[center] = answer;
        std::size_t& bytes = history_bytes_[center] += asked.ByteSizeLong();
        while (bytes > most_history_bytes && history.size() > 1) {
          bytes -= history[0].ByteSizeLong();
          history.erase(history.begin());
        }
      }
    }
    has_repeated_ = true;
    return again;
  }

  [[nodiscard]] const PerCenter<peer::Answer>& answers() const { return answers_; }

 private:
  PerCenter<peer::Question> asked_;
  PerCenter<peer::Answer> answers_;
  PerCenter<peer::Settling> histories_;
  PerCenter<std::size_t> history_bytes_;
  bool has_repeated_ = false;
};

class SettlingDriver final : public SolveDriver {
 public:
  SettlingDriver(std::shared_ptr<SolveDriver> instant, SettlingOwner owner)
      : owner_(std::move(owner)), members_{std::move(instant)} {}

  Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) override {
    Step step{log_.take(answers)};
    if (!step.questions.empty()) {
      return step;
    }
    own_id_ = own_id;
    hear(log_.answers());
    const SharedExchange last = std::exchange(exchange_, {});
    waited_ += due_.empty() ? 0 : 1;
    for (std::size_t member = 0; member < members_.size(); ++member) {
      if (members_[member]) {
        advance_member(member, last.answers_for(member, log_.answers()), step);
      }
      const bool has_enough = !members_.front() && due_.size() >= under_way_.size();
      if (member + 1 == members_.size() && !due_.empty() && (has_enough || waited_ >= longest_wait)) {
        start_rounds(step);
      }
    }
    step.questions = exchange_.take_questions();
    name_rounds(step.questions);
    log_.note(step.questions);
    return step;
  }

  [[nodiscard]] bool is_fast_path() const override { return members_.front() && members_.front()->is_fast_path(); }

  [[nodiscard]] bool can_give_up() const override { return can_all_give_up(members_); }

  void give_up() override {
    give_all_up(members_);
    exchange_ = {};
  }

 private:
  struct Settling {
    OutageRound round;
    OutageKey earlier_key{};
    PerCenter<std::set<AnswerId>> earlier_answers;  ///< Those that gave the state of that key, one for each island.
    int restarts = 0;
    bool is_spoilt = false;  ///< An area has solved this round without its moves.
  };

  void hear(const PerCenter<peer::Answer>& answers) {
    for (const auto& [center, answer] : answers) {
      for (const peer::Stepping& stepping : answer.stepping()) {
        steppings_[{AnswerId{answer.id()}, OutageKey{stepping.key()}}] = stepping;
      }
      for (const std::uint64_t key : answer.unknown_rounds()) {
        under_way_.at(OutageKey{key}).is_spoilt = true;
      }
    }
  }

  void advance_member(std::size_t member, const PerCenter<peer::Answer>& answers, Step& step) {
    Step own = members_[member]->advance(answers, own_id_);
    if (own.questions.empty()) {
      members_[member].reset();
    }
    exchange_.add(member, std::move(own.questions));
    // A hard round stays with this driver, which has the questions that it rests on.
    for (std::shared_ptr<SolveDriver>& task : std::exchange(own.hard_tasks, {})) {
      member == 0 ? step.hard_tasks.push_back(with_settling(std::move(task), owner_))
                  : members_.push_back(std::move(task));
    }
    if (own.detail && owner_.controls) {
      for (peer::Stepping& stepping : owner_.controls->check(*own.detail, own_id_, AreaControls::Role::owner)) {
        steppings_[{own_id_, OutageKey{stepping.key()}}] = stepping;
      }
    }
    own.finished = final_results(own.finished, member == 0);
    add_step(step, std::move(own));
  }

  /// Leaves out the rounds that another follows.
  peer::Manifest final_results(const peer::Manifest& finished, bool are_instant) {
    std::vector<std::vector<int>> answers_of(finished.outages_size());
    for (int used = 0; used < finished.used_size(); ++used) {
      for (const std::uint32_t position : finished.used(used).outages()) {
        answers_of[position].push_back(used);
      }
    }
    peer::Manifest kept;
    auto& used = *kept.mutable_used() = finished.used();
    std::ranges::for_each(used, &peer::UsedAnswer::clear_outages);
    for (int position = 0; position < finished.outages_size(); ++position) {
      const peer::OutageResult& result = finished.outages(position);
      const OutageKey key{result.key()};
      Settling settling = are_instant ? Settling{.round = {.outage = -1, .key = key}} : std::move(under_way_.at(key));
      under_way_.erase(key);
      const bool goes_on = follow(result, used, answers_of[position], settling);
      if (are_instant || !goes_on) {
        for (const int answer : answers_of[position]) {
          used[answer].add_outages(kept.outages_size());
        }
        *kept.add_outages() = are_instant ? result : settled(result, settling.round);
      }
      if (goes_on) {
        const auto keys = owner_.solver->keys();
        settling.round.outage =
            are_instant ? static_cast<int>(std::ranges::find(keys, key) - keys.begin()) : settling.round.outage;
        due_.push_back(std::move(settling));
      }
    }
    used.erase(std::remove_if(used.begin(), used.end(), [](const auto& each) { return each.outages().empty(); }),
               used.end());
    return kept;
  }

  /// Notes what the areas' devices do in the result's state. True if that takes another round.
  bool follow(const peer::OutageResult& result, const google::protobuf::RepeatedPtrField<peer::UsedAnswer>& used,
              std::span<const int> answers, Settling& settling) const {
    OutageRound& round = settling.round;
    if (settling.is_spoilt) {
      settling = {.round = {round.outage, round.key, -1}, .restarts = settling.restarts + 1};
      return true;
    }
    if (result.no_solution() != peer::REASON_NONE) {
      return false;
    }
    PerCenter<peer::Stepping> before = round.stepped;
    PerCenter<std::set<AnswerId>> moving;
    PerCenter<std::vector<AnswerId>> resting;
    for (const int answer : answers) {
      const CenterId center{used[answer].center()};
      const AnswerId id{used[answer].answer()};
      const bool has_moved = settling.earlier_answers.contains(center);
      // An area that has moved before may take a step back after the last round.
      const bool may_move = round.number < most_rounds + (has_moved ? 1 : 0);
      if (const auto said = steppings_.find({id, round.key}); said != steppings_.end() && may_move) {
        add_stepping(round.stepped[center], said->second, before[center]);
        moving[center].insert(id);
      } else if (has_moved) {
        resting[center].push_back(id);
      }
    }
    for (const auto& [center, ids] : moving) {
      settling.earlier_answers[center] = ids;
    }
    // These know which devices of their islands have been hunting.
    for (const auto& [center, ids] : resting) {
      if (!moving.contains(center)) {
        settling.earlier_answers[center].clear();
      }
      settling.earlier_answers[center].insert(ids.begin(), ids.end());
    }
    return !moving.empty();
  }

  [[nodiscard]] peer::OutageResult settled(peer::OutageResult result, const OutageRound& round) const {
    result.set_key(raw(round.key));
    result.set_center(raw(owner_.solver->center()));
    result.set_settles(raw(owner_.solver->keys()[round.outage]));
    result.set_rounds(round.number);
    return result;
  }

  /// Once for each answer that the round follows.
  static std::vector<peer::Round> named(const Settling& settling, CenterId center) {
    peer::Round round;
    round.set_key(raw(settling.round.key));
    round.set_number(settling.round.number);
    if (!settling.round.stepped.contains(center)) {
      return {round};
    }
    round.set_earlier_key(raw(settling.earlier_key));
    std::vector<peer::Round> rounds;
    for (const AnswerId answer : settling.earlier_answers.at(center)) {
      rounds.emplace_back(round).set_earlier_answer(raw(answer));
    }
    return rounds;
  }

  void start_rounds(Step& step) {
    const CenterId self = owner_.solver->center();
    std::vector<OutageRound> rounds;
    for (Settling& settling : std::exchange(due_, {})) {
      OutageRound& round = settling.round;
      settling.earlier_key = std::exchange(round.key, round_key(round.key, own_id_));
      ++round.number;
      const bool is_hurried = has_reached(owner_.cancellation, CancellationLevel::ends_hard_outages);
      if (settling.restarts > most_restarts || is_hurried ||
          std::ranges::any_of(round.stepped, [](const auto& each) { return each.second.unsolvable(); })) {
        peer::OutageResult& result = *step.finished.add_outages() = settled({}, round);
        result.set_no_solution(peer::REASON_UNDETERMINED);
        result.set_hurried(is_hurried);
        continue;
      }
      if (round.stepped.contains(self)) {
        for (const peer::Round& each : named(settling, self)) {
          check(owner_.controls->begin(each), "an owner knows its own moves");
        }
      } else if (owner_.controls) {
        owner_.controls->begin_unmoved(round.key, round.outage);
      }
      rounds.push_back(round);
      under_way_[rounds.back().key] = std::move(settling);
    }
    waited_ = 0;
    if (!rounds.empty()) {
      conduct_ = conduct_ ? std::move(conduct_) : owner_.prepare();
      members_.push_back(conduct_(rounds));
    }
  }

  void name_rounds(PerCenter<peer::Question>& questions) const {
    for (auto& [center, question] : questions) {
      if (members_.size() > 1 || !due_.empty()) {
        question.mutable_settling();
      }
      for (const auto& [key, settling] : under_way_) {
        // Naming a spoilt round would have the whole history sent again in each of its exchanges.
        if (!settling.is_spoilt && (settling.round.stepped.contains(center) || settling.round.number >= most_rounds)) {
          const std::vector<peer::Round> rounds = named(settling, center);
          question.mutable_settling()->mutable_rounds()->Add(rounds.begin(), rounds.end());
        }
      }
    }
  }

  SettlingOwner owner_;
  SettlingOwner::Conduct conduct_;
  std::vector<std::shared_ptr<SolveDriver>>
      members_;  ///< The first is of the instant states. Each is null once it has ended.
  SharedExchange exchange_;
  QuestionLog log_;
  AnswerId own_id_{};
  std::map<std::pair<AnswerId, OutageKey>, peer::Stepping> steppings_;
  std::vector<Settling> due_;
  std::map<OutageKey, Settling> under_way_;
  int waited_ = 0;
};

}  // namespace

std::shared_ptr<SolveDriver> with_settling(std::shared_ptr<SolveDriver> instant, SettlingOwner owner) {
  return std::make_shared<SettlingDriver>(std::move(instant), std::move(owner));
}

}  // namespace tieline::solver
