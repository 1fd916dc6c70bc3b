#pragma once

#include <functional>
#include <memory>

#include "round/answer_credit.hpp"
#include "round/details.hpp"

namespace tieline::round {

/// For each center, the index of one of its replicas.
using Answerers = solver::PerCenter<std::uint32_t>;

/// Drives one driver to its end, taking its questions to the areas and their answers back.
struct Exchange {
  peer::Stamp stamp;
  std::shared_ptr<solver::SolveDriver> driver;
  /// For outages. It names the delegates.
  std::shared_ptr<const peer::Base> base;
  Urgency urgency = Urgency::critical;
  /// So many of its first exchanges count as those of a long chain. After them it has no more to go than the others.
  int head_start = 0;
  /// Its result is wanted only if another driver fails.
  bool spare = false;
  /// If set, questions with long answers wait for it. It must last as long as the scope.
  AnswerCredit* credit = nullptr;
  /// If set, it is handed each step after the first, and may put that off.
  std::function<void(Task)> take_turn;
  /// Who answered last. A Newton question goes there again, since that replica has the factors.
  Answerers answerers;
  /// Sees every step, less the content of its questions. The last one has none.
  std::function<void(solver::Step&, const Answerers& answerers)> stepped;
  /// An area can no longer answer under this stamp.
  Task lost;
};

/// The exchange ends early if `scope` does.
void run(SolveHost& host, const Scope& scope, Details& details, Exchange exchange);

}  // namespace tieline::round
