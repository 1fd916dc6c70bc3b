// storage_cost latency FOLDER SEAL_KB SNAPSHOTS   14 centers submit and seal at once, on each layout in turn
// storage_cost empty FOLDER SEAL_KB SNAPSHOTS     a replica returns with an empty disk
// storage_cost growth FOLDER SEAL_KB SNAPSHOTS    time and memory as snapshots pile up
// storage_cost open FOLDER RECORD_KB SNAPSHOTS    opening a long history, from the page cache and from the disk

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <latch>
#include <list>
#include <thread>

#include "base/check.hpp"
#include "other_layouts.hpp"
#include "real_center.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Centers = std::list<RealCenter>;

struct Job {
  fs::path folder;
  std::size_t seal_bytes = 0;
  std::uint64_t snapshots = 0;
};

double ms_since(Instant start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

/// Compresses to about three quarters.
Blob fresh_blob(std::size_t bytes) {
  static std::mt19937_64 engine;
  std::vector<std::uint64_t> words(bytes / 8 + 2);
  std::ranges::generate(words, [] { return engine() & 0x3f3f3f3f3f3f3f3f; });
  return Blob::of(std::string(reinterpret_cast<const char*>(words.data()), words.size() * 8));
}

struct Times {
  std::vector<double> submit_ms;
  std::vector<double> seal_ms;

  static std::string summary(std::vector<double> times) {
    std::ranges::sort(times);
    return fmt::format("median {:.1f} ms, p99 {:.1f} ms", times[times.size() / 2], times[times.size() * 99 / 100]);
  }
  [[nodiscard]] std::string summary() const { return "submit " + summary(submit_ms) + "; seal " + summary(seal_ms); }
};

/// The time until every center has answered.
template <typename Call>
double at_all(Centers& centers, const Call& call) {
  const auto answered = std::make_shared<std::latch>(centers.size());
  const Instant start = Clock::now();
  for (RealCenter& center : centers) {
    center.run(0, [&, answered](ReplicatedStore& store) {
      call(store, [answered](Saved saved) {
        check(saved == Saved::yes, "a write without faults is saved");
        answered->count_down();
      });
    });
  }
  answered->wait();
  return ms_since(start);
}

void publish(Centers& centers, SnapshotId snapshot, std::size_t bytes, Duration solve, Times& times) {
  const Blob submission = fresh_blob(std::min<std::size_t>(bytes / 10, 100'000));
  const Bundle bundle{fresh_blob(100), {fresh_blob(bytes / 5), fresh_blob(bytes / 5)}, {fresh_blob(bytes * 3 / 5)}};
  times.submit_ms.push_back(
      at_all(centers, [&](ReplicatedStore& store, const auto& done) { store.submit(snapshot, submission, done); }));
  std::this_thread::sleep_for(solve);
  times.seal_ms.push_back(
      at_all(centers, [&](ReplicatedStore& store, const auto& done) { store.seal(snapshot, bundle, done); }));
  for (RealCenter& center : centers) {
    for (std::uint32_t index = 0; index < RealCenter::replicas; ++index) {
      center.run(index,
                 [snapshot, seal = bundle.seal.digest](ReplicatedStore& store) { store.settle(snapshot, seal); });
    }
  }
  std::this_thread::sleep_for(solve);
}

template <typename Layout = WrappedDisk>
Centers start_centers(const fs::path& folder, int count) {
  Centers centers;
  for (int number = 0; number < count; ++number) {
    RealCenter& center = centers.emplace_back(folder / std::to_string(number), [](std::unique_ptr<Disk> disk) {
      return std::make_unique<Layout>(std::move(disk));
    });
    for (std::uint32_t index = 0; index < RealCenter::replicas; ++index) {
      center.await_healthy(index);
    }
  }
  return centers;
}

template <typename Layout>
void measure_latency(const Job& job, const char* name) {
  Times times;
  Centers centers = start_centers<Layout>(job.folder / name, 14);
  for (std::uint64_t snapshot = 1; snapshot <= job.snapshots; ++snapshot) {
    publish(centers, SnapshotId{snapshot}, job.seal_bytes, 100ms, times);
  }
  centers.clear();
  fs::remove_all(job.folder / name);
  fmt::print("{:18} {}\n", name, times.summary());
}

void measure_restart(RealCenter& center, bool empty) {
  std::this_thread::sleep_for(4s);
  center.stop(2);
  if (empty) {
    fs::remove_all(center.folder(2));
  }
  const Instant start = Clock::now();
  center.start(2);
  center.await_healthy(2);
  fmt::print("healthy after {:.0f} ms with {} disk\n", ms_since(start), empty ? "an empty" : "its own");
}

void measure_empty(const Job& job) {
  Centers centers = start_centers(job.folder, 1);
  std::uint64_t snapshot = 0;
  for (Times unused; snapshot < job.snapshots;) {
    publish(centers, SnapshotId{++snapshot}, job.seal_bytes, {}, unused);
  }
  measure_restart(centers.front(), false);
  Times before;
  while (before.seal_ms.size() < 100) {
    publish(centers, SnapshotId{++snapshot}, job.seal_bytes, 50ms, before);
  }
  measure_restart(centers.front(), true);
  const auto files = [&](std::uint32_t index) {
    return std::ranges::distance(fs::recursive_directory_iterator(centers.front().folder(index) / "blobs"));
  };
  Times copying;
  const Instant start = Clock::now();
  while (files(2) < files(0)) {
    publish(centers, SnapshotId{++snapshot}, job.seal_bytes, 50ms, copying);
  }
  fmt::print("copied in {:.0f} ms\nbefore:  {}\ncopying: {}\n", ms_since(start), before.summary(), copying.summary());
}

void measure_growth(const Job& job) {
  Centers centers = start_centers(job.folder, 1);
  Times times;
  for (std::uint64_t snapshot = 1; snapshot <= job.snapshots; ++snapshot) {
    publish(centers, SnapshotId{snapshot}, job.seal_bytes, {}, times);
    if (snapshot % (job.snapshots / 5) == 0) {
      rusage usage{};
      getrusage(RUSAGE_SELF, &usage);
      fmt::print("{:8}: {}; peak {} MB\n", snapshot, std::exchange(times, {}).summary(), usage.ru_maxrss / 1024);
    }
  }
  fmt::print("database {} bytes a snapshot\n", fs::file_size(centers.front().folder(0) / "rows.db") / job.snapshots);
  measure_restart(centers.front(), false);
  measure_restart(centers.front(), true);
}

/// Rows of the sizes and in the order that the ledger and the store leave.
void write_history(const Job& job) {
  const auto disk = open_disk(job.folder, [](const Task& task) { task(); });
  std::vector<Disk::Write> writes;
  for (std::uint64_t snapshot = 1; snapshot <= job.snapshots; ++snapshot) {
    const auto add = [&](const std::string& key, std::size_t bytes) {
      writes.push_back({key, fresh_blob(bytes).content->substr(0, bytes)});
    };
    add(fmt::format("ledger/entry/{:016x}", snapshot), job.seal_bytes);
    add(fmt::format("ledger/outcome/{:016x}", snapshot), 12);
    add(fmt::format("vault/r/{:08x}", ~snapshot), 270);
    add(fmt::format("vault/l/{:08x}", snapshot), 9);
    add(fmt::format("vault/s/{:08x}", snapshot), 0);
    for (int blob = 0; blob < 5; ++blob) {
      add("vault/o/" + fresh_blob(8).digest.bytes(), 4);
    }
    if (snapshot % 10'000 == 0 || snapshot == job.snapshots) {
      std::latch synced(1);
      disk->commit(std::exchange(writes, {}), [&](bool) { synced.count_down(); });
      synced.wait();
    }
  }
}

void measure_opening(const Job& job) {
  write_history(job);
  const fs::path rows = job.folder / "rows.db";
  fmt::print("database {} MB\n", fs::file_size(rows) / 1'000'000);
  for (const bool cached : {true, false, true, false, true, false}) {
    if (!cached) {
      const int descriptor = open(rows.c_str(), O_RDONLY);
      posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
      close(descriptor);
    }
    const Instant start = Clock::now();
    const auto disk = open_disk(job.folder, [](const Task& task) { task(); });
    fmt::print("open after {:.0f} ms, {}\n", ms_since(start), cached ? "cached" : "not cached");
  }
}

}  // namespace
}  // namespace tieline::store

int main(int count, char** arguments) {  // NOLINT(bugprone-exception-escape): an abort ends the trial well enough.
  using namespace tieline::store;
  tieline::check(count == 5, "usage: storage_cost latency|empty|growth|open FOLDER KB SNAPSHOTS");
  const std::string_view mode = arguments[1];
  const Job job{fs::path(arguments[2]) / "storage-cost", std::stoul(arguments[3]) * 1000, std::stoul(arguments[4])};
  tieline::check(!fs::exists(job.folder), "the folder holds no earlier run");
  if (mode == "latency") {
    measure_latency<WrappedDisk>(job, "side-by-side");
    measure_latency<RowsAfterBlobs>(job, "rows-after-blobs");
    measure_latency<BlobsAsRows>(job, "blobs-as-rows");
  } else if (mode == "empty") {
    measure_empty(job);
  } else if (mode == "open") {
    measure_opening(job);
  } else {
    measure_growth(job);
  }
  fs::remove_all(job.folder);
}
