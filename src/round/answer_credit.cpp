#include "round/answer_credit.hpp"

namespace tieline::round {
namespace {

/// The five rounded ones of a test of the branch are about as long as one that is exact, and reactances half.
int whole_jacobians_for(const peer::Question& question) {
  const peer::PathQuestion& path = question.path();
  const bool wants_exact = !path.moves().empty() && !path.moves().rbegin()->wants_updates() && !path.has_link();
  int count = path.tests_branch() || path.has_reactances() || wants_exact ? 1 : 0;
  for (const peer::Question& each : question.several().each()) {
    count += whole_jacobians_for(each);
  }
  return count;
}

}  // namespace

std::int64_t jacobian_bytes(const SolveHost& host, CenterId center, const peer::Question& question) {
  const auto found = host.last_equivalents.find(center);
  const std::int64_t rows = found == host.last_equivalents.end() ? 0 : found->second->voltages_size();
  return whole_jacobians_for(question) * rows * rows * std::int64_t{sizeof(float)};
}

void AnswerCredit::review() {
  std::erase_if(loans_, [](const auto& loan) { return !*loan.second.alive; });
  std::int64_t lent = 0;
  for (const auto& [number, loan] : loans_) {
    lent += loan.bytes;
  }
  const bool is_hurried = has_reached(cancellation_, solver::CancellationLevel::ends_searches);
  for (; !waiting_.empty(); waiting_.erase(waiting_.begin())) {
    const Question& next = waiting_.begin()->second;
    if (!*next.alive || (is_hurried && next.give_up())) {
      continue;
    }
    if (lent > 0 && lent + next.answer_bytes > most_bytes) {
      return;
    }
    lent += next.answer_bytes;
    loans_[++last_loan_] = {next.alive, next.answer_bytes};
    next.ask([this, number = last_loan_] {
      loans_.erase(number);
      review();
    });
  }
}

}  // namespace tieline::round
