#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "solver/results/results.hpp"
#include "study/context.hpp"
#include "study/slack_bound.hpp"

namespace tieline::study {

/// Answers for one area in one attempt at a study: for this center's own, or for the stand-in of an absent one.
class StudiedArea {
 public:
  /// `lost` is called if a request is malformed, or names an answer that was not given. `bound` is null if the
  /// area answers as it is at any slack.
  StudiedArea(round::SolveHost& host, Runtime& runtime, CenterId center,
              std::shared_ptr<const solver::AreaCase> area_case, std::shared_ptr<const SlackBound> bound, Task lost)
      : host_(host),
        center_(center),
        case_(std::move(area_case)),
        bound_(std::move(bound)),
        lost_(std::move(lost)),
        scope_(runtime) {}
  StudiedArea(const StudiedArea&) = delete;
  StudiedArea& operator=(const StudiedArea&) = delete;
  ~StudiedArea() { host_.discard(std::move(case_), settled_.release(), std::move(details_)); }

  /// A question, or a request for the equivalent or for a confirmation. To the base, it says whether that is too far.
  void serve(const Duty& duty);
  void settle(std::shared_ptr<const peer::BaseResult> base);
  void when_settled(Later<solver::AreaBase>::Waiter waiter) { settled_.when(std::move(waiter)); }
  /// `owner` is the center whose rounds of settling the detail may have.
  void keep(solver::AnswerId answer, std::optional<std::string> detail, std::optional<CenterId> owner);
  /// Of a question about outages that `owner` puts, to this area or to any other if it is the owner itself.
  void note_slacks(CenterId owner, const peer::Question& question);
  /// The details so far, for any thread.
  [[nodiscard]] solver::FindDetail details() const;

 private:
  template <typename Area>
  void answer(const Duty& duty, const peer::Question& question, std::shared_ptr<const Area> area);
  void judge_base(const Duty& duty);
  void confirm(const Duty& duty);

  round::SolveHost& host_;
  CenterId center_;
  std::shared_ptr<const solver::AreaCase> case_;
  std::shared_ptr<const SlackBound> bound_;
  IslandSlacks base_slacks_;  ///< Of the islands that the bound watches, once it is settled.
  bool is_base_allowed_ = false;
  Task lost_;
  Later<solver::AreaBase> settled_;
  std::map<solver::AnswerId, std::shared_ptr<const std::string>> details_;
  solver::PerCenter<std::vector<solver::AnswerId>> with_rounds_;  ///< Those details, by the outages' owner.
  /// By their owner: outages that have been sought beyond the span, by the bits that their rounds inherit.
  solver::PerCenter<std::set<std::uint64_t>> strayed_;
  Scope scope_;
};

}  // namespace tieline::study
