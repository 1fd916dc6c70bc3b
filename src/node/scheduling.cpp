#include "node/scheduling.hpp"

#include <linux/sched.h>
#include <linux/sched/types.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace tieline::node {
namespace {

// The nice value stays as the operator set it. A higher one would hand the thread's share to any other busy program.
void schedule(__u32 policy, __u64 slice_ns) {
  const sched_attr attributes{.size = sizeof(sched_attr),
                              .sched_policy = policy,
                              .sched_nice = getpriority(PRIO_PROCESS, 0),
                              .sched_runtime = slice_ns};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

// From Linux 6.12 on, a thread that wakes takes the core from one with a longer time slice.
void schedule_for_messages() {
  constexpr __u64 shortest_slice_ns = 100'000;
  schedule(SCHED_NORMAL, shortest_slice_ns);
}

// A batch thread that wakes never takes the core from another.
void schedule_for_arithmetic() {
  schedule(SCHED_BATCH, 0);
}

}  // namespace tieline::node
