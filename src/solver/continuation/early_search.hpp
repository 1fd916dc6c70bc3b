#pragma once

// Between distant centers each exchange takes a round trip, so a search that needs no earlier result may run beside
// those before it. It counts only in its turn, and then just as if it had run there.

#include <optional>

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

class EarlySearch {
 public:
  /// Does nothing if its turn has come. `search` asks through `apart`, which is from `Coordinator::apart`.
  Task<bool> run_ahead(Coordinator& apart, Task<Candidate> search);
  /// Waits for the result, in a later job of the same `side_by_side`. If the search has not run ahead, `search` does
  /// the same through `coordinator`.
  Task<Candidate> in_turn(Coordinator& coordinator, Task<Candidate> search);

  [[nodiscard]] bool has_begun() const { return has_begun_; }
  [[nodiscard]] bool has_ended() const { return ended_.has_value(); }
  /// What it has found ahead of its turn, if that is neither a root nor a reason to search on.
  [[nodiscard]] const Candidate* end_in_vain() const;

 private:
  bool has_begun_ = false;
  int first_exchange_ = 0;
  std::optional<Coordinator> ended_;
  Candidate found_;
};

}  // namespace tieline::solver
