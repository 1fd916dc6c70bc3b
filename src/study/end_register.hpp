#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/scope.hpp"
#include "store/replicated_store.hpp"
#include "study/study.hpp"

namespace tieline::study {

/// Names one of the outcomes that replicas have proposed for a study. It is drawn at random, and never zero.
using EndTag = std::uint64_t;

inline EndTag drawn_tag(Runtime& runtime) {
  return runtime.random() | 1;
}

/// Chooses one end for each study, for good. It keeps only the tag, and the outcomes stay in memory.
///
/// This is Paxos on two notes of the store, which sees to restarts and lost disks. One has the highest ballot. The
/// other has a tag, with the ballot that wrote it as its version. A replica raises the ballot, takes over any tag that
/// it then finds, and writes that or its own. If the ballot is still its own after that, every later one will find this
/// tag.
///
/// A center that has lost the ledger must still end its studies, so a write counts though it is unwitnessed. A replica
/// that recovers without a sibling may have forgotten such a write. A study from before that then needs all replicas.
class EndRegister {
 public:
  /// Is given nothing if no majority answered, or another replica came between.
  using Chosen = std::function<void(std::optional<EndTag>)>;

  EndRegister(Runtime& runtime, store::ReplicatedStore& store) : runtime_(runtime), store_(store) {}

  /// `written` hears of every study for which a tag is written, now and later. It must not call the store.
  void watch(const std::function<void(StudyId)>& written);
  /// Some tag is written here, which need not be the one that is chosen.
  [[nodiscard]] bool is_written(StudyId id) const;
  /// After a true, `is_written` holds for every study whose end was chosen before, and since the ledger had that
  /// length.
  void refresh(const Scope& scope, std::uint64_t since_slot, const std::function<void(bool)>& done);
  /// Without a `proposal` it finishes what another replica began.
  void choose(const Scope& scope, const Order& order, std::optional<EndTag> proposal, const Chosen& done);

 private:
  /// Gives true if a majority has the note, and `ballot` was still the highest after that.
  void write(const Scope& scope, const Order& order, std::uint64_t ballot, std::optional<EndTag> tag,
             const std::function<void(bool)>& done);

  Runtime& runtime_;
  store::ReplicatedStore& store_;
};

}  // namespace tieline::study
