#pragma once

// The thorough way to settle reactive limits. Each set of limit states is solved to the end before it is judged.

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "solver/newton/walk.hpp"

namespace tieline::solver {

class Descents {
 public:
  enum class Effort : std::uint8_t {
    /// Newton's method is given up once it stalls, and a descent takes over what earlier ones found for the same modes.
    frugal,
    /// Newton's method may wander as long as a central solver's does, and from each start it may find another root.
    lavish,
  };

  Descents(Walk& walk, double tolerance_pu, Effort effort)
      : walk_(walk), tolerance_pu_(tolerance_pu), effort_(effort) {}

  /// A central solver's procedure, from a position that has been asked about. All buses that break the rules switch
  /// together, or ever fewer of the worst while that fails or leads back to earlier modes. How badly they break
  /// them stays in their areas, so where it would choose between areas, this guesses, and comes back for the others.
  Task<bool> descend();

  /// Where a descent first got stuck, if any solved the equations at all.
  [[nodiscard]] const Position* dead_end() const { return dead_end_; }
  /// Some descent came back to a solution that it had left.
  [[nodiscard]] bool has_circled() const { return has_circled_; }
  /// Newton's method solved most of the limit states that were tried. Near a collapse it fails on about half.
  [[nodiscard]] bool is_tangled() const { return forks_.size() > 3 * failures_; }

 private:
  /// A solution of the equations, which may break the limit rules.
  using Fork = Position;

  /// After `exhausted` another guess is worth trying. `failed` came of switching all, which is no guess.
  enum class Turn : std::uint8_t { solved, failed, exhausted };

  Task<bool> descend_from(const Fork& fork, int failures);
  /// The worst breaches of one party, or of each.
  Task<Turn> switch_ever_fewer(const Fork& fork, std::optional<int> party, int failures);
  /// The solution with the walk's present modes, if there is one.
  Task<Fork*> solve();

  Walk& walk_;
  double tolerance_pu_;
  Effort effort_;
  std::deque<Fork> forks_;
  std::map<ModeLabels, Fork*> known_;  ///< Null where Newton's method failed.
  std::set<ModeLabels> tried_;         ///< In the present descent.
  const Fork* dead_end_ = nullptr;
  std::size_t failures_ = 0;
  bool has_circled_ = false;
};

}  // namespace tieline::solver
