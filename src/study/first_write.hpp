#pragma once

// Of two notes the later version wins, so two first writes of one key would both be confirmed, and one lost. Each
// therefore saves a claim under a key of its own, and then reads all claims: of any two, at least one sees the other.
// The later of two withdraws its claim, and the earlier waits for that. Claims of one value are no rivals.

#include <cstdint>
#include <functional>
#include <string>

#include "store/replicated_store.hpp"
#include "study/study.hpp"

namespace tieline::study {

struct FirstWrite {
  std::string key;
  std::uint64_t version = 0;
  Digest meaning;  ///< Of the value.
  std::function<bool()> may_act;
};

/// Gives `Kept::yes` if no first write of another value has taken effect, or ever can. A rival that died with its
/// claim standing may have written, and so leaves the key to ranked writes.
void claim_first_write(Runtime& runtime, store::ReplicatedStore& store, FirstWrite write,
                       std::function<void(Kept)> done);

/// Of a write that the store has ended so.
Kept kept_as(store::Saved saved);

}  // namespace tieline::study
