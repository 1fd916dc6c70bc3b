#pragma once

#include <map>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "proto/solve.pb.h"

namespace tieline::solver {

/// What an area has told of its plants at one base solution. Most outages switch the same few, which stand nearest to
/// their limits. Any thread may call it.
class PlantResponseCache {
 public:
  template <typename Compute>
  peer::PlantResponse get(std::span<const int> plants, double weight, Compute compute) {
    Key key(weight, {plants.begin(), plants.end()});
    std::unique_lock lock(mutex_);
    if (const auto found = responses_.find(key); found != responses_.end()) {
      return found->second;
    }
    lock.unlock();
    peer::PlantResponse response = compute();
    lock.lock();
    if (bytes_ > most_bytes) {
      responses_.clear();
      bytes_ = 0;
    }
    bytes_ += sizeof(Key) + sizeof(response) + plants.size_bytes() + response.sums().counts().size();
    responses_.emplace(std::move(key), response);
    return response;
  }

 private:
  using Key = std::pair<double, std::vector<int>>;
  static constexpr std::size_t most_bytes = 1 << 20;

  std::mutex mutex_;
  std::map<Key, peer::PlantResponse> responses_;
  std::size_t bytes_ = 0;
};

}  // namespace tieline::solver
