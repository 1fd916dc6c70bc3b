#pragma once

#include <algorithm>
#include <thread>
#include <vector>

#include "base/spare_threads.hpp"

namespace tieline {

/// Lends as many as are asked for.
struct NewThreads final : SpareThreads {
  void lend(int most, const std::function<void()>& help) override {
    std::generate_n(std::back_inserter(threads), most, [&] { return std::jthread(help); });
  }
  std::vector<std::jthread> threads;
};

}  // namespace tieline
