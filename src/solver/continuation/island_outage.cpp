#include "solver/continuation/island_outage.hpp"

#include <algorithm>
#include <cmath>

#include "solver/codec/path_code.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/continuation/hard_outage.hpp"

namespace tieline::solver {
namespace {

/// An area that the outage leaves alone stands at the base solution until it is asked.
std::shared_ptr<const Equivalent> at_base_solution(const OwnerView& view, const Parties::Party& party,
                                                   std::span<const double> boundary) {
  const peer::Equivalent& given = view.equivalents.at(party.center);
  Equivalent area;
  if (leaves_alone(party.scope, given)) {
    area.part = {view.interconnection, &view.interconnection->parts.at(party.center)};
    area.part_id = given.jacobian().id();
    area.boundary = part_of(boundary, party.x_nodes);
    *area.answer.mutable_flows() = *area.answer.mutable_balanced_flows() = given.flows();
    *area.answer.mutable_slack_range() = given.slack_range();
    area.answer.set_is_balanced(true);
    for (int row = 0; row < area.part->jacobian.rows(); ++row) {
      area.answer.add_by_slack(area.part->jacobian[row][area.part->jacobian.rows()]);
    }
  }
  return std::make_shared<const Equivalent>(std::move(area));
}

/// The most that a move of one of its X-nodes changes a flow: of the area, or through the tie to a neighbour whose
/// voltage is rounded otherwise.
double stiffness_of(const BoundaryPart& part, const Interconnection& whole) {
  double stiffness_pu = 0;
  for (int row = 0; row < part.jacobian.rows(); ++row) {
    const double* own = part.jacobian[row] + row / 2 * 2;
    stiffness_pu = std::max(
        {stiffness_pu, std::abs(own[0]), std::abs(own[1]), whole.x_nodes[part.x_nodes[row / 2]].admittance_pu});
  }
  return stiffness_pu;
}

std::shared_ptr<const Parties> parties_of(const OwnerView& view, const Island& main) {
  const Interconnection& whole = *view.interconnection;
  const int x_count = static_cast<int>(whole.x_nodes.size());
  auto parties = std::make_shared<Parties>(
      Parties{.x_count = x_count, .send_updates = x_count > continuation::small_network_ties});
  parties->note_own_area(view.area->base()->network);
  parties->base_reduction = {view.interconnection, whole.reduction.get()};
  for (const auto& [center, part] : whole.parts) {
    std::vector<int> x_nodes = part.x_nodes;
    std::erase_if(x_nodes, [&](int x_node) { return !main.live_ties.contains(raw(whole.x_nodes[x_node].id)); });
    if (center == view.area->base()->solver->center()) {
      parties->own_x_nodes = std::move(x_nodes);
    } else {
      parties->others.push_back(
          {center, main.scopes.at(center), std::move(x_nodes),
           parties->send_updates ? std::optional(voltage_exponent(stiffness_of(part, whole))) : std::nullopt});
      const peer::Equivalent& equivalent = view.equivalents.at(center);
      parties->others.back().has_plants = shows_plants(equivalent);
    }
  }
  const bool spares = parties->send_updates || parties->is_large();
  for (Parties::Party& party : parties->others) {
    if (const peer::Equivalent& equivalent = view.equivalents.at(party.center);
        spares && !equivalent.is_frail() && leaves_alone(party.scope, equivalent)) {
      party.spared_by = &equivalent;
      party.reactive_stiffnesses_pu = view.reactive_stiffnesses_pu.at(party.center);
      party.base_slack = view.area->base()->state.slack;
    }
  }
  const auto& own_halves = view.area->equivalent().outline().halves();
  const auto loses_only_own_ties = [&](Parties::Party party) {
    const auto is_own = [&](std::uint32_t tie) { return std::ranges::count(own_halves, tie, &peer::Half::id) > 0; };
    const bool are_all_own = std::ranges::all_of(party.scope.dead_ties(), is_own);
    party.scope.clear_dead_ties();
    return are_all_own && leaves_alone(party.scope, view.equivalents.at(party.center));
  };
  if (std::ranges::all_of(parties->others, loses_only_own_ties)) {
    parties->base_branch = view.base_branch;
  }
  return parties;
}

/// Gathers the areas' last answers into the outage's result.
class Conclusion {
 public:
  /// `margin` and `last_share` are parts of `share`.
  Conclusion(CenterId owner, OutageKey key, peer::Reason reason, bool is_connected, double share, double margin,
             double last_share)
      : share_(reason == peer::REASON_COLLAPSE ? last_share * share : share) {
    peer::OutageResult& result = *step_.finished.add_outages();
    result.set_key(raw(key));
    result.set_center(raw(owner));
    result.set_no_solution(reason);
    if (reason == peer::REASON_NONE) {
      result.set_connected(is_connected);
    }
    result.set_margin(reason == peer::REASON_COLLAPSE ? static_cast<float>(margin * std::max(share, 0.0)) : 0);
  }

  [[nodiscard]] bool has_state() const {
    const peer::Reason reason = step_.finished.outages(0).no_solution();
    return reason == peer::REASON_NONE || reason == peer::REASON_COLLAPSE;
  }

  peer::UsedAnswer& add(CenterId center, AnswerId id, const peer::PathAnswer& answer) {
    peer::OutageResult& result = *step_.finished.mutable_outages(0);
    result.set_islanding(result.islanding() || answer.islanding());
    overloaded_.insert(answer.overloaded_ties().begin(), answer.overloaded_ties().end());
    if (answer.has_rotation_rad()) {
      result.set_rotation_rad(answer.rotation_rad());
    }
    peer::UsedAnswer& used = *step_.finished.add_used();
    used.set_center(raw(center));
    used.set_answer(raw(id));
    used.add_outages(0);
    return used;
  }

  IslandOutcome finish(std::optional<center::Detail> detail, double mismatch_pu) {
    peer::OutageResult& result = *step_.finished.mutable_outages(0);
    result.set_max_tie_mismatch_pu(result.no_solution() == peer::REASON_NONE ? static_cast<float>(mismatch_pu) : 0);
    result.mutable_overloaded_ties()->Add(overloaded_.begin(), overloaded_.end());
    step_.detail = std::move(detail);
    return {std::move(step_), share_};
  }

 private:
  double share_;
  Step step_;
  TieSet overloaded_;
};

/// What survives lies within one other area.
Task<IslandOutcome> leave_to_another(Channel& channel, const Settled& area, OutageKey key, const Change& change,
                                     Island main, double share) {
  const CenterId owner = area.base()->solver->center();
  const peer::Scope own_scope = main.scopes.extract(owner).mapped();
  const PerCenter<peer::Answer> answers = co_await leave_to_one_area(channel, main.scopes, key);
  const auto whole = std::ranges::find_if(main.scopes, [](const auto& each) { return each.second.has_whole_island(); });
  const peer::PathAnswer& verdict = answers.at(whole->first).path();
  Conclusion conclusion(owner, key, verdict.verdict(), verdict.connected(), share, verdict.margin(),
                        verdict.last_share());
  if (!conclusion.has_state()) {
    co_return conclusion.finish({}, 0);
  }
  for (const auto& [center, answer] : answers) {
    conclusion.add(center, AnswerId{answer.id()}, answer.path());
  }
  Interior dark = area.start(change, own_scope);
  dark.set_ramp(1);
  dark.evaluate();
  peer::PathQuestion question;
  question.set_outage(raw(key));
  peer::PathAnswer own;
  center::Detail detail = area.conclude(dark, change, question, own);
  conclusion.add(owner, channel.own_id, own);
  co_return conclusion.finish(std::move(detail), 0);
}

}  // namespace

Task<IslandOutcome> solve_island_outage(Channel& channel, const OwnerView& view, OutageKey key, const Change& change,
                                        Island main, double share, Handover handover) {
  const Settled& area = *view.area;
  const CenterId owner = area.base()->solver->center();
  const bool is_anothers = main.live_ties.empty() && !main.scopes.at(owner).has_whole_island();
  for (auto& [center, scope] : main.scopes) {
    // The dark areas beside one that conducts itself follow no path, and so have no share.
    if (share < 1 && (!is_anothers || scope.has_whole_island())) {
      scope.set_share(share);
    }
  }
  if (is_anothers) {
    co_return co_await leave_to_another(channel, area, key, change, std::move(main), share);
  }
  const std::shared_ptr<const Parties> parties = parties_of(view, main);
  const auto start = [&](peer::PathStart::Kind /*kind*/) {
    Position position{area.start(change, main.scopes.at(owner))};
    for (const Interconnection::XNode& x_node : view.interconnection->x_nodes) {
      position.boundary.insert(position.boundary.end(), {x_node.va, x_node.vm});
    }
    position.boundary.insert(position.boundary.end(), {area.base()->state.slack, 0});
    EquivalentList others;
    for (const Parties::Party& party : parties->others) {
      others.push_back(at_base_solution(view, party, position.boundary));
    }
    const std::shared_ptr<const Reduction>& shared = view.interconnection->reduction;
    const bool can_share = shared && !parties->own_x_nodes.empty() &&
                           shared->equivalent().x_nodes == parties->own_x_nodes &&
                           std::ranges::all_of(others, [](const auto& other) { return other->part != nullptr; });
    position.condition = can_share ? std::make_shared<const Equivalents>(shared, parties, std::move(others))
                                   : std::make_shared<const Equivalents>(parties, std::move(others), nullptr);
    return position;
  };
  const IslandProblem problem{.parties = parties, .start = start, .handover = std::move(handover)};
  Verdict verdict = co_await solve_outage(channel, problem, key);
  while (parties->slack_ends.restart()) {
    verdict = co_await solve_outage(channel, problem, key);
  }

  const CheckedPoint& state = verdict.state();
  Conclusion conclusion(owner, key, verdict.reason(), verdict.is_connected(), share, verdict.margin(),
                        state ? state->at.parameter : 0);
  if (!conclusion.has_state()) {
    IslandOutcome outcome = conclusion.finish({}, 0);
    outcome.step.finished.mutable_outages(0)->set_hurried(verdict.is_hurried());
    co_return outcome;
  }
  for (std::size_t party = 0; party < parties->others.size(); ++party) {
    const Equivalent& other = *state.others()[party];
    conclusion.add(parties->others[party].center, other.answer_id, other.answer)
        .set_flows(digest_of_state(raw(key), other.boundary, other.answer));
  }
  peer::PathQuestion question;
  question.set_outage(raw(key));
  if (verdict.reason() == peer::REASON_COLLAPSE) {
    describe_nose(*state.point, parties->own_x_nodes, question);
  }
  peer::PathAnswer own;
  center::Detail detail = area.conclude(state->at.area.value(), change, question, own);
  conclusion.add(owner, channel.own_id, own);
  IslandOutcome outcome = conclusion.finish(std::move(detail), state.mismatch_pu());
  if (verdict.reason() == peer::REASON_COLLAPSE) {
    outcome.last_point = state.point;
  }
  co_return outcome;
}

}  // namespace tieline::solver
