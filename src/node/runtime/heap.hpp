#pragma once

// The heap keeps free pages, so that the next snapshot need not fault them in. But replicas combine, lead or meet their
// hard outages at different times, and would each keep the most that it ever took. See
// journal/decisions/runtime/a-bound-on-free-pages.md.

#include <cstddef>
#include <optional>

#include "base/ports.hpp"
#include "node/runtime/huge_pages.hpp"

namespace tieline::node {

/// How many bytes of the heap's pages may stay resident.
class HeapBound {
 public:
  HeapBound(unsigned replicas_on_host, std::size_t available_bytes);

  void note_available(std::size_t available_bytes);
  /// A snapshot has ended, which used `peak_bytes` of pages at once.
  void note_snapshot(std::size_t peak_bytes, PageCounts now);
  [[nodiscard]] std::size_t kept_bytes(PageCounts now) const;
  /// What the first snapshot of a model of that size is likely to need, as far as it may be kept. After that it is 0.
  [[nodiscard]] std::size_t first_need_bytes(std::size_t buses, std::size_t outages, PageCounts now) const;

 private:
  unsigned replicas_on_host_;
  std::size_t most_free_bytes_ = 0;
  std::optional<std::size_t> level_bytes_;  ///< Empty before the first snapshot.
};

/// Holds the heap to that, from its construction on. It belongs to the protocol thread.
class HeapKeeper {
 public:
  HeapKeeper(Runtime& runtime, unsigned replicas_on_host);

  /// Faults pages in, in the background. A virtual machine can take seconds for each GB that it has not used lately.
  void prepare_for(std::size_t buses, std::size_t outages);
  void after_snapshot();

 private:
  void sweep();

  Runtime& runtime_;
  HeapBound bound_;
  std::size_t swept_bytes_ = 0;  ///< What was resident at the last sweep.
};

/// Of this process, without its files. 0 if the system does not say.
std::size_t resident_bytes();
/// Gives back the free pages of the C library's heap, which the libraries in C use, if they exceed that. Other threads
/// wait for their `malloc` meanwhile.
void trim_c_heap(std::size_t much_bytes);

}  // namespace tieline::node
