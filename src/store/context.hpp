#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "base/federation.hpp"
#include "base/ports.hpp"

namespace tieline::store {

/// What the parts of one vault share.
struct Context {
  ReplicaId self;
  Center center;
  std::vector<std::uint32_t> siblings;
  std::uint64_t boot = 0;  ///< Random, and never 0.
  /// How long a call waits for replies. It never exceeds the grace, so a replica that has been silent for the grace
  /// has no call left that counts an earlier boot's reply.
  Duration patience{};
  Duration grace{};
  Runtime& runtime;
  std::function<void(std::string_view what)> count;
  bool healthy = false;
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
