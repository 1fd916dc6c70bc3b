#include "store/disk/blob_watch.hpp"

#include <sys/stat.h>

#include <chrono>
#include <cstring>
#include <ctime>
#include <utility>

#include "store/disk/blob_files.hpp"
#include "store/disk/rest.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration interval = 250ms;
/// Some file systems keep times in whole seconds, so a further change within this may leave a folder's time as it is.
constexpr Duration coarsest_time = 1100ms;
/// Every snapshot changes some folders. Listing those of a long history must not take more than this part of a core.
constexpr int rests_per_listing = 50;

/// Unlike the time of modification, no program can put it back.
using ChangeTime = std::pair<std::int64_t, std::int64_t>;

ChangeTime change_time_of(const fs::path& folder) {
  struct stat status{};
  return ::stat(folder.c_str(), &status) == 0 ? ChangeTime(status.st_ctim.tv_sec, status.st_ctim.tv_nsec)
                                              : ChangeTime();
}

/// By this thread. A busy machine, which keeps it waiting, is no reason to look less often.
Duration time_worked() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::uint64_t term_of(const Digest& digest) {
  std::uint64_t term = 0;
  std::memcpy(&term, digest.value.data(), sizeof(term));
  return term;
}

std::optional<std::uint64_t> sum_of_files(const fs::path& folder, int group) {
  std::uint64_t sum = 0;
  const bool is_whole = for_each_blob_file(folder, group, [&](const Digest& digest) { sum += term_of(digest); });
  return is_whole ? std::optional(sum) : std::nullopt;
}

}  // namespace

BlobWatch::BlobWatch(fs::path folder) : folder_(std::move(folder)) {
  for (int group = 0; group < Disk::blob_groups; ++group) {
    groups_[group].sum = sum_of_files(folder_, group);
  }
  thread_ = std::jthread([this](const std::stop_token& stop) { keep_watching(stop); });
}

void BlobWatch::expect(const Digest& digest, const std::function<int()>& change) {
  Group& group = groups_[group_of(digest)];
  std::unique_lock lock(mutex_);
  ++group.changes_begun;
  lock.unlock();
  const int added = change();
  lock.lock();
  ++group.changes_ended;
  if (group.sum) {
    *group.sum += added * term_of(digest);
  }
}

bool BlobWatch::compare(int group) {
  Group& expected = groups_[group];
  std::unique_lock lock(mutex_);
  const std::uint64_t ended_before = expected.changes_ended;
  if (expected.changes_begun != ended_before) {
    return false;
  }
  lock.unlock();
  const std::optional<std::uint64_t> found = sum_of_files(folder_, group);
  lock.lock();
  if (!found || expected.changes_begun != ended_before) {
    return false;
  }
  surprises_ += std::exchange(expected.sum, found) == found ? 0 : 1;
  return true;
}

void BlobWatch::keep_watching(const std::stop_token& stop) {
  struct Seen {
    ChangeTime time;
    Instant since;
    bool compared = false;
    bool settled = false;  ///< It was compared when that time could hide no more changes.
  };
  std::array<Seen, Disk::blob_groups> seen{};
  const std::vector<fs::path> folders = blob_folders(folder_);
  while (rest(stop, interval)) {
    for (int group = 0; group < Disk::blob_groups; ++group) {
      Seen& last = seen[group];
      if (const ChangeTime time = change_time_of(folders[group]); time != last.time) {
        last = {.time = time, .since = Clock::now()};
      }
      const bool is_old = Clock::now() > last.since + coarsest_time;
      if (last.settled || (last.compared && !is_old)) {
        continue;
      }
      const Duration worked = time_worked();
      last.compared = compare(group);
      last.settled = last.compared && is_old;
      if (!rest(stop, rests_per_listing * (time_worked() - worked))) {
        return;
      }
    }
  }
}

}  // namespace tieline::store
