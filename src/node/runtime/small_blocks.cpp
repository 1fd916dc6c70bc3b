#include "node/runtime/small_blocks.hpp"

#include <pthread.h>

#include <array>
#include <cstdint>
#include <mutex>
#include <new>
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
  std::uint32_t capacity = 0;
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

/// Free blocks, each of which holds the address of the next.
struct Chain {
  void* first = nullptr;
  std::uint32_t count = 0;

  void push(void* block) {
    *static_cast<void**>(block) = std::exchange(first, block);
    ++count;
  }

  void* pop() {
    --count;
    void* const block = std::exchange(first, *static_cast<void**>(first));
    __builtin_prefetch(first, 1);
    return block;
  }
};

struct Slab {
  std::uint32_t capacity;
  Chain free;
  Slab* previous = nullptr;
  Slab* next = nullptr;
};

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

Chain new_slab(std::size_t size_class) {
  constexpr std::size_t offset = (sizeof(Slab) + header_bytes + alignment - 1) / alignment * alignment;
  auto* const memory = static_cast<std::byte*>(take_cached(slab_bytes));
  if (memory == nullptr) {
    return {};
  }
  const std::size_t stride = stride_of(size_class);
  auto* const slab = new (memory) Slab{.capacity = static_cast<std::uint32_t>((slab_bytes - offset) / stride)};
  Chain chain;
  for (std::size_t place = slab->capacity; place-- > 0;) {
    void* const block = memory + offset + place * stride;
    header_of(block) = {static_cast<std::uint16_t>(offset + place * stride), static_cast<std::uint16_t>(size_class),
                        slab->capacity};
    chain.push(block);
  }
  return chain;
}

Chain take_chain(std::size_t size_class) {
  Pool& pool = pools[size_class];
  if (const std::scoped_lock lock(pool.mutex); Slab* const slab = pool.first) {
    pool.remove(*slab);
    return std::exchange(slab->free, {});
  }
  return new_slab(size_class);
}

void give_back(std::size_t size_class, Chain chain) {
  Pool& pool = pools[size_class];
  Chain empty_slabs;
  std::unique_lock lock(pool.mutex);
  while (chain.count > 0) {
    void* const block = chain.pop();
    Slab& slab = slab_of(block);
    slab.free.push(block);
    if (slab.free.count == 1) {
      pool.add(slab);
    } else if (slab.free.count == slab.capacity) {
      pool.remove(slab);
      empty_slabs.push(&slab);
    }
  }
  lock.unlock();
  while (empty_slabs.count > 0) {
    free_cached(empty_slabs.pop(), slab_bytes);
  }
}

/// What a thread takes and frees without a lock. It has no destructor, since other destructors free blocks after it.
struct Hand {
  enum class Life : std::uint8_t { unused, running, ended };

  std::array<Chain, size_classes> chains;
  Life life = Life::unused;
};

constinit thread_local Hand hand;

struct ThreadEnd {
  ~ThreadEnd() {
    hand.life = Hand::Life::ended;
    for (std::size_t size_class = 0; size_class < size_classes; ++size_class) {
      give_back(size_class, std::exchange(hand.chains[size_class], {}));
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

void* take_large(std::size_t bytes) {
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
  Chain& chain = hand.chains[size_class];
  if (chain.count == 0 && can_hold()) {
    chain = take_chain(size_class);
  }
  return chain.count > 0 ? chain.pop() : take_large(bytes);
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
  Chain& chain = hand.chains[header.size_class];
  chain.push(block);
  if (chain.count >= 2 * header.capacity || (hand.life != Hand::Life::running && !can_hold())) {
    give_back(header.size_class, std::exchange(chain, {}));
  }
}

}  // namespace tieline::node
