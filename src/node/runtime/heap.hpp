#pragma once

#include <cstddef>
#include <limits>

namespace tieline::node {

/// The heap keeps its free pages, so that the next snapshot need not fault them in. But a replica combines, leads or
/// meets a hard outage only now and then, and would keep the most that it ever took. This says when to give that back.
class HeapWatch {
 public:
  /// After a snapshot. A need that lasts becomes the usual one within a few.
  bool is_swollen(std::size_t resident_bytes);

 private:
  double usual_bytes_ = std::numeric_limits<double>::infinity();
};

/// Of this process, without its files. 0 if the system does not say.
std::size_t resident_bytes();
/// Gives the heap's free pages back to the system. Other threads wait for their allocations meanwhile.
void trim_heap();
/// The same, if they exceed that. A long list of outages goes through stages, and what its first batches have freed
/// is in pieces too small for its seal.
void trim_heap_if_much_is_free(std::size_t much_bytes);
/// The same, if they exceed this replica's share of the memory that is available. What is given back must be faulted
/// in again, which pays only if others lack it.
void trim_heap_to_its_share(unsigned replicas_on_host);

}  // namespace tieline::node
