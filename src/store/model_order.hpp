#pragma once

// Which of a center's models is the newest.
//
// A call can arrive any time after it was sent, so its arrival shows only that it began no later. A rank is drawn when
// its client begins. So ranks alone order models, and a model that was offered without one after the highest rank was
// drawn may be the newest or not.

#include <cstdint>
#include <vector>

#include "base/digest.hpp"
#include "proto/replication.pb.h"

namespace tieline::store {

/// Both count in ranks, are 0 for none, and only ever rise.
struct Placing {
  std::uint64_t rank = 0;
  std::uint64_t offered_at = 0;  ///< When a registration without a rank arrived.
};

struct RankedModel {
  Digest digest;
  Placing placing;
};

struct RankedModels {
  /// Those without a rank as they first arrived, and then the others by rank.
  std::vector<RankedModel> all;
  std::uint64_t next_rank = 0;  ///< For a registration that begins now.

  [[nodiscard]] std::vector<Digest> digests() const;
  /// Every model that may be the newest. The last is the one that the center heard of last.
  [[nodiscard]] std::vector<Digest> newest() const;
};

/// From confirmed models' records, one for each. The next rank is above all others, and `clock_us` at least, since no
/// sibling knows of a rank that a client has yet to use.
RankedModels order_models(std::vector<center::StoreRecord> records, std::uint64_t clock_us);

}  // namespace tieline::store
