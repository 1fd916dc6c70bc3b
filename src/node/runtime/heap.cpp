#include "node/runtime/heap.hpp"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <utility>

#include "node/runtime/block_cache.hpp"
#include "node/runtime/large_blocks.hpp"
#include "node/runtime/limits.hpp"

namespace tieline::node {
namespace {

/// The replicas of a machine share the first, but each may keep the second. Holes between blocks in use count too.
constexpr std::size_t free_bytes_of_a_machine = std::size_t{2} << 30;
constexpr std::size_t free_bytes_of_a_replica = 128 << 20;
/// Together they keep no more than one such part of the memory that is available.
constexpr std::size_t parts_of_available = 4;

}  // namespace

HeapBound::HeapBound(unsigned replicas_on_host, std::size_t available_bytes) : replicas_on_host_(replicas_on_host) {
  note_available(available_bytes);
}

void HeapBound::note_available(std::size_t available_bytes) {
  most_free_bytes_ = std::min(std::max(free_bytes_of_a_machine / replicas_on_host_, free_bytes_of_a_replica),
                              available_bytes / parts_of_available / replicas_on_host_);
}

void HeapBound::note_snapshot(std::size_t peak_bytes, PageCounts now) {
  // Like snapshots differ by less than a quarter.
  level_bytes_ = std::min(peak_bytes + peak_bytes / 4, now.blocks + most_free_bytes_);
}

std::size_t HeapBound::kept_bytes(PageCounts now) const {
  const std::size_t most_bytes = now.blocks + most_free_bytes_;
  return std::min(level_bytes_.value_or(most_bytes), most_bytes);
}

std::size_t HeapBound::first_need_bytes(std::size_t buses, std::size_t outages, PageCounts now) const {
  // Measured, for each bus. The windows bound what a long list takes.
  constexpr std::size_t base_bytes = 8 << 10;
  constexpr std::size_t outage_bytes = 96;
  constexpr std::size_t most_bytes = 64 << 10;
  return level_bytes_ ? 0
                      : std::min(buses * std::min(base_bytes + outages * outage_bytes, most_bytes), kept_bytes(now));
}

HeapKeeper::HeapKeeper(Runtime& runtime, unsigned replicas_on_host)
    : runtime_(runtime), bound_(replicas_on_host, available_bytes()) {
  sweep();
}

// Each job is short, so that reads and a snapshot that comes meanwhile get their turn.
void HeapKeeper::prepare_for(std::size_t buses, std::size_t outages) {
  constexpr std::size_t pages_in_a_job = 8;
  const PageCounts now = count_pages();
  const std::size_t need_bytes = bound_.first_need_bytes(buses, outages, now);
  const std::size_t pages = (need_bytes - std::min(need_bytes, now.resident())) / huge_page_bytes;
  if (pages == 0) {
    return;
  }
  const auto left = std::make_shared<std::size_t>(std::min(pages, pages_in_a_job));
  runtime_.compute(
      Urgency::background,
      [left] {
        while (*left > 0 && add_free_page()) {
          --*left;
        }
      },
      [=, this] {
        if (*left == 0) {
          prepare_for(buses, outages);
        }
      });
}

void HeapKeeper::after_snapshot() {
  // By then the snapshot's memory has been freed.
  constexpr auto delay = std::chrono::milliseconds(50);
  constexpr std::size_t much_in_c_heap = 32 << 20;
  runtime_.after(delay, [this] {
    const auto next = std::make_shared<HeapBound>(bound_);
    const auto tidy = [next] {
      empty_block_cache();
      next->note_available(available_bytes());
      next->note_snapshot(take_peak_of_pages(), count_pages());
      release_free_pages(next->kept_bytes(count_pages()));
      trim_c_heap(much_in_c_heap);
    };
    runtime_.compute(Urgency::background, tidy, [this, next] { bound_ = *next; });
  });
}

// A long list goes through stages, and its replicas are at their peaks at different times.
void HeapKeeper::sweep() {
  constexpr auto short_gap = std::chrono::milliseconds(200);
  constexpr auto long_gap = std::chrono::milliseconds(1000);
  const PageCounts now = count_pages();
  if (std::exchange(swept_bytes_, now.resident()) < now.resident()) {
    bound_.note_available(available_bytes());
  }
  const std::size_t kept_bytes = bound_.kept_bytes(now);
  if (now.free == 0 || now.resident() < kept_bytes + huge_page_bytes) {
    runtime_.after(long_gap, [this] { sweep(); });
    return;
  }
  // A job in the background would wait until the snapshot has ended.
  runtime_.compute(
      Urgency::critical, [kept_bytes] { release_stale_pages(kept_bytes); },
      [=, this] { runtime_.after(short_gap, [this] { sweep(); }); });
}

std::size_t resident_bytes() {
  std::size_t mapped = 0;
  std::size_t resident = 0;
  std::size_t of_files = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> of_files;
  return (resident - of_files) * static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
}

void trim_c_heap(std::size_t much_bytes) {
  const struct mallinfo2 heap = mallinfo2();
  if (resident_bytes() > heap.uordblks + heap.hblkhd + count_pages().resident() + much_bytes) {
    malloc_trim(0);
  }
}

}  // namespace tieline::node
