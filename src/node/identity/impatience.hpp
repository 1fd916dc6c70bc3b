#pragma once

#include <memory>
#include <utility>

#include "store/replicated_store.hpp"

namespace tieline::node {

/// Passes the store's answer on if it comes in time, and otherwise says `unavailable`. The store's work goes on.
inline store::ReplicatedStore::Done within(Duration patience, Runtime& runtime, store::ReplicatedStore::Done done) {
  auto once = [waiting = std::make_shared<store::ReplicatedStore::Done>(std::move(done))](store::Saved saved) {
    if (*waiting) {
      std::exchange(*waiting, nullptr)(saved);
    }
  };
  runtime.after(patience, [once] { once(store::Saved::unavailable); });
  return once;
}

}  // namespace tieline::node
