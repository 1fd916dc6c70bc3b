#include "solver/continuation/early_search.hpp"

namespace tieline::solver {

Task<bool> EarlySearch::run_ahead(Coordinator& apart, Task<Candidate> search) {
  if (!std::exchange(has_begun_, true)) {
    first_exchange_ = apart.exchanges();
    found_ = co_await std::move(search);
    ended_ = apart;
  }
  co_return true;
}

const Candidate* EarlySearch::end_in_vain() const {
  const bool is_in_vain =
      ended_ && !found_.is_root() && !ended_->lower_root() && !ended_->parties()->slack_ends.must_restart();
  return is_in_vain ? &found_ : nullptr;
}

Task<Candidate> EarlySearch::in_turn(Coordinator& coordinator, Task<Candidate> search) {
  // Where a restart or a cancellation would have ended the search, it ends the wait. A result costs nothing more, so
  // only a restart voids it.
  Coordinator waiting = coordinator;
  waiting.set_budget(waiting.exchanges() + 1);
  const bool is_ahead = std::exchange(has_begun_, true);
  while (is_ahead && (ended_ ? !coordinator.parties()->slack_ends.must_restart() : waiting.has_budget())) {
    if (ended_) {
      coordinator.adopt(*ended_, first_exchange_);
      co_return found_;
    }
    co_await coordinator.channel().pause();
  }
  co_return co_await std::move(search);
}

}  // namespace tieline::solver
