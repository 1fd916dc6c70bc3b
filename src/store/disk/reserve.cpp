#include "store/disk/reserve.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "store/disk/file.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;

/// The rows of some thousand refused snapshots.
constexpr std::uintmax_t most_bytes = 4 << 20;
constexpr std::uintmax_t shares_of_a_small_disk = 16;

std::uintmax_t size_on(const fs::space_info& disk) {
  return std::min(most_bytes, disk.capacity / shares_of_a_small_disk);
}

}  // namespace

Reserve::Reserve(fs::path file) : file_(std::move(file)), kept_(held_bytes() > 0) {
  keep();
}

bool Reserve::keep() {
  const std::lock_guard guard(mutex_);
  if (kept_) {
    return true;
  }
  std::error_code failure;
  const fs::space_info space = fs::space(file_.parent_path(), failure);
  // Some file systems state no size.
  if (failure || space.capacity == 0) {
    kept_ = true;
    return true;
  }
  // Merely trying would take the last room from a commit.
  least_free_ = std::min(least_free_, space.available);
  const bool makes_do = space.available < size_on(space) && space.available >= least_free_ + size_on(space) / 4;
  const std::uintmax_t bytes = makes_do ? (space.available + least_free_) / 2 : size_on(space);
  may_be_short_ = true;
  kept_ = space.available >= bytes && File(file_, O_WRONLY | O_CREAT).allocate(bytes);
  if (!kept_) {
    fs::remove(file_, failure);
  }
  return kept_;
}

bool Reserve::leaves_free(std::uintmax_t bytes) {
  std::unique_lock guard(mutex_, std::try_to_lock);
  std::error_code failure;
  const fs::space_info space = fs::space(file_.parent_path(), failure);
  if (guard) {
    least_free_ = std::min(least_free_, space.available);
    guard.unlock();
  }
  return (failure || space.capacity == 0 || space.available >= bytes + (kept_ ? 0 : size_on(space))) && keep();
}

bool Reserve::is_short_of(std::uintmax_t bytes) const {
  std::error_code failure;
  const fs::space_info space = fs::space(file_.parent_path(), failure);
  return !failure && space.capacity > 0 && space.available < bytes + 2 * size_on(space);
}

void Reserve::lend(double kept_share, const std::function<void()>& work) {
  std::error_code failure;
  const std::uintmax_t whole = size_on(fs::space(file_.parent_path(), failure));
  const auto kept = std::min(static_cast<std::uintmax_t>(kept_share * static_cast<double>(whole)), held_bytes());
  fs::resize_file(file_, kept, failure);
  may_be_short_ = true;
  try {
    work();
  } catch (...) {
    refill();
    throw;
  }
  refill();
}

void Reserve::top_up() {
  if (!kept_ || !may_be_short_) {
    return;
  }
  std::error_code failure;
  if (const fs::space_info space = fs::space(file_.parent_path(), failure); space.available >= 2 * size_on(space)) {
    refill();
    may_be_short_ = false;
  }
}

void Reserve::refill() {
  std::error_code failure;
  const fs::space_info space = fs::space(file_.parent_path(), failure);
  if (const std::uintmax_t held = held_bytes(); !failure && held < size_on(space) && space.available > 0) {
    std::ignore = File(file_, O_WRONLY | O_CREAT).allocate(std::min(size_on(space), held + space.available));
  }
}

std::uintmax_t Reserve::held_bytes() const {
  std::error_code absent;
  const std::uintmax_t size = fs::file_size(file_, absent);
  return absent ? 0 : size;
}

bool Reserve::give_up() {
  const std::lock_guard alone(holders_);
  const std::lock_guard guard(mutex_);
  std::error_code failure;
  if (!kept_.exchange(false) || !fs::remove(file_, failure)) {
    return false;
  }
  least_free_ = UINTMAX_MAX;
  spdlog::warn("{} is given up to the rows, and no blob is stored until there is room for it again", file_.string());
  return true;
}

}  // namespace tieline::store
