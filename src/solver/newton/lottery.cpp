#include "solver/newton/lottery.hpp"

#include <algorithm>
#include <array>
#include <deque>
#include <random>
#include <set>

#include "solver/newton/choice.hpp"
#include "solver/newton/rungs.hpp"

namespace tieline::solver {
namespace {

using Move = peer::Move;

constexpr int small_size = 250;
constexpr int middling_size = 1000;
constexpr int middling_draws = 8;
/// A half tie's part of the boundary system and of the messages takes as long as this many buses.
constexpr int buses_per_half_tie = 2;
constexpr int first_patience = 20;
constexpr int patience = 4;
constexpr int most_failures = 6;
/// In a row, that led to modes which had been tried.
constexpr int most_repeats = 6;
/// One is drawn, so some are there more than once.
constexpr std::array resorts{Move::NONE,           Move::NONE,          Move::NONE,          Move::OTHER_LIMIT,
                             Move::OTHER_LIMIT,    Move::OTHER_LIMIT,   Move::MILDEST_FIRST, Move::MILDEST_FIRST,
                             Move::RELEASE_MINIMA, Move::RELEASE_MAXIMA};

/// One descent.
class Draw {
 public:
  Draw(const Walk& walk, const Lottery& lottery, int number)
      : number_(number),
        dice_(number),
        walk_(walk.beside(script_.channel, {number % 2 == 0, 0.3 + 0.01 * below(50), 0.05 + 0.01 * below(30)})),
        tolerance_pu_(lottery.tolerance_pu) {
    walk_.position() = lottery.starts[number % lottery.starts.size()];
  }

  /// Goes on until it ends or has questions, and gives them.
  PerCenter<peer::Question> advance(const PerCenter<peer::Answer>& answers) {
    if (!solved_) {
      solved_ = script_.advance(answers, [this] { return descend(); });
    }
    return std::exchange(script_.channel.questions, {});
  }

  [[nodiscard]] const Position* solution() { return solved_.value_or(false) ? &walk_.position() : nullptr; }

 private:
  int below(std::size_t bound) { return static_cast<int>(dice_() % bound); }

  Stride some_switching(const std::vector<int>& switchers) {
    Stride way{.switching_share = 1.0 / (1 << below(4)), .resort = resorts.at(below(resorts.size()))};
    if (switchers.empty()) {
      way.resort = below(2) == 0 ? Move::RELEASE_MINIMA : Move::RELEASE_MAXIMA;
    } else if (below(2) == 0) {
      way.only_switcher = switchers[below(switchers.size())];
    }
    return way;
  }

  /// Goes from `fork` to modes that have not been tried. It may take several guesses.
  Task<bool> leave(const Position& fork) {
    for (int repeats = 0; repeats < most_repeats; ++repeats) {
      walk_.position() = fork;
      const bool held = co_await walk_.hold(repeats == 0 && below(2) == 0 ? Stride{.switching_share = 1}
                                                                          : some_switching(fork.verdict.switchers));
      if (held && tried_.insert(walk_.verdict().mode_labels).second) {
        co_return true;
      }
    }
    co_return false;
  }

  Task<bool> descend() {
    bool going = co_await walk_.hold({});
    tried_.insert(walk_.verdict().mode_labels);
    // A hasty draw switches after one step, which helps where the first modes have no solution.
    const bool is_hasty = going && number_ % 4 == 3;
    if (is_hasty) {
      going = co_await walk_.step({});
    }
    Position fork = walk_.position();  // The last solution of the equations, once there is one.
    if (is_hasty && going && !fork.verdict.switchers.empty()) {
      going = co_await leave(fork);
    }
    for (int failures = 0; going;) {
      const bool solved = co_await converge(walk_, tolerance_pu_, tried_.size() == 1 ? first_patience : patience);
      if (solved && walk_.verdict().switchers.empty() && walk_.verdict().holds_voltage) {
        co_return true;
      }
      if (solved) {
        fork = walk_.position();
      } else if (++failures == most_failures) {
        break;
      }
      going = co_await leave(fork);
      if (!going && solved && tried_.size() == 1 && fork.verdict.switchers.empty()) {
        walk_.position() = fork;  // No plant could hold a voltage.
        co_return true;
      }
    }
    co_return false;
  }

  int number_;
  std::mt19937 dice_;  ///< The standard fixes the engine's output, but not that of the distributions.
  Script<bool> script_;
  Walk walk_;
  double tolerance_pu_;
  std::set<ModeLabels> tried_;
  std::optional<bool> solved_;
};

PerCenter<peer::Answer> answers_for(int place, const PerCenter<peer::Answer>& all) {
  PerCenter<peer::Answer> own;
  for (const auto& [center, answer] : all) {
    *own[center].mutable_newton() = answer.draws().draws().at(place);
  }
  return own;
}

}  // namespace

int affordable_draws(const Walk& walk) {
  int halves = 0;
  int buses = 0;
  for (const Party& party : walk.parties()) {
    halves += static_cast<int>(party.x_nodes.size());
    // The others' sizes are private, so they are taken to be like the conductor's own.
    buses += static_cast<int>(party.local_base_vm.size() * walk.parties().size());
  }
  const int size = buses + buses_per_half_tie * halves;
  if (size <= small_size) {
    return most_draws;
  }
  return size <= middling_size ? middling_draws : 0;
}

Task<bool> hold_lottery(Walk& walk, Lottery lottery) {
  std::deque<Draw> draws;
  for (int number = 0; number < lottery.draws; ++number) {
    draws.emplace_back(walk, lottery, number);
  }
  const Position* best = nullptr;
  const PerCenter<peer::Answer> none;
  for (const PerCenter<peer::Answer>* answers = &none;;) {
    PerCenter<peer::Question> questions;
    for (int place = 0; place < lottery.draws; ++place) {
      for (auto& [center, question] : draws[place].advance(answers_for(place, *answers))) {
        peer::DrawsQuestion& all = *questions[center].mutable_draws();
        while (all.draws_size() < lottery.draws) {
          all.add_draws();
        }
        all.mutable_draws(place)->Swap(question.mutable_newton());
      }
      if (const Position* found = draws[place].solution();
          found != nullptr && (best == nullptr || is_better(*found, *best))) {
        best = found;
      }
    }
    if (questions.empty() || (best != nullptr && !best->verdict.doubtful && !best->verdict.overdrawn)) {
      break;
    }
    answers = co_await walk.ask(std::move(questions));
  }
  if (best == nullptr) {
    co_return false;
  }
  // Only a question of its own gets a final answer.
  walk.position() = *best;
  walk.set_budget({.exchanges = 1, .moves = 1});
  co_await walk.hold({});
  co_return is_solved(walk.verdict(), lottery.tolerance_pu);
}

}  // namespace tieline::solver
