#include "node/runtime/heap.hpp"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "node/runtime/block_cache.hpp"
#include "node/runtime/large_blocks.hpp"
#include "node/runtime/limits.hpp"

namespace tieline::node {

bool HeapWatch::is_swollen(std::size_t resident_bytes) {
  // Like snapshots differ by less than this.
  constexpr double slack = 1.5;
  constexpr double growth = 1.2;
  const auto resident = static_cast<double>(resident_bytes);
  usual_bytes_ = std::min(usual_bytes_, resident);
  const bool is_swollen = resident > slack * usual_bytes_;
  usual_bytes_ *= is_swollen ? growth : 1;
  return is_swollen;
}

std::size_t resident_bytes() {
  std::size_t mapped = 0;
  std::size_t resident = 0;
  std::size_t of_files = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> of_files;
  return (resident - of_files) * static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
}

void trim_heap() {
  empty_block_cache();
  release_free_pages();
  malloc_trim(0);
}

void trim_heap_if_much_is_free(std::size_t much_bytes) {
  if (const struct mallinfo2 heap = mallinfo2();
      resident_bytes() > heap.uordblks + heap.hblkhd + large_bytes_in_use() + much_bytes) {
    trim_heap();
  }
}

void trim_heap_to_its_share(unsigned replicas_on_host) {
  trim_heap_if_much_is_free(available_bytes() / replicas_on_host);
}

}  // namespace tieline::node
