#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "store/calls.hpp"
#include "store/catalog.hpp"

namespace tieline::store {

/// Lets rival submissions that have split the votes end with one of them taken.
///
/// A vote counts only at the writers that were given it. So a replica may change its vote once each of those has
/// released it: that writer has counted no majority for the ID, and forgets the vote. Neither can know what an earlier
/// boot did, so both must have first heard of the ID after they caught up. Time decides only who tries first.
class SplitVotes {
 public:
  SplitVotes(const Context& context, Catalog& catalog, Calls& calls)
      : context_(context), catalog_(catalog), calls_(calls) {}

  /// Follows the catalog.
  void changed(const Record& before, const Record& after);
  /// What to tell a writer whose proposal the record alone would give `verdict`.
  [[nodiscard]] Reply::Verdict qualify(const Record& proposal, Reply::Verdict verdict);
  /// The writer is about to be given this replica's vote.
  void given(const Record& proposal, std::uint32_t writer);

  /// As a writer: a majority has voted for a submission, so none of its votes is ever released.
  void counted_majority(const std::string& name);
  /// As a writer: forgets the votes that `voter` has given so far, if it may.
  [[nodiscard]] bool release(const std::string& name, std::uint32_t voter);

 private:
  struct Vote {
    enum class State { open, asking_release, firm };
    State state = State::open;
    Indices writers;                        ///< Those that may count it.
    std::optional<Instant> rival_heard_at;  ///< First, since it was cast.
    bool has_changed = false;
    bool majority_counted = false;
  };

  void ask_release(const Record& rival);

  const Context& context_;
  Catalog& catalog_;
  Calls& calls_;
  std::map<std::string, Vote> votes_;  ///< By record, until it is confirmed or decided.
};

}  // namespace tieline::store
