#pragma once

// How the kernel shares busy cores among a replica's threads. All of it is hints.

namespace tieline::node {

/// For a thread that does little each time it wakes, while others wait on it. Threads that it starts inherit this.
void schedule_for_messages();
/// For a worker. Both act on the calling thread.
void schedule_for_arithmetic();

/// Of the whole machine, at this moment.
struct CoreUse {
  int cores = 1;
  int runnable_threads = 0;
};
CoreUse core_use();

}  // namespace tieline::node
