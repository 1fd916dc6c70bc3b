#include "store/sweep.hpp"

#include <utility>

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

/// Leaves the disk to the copying of what the replica has missed.
constexpr Duration first_delay = 1min;
/// A year's five million blobs take an hour and a half.
constexpr Duration step_interval = 100ms;
constexpr int blobs_per_step = 100;

}  // namespace

void Sweep::start() {
  context_.runtime.after(first_delay, [this] { list_next_group(); });
}

void Sweep::list_next_group() {
  if (next_group_ < Disk::blob_groups) {
    disk_.list_blobs(next_group_++, [this](std::vector<Digest> digests) {
      unchecked_ = std::move(digests);
      step();
    });
  }
}

void Sweep::step() {
  for (int count = 0; count < blobs_per_step && !unchecked_.empty() && !rows_.refused(); ++count) {
    shelf_.discard_if_unused(unchecked_.back());
    unchecked_.pop_back();
  }
  context_.runtime.after(step_interval, [this] { unchecked_.empty() ? list_next_group() : step(); });
}

}  // namespace tieline::store
