#include "solver/newton/walk.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <limits>

namespace tieline::solver {
namespace {

using Answer = peer::NewtonAnswer;

constexpr double most_shortening = 0.03;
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

/// The rows of the boundary system.
std::vector<double> point_of(const Position& position) {
  std::vector<double> point = position.voltages;
  point.push_back(position.slack.value());
  return point;
}

}  // namespace

Walk::Walk(Channel& channel, std::vector<Party> parties, int x_count, OutageKey outage)
    : channel_(&channel),
      parties_(std::move(parties)),
      x_count_(x_count),
      outage_(outage),
      steps_(x_count, shared_x_nodes(parties_)) {
  check(!x_nodes_of(parties_, false).empty(), "a busy party is in the main island");
}

Walk Walk::beside(Channel& channel, Gait gait) const {
  Walk other = *this;
  other.channel_ = &channel;
  other.gait_ = gait;
  return other;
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
  Matrix sides = new_sides();
  for (int party = 0; party < std::ssize(parties_); ++party) {
    if (parties_[party].quiet) {
      subtract_flows(parties_[party], position_.standings[party], true, sides);
    }
  }
  position_.frozen = std::make_shared<const Frozen>(steps_.reduce(parts(true)), std::move(sides), point_of(position_));
}

void Walk::wake(const std::set<int>& parties) {
  for (const int party : parties) {
    parties_[party].quiet = false;
  }
  steps_ = BoundarySteps(x_count_, shared_x_nodes(parties_));
  forget_strain();
}

void Walk::note_strain() {
  const std::vector<double> strains = position_.frozen->strains(point_of(position_));
  const double slack_strain = std::abs(position_.slack.value() - position_.frozen->origin().back());
  // A shared slack is a part of each unit's PMAX, and bends at their limits. One unit's slack is linear.
  const bool is_shared = std::ranges::none_of(parties_, [](const Party& each) { return each.scope.takes_slack(); });
  for (int party = 0; party < std::ssize(parties_); ++party) {
    if (!parties_[party].quiet) {
      continue;
    }
    strains_[party] = std::max(strains_[party], is_shared ? slack_strain : 0);
    for (const int x_node : parties_[party].x_nodes) {
      strains_[party] = std::max(strains_[party], strains[x_node]);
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
  const std::vector<double> steps = frozen->steps_to(point_of(position_), x_nodes_of(parties_, false));
  std::transform(steps.begin(), steps.end() - 1, frozen->origin().begin(), position_.voltages.begin(), std::plus{});
  // Until they answer again, the next step must start from what was predicted of them.
  for (int party = 0; party < std::ssize(parties_); ++party) {
    if (parties_[party].quiet) {
      predict(steps, position_.standings[party]);
    }
  }
  position_.verdict.balance = Answer::FAR;
  position_.verdict.predicted = true;
}

Matrix Walk::new_sides() const {
  return {static_cast<int>(position_.voltages.size()) + 1, 1};
}

Matrix Walk::shortages(bool balanced) const {
  Matrix sides = new_sides();
  for (int party = 0; party < std::ssize(parties_); ++party) {
    if (is_asked(party)) {
      subtract_flows(parties_[party], position_.standings[party], balanced, sides);
    }
  }
  if (position_.frozen) {
    position_.frozen->subtract_flows(point_of(position_), sides);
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
      verdict.sunk = verdict.sunk || answer.sunk();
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
    steps_.factor(parts(false), position_.frozen->rest()).solve(step);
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
  const std::shared_ptr<const Reduction> rest =
      position_.frozen ? position_.frozen->rest() : steps_.reduce(parts(true));
  int sign = rest->sign() * steps_.factor(parts(false), rest).sign();
  for (const Standing& standing : position_.standings) {
    sign *= standing.answer->turned() ? -1 : 1;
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
    length = std::min(length, gait_.longest_vm_step_pu / std::abs(change[row][0]));
  }

  const Position before = position_;
  for (const double shortest = most_shortening * length; length > shortest; length *= gait_.shortening) {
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
  move.set_undivided(gait_.undivided);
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

Task<const PerCenter<peer::Answer>*> Walk::ask(PerCenter<peer::Question> questions) {
  if (!questions.empty()) {
    --budget_.exchanges;
    ++exchanges_;
  }
  channel_->questions = std::move(questions);
  co_await channel_->exchange();
  co_return channel_->answers;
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
    record(parties_[party], standing.point->answer(standing.part_id), {}, standing);
    if (standing.answer->balance() < Answer::FAR) {
      position_.verdict = {.balance = standing.answer->balance()};
      troubled_ = true;
      co_return false;
    }
  }

  PerCenter<peer::Question> questions;
  for (const int party : remote) {
    questions[parties_[party].center] = question_for(parties_[party], position_.standings[party], outage_);
  }
  const PerCenter<peer::Answer>* answers = co_await ask(std::move(questions));
  for (const int party : remote) {
    const peer::Answer& answer = answers->at(parties_[party].center);
    record(parties_[party], answer.newton(), AnswerId{answer.id()}, position_.standings[party]);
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
