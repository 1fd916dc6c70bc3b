#include "solver/continuation/coordinator.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/malformed.hpp"
#include "base/spare_threads.hpp"
#include "solver/algebra/vectors.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/area/opposed_plants.hpp"
#include "solver/codec/path_code.hpp"
#include "solver/continuation/area_path.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/continuation/sparing.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// An ordinary base case fits in this many moves, so a replica that takes over in one needs no second question.
constexpr int moves_of_a_base_case = 6;
/// With more X-nodes, repeating those moves takes longer than a round trip, and in every snapshot.
constexpr int most_repeated_x_nodes = 1000;

/// A search is among the states of plants, so buses and ties far from any must not shorten it. Nor does a question
/// count as more than the second, so that a search that has begun tries some dozens of states in a network of any size.
constexpr int searched_buses_per_plant = 4;
constexpr std::int64_t most_searched_buses = 1000;

/// One area's form of a move.
peer::Move placed(peer::Move move, std::span<const double> boundary, std::span<const int> x_nodes) {
  const auto place = [&](std::span<const double> whole, auto* list) {
    const std::vector<double> part = part_of(whole, x_nodes);
    list->Assign(part.begin(), part.end());
  };
  place(boundary, move.mutable_boundary());
  if (move.has_curve()) {
    for (auto* list : {move.mutable_curve()->mutable_corrector(), move.mutable_curve()->mutable_tangent()}) {
      place({list->data(), list->data() + list->size()}, list);
    }
  }
  return move;
}

/// A step along the curve, with fresh factors and a whole Jacobian.
peer::Move made_exact(peer::Move move) {
  move.set_wants_updates(false);
  move.set_wants_rounded(false);
  move.mutable_curve()->clear_slight_pu();
  return move;
}

std::shared_ptr<const Path> extended(const Equivalent& area, const Parties::Party& party, peer::Move move) {
  if (party.voltage_exponent) {
    round_voltages(move, *party.voltage_exponent);
  }
  move.set_id(area.path ? area.path->move.id() : 0);
  const std::string origin = area.path ? "" : party.scope.SerializeAsString() + '/' + area.start.SerializeAsString();
  move.set_id(std::hash<std::string>{}(origin + move.SerializeAsString()));
  return std::make_shared<const Path>(Path{area.path, std::move(move)});
}

/// By its last move alone, if it has more than `most_moves`, and by that move's ID if those are none.
void name_path(const Equivalent& area, int most_moves, std::optional<int> exponent, peer::PathQuestion& question) {
  std::vector<const Path*> steps;
  for (const Path* step = area.path.get(); step != nullptr; step = step->earlier.get()) {
    steps.push_back(step);
  }
  if (std::ssize(steps) > most_moves) {
    const int told = std::min(most_moves, 1);
    question.set_after(steps[told]->move.id());
    steps.resize(told);
  } else {
    *question.mutable_start() = area.start;
  }
  for (const Path* step : std::views::reverse(steps)) {
    peer::Move& move = *question.add_moves() = step->move;
    if (exponent) {
      const auto& before = (step->earlier ? step->earlier->move : peer::Move::default_instance()).boundary();
      shorten(move, *exponent, {before.data(), before.data() + before.size()});
    }
  }
}

void record(const peer::Answer& given, std::span<const int> x_nodes, Equivalent& area) {
  require(given.has_path(), "an answer is of its question's kind");
  const Answer before = std::exchange(area.answer, given.path());
  restore(area.answer, 2 * x_nodes.size(), before);
  area.answer_id = AnswerId{given.id()};
  const auto& boundary = area.answer.boundary().empty() ? area.path->move.boundary() : area.answer.boundary();
  require(boundary.size() == 2 * std::ssize(x_nodes) + 2, "an answer covers its area's live halves");
  area.boundary.assign(boundary.begin(), boundary.end());
  if (area.answer.has_jacobian()) {
    area.part = std::make_shared<const BoundaryPart>(BoundaryPart{
        {x_nodes.begin(), x_nodes.end()}, unpack(area.answer.jacobian(), static_cast<int>(x_nodes.size()))});
    area.part_id = area.answer.jacobian().id();
    area.answer.clear_jacobian();
  }
  require(area.part || area.answer.failed(), "an answer has a Jacobian unless its asker knows one");
}

/// Newton's step to `position` is so short that a base case will almost surely be solved there. The test of its branch
/// then shares that exchange.
bool is_last_step(const Parties& parties, const Position& position) {
  // A wrong guess sends the blends twice, which takes less than a round trip.
  constexpr double longest_step = 1e-4;
  const EquivalentList& areas = equivalents_at(position).areas();
  for (std::size_t party = 0; party < areas.size(); ++party) {
    const std::vector<double> boundary = part_of(position.boundary, parties.others[party].x_nodes);
    if (!is_solved(areas[party]->answer) || !(largest_along(boundary, -1, areas[party]->boundary) < longest_step)) {
      return false;
    }
  }
  return !areas.empty();
}

/// No point, and the least part of the step that a failed area allows.
std::optional<CheckedPoint> failure_among(const Answer& own, const EquivalentList& areas) {
  std::optional<CheckedPoint> failure;
  const auto note = [&](const Answer& answer) {
    if (!answer.failed()) {
      return;
    }
    CheckedPoint& least = failure ? *failure : failure.emplace();
    if (const double length = answer.allowed_length(); length > 0) {
      least.allowed_length = least.allowed_length > 0 ? std::min(least.allowed_length, length) : length;
    }
    if (answer.has_allowed_part()) {
      least.allowed_part = std::min(least.allowed_part.value_or(1), answer.allowed_part());
    }
  };
  note(own);
  std::ranges::for_each(areas, note, [](const auto& area) -> const Answer& { return area->answer; });
  return failure;
}

}  // namespace

bool CheckedPoint::any(const std::function<bool(const Answer&)>& holds) const {
  return (point->at.area && holds(own)) ||
         std::ranges::any_of(others(), [&](const auto& area) { return holds(area->answer); });
}

bool CheckedPoint::all(const std::function<bool(const Answer&)>& holds) const {
  return !any(std::not_fn(holds));
}

double CheckedPoint::mismatch_pu() const {
  const std::vector<double> mismatches = equivalents_at(point->at).mismatches_pu(point->at);
  return mismatches.empty() ? 0 : std::ranges::max(mismatches);
}

bool CheckedPoint::has_spared() const {
  return std::ranges::any_of(others(), [](const auto& area) { return area->is_spared; });
}

bool CheckedPoint::is_concluded() const {
  return point && std::ranges::all_of(others(), [](const auto& area) { return area->answer.has_concluded(); });
}

bool Tolerance::is_met_at(const CheckedPoint& point, double share) const {
  const std::vector<double>& next = point->corrector.boundary;
  constexpr double turn_per_step = 10;  // Along a feeder, the small steps across its lines add up.
  const auto turns_far = [this](Pair node) { return std::abs(node.p) > turn_per_step * step; };
  return point->at.parameter == share && std::ranges::none_of(point->corrector.nodes, turns_far) &&
         point.all(is_solved) && point.mismatch_pu() < mismatch_pu && point->length_of(0) < step &&
         std::abs(next.rbegin()[1]) < continuation::slack_per_step * step &&
         std::all_of(next.begin(), next.end() - 2, [this](double each) { return std::abs(each) < step; });
}

void describe_nose(const Linearisation& point, std::span<const int> x_nodes, peer::PathQuestion& question) {
  const std::vector<double> tangent = part_of(point.tangent.boundary, x_nodes);
  question.mutable_tangent()->Assign(tangent.begin(), tangent.end());
  // To a power of two, since the fastest may be a bus of the driver's own.
  question.set_fastest(std::exp2(std::floor(std::log2(static_cast<float>(point.top_speed())))));
}

bool Coordinator::has_budget() const {
  if (parties_->slack_ends.must_restart() || exchanges_ >= budget_ ||
      (extent_ && (searched_->buses > extent_->buses || searched_->bytes > extent_->bytes))) {
    return false;
  }
  if (is_overworked()) {
    return false;
  }
  const bool is_due = has_reached(cancellation_, is_searching() ? last_cancellation_in_a_search_ : last_cancellation_);
  if (is_due) {
    traffic_->was_cut_short = *was_hurried_ = true;
  }
  return !is_due;
}

bool Coordinator::is_searching() const {
  return std::max<int>(traffic_->questions, exchanges_) > continuation::ordinary_questions;
}

void Coordinator::charge_question(const Position& position, const EquivalentList& asked) {
  int areas = 1;
  int buses = position.area ? position.area->network().bus_count() : 0;
  std::int64_t searched_areas = 1;
  std::int64_t bytes = 0;
  const auto own_x_count = std::max<std::ptrdiff_t>(std::ssize(parties_->own_x_nodes), 1);
  for (std::size_t party = 0; party < asked.size(); ++party) {
    if (const auto x_count = std::ssize(parties_->others[party].x_nodes); asked[party]) {
      ++areas;
      // No area tells its size. One with fewer ties than this one is taken to be that much smaller.
      buses += static_cast<int>(parties_->own_active_buses * std::min(x_count, own_x_count) / own_x_count);
      if (parties_->others[party].has_plants) {
        ++searched_areas;
        bytes +=
            x_count * (continuation::x_node_bytes + (wants_updates() ? 0 : x_count * continuation::x_node_pair_bytes));
      }
    }
  }
  if (searched_) {
    const int own_buses = std::min(parties_->own_active_buses, searched_buses_per_plant * (parties_->own_plants + 1));
    searched_->buses += std::min(searched_areas * own_buses, most_searched_buses);
    searched_->bytes += bytes;
  }
  traffic_->questions += has_left_curve_ && !equivalents_at(position).is_assumed() ? 1 : 0;
  // With updates the boundary system is not reduced again, and most areas keep their factors.
  const bool is_light = wants_updates();
  const double pairs = std::pow(parties_->x_count, 2) / (is_light ? 16 : 1);
  buses /= is_light ? 3 : 1;
  traffic_->work.add({.cpu_us = std::llround(areas * continuation::area_cpu_us + buses * continuation::bus_cpu_us +
                                             continuation::x_node_pair_cpu_us * pairs)});
}

Coordinator Coordinator::on(Channel& channel) const {
  Coordinator other = *this;
  other.channel_ = &channel;
  other.is_a_job_ = true;
  return other;
}

Coordinator Coordinator::for_an_extra(int exchanges) const {
  Coordinator other = *this;
  other.traffic_ = std::make_shared<Traffic>();
  other.traffic_->questions = continuation::ordinary_questions + 1;
  other.conclude_only_on_demand();
  other.take_care();
  other.set_budget(exchanges_ + exchanges);
  return other;
}

Coordinator Coordinator::apart(Channel& channel) const {
  Coordinator other = on(channel);
  other.parties_ = std::make_shared<const Parties>(*parties_);
  other.traffic_ = std::make_shared<Traffic>();
  other.conclude_only_on_demand();
  return other;
}

void Coordinator::adopt(const Coordinator& other, int first) {
  exchanges_ += other.exchanges_ - first;
  set_budget(exchanges_ + other.budget_ - other.exchanges_);
  stops_at_set_points_ = stops_at_set_points_ || other.stops_at_set_points_;
  parties_->slack_ends = other.parties_->slack_ends;
  traffic_->was_cut_short = was_cut_short() || other.was_cut_short();
  traffic_->has_lost_voltage_control = has_lost_voltage_control() || other.has_lost_voltage_control();
  if (other.lower_root()) {
    note_lower_root(other.lower_root());
  }
}

peer::Move Coordinator::plain_move() const {
  peer::Move move;
  move.set_stops_at_set_points(stops_at_set_points_);
  move.set_wants_updates(wants_updates());
  move.set_wants_rounded(parties_->send_updates && wants_whole_jacobians_ && !wants_exact_jacobians_);
  if (slack_range_) {
    move.mutable_slack_range()->set_least(slack_range_->least);
    move.mutable_slack_range()->set_most(slack_range_->most);
  }
  return move;
}

Task<SlackRange> Coordinator::learn_slack_range(const CheckedPoint& first) {
  const std::optional<Interior>& own = first->at.area;
  if (parties_->others.empty()) {
    co_return slack_range_of(own.value().network());
  }
  SlackRange range{0, 0};
  const auto join = [&range](const peer::SlackRange& told) { range = range.joined({told.least(), told.most()}); };
  (void)first.any([&](const Answer& answer) {
    join(answer.slack_range());
    return false;
  });
  const std::vector<double> wanted = parties_->slack_ends.wanted_of(range);
  for (const double end : wanted) {
    if (own) {
      join(told_slack_range(own->network(), end));
    }
    for (std::size_t party = 0; party < parties_->others.size(); ++party) {
      const Equivalent& area = *first.others()[party];
      if (area.answer.slack_range().least() == end || area.answer.slack_range().most() == end) {
        peer::PathQuestion& question = *channel_->questions[parties_->others[party].center].mutable_path();
        question = question_for(party, area, {}, true);
        question.set_slack_end(end);
      }
    }
    if (!channel_->questions.empty()) {
      co_await channel_->exchange();
      for (const auto& [center, answer] : *channel_->answers) {
        join(answer.path().slack_range());
      }
    }
  }
  co_return range;
}

bool Coordinator::must_restart_at(const Position& position) const {
  if (slack_range_ && !parties_->others.empty()) {
    parties_->slack_ends.note(*slack_range_, position.boundary.rbegin()[1]);
  }
  return parties_->slack_ends.must_restart();
}

Task<CheckedPoint> Coordinator::begin(Position position, bool restarts, std::uint64_t draw) {
  slack_range_.reset();
  stops_at_set_points_ = false;
  if (!restarts && position.area && std::ranges::any_of(parties_->others, &Parties::Party::spared_by)) {
    has_opposed_plants_ = may_have_opposed_plants(*position.area->problem().layout, position.area->network());
  }
  Request request{.move = plain_move(), .only_unknown = !restarts};
  if (!restarts && position.parameter == 0) {
    request.move->mutable_newton();
  }
  if (restarts) {
    request.move->set_restarts(true);
    request.move->set_draw(draw);
    position.parameter = position.boundary.back() = position.boundary.rbegin()[1] = 0;
    position.area = position.area ? std::optional(position.area->restarted(draw)) : std::nullopt;
  }
  request.relieves = (restarts || outage_ == OutageKey{}) && position.parameter == 0;
  request.concludes = position.parameter == 1;
  CheckedPoint first = co_await ask(std::move(position), request, {});
  if (!first || parties_->slack_ends.must_restart()) {
    first.point = nullptr;
    co_return first;
  }
  const SlackRange range = co_await learn_slack_range(first);
  slack_range_ = range;
  position = first->at;
  if (must_restart_at(position)) {
    co_return CheckedPoint{};
  }
  double& slack = position.boundary.rbegin()[1];
  const bool is_spent = range.is_spent_at(slack);
  slack = range.nearest(slack);
  if (position.area) {
    position.area->set_slack_range(range);
    evaluate(position);
  }
  if (!is_spent) {
    // Within the range, it changes no equation.
    auto ranged = std::make_shared<Linearisation>(*first.point);
    ranged->at = std::move(position);
    first.point = std::move(ranged);
    co_return first;
  }
  // No unit moves any further, so the areas must say how they would move past their headroom.
  request = {.move = plain_move(), .concludes = request.concludes, .relieves = request.relieves};
  if (position.parameter == 0) {
    request.move->mutable_newton();
  }
  co_return co_await ask(std::move(position), request, {});
}

void Coordinator::take_up(const CheckedPoint& start, const SlackRange& range, int exchanges) {
  exchanges_ += exchanges;
  slack_range_ = range;
  stops_at_set_points_ = false;
  if (!start.any(&Answer::holds_voltage)) {
    traffic_->has_lost_voltage_control = true;
  }
}

Task<CheckedPoint> Coordinator::check(Position position) {
  const bool concludes = position.parameter == 1;
  const bool tests_branch = concludes && outage_ == OutageKey{} && is_last_step(*parties_, position);
  return ask(std::move(position),
             {.move = plain_move(),
              .concludes = concludes,
              .tests_branch = tests_branch,
              .tests_briefly = tests_branch && parties_->tests_briefly()},
             {});
}

Task<CheckedPoint> Coordinator::check_before_nose(const CurvePoint& point) {
  return ask(point->at, {.move = plain_move(), .concludes = true, .nose = point}, {});
}

Task<CheckedPoint> Coordinator::step_in_lockstep(const CurvePoint& from, double share, peer::NewtonStep step) {
  Position position = from->at;
  for (std::size_t row = 0; row < position.boundary.size(); ++row) {
    position.boundary[row] += step.length() > 0 ? step.length() * from->corrector.boundary[row] : 0;
  }
  for (std::size_t row = 0; step.flattens() && row < position.boundary.size(); ++row) {
    position.boundary[row] = static_cast<double>(row % 2);
  }
  // A dead X-node is in no equation, so nothing would bring it back. Every live one has a half in another area.
  for (std::size_t party = 0; step.raises() && party < parties_->others.size(); ++party) {
    for (const int x_node : parties_->others[party].x_nodes) {
      position.boundary[2 * x_node + 1] = continuation::highest_plausible_vm_pu;
    }
  }
  if (double& slack = position.boundary.rbegin()[1]; step.droops()) {
    slack = slack_range_.value().toward(from->at.boundary.rbegin()[1], slack);
  }
  position.parameter = position.boundary.back() = share;
  peer::Move move = plain_move();
  *move.mutable_newton() = std::move(step);
  return ask_in_lockstep(std::move(position), std::move(move));
}

Task<CheckedPoint> Coordinator::lift_limits(const CurvePoint& from, std::size_t party, int rank) {
  peer::Move move = plain_move();
  move.mutable_newton()->set_droops(true);
  move.mutable_newton()->set_unlimited_rank(rank);
  return ask_in_lockstep(from->at, std::move(move), only(party));
}

Task<CheckedPoint> Coordinator::ask_in_lockstep(Position position, peer::Move move, std::vector<bool> asked,
                                                std::vector<bool> exact) {
  equivalents_at(position).release_factors();
  Answer own;
  if (position.area && (asked.empty() || asked.back())) {
    const peer::Move own_move = placed(move, position.boundary, parties_->own_x_nodes);
    solver::step_in_lockstep(*position.area, exact.empty() ? own_move : made_exact(own_move), own);
  }
  return ask(std::move(position), {.move = std::move(move), .asked = std::move(asked), .exact = std::move(exact)},
             std::move(own));
}

Task<CheckedPoint> Coordinator::step_along_curve(const CurvePoint& from, const CurveStep& step) {
  const double rest = (step.until - from->nearest_parameter()) / step.share;
  peer::Move move = plain_move();
  peer::CurveStep& curve = *move.mutable_curve();
  curve.set_length(std::min(step.length, rest));
  curve.set_marks(step.marks);
  if (std::isinf(step.slight_pu) || (avoids_lockstep() && !takes_care_ && !wants_exact_jacobians_)) {
    curve.set_slight_pu(static_cast<float>(std::exp2(std::floor(std::log2(step.slight_pu)))));
  }
  curve.set_reach(static_cast<float>(step.reach));
  Position position = from->at;
  for (std::size_t row = 0; row < position.boundary.size(); ++row) {
    curve.add_corrector(from->corrector.boundary[row] + from->nearest_step * from->tangent.boundary[row]);
    curve.add_tangent(step.share * from->tangent.boundary[row]);
    position.boundary[row] += *curve.corrector().rbegin() + curve.length() * *curve.tangent().rbegin();
  }
  position.parameter = position.boundary.back() = step.length < rest ? position.boundary.back() : step.until;
  double& slack = position.boundary.rbegin()[1];
  slack = step.length < std::min(rest, 1.0) && step.length != 0
              ? slack
              : slack_range_.value().toward(from->at.boundary.rbegin()[1], slack);
  return ask_in_lockstep(std::move(position), std::move(move), {}, step.exact);
}

std::vector<bool> Coordinator::only(std::size_t party) const {
  std::vector<bool> asked(parties_->others.size() + 1);
  asked[party] = true;
  return asked;
}

peer::Move Coordinator::prediction(const Linearisation& from, double share, PlantSwitch change) const {
  peer::Move move = plain_move();
  peer::CurveStep& curve = *move.mutable_curve();
  curve.mutable_corrector()->Assign(from.corrector.boundary.begin(), from.corrector.boundary.end());
  curve.mutable_tangent()->Assign(from.tangent.boundary.begin(), from.tangent.boundary.end());
  curve.set_length(share - from.at.parameter);
  curve.set_switching_rank(change.rank);
  curve.set_to_other_limit(change.to_other_limit);
  return move;
}

Task<CheckedPoint> Coordinator::predict_limits(const CurvePoint& from, double share, PlantSwitch change) {
  return ask_in_lockstep(from->at, prediction(*from, share, change),
                         change.rank > 0 ? only(change.party) : std::vector<bool>());
}

Task<CheckedPoint> Coordinator::renew_factors(const CurvePoint& from, std::vector<bool> parties) {
  peer::Move move = prediction(*from, from->at.parameter, {});
  move.set_wants_updates(false);
  move.set_wants_rounded(false);  // Rounding can feign a turn as well as an update can.
  parties.push_back(true);
  return ask_in_lockstep(from->at, std::move(move), std::move(parties));
}

Task<CheckedPoint> Coordinator::test_branch(CheckedPoint point, bool briefly) {
  const auto has_told = [=](const auto& area) {
    return briefly ? area->answer.has_ends() : !area->answer.blends().empty();
  };
  if (std::ranges::all_of(point.others(), has_told)) {
    co_return point;
  }
  Request request{.tests_branch = true, .tests_briefly = briefly, .is_last = true};
  if (std::ranges::any_of(point.others(), [](const auto& area) { return area->path == nullptr; })) {
    request.move = plain_move();
  }
  co_return co_await ask(point->at, request, {});
}

Task<std::optional<std::vector<peer::LinkAnswer>>> Coordinator::ask_about_link(
    CheckedPoint from, CheckedPoint to, std::vector<peer::LinkQuestion> questions) {
  if (!has_budget()) {
    co_return std::nullopt;
  }
  ++exchanges_;
  EquivalentList asked = to.others();
  const bool spares = may_spare_among(asked);
  for (std::size_t party = 0; party < asked.size(); ++party) {
    if (spares && is_spared_the_link(parties_->others[party], *from.others()[party], *asked[party], questions[party])) {
      asked[party] = nullptr;
    }
  }
  charge_question(to->at, asked);
  const Request request{.links = std::move(questions), .linked_from = from.others()};
  const PerCenter<peer::Answer> answers = co_await exchange(asked, request);
  std::vector<peer::LinkAnswer> links;
  for (const Parties::Party& party : std::span(parties_->others).first(to.others().size())) {
    if (!answers.contains(party.center)) {
      links.push_back(link_of_one_state(party));
      continue;
    }
    const Answer& answer = answers.at(party.center).path();
    if (answer.failed()) {
      traffic_->was_cut_short = true;
      co_return std::nullopt;
    }
    require(answer.link().ends_size() == 2, "an answer about a link has both its ends");
    links.push_back(answer.link());
  }
  co_return links;
}

Task<bool> Coordinator::has_opposed_plants(CheckedPoint point, bool among_reached_lines) {
  const std::optional<Interior>& own = point->at.area;
  if (!point.any(&Answer::has_opposed_plants) &&
      (!own || outage_ == OutageKey{} || !may_have_opposed_plants(*own->problem().layout, own->network()))) {
    co_return false;
  }
  peer::ReactanceQuestion question;
  question.set_of_reached_lines(among_reached_lines);
  const Request request{.reactances = question};
  const PerCenter<peer::Answer> answers = co_await exchange(point.others(), request);
  std::vector<AreaReactances> areas;
  for (const Parties::Party& party : parties_->others) {
    const Answer& answer = answers.at(party.center).path();
    if (answer.failed()) {
      traffic_->was_cut_short = true;
      co_return true;
    }
    areas.push_back({party.x_nodes, answer.reactances()});
  }
  if (own) {
    areas.push_back({parties_->own_x_nodes, reactances_of(*own, question)});
  }
  co_return solver::has_opposed_plants(areas, parties_->x_count);
}

Task<CheckedPoint> Coordinator::conclude(CheckedPoint point) {
  budget_ = exchanges_ + 1;
  Request request{.concludes = true, .nose = point->at.parameter == 1 ? nullptr : point.point, .is_last = true};
  const bool is_asked = std::ranges::all_of(point.others(), [](const auto& area) { return area->path != nullptr; });
  if (!is_asked) {
    request.move = plain_move();
    request.nose = point.point;
  }
  CheckedPoint kept = co_await ask(point->at, request, {});
  // A plant of an area that was spared may have switched, which its last answer could not show.
  constexpr int most_corrections = 2;
  constexpr double largest_correction_pu = 1e-3;
  constexpr double negligible_mismatch_pu = 5e-4;
  for (int count = 0;
       point.has_spared() && count < most_corrections && kept && kept->length_of(0) < largest_correction_pu &&
       kept.mismatch_pu() > point.mismatch_pu() + negligible_mismatch_pu;
       ++count) {
    Position corrected = kept->after(0, 1);
    evaluate(corrected);
    request.move = plain_move();
    kept = co_await ask(std::move(corrected), request, {});
  }
  co_return kept;
}

peer::PathQuestion Coordinator::question_for(std::size_t party, const Equivalent& area, const Request& request,
                                             bool whole_path) const {
  peer::PathQuestion question;
  question.set_outage(raw(outage_));
  *question.mutable_scope() = parties_->others[party].scope;
  question.set_known_jacobian(area.part_id);
  question.set_concludes(request.concludes && (concludes_on_the_way_ || request.is_last));
  if (request.nose) {
    describe_nose(*request.nose, parties_->others[party].x_nodes, question);
  }
  question.set_tests_branch(request.tests_branch);
  question.set_tests_briefly(request.tests_briefly);
  const bool repeats = outage_ == OutageKey{} && parties_->x_count <= most_repeated_x_nodes;
  const std::optional<int> exponent = parties_->others[party].voltage_exponent;
  // The area has answered at both ends of a link.
  const int new_moves = request.links.empty() && !request.reactances ? 1 : 0;
  const int most_moves = whole_path ? std::numeric_limits<int>::max() : (repeats ? moves_of_a_base_case : new_moves);
  name_path(area, most_moves, exponent, question);
  if (!request.links.empty()) {
    *question.mutable_link() = request.links[party];
    name_path(*request.linked_from[party], most_moves, exponent, *question.mutable_link()->mutable_from());
  } else if (request.reactances) {
    *question.mutable_reactances() = *request.reactances;
  } else if (exponent) {
    shorten(question);
    question.set_known_flows(digest_of_flows(area.answer));
  }
  return question;
}

/// A null area is not asked. A replica that lacks the path so far is asked again, with all of it.
Task<PerCenter<peer::Answer>> Coordinator::exchange(const EquivalentList& areas, const Request& request) {
  PerCenter<peer::Answer> answers;
  std::int64_t bytes = 0;
  for (const bool whole_path : {false, true}) {
    for (std::size_t party = 0; party < areas.size(); ++party) {
      const CenterId center = parties_->others[party].center;
      if (areas[party] && (!whole_path || answers.at(center).path().lacks_path())) {
        *channel_->questions[center].mutable_path() = question_for(party, *areas[party], request, whole_path);
      }
    }
    for (const auto& [center, question] : channel_->questions) {
      bytes += whole_path ? 0 : static_cast<std::int64_t>(question.ByteSizeLong());
    }
    if (!channel_->questions.empty()) {
      co_await channel_->exchange();
      for (const auto& [center, answer] : *channel_->answers) {
        answers[center] = answer;
      }
    }
  }
  for (const auto& [center, answer] : answers) {
    bytes += static_cast<std::int64_t>(answer.ByteSizeLong());
  }
  traffic_->work.add({.bytes = bytes});
  co_return answers;
}

bool Coordinator::may_spare_among(const EquivalentList& areas) const {
  return !takes_care_ && !has_opposed_plants_ && show_no_opposed_plants(*parties_, areas);
}

// Newton's steps in lockstep belong to searches, which leave the curve in every area.
bool Coordinator::may_spare(const Position& position, const Request& request) const {
  // Where the driver's own area holds no voltage, the smallest plant of another can decide the curve.
  if (position.area && std::ranges::count(position.area->state().modes, Mode::holding) == 0) {
    return false;
  }
  return may_spare_among(equivalents_at(position).areas()) && request.move && !request.move->has_newton() &&
         !request.move->restarts() && request.asked.empty() && !request.only_unknown && !request.concludes &&
         !request.tests_branch && position.parameter != 0 && position.parameter != 1 && slack_range_ &&
         !slack_range_->is_spent_at(position.boundary.rbegin()[1]);
}

std::shared_ptr<Equivalent> Coordinator::about_to_answer(std::size_t party, const Equivalent& before,
                                                         const Position& position, const Request& request) const {
  auto area = std::make_shared<Equivalent>(before);
  std::optional<peer::Move> move = request.move;
  if (move && !request.exact.empty() && request.exact[party]) {
    move = made_exact(std::move(*move));
  }
  // A step along the curve or a switch sets out from where the area stands, so one that was spared follows its own
  // curve instead.
  const auto only_switches = [](const peer::NewtonStep& step) {
    return step.length() == 0 && !step.flattens() && !step.raises() && !step.droops() && !step.releases();
  };
  if (std::exchange(area->is_spared, false) &&
      (!move || move->has_curve() || (move->has_newton() && only_switches(move->newton())))) {
    move = move.value_or(plain_move());
    move->clear_curve();
    move->clear_newton();
  }
  if (move) {
    const Parties::Party& told = parties_->others[party];
    area->path = extended(*area, told, placed(std::move(*move), position.boundary, told.x_nodes));
  }
  return area;
}

Task<CheckedPoint> Coordinator::ask(Position position, Request request, Answer own) {
  if (must_restart_at(position) || !(request.is_last || has_budget()) || own.failed()) {
    co_return failure_among(own, {}).value_or(CheckedPoint{});
  }
  const Equivalents& before = equivalents_at(position);
  EquivalentList areas = before.areas();
  std::vector<std::shared_ptr<Equivalent>> moved(areas.size());
  const bool spares = may_spare(position, request);
  for (std::size_t party = 0; party < areas.size(); ++party) {
    const Parties::Party& told = parties_->others[party];
    if (spares && may_be_spared(told, *areas[party], part_of(position.boundary, told.x_nodes))) {
      areas[party] = spared(told, areas[party]);
    } else if ((request.asked.empty() || request.asked[party]) && (!request.only_unknown || !areas[party]->part)) {
      areas[party] = moved[party] = about_to_answer(party, *areas[party], position, request);
    }
  }
  const bool asks_any = !request.only_unknown || std::ranges::count(moved, nullptr) < std::ssize(moved);
  exchanges_ += asks_any ? 1 : 0;
  const EquivalentList asked(moved.begin(), moved.end());
  charge_question(position, asked);
  const PerCenter<peer::Answer> answers = co_await exchange(asked, request);
  for_each_index(
      static_cast<int>(areas.size()),
      [&](int party) {
        if (moved[party]) {
          record(answers.at(parties_->others[party].center), parties_->others[party].x_nodes, *moved[party]);
        }
      },
      parties_->x_count >= least_shared_x_nodes);
  if (const std::optional<CheckedPoint> failure = failure_among(own, areas)) {
    // With no new move, only a replica that has taken over can fail, on a path that its sibling had followed.
    if (!request.move) {
      traffic_->was_cut_short = true;
    }
    co_return *failure;
  }
  if ((asks_any || request.relieves) && !before.is_assumed()) {
    auto after = std::make_shared<Equivalents>(parties_, std::move(areas), &before);
    if (request.relieves) {
      after->relieve(position.area ? position.area->tie_flows() : std::vector<double>());
    }
    position.condition = std::move(after);
  }
  if (position.area) {
    describe_state(*position.area, own);
  }
  CheckedPoint point{std::make_shared<const Linearisation>(std::move(position)), std::move(own)};
  // An area that has not been asked has not said what it holds. Of those that are assumed, a few might lose their hold.
  // Far down a collapse all plants are at their limits, and that shows nothing.
  const bool descends = request.move && std::isinf(request.move->curve().slight_pu());
  if (!descends && !point.any(&Answer::holds_voltage) &&
      equivalents_at(point->at).holding_areas() <= relaxation::few_plants &&
      std::ranges::all_of(point.others(), [](const auto& area) { return area->path != nullptr; })) {
    traffic_->has_lost_voltage_control = true;
  }
  co_return point;
}

}  // namespace tieline::solver
