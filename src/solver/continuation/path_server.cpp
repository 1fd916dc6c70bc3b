#include "solver/continuation/path_server.hpp"

#include "base/malformed.hpp"
#include "solver/area/opposed_plants.hpp"
#include "solver/codec/path_code.hpp"
#include "solver/continuation/deficit.hpp"
#include "solver/continuation/hard_outage.hpp"
#include "solver/continuation/link.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {

Reply PathServer::answer(const peer::PathQuestion& question, AnswerId id) const {
  Reply reply;
  if (question.has_slack_end()) {
    const PathCache::Point point = reach(question);
    require(point != nullptr, "a question about the slack's range has its whole path");
    *reply.answer.mutable_path()->mutable_slack_range() = told_slack_range(point->area.network(), question.slack_end());
  } else if (question.has_export_bound_pu()) {
    require(question.outage() == 0, "only a base case bounds an export");
    const Interior area = start_(question.scope(), question.start()).area;
    reply.answer.mutable_path()->set_exports_less(must_export_less(area.network(), question.export_bound_pu()));
  } else if (question.scope().has_whole_island()) {
    reply = solve_alone(question);
  } else if (question.has_link()) {
    *reply.answer.mutable_path() = answer_about_link(question);
  } else if (question.has_reactances()) {
    *reply.answer.mutable_path() = answer_about_reactances(question);
  } else if (question.moves().empty()) {
    Interior dark = start_(question.scope(), question.start()).area;
    require(dark.ties().empty(), "a question to an area in the island has a move");
    dark.set_ramp(1);
    dark.evaluate();
    reply.detail = conclude_(dark, question, *reply.answer.mutable_path());
  } else if (auto point = reach(question); !point) {
    reply.answer.mutable_path()->set_lacks_path(true);
  } else {
    peer::PathAnswer& answer = *reply.answer.mutable_path() = point->answer;
    if (!answer.failed() && point->jacobian->sent.id() != question.known_jacobian()) {
      *answer.mutable_jacobian() = point->jacobian->sent;
    }
    if (question.tests_branch() && !answer.failed()) {
      tell_branch(*point, question, answer);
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

PathCache::Point PathServer::reach(const peer::PathQuestion& path) const {
  return cache_.reach(path, [&] {
    PathPoint start = start_(path.scope(), path.start());
    start.answer.set_has_opposed_plants(path.outage() != 0 && has_opposed_plants(start.area));
    if (start.area.tangent().is_base) {
      start.weak = base_weak_;
    }
    return start;
  });
}

bool PathServer::has_opposed_plants(const Interior& start) const {
  const auto test = [&] { return may_have_opposed_plants(*start.problem().layout, start.network()); };
  if (!start.tangent().is_base) {
    return test();
  }
  std::call_once(opposed_once_, [&] { has_opposed_plants_ = test(); });
  return has_opposed_plants_;
}

void PathServer::tell_branch(const PathPoint& point, const peer::PathQuestion& question,
                             peer::PathAnswer& answer) const {
  const Interior& area = point.area;
  const bool is_base_case = question.outage() == 0;
  if (is_base_case && question.tests_briefly()) {
    answer.MergeFrom(brief_test_of_root(point));
    return;
  }
  const auto test = [&](peer::PathAnswer& told) {
    question.tests_briefly() ? test_branch_briefly(area, point.jacobian->sent, is_base_case, told)
                             : test_branch(area, is_base_case, told);
  };
  if (is_base_case || !area.tangent().is_base || area.ramp() != 0 || area.state().slack != area.problem().start.slack ||
      area.slack_range().is_spent_at(area.state().slack) ||
      !area.is_within(continuation::last_interior_step, area.problem().start)) {
    test(answer);
    return;
  }
  BaseTest& kept = base_tests_[question.tests_briefly() ? 1 : 0];
  std::call_once(kept.once, [&] {
    test(kept.told);
    kept.known_jacobian = point.jacobian->sent.id();
  });
  if (question.tests_briefly() && kept.known_jacobian != point.jacobian->sent.id()) {
    test(answer);
  } else {
    answer.MergeFrom(kept.told);
  }
}

// The driver asks with the step that it expects to be the last. If another follows, it moves the matrices by far less
// than they are rounded, and the test takes longer than an exchange.
peer::PathAnswer PathServer::brief_test_of_root(const PathPoint& point) const {
  const Interior& area = point.area;
  if (const auto last = tested_root_.load(); last && last->point.jacobian == point.jacobian) {
    const Interior& before = last->point.area;
    if (&before.network() == &area.network() && before.state().modes == area.state().modes &&
        area.is_within(continuation::last_interior_step, before.state())) {
      return last->told;
    }
  }
  peer::PathAnswer told;
  test_branch_briefly(area, point.jacobian->sent, true, told);
  tested_root_ = std::make_shared<const TestedRoot>(point, told);
  return told;
}

peer::PathAnswer PathServer::answer_about_link(const peer::PathQuestion& question) const {
  const auto end_of = [&](peer::PathQuestion path) {
    path.set_outage(question.outage());
    *path.mutable_scope() = question.scope();
    return reach(path);
  };
  const PathCache::Point from = end_of(question.link().from());
  const PathCache::Point to = end_of(question);
  peer::PathAnswer answer;
  if (!from || !to) {
    answer.set_lacks_path(true);
  } else if (from->answer.failed() || to->answer.failed()) {
    answer.set_failed(true);
  } else {
    require(from->area.tangent().factors && to->area.tangent().factors, "an area has answered at both ends of a link");
    *answer.mutable_link() = answer_link(from->area, to->area, question.link(), {from->weak, to->weak});
  }
  return answer;
}

peer::PathAnswer PathServer::answer_about_reactances(const peer::PathQuestion& question) const {
  const PathCache::Point point = reach(question);
  peer::PathAnswer answer;
  if (!point) {
    answer.set_lacks_path(true);
  } else if (point->answer.failed()) {
    answer.set_failed(true);
  } else {
    *answer.mutable_reactances() = reactances_of(point->area, question.reactances());
  }
  return answer;
}

/// An area that is the whole island conducts itself, and so needs no exchange.
Reply PathServer::solve_alone(const peer::PathQuestion& question) const {
  const auto parties = std::make_shared<Parties>();
  IslandProblem problem{parties, [&](peer::PathStart::Kind kind) {
                          peer::PathStart start;
                          start.set_kind(kind);
                          Position position{start_(question.scope(), start).area};
                          position.boundary = position.area->boundary();
                          position.condition = std::make_shared<const Equivalents>(parties, EquivalentList(), nullptr);
                          return position;
                        }};
  const Position start = problem.start(peer::PathStart::LAST_SOLUTION);
  parties->note_own_area(start.area->network());
  Reply reply;
  peer::PathAnswer& answer = *reply.answer.mutable_path();
  peer::PathQuestion final = question;
  CheckedPoint state;
  if (question.outage() == 0) {
    problem.has_last_solution = distance_between(start, problem.start(peer::PathStart::MODEL)) > 0;
    Script<Candidate> script;
    const Candidate base = script.advance({}, [&] { return solve_base_case(script.channel, problem); }).value();
    answer.set_verdict(base.reason);
    state = base.reason == peer::REASON_NONE ? base.point : CheckedPoint{};
  } else {
    Script<Verdict> script;
    const OutageKey key{question.outage()};
    const Verdict verdict = script.advance({}, [&] { return solve_outage(script.channel, problem, key); }).value();
    answer.set_verdict(verdict.reason());
    answer.set_connected(verdict.is_connected());
    state = verdict.state();
    if (verdict.reason() == peer::REASON_COLLAPSE) {
      describe_nose(*state.point, {}, final);
      answer.set_margin(static_cast<float>(verdict.margin()));
      answer.set_last_share(state->at.parameter);
    }
  }
  if (state) {
    reply.detail = conclude_(state->at.area.value(), final, answer);
    answer.set_has_concluded(true);
  }
  return reply;
}

}  // namespace tieline::solver
