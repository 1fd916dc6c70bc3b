#include "privacy/audit/bounds.hpp"
#include "grid/model/equipment.hpp"

#include <algorithm>

namespace tieline::privacy {

PublicSizes PublicSizes::of(const std::map<CenterId, grid::Model>& models, std::size_t replicas) {
  PublicSizes sizes{.centers = models.size(), .replicas = replicas};
  for (const auto& [center, model] : models) {
    sizes.ties += std::ranges::count_if(model.grid.ties, &grid::HalfTie::from_end);
    sizes.dc_lines += std::ranges::count_if(model.grid.dc_terminals,
                                            [](const grid::DcTerminal& end) { return end.peer != CenterId{}; });
    sizes.stages = model.grid.equipment && !model.grid.equipment->schemes.empty() ? 2 : sizes.stages;
    sizes.halves = std::max(sizes.halves, model.grid.ties.size());
    sizes.outages = std::max(sizes.outages, model.outages.size());
  }
  return sizes;
}

std::map<std::string, std::size_t> list_bounds(const PublicSizes& sizes) {
  const auto [centers, replicas, ties, halves, outages, dc_lines, stages] = sizes;
  const std::size_t dc_ends = dc_lines + (halves + 1) * halves;
  constexpr std::size_t loop_steps = 12;
  constexpr std::size_t moves = 200;
  constexpr std::size_t side_by_side = 32;
  constexpr std::size_t entries_at_once = 256;
  constexpr std::size_t refusals_at_once = 256;
  constexpr std::size_t other_requests = 16;
  constexpr std::size_t unused_answers = 400;
  constexpr std::size_t repeats = 64;
  constexpr std::size_t layers = 32;
  constexpr std::size_t exchanges_of_a_driver = 1000;
  return {
      {"Circuits.halves", halves},
      {"Circuits.first_steps", halves},
      {"Outline.halves", halves},
      {"Outline.seeded_voltages", 2 * halves},
      {"Outline.stored_voltages", 2 * halves},
      {"Outline.dc_ends", dc_ends},
      {"Scope.dead_ties", halves},
      {"Scope.open_ends", halves},
      {"Scope.dead_dc_lines", dc_ends},
      {"SurveyQuestion.groups", halves + 1},
      {"Group.pieces", halves + 1},
      {"SurveyAnswer.lows", halves + 1},
      {"SurveyAnswer.highs", halves + 1},
      {"UntiedQuestion.dead_dc_lines", dc_ends},
      {"UntiedQuestion.pieces", halves},
      {"UntiedQuestion.tied", halves},
      {"UntiedAnswer.verdicts", halves + 1},
      {"LoopQuestion.voltages", 2 * halves * loop_steps},
      {"LoopAnswer.admittances", 2 * halves * halves},
      {"LoopAnswer.injections", 2 * halves},
      {"Question.pieces", halves},
      {"Question.fed_pieces", 2 * ties},
      {"BaseResult.fed_pieces", 2 * ties},
      {"Question.ties_with_slack", ties},
      {"BaseResult.ties_with_slack", ties},
      {"Questions.each", std::max(halves + 2, side_by_side)},
      {"Answers.each", std::max(halves + 2, side_by_side)},
      {"Island.members", centers},
      {"Island.ties", ties},
      {"Member.pieces", halves},
      {"Equivalent.other_islands", halves},
      {"Equivalent.untied_dc_ends", dc_ends},
      {"BaseResult.islands", ties + centers},
      {"Reach.islands", ties},
      {"BaseResult.disputed_dc_lines", dc_lines},
      {"Incomplete.disputed_dc_lines", dc_lines},
      {"Assessment.islands", ties + centers},
      {"OutageResult.rotations", ties},
      {"PathAnswer.no_load_angles", halves},
      {"PathStart.voltages", 2 * halves},
      {"Move.boundary", 2 * halves + 2},
      {"PathQuestion.moves", moves},
      {"CurveStep.corrector", 2 * halves + 2},
      {"CurveStep.tangent", 2 * halves + 2},
      {"PathQuestion.tangent", 2 * halves + 2},
      {"PathAnswer.boundary", 2 * halves + 2},
      {"PathAnswer.flows", 2 * halves},
      {"PathAnswer.balanced_flows", 2 * halves},
      {"PathAnswer.by_slack", 2 * halves},
      {"PathAnswer.by_share", 2 * halves},
      {"PathAnswer.blends", 5},
      {"LinkQuestion.ends", 2},
      {"LinkAnswer.ends", 2},
      {"PathAnswer.end_flows", 2 * halves},
      {"PathAnswer.quarter_turns", halves},
      {"PathAnswer.overloaded_ties", halves},
      {"JacobianUpdate.scales", 2 * halves},
      {"Jacobian.values", 2 * halves * (2 * halves + 1)},
      {"Jacobian.remainders", 2 * halves * (2 * halves + 1)},
      {"Equivalent.voltages", 2 * halves},
      {"Equivalent.flows", 2 * halves},
      {"Equivalent.kink", 2 * halves},
      {"Equivalent.admittances_pu", halves},
      {"BaseResult.disputed_ties", ties},
      {"BaseResult.answers", centers},
      {"BaseResult.precedence", centers},
      {"BaseResult.suspect_centers", centers},
      {"BaseResult.ties", ties},
      {"BatchQuestion.keys", outages},
      {"BatchQuestion.sizes", outages},
      {"BatchQuestion.opened", outages * halves},
      {"BatchQuestion.loose", outages},
      {"BatchQuestion.assumed", outages},
      {"BatchAnswer.proposed", outages},
      {"BatchAnswer.plants", outages},
      {"BatchAnswer.failed", outages},
      {"BatchAnswer.overloaded", outages * halves},
      {"BatchAnswer.reference_turns_rad", outages},
      {"BatchAnswer.weak", outages},
      {"BatchAnswer.dips", outages},
      {"OutageResult.overloaded_ties", ties},
      {"UsedAnswer.outages", outages},
      {"Manifest.outages", stages * (outages + halves)},  // An estimate adds an absent owner's ties.
      {"Manifest.used", stages * outages},
      {"Settling.rounds", outages},
      {"Settling.history", exchanges_of_a_driver},
      {"Answer.stepping", outages},
      {"Answer.unknown_rounds", outages},
      {"Stepping.rewired", halves},
      {"Assessment.ties", ties},
      {"Assessment.outages", centers * outages},
      {"JoinStudy.shared_without", centers},
      {"JoinStudy.fits", centers},
      {"JoinStudy.outages", centers * outages},
      {"JoinStudy.layers", layers},
      {"JoinedStudy.outages", outages},
      {"SharedStudy.beyond_bound", stages * centers * outages},
      {"StudyBase.owners", centers},
      {"StudyInputs.layers", layers},
      {"JoinedStudy.measured", halves},
      {"StudyBase.changed", 2},
      {"StudyBase.delegates", centers},
      {"StudyDoubts.stages", stages * centers * outages},
      {"StudyInputs.areas", centers},
      {"StudyInputs.forecasts_given_at_us", centers},
      {"StudyInputs.stand_ins", centers},
      {"StandIn.headroom", 2 * ties},
      {"StudyInputs.without_forecast", centers},
      {"Announcements.centers", centers},
      {"Announcements.each", centers},
      {"WantAnnouncements.centers", centers},
      {"Base.leads", centers},
      {"Base.fan_outs", centers},
      {"Base.delegates", centers},
      {"RegionQuestions.centers", centers},
      {"RegionQuestions.questions", centers},
      {"RegionQuestions.unused", centers},
      {"Unused.answers", unused_answers},
      {"MergedQuestions.questions", centers * outages},
      {"SerialisedAnswers.each", centers * outages},
      {"MembersEquivalents.each", centers},
      {"WantManifests.owners", centers},
      {"WantManifests.names", centers},
      {"NamedManifests.each", centers},
      {"Base.lost_answers", centers * outages},
      {"Request.unused_answers", unused_answers},
      {"Request.repeats", repeats},
      {"WantSeal.manifests", centers},
      {"Sealed.manifests", centers},
      {"Probe.centers", 0},
      {"Probe.nonces", outages + other_requests},
      {"TimeoutReport.unannounced", centers},
      {"TimeoutReport.awaited", centers},
      {"TimeoutReport.away_before_pause", centers},
      {"TimeoutReport.away_now", centers},
      {"TimeoutReport.doubted", centers},
      {"TimeoutReport.unreachable", centers},
      {"RoundMessage.silent_siblings", replicas},
      {"Published.areas", centers},
      {"Incomplete.missing_centers", centers},
      {"Incomplete.suspect_centers", centers},
      {"Incomplete.unfinished_centers", centers},
      {"Incomplete.areas", centers},
      {"Incomplete.disputed_ties", ties},
      {"Joined.boots", centers * replicas},
      {"Absences.declared", centers * replicas},
      {"Absence.excused", replicas},
      {"Absence.backups", replicas},
      {"Takeover.ousted", replicas},
      {"Amendment.approvers", centers},
      {"Entries.records", entries_at_once},
      {"Refusals.each", refusals_at_once},
      {"Registrations.each", refusals_at_once},
      {"Route.onward", centers},
      {"Entries.holders", centers},
      {"Vote.voters", replicas},
  };
}

}  // namespace tieline::privacy
