#include "solver/continuation/path_server.hpp"

#include "base/malformed.hpp"
#include "solver/constants.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/path_code.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {

Reply PathServer::answer(const peer::PathQuestion& question, AnswerId id) const {
  Reply reply;
  if (question.has_slack_end()) {
    const auto start = [&] { return start_(question.scope(), question.start()); };
    const PathPoint point = question.moves().empty() ? start() : cache_.reach(question, start).value();
    *reply.answer.mutable_path()->mutable_slack_range() = told_slack_range(point.area.network(), question.slack_end());
  } else if (question.scope().has_whole_island()) {
    reply = solve_alone(question);
  } else if (question.moves().empty()) {
    Interior dark = start_(question.scope(), question.start()).area;
    require(dark.ties().empty(), "a question to an area in the island has a move");
    dark.set_ramp(1);
    dark.evaluate();
    reply.detail = conclude_(dark, question, *reply.answer.mutable_path());
  } else if (auto point = cache_.reach(question, [&] { return start_(question.scope(), question.start()); }); !point) {
    reply.answer.mutable_path()->set_lacks_path(true);
  } else {
    peer::PathAnswer& answer = *reply.answer.mutable_path() = std::move(point->answer);
    if (!answer.failed() && point->jacobian->sent.id() != question.known_jacobian()) {
      *answer.mutable_jacobian() = point->jacobian->sent;
    }
    if (question.tests_branch() && !answer.failed()) {
      test_branch(point->area, question.outage() == 0, answer);
    }
    if (question.concludes() && is_solved(answer)) {
      peer::PathQuestion whole = question;
      restore(whole);
      reply.detail = conclude_(point->area, whole, answer);
      reply.detail->add_flows(digest_of_state(question.outage(), point->asked_boundary, answer));
      answer.set_has_concluded(true);
    }
    if (question.has_known_flows()) {
      shorten(answer, cache_.answer_at(question.after()), question.known_flows());
    }
  }
  reply.answer.set_id(raw(id));
  return reply;
}

/// An area that is the whole island conducts itself, and so needs no exchange.
Reply PathServer::solve_alone(const peer::PathQuestion& question) const {
  const auto parties = std::make_shared<const Parties>();
  IslandProblem problem{parties, true, [&](peer::PathStart::Kind kind) {
                          peer::PathStart start;
                          start.set_kind(kind);
                          Position position{start_(question.scope(), start).area};
                          position.boundary = position.area->boundary();
                          position.condition = std::make_shared<const Equivalents>(parties, EquivalentList(), nullptr);
                          return position;
                        }};
  const Position start = problem.start(peer::PathStart::LAST_SOLUTION);
  problem.is_small = is_small(start.area->network());
  problem.is_modest = is_modest(start.area->network());
  problem.has_last_solution =
      question.outage() == 0 && distance_between(start, problem.start(peer::PathStart::MODEL)) > 0;
  Script<Verdict> script;
  const Verdict verdict = script
                              .advance({},
                                       [&] {
                                         return question.outage() == 0 ? solve_base_case(script.channel, problem)
                                                                       : solve_outage(script.channel, problem,
                                                                                      OutageKey{question.outage()});
                                       })
                              .value();
  Reply reply;
  peer::PathAnswer& answer = *reply.answer.mutable_path();
  answer.set_verdict(verdict.reason);
  answer.set_margin(static_cast<float>(verdict.margin));
  if (verdict.reason == peer::REASON_NONE || verdict.reason == peer::REASON_COLLAPSE) {
    peer::PathQuestion final = question;
    if (verdict.reason == peer::REASON_COLLAPSE) {
      describe_nose(*verdict.point.point, {}, final);
      answer.set_last_share(verdict.point->at.parameter);
    }
    reply.detail = conclude_(verdict.point->at.area.value(), final, answer);
    answer.set_has_concluded(true);
  }
  return reply;
}

}  // namespace tieline::solver
