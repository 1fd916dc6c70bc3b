#pragma once

// How the kernel shares busy cores among a replica's threads. Each call acts on the calling thread, and is a hint.

namespace tieline::node {

/// For a thread that does little each time it wakes, while others wait on it. Threads that it starts inherit this.
void schedule_for_messages();
/// For a worker.
void schedule_for_arithmetic();

}  // namespace tieline::node
