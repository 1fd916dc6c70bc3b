#include "solver/newton/walk.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <limits>
#include <numeric>

#include "solver/area/jacobian.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::NewtonAnswer;

constexpr double longest_vm_step_pu = 0.3;
constexpr double shortening = 0.35;
constexpr int most_shortenings = 4;
constexpr double negligible_length = 1e-9;

std::vector<int> x_nodes_of(std::span<const Party> parties, bool quiet) {
  std::vector<int> x_nodes;
  for (const Party& party : parties) {
    if (party.quiet == quiet) {
      x_nodes.insert(x_nodes.end(), party.x_nodes.begin(), party.x_nodes.end());
    }
  }
  std::ranges::sort(x_nodes);
  return x_nodes;
}

std::vector<int> shared_x_nodes(std::span<const Party> parties) {
  std::vector<int> shared;
  std::ranges::set_intersection(x_nodes_of(parties, false), x_nodes_of(parties, true), std::back_inserter(shared));
  return shared;
}

int row_of(std::span<const int> x_nodes, int place) {
  return 2 * x_nodes[place / 2] + place % 2;
}

/// The rows of some X-nodes, then the last one, which is the slack's.
std::vector<double> gather(std::span<const int> x_nodes, std::span<const double> rows) {
  std::vector<double> values(2 * x_nodes.size() + 1, rows.back());
  for (int place = 0; place < 2 * std::ssize(x_nodes); ++place) {
    values[place] = rows[row_of(x_nodes, place)];
  }
  return values;
}

std::vector<double> change_since(const Frozen& frozen, const Position& position) {
  std::vector<double> change(frozen.voltages.size() + 1, position.slack.value() - frozen.slack);
  std::ranges::transform(position.voltages, frozen.voltages, change.begin(), std::minus{});
  return change;
}

}  // namespace

bool is_finite(const Matrix& matrix) {
  return std::all_of(matrix[0], matrix[matrix.rows()], [](double value) { return std::isfinite(value); });
}

Walk::Walk(Channel& channel, std::vector<Party> parties, int x_count, OutageKey outage)
    : channel_(channel),
      parties_(std::move(parties)),
      x_count_(x_count),
      outage_(outage),
      steps_(x_count, shared_x_nodes(parties_)) {
  check(!x_nodes_of(parties_, false).empty(), "a busy party is in the main island");
}

bool Walk::has_budget() const {
  return budget_.moves > 0 && budget_.exchanges > 0 && std::ranges::max(strains_) <= budget_.strain;
}

Parts Walk::parts(bool quiet) const {
  Parts parts;
  for (int party = 0; party < std::ssize(parties_); ++party) {
    if (parties_[party].quiet == quiet) {
      parts.push_back(position_.standings[party].part);
    }
  }
  return parts;
}

void Walk::freeze() {
  if (position_.slack.is_spreading() || std::ranges::none_of(parties_, &Party::quiet)) {
    return;
  }
  Frozen frozen{steps_.reduce(parts(true)), new_sides(), position_.voltages, position_.slack.value()};
  for (int party = 0; party < std::ssize(parties_); ++party) {
    if (parties_[party].quiet) {
      subtract_flows(party, true, frozen.sides);
    }
  }
  frozen.rest->reduce(frozen.sides);
  position_.frozen = std::make_shared<const Frozen>(std::move(frozen));
}

void Walk::wake(const std::set<int>& parties) {
  for (const int party : parties) {
    parties_[party].quiet = false;
  }
  steps_ = BoundarySteps(x_count_, shared_x_nodes(parties_));
  forget_strain();
}

void Walk::note_strain() {
  const std::vector<int>& shared = position_.frozen->rest->equivalent().x_nodes;
  const std::vector<double> change = change_since(*position_.frozen, position_);
  double rotation = 0;
  for (const int x_node : shared) {
    rotation += change[2 * x_node] / static_cast<double>(shared.size());
  }
  // A shared slack is a part of each unit's PMAX, and bends at their limits. One unit's slack is linear.
  const bool is_shared = std::ranges::none_of(parties_, [](const Party& each) { return each.scope.takes_slack(); });
  for (int party = 0; party < std::ssize(parties_); ++party) {
    if (!parties_[party].quiet) {
      continue;
    }
    strains_[party] = std::max(strains_[party], is_shared ? std::abs(change.back()) : 0);
    for (const int x_node : parties_[party].x_nodes) {
      if (std::ranges::binary_search(shared, x_node)) {
        strains_[party] =
            std::max({strains_[party], std::abs(change[2 * x_node] - rotation), std::abs(change[2 * x_node + 1])});
      }
    }
  }
}

std::set<int> Walk::strained(double radius) const {
  std::set<int> parties;
  for (int party = 0; party < std::ssize(parties_); ++party) {
    if (strains_[party] > radius) {
      parties.insert(party);
    }
  }
  return parties;
}

void Walk::thaw() {
  const std::shared_ptr<const Frozen> frozen = std::exchange(position_.frozen, nullptr);
  if (!frozen) {
    return;
  }
  Matrix steps = frozen->sides;
  const std::vector<double> change = change_since(*frozen, position_);
  for (const int x_node : x_nodes_of(parties_, false)) {
    for (const int row : {2 * x_node, 2 * x_node + 1}) {
      steps[row][0] = change[row];
    }
  }
  steps[steps.rows() - 1][0] = change.back();
  frozen->rest->expand(steps);
  std::transform(frozen->voltages.begin(), frozen->voltages.end(), steps[0], position_.voltages.begin(), std::plus{});
  // Until they answer again, the next step must start from what was predicted of them.
  for (int party = 0; party < std::ssize(parties_); ++party) {
    if (parties_[party].quiet) {
      position_.standings[party].answer = predict(party, steps);
    }
  }
  position_.verdict.balance = Answer::FAR;
  position_.verdict.predicted = true;
}

std::shared_ptr<const Answer> Walk::predict(int party, const Matrix& steps) const {
  const auto& [x_nodes, jacobian] = *position_.standings[party].part;
  auto answer = std::make_shared<Answer>(*position_.standings[party].answer);
  const std::vector<double> moved = gather(x_nodes, {steps[0], steps[steps.rows()]});
  for (int place = 0; place < jacobian.rows(); ++place) {
    (*answer->mutable_balanced_flows())[place] +=
        std::transform_reduce(moved.begin(), moved.end(), jacobian[place], 0.0);
  }
  return answer;
}

Matrix Walk::new_sides() const {
  return {static_cast<int>(position_.voltages.size()) + 1, 1};
}

void Walk::subtract_flows(int party, bool balanced, Matrix& sides) const {
  const Answer& answer = *position_.standings[party].answer;
  const auto& flows = balanced ? answer.balanced_flows() : answer.flows();
  check(flows.size() == 2 * std::ssize(parties_[party].x_nodes), "an answer covers its area's live halves");
  for (int place = 0; place < flows.size(); ++place) {
    sides[row_of(parties_[party].x_nodes, place)][0] -= flows[place];
  }
}

Matrix Walk::shortages(bool balanced) const {
  Matrix sides = new_sides();
  for (int party = 0; party < std::ssize(parties_); ++party) {
    if (is_asked(party)) {
      subtract_flows(party, balanced, sides);
    }
  }
  if (const auto& frozen = position_.frozen) {
    const auto& [x_nodes, jacobian] = frozen->rest->equivalent();
    const std::vector<double> moved = gather(x_nodes, change_since(*frozen, position_));
    for (int place = 0; place < jacobian.rows(); ++place) {
      const int row = row_of(x_nodes, place);
      sides[row][0] += frozen->sides[row][0] - std::transform_reduce(moved.begin(), moved.end(), jacobian[place], 0.0);
    }
  }
  return sides;
}

std::vector<double> Walk::mismatches_pu() const {
  const Matrix sums = shortages(false);
  std::vector<double> mismatches(position_.voltages.size() / 2);
  for (int x_node = 0; x_node < std::ssize(mismatches); ++x_node) {
    const double power = std::hypot(sums[2 * x_node][0], sums[2 * x_node + 1][0]);
    const double either = power / std::min(1.0, std::abs(position_.voltages[2 * x_node + 1]));
    mismatches[x_node] = std::isnan(either) ? std::numeric_limits<double>::infinity() : either;
  }
  return mismatches;
}

Verdict Walk::judge() const {
  Verdict verdict{.balance = Answer::EXACT};
  for (int party = 0; party < std::ssize(parties_); ++party) {
    const Answer& answer = *position_.standings[party].answer;
    verdict.has_headroom = verdict.has_headroom || answer.has_headroom();
    verdict.holds_voltage = verdict.holds_voltage || answer.holds_voltage();
    verdict.mode_labels.push_back(answer.mode_label());
    if (is_asked(party)) {
      verdict.balance = std::min(verdict.balance, answer.balance());
      verdict.stalled = verdict.stalled || answer.stalled();
      verdict.overdrawn = verdict.overdrawn || answer.overdrawn();
      verdict.doubtful = verdict.doubtful || answer.doubtful();
      if (answer.wants_switching()) {
        verdict.switchers.push_back(party);
      }
    }
  }
  // With every plant at a limit, nothing but losses and shunts sets the level of the voltages.
  verdict.doubtful = verdict.doubtful || !verdict.holds_voltage;
  verdict.mismatch_pu =
      verdict.balance < Answer::FAR ? std::numeric_limits<double>::infinity() : std::ranges::max(mismatches_pu());
  return verdict;
}

Matrix Walk::newton_step() {
  Matrix step = shortages(true);
  if (position_.frozen) {
    steps_.factor(parts(false), position_.frozen->rest).solve(step);
    return step;
  }
  const std::shared_ptr<const Reduction> rest = steps_.reduce(parts(true));
  rest->reduce(step);
  steps_.factor(parts(false), rest).solve(step);
  rest->expand(step);
  return step;
}

double Walk::next_step_size() {
  const Matrix step = newton_step();
  double size = 0;
  for (int row = 0; row < step.rows() - 1; ++row) {
    size = std::max(size, std::abs(step[row][0]));
  }
  return size;
}

int Walk::orientation() {
  const std::shared_ptr<const Reduction> rest = position_.frozen ? position_.frozen->rest : steps_.reduce(parts(true));
  int sign = rest->sign() * steps_.factor(parts(false), rest).sign();
  for (const Standing& standing : position_.standings) {
    sign *= standing.point ? standing.point->interior().tangent().factors->sign() : 1;
  }
  return sign;
}

Task<bool> Walk::hold(Stride stride) {
  return exchange(stride, 0);
}

Task<bool> Walk::step(Stride stride) {
  if ((position_.frozen || verdict().predicted) && !verdict().has_headroom) {
    // What the quiet parties said of their headroom was said at another slack.
    thaw();
    const bool held = co_await exchange({}, negligible_length);
    if (!held) {
      co_return false;
    }
  }
  if (!position_.slack.is_spreading() && !verdict().has_headroom) {
    ran_out_ = ran_out_ || !troubled_;
    position_.slack.spread(true);
    const bool held = co_await hold({});
    if (!held) {
      co_return false;
    }
  }
  const Matrix change = newton_step();
  const int size = change.rows() - 1;
  if (!is_finite(change)) {
    co_return false;
  }
  double length = 1;
  for (int row = 1; row < size; row += 2) {
    length = std::min(length, longest_vm_step_pu / std::abs(change[row][0]));
  }

  const Position before = position_;
  for (int tries = 0; tries < most_shortenings; ++tries, length *= shortening) {
    position_ = before;
    for (int row = 0; row < size; ++row) {
      position_.voltages[row] += length * change[row][0];
    }
    position_.slack.step(length * change[size][0]);
    shortened_ = length < 1;
    troubled_ = troubled_ || shortened_;
    if (shortened_) {
      stride.switching_share = 0;
      stride.resort = peer::Move::NONE;
    }
    const bool answered = co_await exchange(stride, length);
    if (answered || verdict().balance != Answer::OVERSHOT || !stride.may_shorten) {
      co_return answered;
    }
  }
  co_return false;
}

peer::Move Walk::move_for(int party, const Stride& stride, double length) const {
  peer::Move move;
  if (!parties_[party].scope.has_whole_island()) {
    for (const int x_node : parties_[party].x_nodes) {
      move.add_voltages(position_.voltages[2 * x_node]);
      move.add_voltages(position_.voltages[2 * x_node + 1]);
    }
  }
  move.set_slack(position_.slack.value());
  move.set_excess(position_.slack.excess());
  move.set_spreading(position_.slack.is_spreading());
  move.set_length(length);
  move.set_ramp(position_.ramp);
  if (stride.droop_pu) {
    move.set_droop_pu(static_cast<float>(*stride.droop_pu));
  }
  if (stride.only_switcher.value_or(party) == party) {
    move.set_switching_share(static_cast<float>(stride.switching_share));
  }
  move.set_resort(stride.resort);
  move.set_solve_interior(stride.solve_interior || (stride.solve_quiet && parties_[party].quiet));
  move.set_renew(parties_[party].quiet ? stride.renew_quiet : !stride.solve_interior);
  return move;
}

peer::Question Walk::question_for(int party) const {
  const Standing& standing = position_.standings[party];
  peer::Question question;
  peer::NewtonQuestion& newton = *question.mutable_newton();
  newton.set_outage(raw(outage_));
  *newton.mutable_scope() = parties_[party].scope;
  newton.set_start(standing.start);
  newton.set_known_jacobian(standing.part_id);
  for (const PathLink* link = standing.path.get(); link != nullptr; link = link->earlier.get()) {
    *newton.add_path() = link->move;
  }
  std::reverse(newton.mutable_path()->pointer_begin(), newton.mutable_path()->pointer_end());
  return question;
}

void Walk::record(int party, peer::NewtonAnswer answer, AnswerId id) {
  Standing& standing = position_.standings[party];
  if (answer.has_jacobian()) {
    const std::vector<int>& x_nodes = parties_[party].x_nodes;
    standing.part = std::make_shared<const BoundaryPart>(
        BoundaryPart{x_nodes, unpack(answer.jacobian(), static_cast<int>(x_nodes.size()))});
    standing.part_id = answer.jacobian().id();
    answer.clear_jacobian();
  }
  standing.answer = std::make_shared<const Answer>(std::move(answer));
  standing.answer_id = id;
}

Task<bool> Walk::exchange(Stride stride, double length) {
  if (!has_budget()) {
    position_.verdict = {};
    co_return false;
  }
  --budget_.moves;
  position_.ramp = stride.ramp.value_or(position_.ramp);

  std::vector<int> remote;
  for (int party = 0; party < std::ssize(parties_); ++party) {
    if (!is_asked(party)) {
      continue;
    }
    Standing& standing = position_.standings[party];
    standing.path = std::make_shared<const PathLink>(PathLink{standing.path, move_for(party, stride, length)});
    if (!parties_[party].local_start) {
      remote.push_back(party);
      continue;
    }
    const peer::Move& move = standing.path->move;
    standing.point = std::make_shared<const Point>(
        standing.point ? standing.point->after(move) : parties_[party].local_start(standing.start).after(move));
    record(party, standing.point->answer(standing.part_id), {});
    if (standing.answer->balance() < Answer::FAR) {
      position_.verdict = {.balance = standing.answer->balance()};
      troubled_ = true;
      co_return false;
    }
  }

  for (const int party : remote) {
    channel_.questions[parties_[party].center] = question_for(party);
  }
  budget_.exchanges -= remote.empty() ? 0 : 1;
  exchanges_ += remote.empty() ? 0 : 1;
  co_await channel_.exchange();
  for (const int party : remote) {
    const peer::Answer& answer = channel_.answers->at(parties_[party].center);
    record(party, answer.newton(), AnswerId{answer.id()});
  }
  position_.verdict = judge();
  if (position_.frozen) {
    note_strain();
  }
  const bool answered = verdict().balance >= Answer::FAR;
  troubled_ = troubled_ || !answered;
  co_return answered;
}

}  // namespace tieline::solver
