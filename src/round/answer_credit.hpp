#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "round/solve_host.hpp"

namespace tieline::round {

/// Bounds the bytes of long answers that a replica's hard outages have asked for and not yet received.
///
/// Among thousands of ties, one exchange of whole Jacobians fills a link for a second, and dozens may be wanted at
/// once. What has been asked for cannot be called back, and the manifests would queue behind it until after the
/// deadline. So such questions wait here instead, where they can still be given up.
class AnswerCredit {
 public:
  /// Enough to keep a fast link busy while the areas compute.
  static constexpr std::int64_t most_bytes = 4 << 20;
  /// An exchange whose answers are shorter in all needs no credit.
  static constexpr std::int64_t least_exchange_bytes = most_bytes / 2;

  struct Question {
    Scope::Alive alive;
    std::int64_t answer_bytes = 0;
    /// Puts the question, and calls `answered` when the answer has come.
    std::function<void(Task answered)> ask;
    /// False if its driver cannot do without it.
    std::function<bool()> give_up;
  };

  explicit AnswerCredit(solver::SharedCancellation cancellation) : cancellation_(std::move(cancellation)) {}

  int number_driver() { return ++last_driver_; }
  /// The oldest driver goes first, so that some outages are finished when time runs out, and not all half done.
  void add(int driver, Question question) { waiting_.emplace(driver, std::move(question)); }
  /// Asks those that fit, in order. Once the searches have been ended, it gives them up instead.
  void review();

 private:
  struct Loan {
    Scope::Alive alive;
    std::int64_t bytes = 0;
  };

  solver::SharedCancellation cancellation_;
  std::multimap<int, Question> waiting_;
  std::map<std::uint64_t, Loan> loans_;
  std::uint64_t last_loan_ = 0;
  int last_driver_ = 0;
};

/// About the most that the whole Jacobians in that center's answer take.
std::int64_t jacobian_bytes(const SolveHost& host, CenterId center, const peer::Question& question);

}  // namespace tieline::round
