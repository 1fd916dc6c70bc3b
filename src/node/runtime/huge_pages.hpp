#pragma once

// The regions from which large_blocks.hpp cuts its blocks, and which of their huge pages are in use, free, or the
// system's. Nothing here takes a lock.

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

namespace tieline::node {

inline constexpr std::size_t huge_page_bytes = 2 << 20;

/// In bytes.
struct PageCounts {
  std::size_t blocks = 0;  ///< In use.
  std::size_t used = 0;    ///< The whole pages that those touch.
  std::size_t free = 0;    ///< The others that the system has given.

  [[nodiscard]] std::size_t resident() const { return used + free; }
};

class HugePages {
 public:
  using Region = std::uint16_t;

  static constexpr std::size_t pages_in_a_region = 64;
  static constexpr std::size_t region_bytes = pages_in_a_region * huge_page_bytes;

  /// Empty if there is no memory.
  std::optional<Region> map_region();
  [[nodiscard]] std::byte* start_of(Region region) const { return regions_[region].start; }
  [[nodiscard]] Region region_count() const { return region_count_; }

  /// A block lies on these bytes, as far as the region has them, or no longer does.
  void occupy(Region region, const std::byte* first, std::size_t bytes);
  void vacate(Region region, const std::byte* first, std::size_t bytes);
  /// Whether they can be written without a fault.
  [[nodiscard]] bool are_resident(Region region, const std::byte* first, std::size_t bytes) const;

  /// The region's first page that is the system's, or null.
  [[nodiscard]] std::byte* first_absent(Region region) const;
  /// The caller has faulted it in.
  void note_resident(Region region, const std::byte* page);

  [[nodiscard]] PageCounts counts() const { return counts_; }
  /// The most that was used at once since the last call.
  std::size_t take_peak();

  /// Gives back the last few of a region's free pages, unless only `kept_bytes` are resident. False if none went.
  bool release_some(Region region, std::size_t kept_bytes, bool spares_recent);
  /// From now on, only the pages that are in use, or come to be, are recent.
  void forget_recent(Region region) { regions_[region].recent = regions_[region].used; }

 private:
  /// The masks have a bit for each page.
  struct Pages {
    std::byte* start = nullptr;
    std::uint64_t resident = 0;
    std::uint64_t used = 0;
    std::uint64_t recent = 0;
    std::array<std::uint16_t, pages_in_a_region> blocks{};

    [[nodiscard]] std::uint64_t under(const std::byte* first, std::size_t bytes) const;
  };

  /// They span two terabytes. Entries that are never written take no memory.
  std::array<Pages, 1 << 14> regions_{};
  Region region_count_ = 0;
  PageCounts counts_;
  std::size_t peak_ = 0;
};

}  // namespace tieline::node
