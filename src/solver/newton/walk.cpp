#include "solver/newton/walk.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "solver/area/jacobian.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::NewtonAnswer;

constexpr double longest_vm_step_pu = 0.3;
constexpr double shortening = 0.35;
constexpr int most_shortenings = 4;

}  // namespace

void Position::freeze() {
  if (!slack.is_spreading()) {
    frozen_at = voltages;
    frozen_at.push_back(slack.value());
  }
}

void Position::thaw() {
  if (is_frozen()) {
    verdict.balance = Answer::FAR;
  }
  frozen_at.clear();
}

Walk::Walk(Channel& channel, std::vector<Party> parties, OutageKey outage, Budget budget)
    : channel_(channel), parties_(std::move(parties)), outage_(outage), budget_(budget) {}

Matrix Walk::sum_of_flows(bool balanced) const {
  Matrix sums(static_cast<int>(position_.voltages.size()) + 1, 1);
  for (int party = 0; party < std::ssize(parties_); ++party) {
    const Standing& standing = position_.standings[party];
    const std::vector<int>& x_nodes = parties_[party].x_nodes;
    const int size = 2 * static_cast<int>(x_nodes.size());
    const auto row_of = [&](int row) { return 2 * x_nodes[row / 2] + row % 2; };
    std::vector<double> moved;
    if (!is_asked(party)) {
      for (int row = 0; row < size; ++row) {
        moved.push_back(position_.voltages[row_of(row)] - position_.frozen_at[row_of(row)]);
      }
      moved.push_back(position_.slack.value() - position_.frozen_at.back());
    }
    const auto& flows = balanced || !is_asked(party) ? standing.answer->balanced_flows() : standing.answer->flows();
    check(flows.size() == size, "an answer covers its area's live halves");
    for (int row = 0; row < size; ++row) {
      sums[row_of(row)][0] +=
          std::transform_reduce(moved.begin(), moved.end(), standing.part->jacobian[row], flows[row]);
    }
  }
  return sums;
}

std::vector<double> Walk::mismatches_pu() const {
  const Matrix sums = sum_of_flows(false);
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
  verdict.mismatch_pu =
      verdict.balance < Answer::FAR ? std::numeric_limits<double>::infinity() : std::ranges::max(mismatches_pu());
  return verdict;
}

Matrix Walk::newton_step() {
  Parts busy;
  Parts quiet;
  for (int party = 0; party < std::ssize(parties_); ++party) {
    (parties_[party].quiet ? quiet : busy).push_back(position_.standings[party].part);
  }
  Matrix step = sum_of_flows(true);
  std::transform(step[0], step[step.rows()], step[0], std::negate{});
  steps_.solve(std::move(busy), std::move(quiet), step);
  return step;
}

Task<bool> Walk::hold(Stride stride) {
  return exchange(stride, 0);
}

Task<bool> Walk::step(Stride stride) {
  if (!position_.slack.is_spreading() && !verdict().has_headroom) {
    ran_out_ = ran_out_ || !troubled_;
    position_.slack.spread(true);
    const bool was_frozen = position_.is_frozen();
    position_.thaw();
    const bool held = co_await exchange({}, was_frozen ? 1 : 0);
    if (!held) {
      co_return false;
    }
  }
  const Matrix change = newton_step();
  const int size = change.rows() - 1;
  if (!std::all_of(change[0], change[size + 1], [](double value) { return std::isfinite(value); })) {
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
  move.set_ramp(parties_[party].quiet ? 1 : position_.ramp);
  if (stride.only_switcher.value_or(party) == party) {
    move.set_switching_share(static_cast<float>(stride.switching_share));
  }
  move.set_resort(stride.resort);
  move.set_solve_interior(stride.solve_interior);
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
  if (budget_.moves-- <= 0 || budget_.exchanges <= 0) {
    position_.verdict = {};
    co_return false;
  }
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
  co_await channel_.exchange();
  for (const int party : remote) {
    const peer::Answer& answer = channel_.answers->at(parties_[party].center);
    record(party, answer.newton(), AnswerId{answer.id()});
  }
  position_.verdict = judge();
  const bool answered = verdict().balance >= Answer::FAR;
  troubled_ = troubled_ || !answered;
  co_return answered;
}

}  // namespace tieline::solver
