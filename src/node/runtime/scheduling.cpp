#include "node/runtime/scheduling.hpp"

#include <fcntl.h>
#include <linux/sched.h>
#include <linux/sched/types.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <string_view>
#include <tuple>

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

// The line reads like "0.52 0.58 0.59 3/467 12345", where 3 threads can run.
CoreUse core_use() {
  static const int cores = static_cast<int>(sysconf(_SC_NPROCESSORS_ONLN));
  static const int file = open("/proc/loadavg", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> buffer{};
  std::ignore = pread(file, buffer.data(), buffer.size() - 1, 0);
  const std::string_view line(buffer.data());
  const std::string_view field = line.substr(line.rfind(' ', line.find('/')) + 1);
  int running = 0;
  std::from_chars(field.begin(), field.end(), running);
  return {cores, running};
}

}  // namespace tieline::node
