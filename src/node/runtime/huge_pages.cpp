#include "node/runtime/huge_pages.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <utility>

namespace tieline::node {
namespace {

constexpr std::size_t last_page = HugePages::pages_in_a_region - 1;

std::uint64_t mask_of(std::size_t first, std::size_t last) {
  return ~std::uint64_t{0} << first & ~std::uint64_t{0} >> (last_page - last);
}

std::size_t bytes_of(std::uint64_t pages) {
  return std::popcount(pages) * huge_page_bytes;
}

}  // namespace

std::uint64_t HugePages::Pages::under(const std::byte* first, std::size_t bytes) const {
  const auto offset = static_cast<std::size_t>(first - start);
  return mask_of(offset / huge_page_bytes, std::min((offset + bytes - 1) / huge_page_bytes, last_page));
}

std::optional<HugePages::Region> HugePages::map_region() {
  std::size_t room = region_bytes + huge_page_bytes;
  void* start = region_count_ < regions_.size()
                    ? mmap(nullptr, room, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                    : MAP_FAILED;
  if (start == MAP_FAILED) {
    return std::nullopt;
  }
  madvise(start, room, MADV_HUGEPAGE);
  regions_[region_count_].start = static_cast<std::byte*>(std::align(huge_page_bytes, region_bytes, start, room));
  return region_count_++;
}

void HugePages::occupy(Region region, const std::byte* first, std::size_t bytes) {
  Pages& pages = regions_[region];
  counts_.blocks += bytes;
  const std::uint64_t touched = pages.under(first, bytes);
  for (std::uint64_t rest = touched; rest != 0; rest &= rest - 1) {
    ++pages.blocks[std::countr_zero(rest)];
  }
  if (const std::uint64_t added = touched & ~pages.used; added != 0) {
    counts_.used += bytes_of(added);
    counts_.free -= bytes_of(added & pages.resident);
    peak_ = std::max(peak_, counts_.used);
    pages.used |= added;
    pages.resident |= added;
    pages.recent |= added;
  }
}

void HugePages::vacate(Region region, const std::byte* first, std::size_t bytes) {
  Pages& pages = regions_[region];
  counts_.blocks -= bytes;
  for (std::uint64_t rest = pages.under(first, bytes); rest != 0; rest &= rest - 1) {
    if (const int page = std::countr_zero(rest); --pages.blocks[page] == 0) {
      pages.used &= ~mask_of(page, page);
      counts_.used -= huge_page_bytes;
      counts_.free += huge_page_bytes;
    }
  }
}

bool HugePages::are_resident(Region region, const std::byte* first, std::size_t bytes) const {
  return (regions_[region].under(first, bytes) & ~regions_[region].resident) == 0;
}

std::byte* HugePages::first_absent(Region region) const {
  const auto page = static_cast<std::size_t>(std::countr_one(regions_[region].resident));
  return page <= last_page ? start_of(region) + page * huge_page_bytes : nullptr;
}

void HugePages::note_resident(Region region, const std::byte* page) {
  Pages& pages = regions_[region];
  const std::uint64_t added = pages.under(page, 1) & ~pages.resident;
  counts_.free += bytes_of(added);
  pages.resident |= added;
}

std::size_t HugePages::take_peak() {
  return std::exchange(peak_, counts_.used);
}

// Blocks are cut from the start of a free stretch, so its end is the least likely to be needed again.
bool HugePages::release_some(Region region, std::size_t kept_bytes, bool spares_recent) {
  // The caller's lock is then held for a tenth of a millisecond.
  constexpr std::size_t most_pages = 8;
  Pages& pages = regions_[region];
  const std::uint64_t spare = pages.resident & ~(spares_recent ? pages.recent : pages.used);
  const std::size_t resident = counts_.resident();
  if (spare == 0 || resident < kept_bytes + huge_page_bytes) {
    return false;
  }
  const std::size_t last = last_page - std::countl_zero(spare);
  const std::size_t count = std::min({static_cast<std::size_t>(std::countl_one(spare << (last_page - last))),
                                      (resident - kept_bytes) / huge_page_bytes, most_pages});
  const std::size_t first = last + 1 - count;
  madvise(pages.start + first * huge_page_bytes, count * huge_page_bytes, MADV_DONTNEED);
  pages.resident &= ~mask_of(first, last);
  counts_.free -= count * huge_page_bytes;
  return true;
}

}  // namespace tieline::node
