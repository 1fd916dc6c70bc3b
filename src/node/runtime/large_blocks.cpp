#include "node/runtime/large_blocks.hpp"

#include <pthread.h>
#include <sys/mman.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <mutex>
#include <new>
#include <utility>

namespace tieline::node {
namespace {

constexpr std::size_t region_bytes = HugePages::region_bytes;
/// The C library maps a larger block by itself, and unmaps it as soon as it is free.
constexpr std::size_t most_bytes = 32 << 20;

/// A region is a row of blocks. No two neighbours are free.
struct Block {
  std::uint32_t bytes = 0;           ///< With the header.
  std::uint32_t previous_bytes = 0;  ///< 0 for a region's first.
  HugePages::Region region = 0;
  std::uint8_t heap = 0;
  bool is_last = false;
  bool is_free = false;
  /// These two lie in the contents, so only a free block has them.
  alignas(16) Block* next_free = nullptr;
  Block* previous_free = nullptr;

  std::byte* at(std::ptrdiff_t offset) { return reinterpret_cast<std::byte*>(this) + offset; }
  Block* next() { return is_last ? nullptr : reinterpret_cast<Block*>(at(bytes)); }
  Block* previous() {
    return previous_bytes == 0 ? nullptr : reinterpret_cast<Block*>(at(-std::ptrdiff_t{previous_bytes}));
  }

  void absorb_next() {
    const Block& absorbed = *next();
    is_last = absorbed.is_last;
    bytes += absorbed.bytes;
  }
};

constexpr std::size_t header_bytes = offsetof(Block, next_free);
constexpr std::size_t least_block_bytes = header_bytes + large_class_of(0).bytes;
constexpr std::size_t list_count = large_class_of(region_bytes).index + 1;

/// Of the largest class that it can serve.
std::size_t list_of(const Block& block) {
  return large_class_of(block.bytes - header_bytes + 1).index - 1;
}

constinit std::mutex mutex;
/// A block in use occupies the header that follows it too, and the first header of a region stays occupied. So no
/// header lies on a free page.
constinit HugePages pages;

Block* map_region(std::uint8_t heap) {
  const std::optional<HugePages::Region> region = pages.map_region();
  if (!region) {
    return nullptr;
  }
  pages.occupy(*region, pages.start_of(*region), sizeof(Block));
  return new (pages.start_of(*region)) Block{.bytes = region_bytes, .region = *region, .heap = heap, .is_last = true};
}

class FreeLists {
 public:
  /// Joins it with its free neighbours.
  void add(Block* block) {
    if (Block* const next = block->next(); next != nullptr && next->is_free) {
      remove(*next);
      block->absorb_next();
    }
    if (Block* const previous = block->previous(); previous != nullptr && previous->is_free) {
      remove(*previous);
      previous->absorb_next();
      block = previous;
    }
    if (Block* const next = block->next()) {
      next->previous_bytes = block->bytes;
    }
    const std::size_t list = list_of(*block);
    block->is_free = true;
    block->previous_free = nullptr;
    block->next_free = std::exchange(firsts_[list], block);
    if (block->next_free != nullptr) {
      block->next_free->previous_free = block;
    }
    filled_[list / word_bits] |= std::uint64_t{1} << list % word_bits;
  }

  /// One of the smallest that serve this class, or null. A larger one is better, if that spares a fault.
  Block* take(SizeClass least) {
    Block* const smallest = first_from(least.index);
    Block* const resident = find_resident(smallest, header_bytes + least.bytes);
    Block* const block = resident != nullptr ? resident : smallest;
    if (block != nullptr) {
      remove(*block);
    }
    return block;
  }

 private:
  static constexpr std::size_t word_bits = 64;

  [[nodiscard]] Block* first_from(std::size_t list) const {
    std::uint64_t mask = ~std::uint64_t{0} << list % word_bits;
    for (std::size_t word = list / word_bits; word < filled_.size(); ++word, mask = ~std::uint64_t{0}) {
      if (const std::uint64_t lists = filled_[word] & mask; lists != 0) {
        return firsts_[word * word_bits + std::countr_zero(lists)];
      }
    }
    return nullptr;
  }

  /// The first from `block` on that begins with so many resident bytes. The search costs less than one fault.
  [[nodiscard]] Block* find_resident(Block* block, std::size_t bytes) const {
    constexpr int most_tries = 128;
    for (int tries = 0; block != nullptr && tries < most_tries; ++tries) {
      if (pages.are_resident(block->region, block->at(0), bytes)) {
        return block;
      }
      block = block->next_free != nullptr ? block->next_free : first_from(list_of(*block) + 1);
    }
    return nullptr;
  }

  void remove(Block& block) {
    const std::size_t list = list_of(block);
    block.is_free = false;
    (block.previous_free != nullptr ? block.previous_free->next_free : firsts_[list]) = block.next_free;
    if (block.next_free != nullptr) {
      block.next_free->previous_free = block.previous_free;
    }
    if (firsts_[list] == nullptr) {
      filled_[list / word_bits] &= ~(std::uint64_t{1} << list % word_bits);
    }
  }

  std::array<Block*, list_count> firsts_{};
  std::array<std::uint64_t, (list_count + word_bits - 1) / word_bits> filled_{};
};

/// What outlasts a snapshot is mostly small. Among the long vectors, each such block would keep a huge page mapped.
/// This includes the blocks of a message's arena, which have 8 kB and a header.
constexpr std::size_t most_bytes_in_first_heap = 9 << 10;
constinit std::array<FreeLists, 2> heaps;
constexpr std::uint8_t heap_of_long_vectors = 1;

// A child of `fork` must not find the heap locked by a thread that it lacks.
[[maybe_unused]] const int fork_handlers =
    pthread_atfork([] { mutex.lock(); }, [] { mutex.unlock(); }, [] { mutex.unlock(); });

void release(std::size_t kept_bytes, bool spares_recent) {
  std::unique_lock lock(mutex);
  for (HugePages::Region region = pages.region_count(); region-- > 0;) {
    while (pages.release_some(region, kept_bytes, spares_recent)) {
      lock.unlock();
      lock.lock();
    }
    pages.forget_recent(region);
  }
}

}  // namespace

void* take_large_block(std::size_t bytes) noexcept {
  if (bytes > most_bytes) {
    return std::malloc(bytes);
  }
  const SizeClass size = large_class_of(bytes);
  const auto needed = static_cast<std::uint32_t>(header_bytes + size.bytes);
  const std::uint8_t heap = bytes <= most_bytes_in_first_heap ? 0 : heap_of_long_vectors;
  const std::scoped_lock lock(mutex);
  Block* block = heaps[heap].take(size);
  block = block != nullptr ? block : map_region(heap);
  if (block == nullptr) {
    return nullptr;
  }
  if (block->bytes >= needed + least_block_bytes) {
    heaps[heap].add(new (block->at(needed)) Block{.bytes = std::exchange(block->bytes, needed) - needed,
                                                  .previous_bytes = needed,
                                                  .region = block->region,
                                                  .heap = heap,
                                                  .is_last = std::exchange(block->is_last, false)});
  }
  pages.occupy(block->region, block->at(0), block->bytes + sizeof(Block));
  return block->at(header_bytes);
}

void free_large_block(void* block, std::size_t bytes) noexcept {
  if (bytes > most_bytes) {
    std::free(block);
    return;
  }
  auto* const whole = reinterpret_cast<Block*>(static_cast<std::byte*>(block) - header_bytes);
  const std::scoped_lock lock(mutex);
  pages.vacate(whole->region, whole->at(0), whole->bytes + sizeof(Block));
  heaps[whole->heap].add(whole);
}

PageCounts count_pages() noexcept {
  const std::scoped_lock lock(mutex);
  return pages.counts();
}

std::size_t take_peak_of_pages() noexcept {
  const std::scoped_lock lock(mutex);
  return pages.take_peak();
}

// That leaves the page's contents alone, so it may be taken meanwhile.
bool add_free_page() noexcept {
  std::unique_lock lock(mutex);
  HugePages::Region region = 0;
  while (region < pages.region_count() &&
         (reinterpret_cast<Block*>(pages.start_of(region))->heap != heap_of_long_vectors ||
          pages.first_absent(region) == nullptr)) {
    ++region;
  }
  if (region == pages.region_count()) {
    Block* const block = map_region(heap_of_long_vectors);
    if (block != nullptr) {
      heaps[heap_of_long_vectors].add(block);
    }
    return block != nullptr;
  }
  std::byte* const page = pages.first_absent(region);
  lock.unlock();
  if (madvise(page, huge_page_bytes, MADV_POPULATE_WRITE) != 0) {
    return false;
  }
  lock.lock();
  pages.note_resident(region, page);
  return true;
}

void release_free_pages(std::size_t kept_bytes) noexcept {
  release(kept_bytes, false);
}

void release_stale_pages(std::size_t kept_bytes) noexcept {
  release(kept_bytes, true);
}

}  // namespace tieline::node
