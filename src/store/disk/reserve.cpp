#include "store/disk/reserve.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/disk/file.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;

/// The rows of some thousand refused snapshots.
constexpr std::uintmax_t most_bytes = 4 << 20;
constexpr std::uintmax_t shares_of_a_small_disk = 16;

}  // namespace

Reserve::Reserve(fs::path file) : file_(std::move(file)) {
  std::error_code absent;
  const std::uintmax_t size = fs::file_size(file_, absent);
  kept_ = !absent && size > 0;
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
  const std::uintmax_t bytes = std::min(most_bytes, space.capacity / shares_of_a_small_disk);
  kept_ = space.available >= bytes && File(file_, O_WRONLY | O_CREAT).allocate(bytes);
  if (!kept_) {
    fs::remove(file_, failure);
  }
  return kept_;
}

bool Reserve::give_up() {
  const std::lock_guard alone(holders_);
  const std::lock_guard guard(mutex_);
  std::error_code failure;
  if (!kept_.exchange(false) || !fs::remove(file_, failure)) {
    return false;
  }
  spdlog::warn("{} is given up to the rows, and no blob is stored until there is room for it again", file_.string());
  return true;
}

}  // namespace tieline::store
