#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/federation.hpp"
#include "base/ports.hpp"
#include "store/witness.hpp"

namespace tieline::store {

/// What the parts of one store share.
struct Context {
  ReplicaId self;
  Center center;
  std::vector<std::uint32_t> siblings;
  std::uint64_t boot = 0;  ///< Random, and never 0.
  std::uint64_t host = 0;
  std::optional<std::uint64_t> former_host;
  /// How long a call waits for replies.
  Duration patience = std::chrono::seconds(10);
  Runtime& runtime;
  Witness& witness;
  std::function<void(std::string_view what)> count;
  std::function<bool(std::uint32_t sibling)> seems_silent;
  bool healthy = false;
  /// It is new to the center, and counts as healthy, but has yet to copy old solutions that too few others hold.
  bool owes_history = false;
  /// It was healthy in this process, under an earlier charter, and its disk has lost nothing since.
  bool carries_on = false;
};

/// A callback to be called `count` times. After the last, `done` learns whether all were true.
inline Disk::Synced after_all(std::size_t count, Disk::Synced done) {
  struct State {
    std::size_t left = 0;
    Disk::Synced done;
    bool all = true;
  };
  if (count == 0) {
    done(true);
    return {};
  }
  return [state = std::make_shared<State>(State{count, std::move(done)})](bool one) {
    state->all = state->all && one;
    if (--state->left == 0) {
      state->done(state->all);
    }
  };
}

}  // namespace tieline::store
