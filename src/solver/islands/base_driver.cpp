// The combiner's side of a base case: it matches ties and DC lines, finds the islands, and solves them side by side.

#include <algorithm>
#include <functional>
#include <limits>

#include "base/malformed.hpp"
#include "solver/continuation/island_base.hpp"
#include "solver/islands/dark_parts.hpp"
#include "solver/islands/dc_lines.hpp"
#include "solver/islands/idle_units.hpp"
#include "solver/islands/resonance.hpp"
#include "solver/islands/shared_circuits.hpp"
#include "solver/islands/shared_pockets.hpp"
#include "solver/islands/ties.hpp"
#include "solver/side_by_side.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

peer::Island describe(const Part& part) {
  peer::Island island;
  for (const auto& [center, pieces] : part.pieces) {
    peer::Island::Member& member = *island.add_members();
    member.set_center(raw(center));
    member.mutable_pieces()->Assign(pieces.begin(), pieces.end());
  }
  island.mutable_ties()->Assign(part.ties.begin(), part.ties.end());
  island.set_de_energised(!part.has_unit);
  return island;
}

/// For a later advisory study, in which the rivals cannot all be asked.
void name_rivals(const Survey::UnitBounds& largest_units, Island& island) {
  for (const auto& [center, own] : largest_units) {
    peer::Scope& scope = island.scopes.at(center);
    double rival_mw = -std::numeric_limits<double>::infinity();
    for (const auto& [other, bounds] : largest_units) {
      if (other != center) {
        rival_mw = std::max(rival_mw, scope.takes_slack() ? bounds.second : bounds.first);
      }
    }
    scope.set_rival_pmax_mw(rival_mw);
  }
}

class BaseDriver final : public ScriptedDriver {
 public:
  BaseDriver(PerCenter<peer::Outline> outlines, Physics physics, SharedCancellation cancellation,
             std::vector<CenterId> precedence, Occasion occasion)
      : outlines_(std::move(outlines)),
        physics_(physics),
        cancellation_(std::move(cancellation)),
        precedence_(std::move(precedence)),
        occasion_(occasion),
        ties_(match_halves(outlines_)),
        parts_(parts_of(outlines_, ties_.dead)) {
    for (const auto& [center, outline] : outlines_) {
      require(outline.stored_voltages_size() == 2 * outline.halves_size(), "an outline has a voltage for every half");
      base_decades_ = std::min(base_decades_, outline.base_decades());
      forget_ = forget_ || outline.rejoins();
    }
    for (auto& [center, outline] : outlines_) {
      if (forget_) {
        *outline.mutable_seeded_voltages() = outline.stored_voltages();
      }
    }
  }

 private:
  Task<Step> script(Channel& channel) override {
    Step step;
    shared_circuits_ = co_await agree_on_circuits(channel, outlines_);
    if (!shared_circuits_.halves().empty()) {
      ties_ = match_halves(outlines_);
    }
    discount_stray_units(parts_, outlines_);
    fed_pieces_ = co_await feed_pockets(channel, parts_, outlines_);
    dark_ties_ = dark_ties_of(parts_, outlines_);
    if (physics_.slack == SlackRule::shared) {
      idle_units_ = choose_idle_units(parts_, outlines_);
    }
    find_islands();
    if (!ties_.disputed.empty() || !dc_lines_.disputed.empty()) {
      step.base = disagreement();
      co_return step;
    }
    if (peer::BaseResult refusal = senseless_submissions(); !refusal.suspect_centers().empty()) {
      step.base = std::move(refusal);
      co_return step;
    }
    std::vector<std::function<Task<peer::BaseResult>(Channel&)>> jobs;
    jobs.reserve(energised_.size() + 3);
    for (const Part& part : energised_) {
      jobs.emplace_back([this, &part](Channel& own) { return solve_tied(own, part); });
    }
    jobs.emplace_back([this](Channel& own) { return ask_untied(own); });
    jobs.emplace_back([this](Channel& own) { return refuse_resonance(own); });
    jobs.emplace_back([this](Channel& own) { return find_main_island(own); });
    const QuestionLabel name_island = [&](std::size_t job, CenterId center, peer::Question& question) {
      state_terms(question);
      if (question.has_path()) {
        const std::vector<std::uint32_t>& pieces = energised_[job].pieces.at(center);
        question.set_island(job);
        question.set_forget(forget_);
        question.mutable_pieces()->Assign(pieces.begin(), pieces.end());
      }
    };
    auto outcomes = co_await side_by_side<peer::BaseResult>(channel, std::move(jobs), nullptr, name_island);
    outcomes.pop_back();
    if (outcomes.back()->refusal() != peer::REASON_NONE) {
      step.base = std::move(outcomes.back());
      co_return step;
    }
    outcomes.pop_back();
    for (std::optional<peer::BaseResult>& each : outcomes) {
      outcomes_.push_back(std::move(each).value());
    }
    const peer::BaseResult untied = std::move(outcomes_.back());
    outcomes_.pop_back();
    peer::BaseResult result = join(untied);
    state_terms(result);
    for (const CenterId center : precedence_) {
      result.add_precedence(raw(center));
    }
    add_untied(result);
    add_dark(result);

    if (outcomes_.empty()) {
      step.base.emplace().set_refusal(peer::REASON_SHORTFALL);
      co_return step;
    }
    if (has_failure_) {
      if (const peer::BaseResult& main = outcomes_.at(main_.value()); main.refusal() != peer::REASON_NONE) {
        result = main;
      } else if (has_reached(cancellation_, CancellationLevel::ends_last_resorts)) {
        // An island is published as having no solution only after the whole search.
        BaseDriver unhurried(outlines_, physics_, {}, precedence_, occasion_);
        co_return co_await unhurried.script(channel);
      }
    }
    step.base = std::move(result);
    co_return step;
  }

  void find_islands() {
    dc_lines_ = match_dc_ends(outlines_, parts_);
    std::ranges::stable_sort(parts_, std::greater{},
                             [](const Part& part) { return std::pair(part.has_unit, part.ties.size()); });
    std::ranges::copy_if(parts_, std::back_inserter(energised_),
                         [](const Part& part) { return part.has_unit && !part.ties.empty(); });
  }

  /// As Division::Terms reads them, in a question or in the result.
  void state_terms(auto& message) const {
    message.set_base_decades(base_decades_);
    message.set_all_share_slack(idle_units_.share);
    *message.mutable_ties_with_slack() = idle_units_.ties_with_slack;
    if (!shared_circuits_.halves().empty()) {
      *message.mutable_shared_circuits() = shared_circuits_;
    }
    *message.mutable_fed_pieces() = fed_pieces_;
    *message.mutable_lone_dc_ends() = dc_lines_.lone;
    *message.mutable_dark_ties() = dark_ties_;
  }

  /// Loads are compared only if it matters which island is the main one, but then beside the solves that go on.
  Task<peer::BaseResult> find_main_island(Channel& channel) {
    while (!has_failure_ || !knows_untied_) {
      co_await channel.pause();
    }
    std::vector<Part> islands = energised_;
    for (const auto& [center, answer] : untied_) {
      for (const peer::UntiedAnswer::Verdict& verdict : answer.verdicts()) {
        islands.push_back({.pieces = {{center, {verdict.piece()}}}, .has_unit = true});
      }
    }
    Survey survey(channel, precedence_);
    main_ = co_await main_part(survey, islands);
    co_return peer::BaseResult();
  }

  [[nodiscard]] peer::BaseResult disagreement() const {
    peer::BaseResult result;
    result.set_refusal(peer::REASON_TIE_DISAGREEMENT);
    auto& suspects = *result.mutable_suspect_centers();
    result.mutable_disputed_ties()->Add(ties_.disputed.begin(), ties_.disputed.end());
    for (const auto& [low, high, line] : dc_lines_.disputed) {
      result.add_disputed_dc_lines(line);
      suspects.Add(raw(low));
      suspects.Add(raw(high));
    }
    sort_unique(suspects);
    suspects.erase(std::remove_if(suspects.begin(), suspects.end(),
                                  [this](std::uint32_t center) { return !outlines_.contains(CenterId{center}); }),
                   suspects.end());
    return result;
  }

  [[nodiscard]] peer::BaseResult senseless_submissions() const {
    peer::BaseResult result;
    result.set_refusal(peer::REASON_DIVERGED);
    for (const auto& [center, outline] : outlines_) {
      if (outline.is_senseless()) {
        result.add_suspect_centers(raw(center));
      }
    }
    return result;
  }

  Task<peer::BaseResult> refuse_resonance(Channel& channel) const {
    const std::vector<CenterId> centers = co_await find_resonance(channel, outlines_);
    peer::BaseResult result;
    for (const CenterId center : centers) {
      result.set_refusal(peer::REASON_DIVERGED);
      result.add_suspect_centers(raw(center));
    }
    co_return result;
  }

  Task<peer::BaseResult> solve_tied(Channel& channel, const Part& part) {
    Survey survey(channel, precedence_);
    Island island = co_await scope_out(survey, part, outlines_, physics_, std::nullopt);
    if (physics_.slack == SlackRule::reference) {
      name_rivals(survey.largest_units(), island);
    }
    island.base_mva = base_mva_at(base_decades_);
    std::erase_if(island.scopes, [&](const auto& each) { return !part.pieces.contains(each.first); });
    for (auto& [center, scope] : island.scopes) {
      scope.mutable_dead_dc_lines()->Add(dc_lines_.dead[center].begin(), dc_lines_.dead[center].end());
      for (const peer::Scope::OpenEnd& end : ties_.open_ends[center]) {
        if (part.ties.contains(end.tie())) {
          *scope.add_open_ends() = end;
        }
      }
    }
    peer::BaseResult result = co_await solve_island_base(channel, outlines_, island, cancellation_, occasion_);
    has_failure_ = has_failure_ || result.refusal() != peer::REASON_NONE;
    co_return result;
  }

  /// The result has only the answers.
  Task<peer::BaseResult> ask_untied(Channel& channel) {
    for (const auto& [center, outline] : outlines_) {
      peer::UntiedQuestion question;
      for (const Part& part : parts_) {
        if (const auto own = part.pieces.find(center); part.has_unit && own != part.pieces.end()) {
          auto& pieces = part.ties.empty() ? *question.mutable_pieces() : *question.add_tied()->mutable_pieces();
          pieces.Add(own->second.begin(), own->second.end());
        }
      }
      if (outline.has_untied_piece() || !question.pieces().empty()) {
        question.mutable_dead_dc_lines()->Add(dc_lines_.dead[center].begin(), dc_lines_.dead[center].end());
        *channel.questions[center].mutable_untied() = std::move(question);
      }
    }
    peer::BaseResult result;
    if (!channel.questions.empty()) {
      co_await channel.exchange();
      for (const auto& [center, answer] : *channel.answers) {
        (*result.mutable_answers())[raw(center)] = answer.id();
        untied_[center] = answer.untied();
        has_failure_ = has_failure_ || std::ranges::any_of(answer.untied().verdicts(), [](const auto& verdict) {
                         return verdict.no_solution() != peer::REASON_NONE;
                       });
      }
    }
    knows_untied_ = true;
    co_return result;
  }

  /// Adds the islands with a tie, in the order that numbers them.
  peer::BaseResult join(peer::BaseResult result) {
    for (std::size_t number = 0; number < energised_.size(); ++number) {
      const peer::BaseResult& outcome = outcomes_[number];
      peer::Island& island = *result.add_islands() = describe(energised_[number]);
      island.set_no_solution(outcome.refusal());
      if (outcome.refusal() != peer::REASON_NONE) {
        continue;
      }
      island.set_rotation_rad(outcome.rotation_rad());
      for (peer::Island::Member& member : *island.mutable_members()) {
        member.set_answer(outcome.answers().at(member.center()));
      }
      result.set_max_tie_mismatch_pu(std::max(result.max_tie_mismatch_pu(), outcome.max_tie_mismatch_pu()));
      for (const peer::TieFlow& flow : outcome.ties()) {
        ties_.ties.at(flow.id()).MergeFrom(flow);
        ties_.ties.at(flow.id()).set_energised(true);
      }
    }
    for (const auto& [id, tie] : ties_.ties) {
      *result.add_ties() = tie;
    }
    return result;
  }

  void add_untied(peer::BaseResult& result) {
    for (const auto& [center, answer] : untied_) {
      for (const peer::UntiedAnswer::Verdict& verdict : answer.verdicts()) {
        peer::BaseResult& outcome = outcomes_.emplace_back();
        outcome.set_refusal(verdict.no_solution());
        outcome.add_suspect_centers(raw(center));
        if (verdict.is_main_part()) {
          peer::Island& island = *result.add_islands();
          island.add_members()->set_center(raw(center));
          island.set_no_solution(verdict.no_solution());
        }
      }
    }
  }

  /// A center with no energised bus and no tie is listed too, so that nobody takes it for assessed.
  void add_dark(peer::BaseResult& result) const {
    for (const Part& part : parts_) {
      if (!part.has_unit && !part.ties.empty()) {
        *result.add_islands() = describe(part);
      }
    }
    std::set<std::uint32_t> listed;
    for (const peer::Island& island : result.islands()) {
      std::ranges::transform(island.members(), std::inserter(listed, listed.end()), &peer::Island::Member::center);
    }
    for (const auto& [center, outline] : outlines_) {
      if (!listed.contains(raw(center))) {
        *result.add_islands() = describe({.pieces = {{center, {}}}});
      }
    }
  }

  PerCenter<peer::Outline> outlines_;
  Physics physics_;
  SharedCancellation cancellation_;
  std::vector<CenterId> precedence_;
  Occasion occasion_;
  std::uint32_t base_decades_ = UINT32_MAX;
  bool forget_ = false;
  IdleUnits idle_units_;
  peer::Circuits shared_circuits_;
  FedPieces fed_pieces_;
  TieIds dark_ties_;
  TieList ties_;
  std::vector<Part> parts_;
  DcLineList dc_lines_;
  std::vector<Part> energised_;  ///< Those with a tie.
  std::vector<peer::BaseResult>
      outcomes_;  ///< Of each of them, and then of the untied ones that may be the main island.
  PerCenter<peer::UntiedAnswer> untied_;
  bool knows_untied_ = false;
  bool has_failure_ = false;         ///< Some island has no solution.
  std::optional<std::size_t> main_;  ///< A position in `outcomes_`.
};

}  // namespace

std::shared_ptr<SolveDriver> conduct_base(PerCenter<peer::Outline> outlines, Physics physics,
                                          SharedCancellation cancellation, std::vector<CenterId> precedence,
                                          Occasion occasion) {
  return std::make_shared<BaseDriver>(std::move(outlines), physics, std::move(cancellation), std::move(precedence),
                                      occasion);
}

}  // namespace tieline::solver
