#include "node/runtime/small_blocks.hpp"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <mutex>
#include <new>
#include <span>
#include <utility>

#include "node/runtime/block_cache.hpp"

namespace tieline::node {
namespace {

constexpr std::size_t alignment = 16;
constexpr std::size_t slab_bytes = 8 << 10;
/// Strides rise by the alignment up to the first, and then by the second up to the third.
constexpr std::size_t most_fine_bytes = 256;
constexpr std::size_t coarse_step_bytes = 64;
constexpr std::size_t most_stride_bytes = 1024;

struct Slab;

/// Every block follows one. It repeats what its slab knows, which is seldom in the cache when a block is freed.
struct Header {
  std::uint16_t bytes_after_slab = 0;  ///< 0 for a large block.
  std::uint16_t size_class = 0;
  std::uint32_t place = 0;  ///< Among the blocks of its slab.
};

constexpr std::size_t header_bytes = sizeof(Header);

Header& header_of(void* block) {
  return static_cast<Header*>(block)[-1];
}

Slab& slab_of(void* block) {
  return *reinterpret_cast<Slab*>(static_cast<std::byte*>(block) - header_of(block).bytes_after_slab);
}

constexpr std::size_t size_class_of(std::size_t stride) {
  return stride <= most_fine_bytes ? (stride - 1) / alignment
                                   : most_fine_bytes / alignment + (stride - most_fine_bytes - 1) / coarse_step_bytes;
}

constexpr std::size_t stride_of(std::size_t size_class) {
  constexpr std::size_t fine = most_fine_bytes / alignment;
  return size_class < fine ? (size_class + 1) * alignment
                           : most_fine_bytes + (size_class + 1 - fine) * coarse_step_bytes;
}

constexpr std::size_t size_classes = size_class_of(most_stride_bytes) + 1;

/// A free block is seldom in the cache, so a list through those would wait for memory at every step.
struct Slab {
  static constexpr std::size_t word_bits = 64;

  explicit Slab(std::size_t size_class);

  [[nodiscard]] void* block_at(std::size_t place) {
    constexpr std::size_t offset = (sizeof(Slab) + header_bytes + alignment - 1) / alignment * alignment;
    return reinterpret_cast<std::byte*>(this) + offset + place * stride;
  }

  void set_free(std::size_t place) {
    free[place / word_bits] |= std::uint64_t{1} << place % word_bits;
    ++free_count;
  }

  /// It must have one.
  void* take() {
    auto* const word = std::ranges::find_if(free, [](std::uint64_t bits) { return bits != 0; });
    --free_count;
    return block_at((word - free.begin()) * word_bits + std::countr_zero(std::exchange(*word, *word & (*word - 1))));
  }

  std::uint32_t stride;
  std::uint32_t capacity = 0;
  std::uint32_t free_count = 0;
  std::array<std::uint64_t, slab_bytes / alignment / word_bits> free{};  ///< A bit for each place.
  Slab* previous = nullptr;
  Slab* next = nullptr;
};

Slab::Slab(std::size_t size_class) : stride(stride_of(size_class)) {
  const auto* const start = reinterpret_cast<std::byte*>(this);
  for (auto* block = static_cast<std::byte*>(block_at(0)); block + stride <= start + slab_bytes; block += stride) {
    header_of(block) = {static_cast<std::uint16_t>(block - start), static_cast<std::uint16_t>(size_class), capacity};
    set_free(capacity++);
  }
}

/// The slabs of one size class that are partly free.
struct alignas(64) Pool {
  std::mutex mutex;
  Slab* first = nullptr;

  void add(Slab& slab) {
    slab.previous = nullptr;
    slab.next = std::exchange(first, &slab);
    if (slab.next != nullptr) {
      slab.next->previous = &slab;
    }
  }

  void remove(const Slab& slab) {
    (slab.previous != nullptr ? slab.previous->next : first) = slab.next;
    if (slab.next != nullptr) {
      slab.next->previous = slab.previous;
    }
  }
};

constinit std::array<Pool, size_classes> pools;

// A child of `fork` must not find a pool locked by a thread that it lacks.
void lock_pools() {
  for (Pool& pool : pools) {
    pool.mutex.lock();
  }
}

void unlock_pools() {
  for (Pool& pool : pools) {
    pool.mutex.unlock();
  }
}

[[maybe_unused]] const int fork_handlers = pthread_atfork(lock_pools, unlock_pools, unlock_pools);

/// Free blocks of one size class.
struct Pile {
  static constexpr std::size_t most_blocks = 64;

  std::size_t count = 0;
  std::array<void*, most_blocks> blocks{};
};

/// How many a thread takes from a pool at once. It holds up to twice that.
constexpr auto helpings = [] {
  std::array<std::uint8_t, size_classes> counts{};
  for (std::size_t size_class = 0; size_class < size_classes; ++size_class) {
    counts[size_class] = std::min(Pile::most_blocks / 2, slab_bytes / stride_of(size_class));
  }
  return counts;
}();

/// The pile is empty, and stays so only if there is no memory.
[[gnu::noinline]] void refill(std::size_t size_class, Pile& pile) {
  Pool& pool = pools[size_class];
  std::unique_lock lock(pool.mutex);
  if (pool.first == nullptr) {
    lock.unlock();
    void* const memory = take_cached(slab_bytes);
    if (memory == nullptr) {
      return;
    }
    Slab& slab = *new (memory) Slab(size_class);
    lock.lock();
    pool.add(slab);
  }
  while (pool.first != nullptr && pile.count < helpings[size_class]) {
    pile.blocks[pile.count] = pool.first->take();
    __builtin_prefetch(pile.blocks[pile.count++], 1);
    if (pool.first->free_count == 0) {
      pool.remove(*pool.first);
    }
  }
}

/// All but the `kept` that came last.
[[gnu::noinline]] void give_back(std::size_t size_class, Pile& pile, std::size_t kept) {
  Pool& pool = pools[size_class];
  const std::span given = std::span(pile.blocks).first(pile.count - kept);
  Slab* empty_slabs = nullptr;
  std::unique_lock lock(pool.mutex);
  for (void* const block : given) {
    Slab& slab = slab_of(block);
    slab.set_free(header_of(block).place);
    if (slab.free_count == 1) {
      pool.add(slab);
    } else if (slab.free_count == slab.capacity) {
      pool.remove(slab);
      slab.next = std::exchange(empty_slabs, &slab);
    }
  }
  lock.unlock();
  std::shift_left(pile.blocks.begin(), pile.blocks.begin() + std::exchange(pile.count, kept), std::ssize(given));
  while (empty_slabs != nullptr) {
    free_cached(std::exchange(empty_slabs, empty_slabs->next), slab_bytes);
  }
}

/// What a thread takes and frees without a lock. It has no destructor, since other destructors free blocks after it.
struct Hand {
  enum class Life : std::uint8_t { unused, running, ended };

  std::array<Pile, size_classes> piles;
  Life life = Life::unused;
};

constinit thread_local Hand hand;

struct ThreadEnd {
  ~ThreadEnd() {
    hand.life = Hand::Life::ended;
    for (std::size_t size_class = 0; size_class < size_classes; ++size_class) {
      give_back(size_class, hand.piles[size_class], 0);
    }
  }
};

/// Whether the thread will still give back what it holds.
[[gnu::noinline]] bool can_hold() {
  if (hand.life == Hand::Life::unused) {
    hand.life = Hand::Life::running;
    static thread_local const ThreadEnd end;
  }
  return hand.life == Hand::Life::running;
}

/// A large block's size stands before its header.
std::size_t& size_of_large(void* block) {
  return static_cast<std::size_t*>(block)[-2];
}

[[gnu::noinline]] void* take_large(std::size_t bytes) {
  auto* const memory = static_cast<std::byte*>(bytes < PTRDIFF_MAX ? take_cached(bytes + alignment) : nullptr);
  if (memory == nullptr) {
    return nullptr;
  }
  header_of(memory + alignment) = {};
  size_of_large(memory + alignment) = bytes;
  return memory + alignment;
}

}  // namespace

void* take_block(std::size_t bytes) noexcept {
  if (bytes > most_stride_bytes - header_bytes) {
    return take_large(bytes);
  }
  const std::size_t size_class = size_class_of(bytes + header_bytes);
  Pile& pile = hand.piles[size_class];
  if (pile.count == 0 && can_hold()) {
    refill(size_class, pile);
  }
  return pile.count > 0 ? pile.blocks[--pile.count] : take_large(bytes);
}

void free_block(void* block) noexcept {
  if (block == nullptr) {
    return;
  }
  const Header header = header_of(block);
  if (header.bytes_after_slab == 0) {
    free_cached(static_cast<std::byte*>(block) - alignment, size_of_large(block) + alignment);
    return;
  }
  Pile& pile = hand.piles[header.size_class];
  pile.blocks[pile.count++] = block;
  if (hand.life != Hand::Life::running && !can_hold()) {
    give_back(header.size_class, pile, 0);
  } else if (const std::size_t helping = helpings[header.size_class]; pile.count == 2 * helping) {
    give_back(header.size_class, pile, helping);
  }
}

}  // namespace tieline::node
