#include "node/runtime/cpu_quota.hpp"

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <limits>
#include <string>

namespace tieline::node {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t unlimited = std::numeric_limits<std::int64_t>::max();

// Version 2 has both numbers in one file, with "max" for no limit. Version 1 has two files, and -1.
std::int64_t quota_in(const fs::path& group) {
  std::int64_t quota_us = 0;
  std::int64_t period_us = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(group / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? (quota_us + period_us - 1) / period_us : unlimited;
}

// The limits of all groups above apply too. A container may see its own group at the top, whatever its path.
std::int64_t least_quota(fs::path folder, const fs::path& group) {
  std::int64_t least = quota_in(folder);
  for (const fs::path& step : group.relative_path()) {
    least = std::min(least, quota_in(folder /= step));
  }
  return least;
}

}  // namespace

// A line reads "0::/system.slice/tieline.service", or in version 1 "4:cpu,cpuacct:/docker/5e1f".
unsigned usable_cores(const fs::path& root) {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::int64_t cores = CPU_COUNT(&allowed);
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, group;
       std::getline(groups, id, ':') && std::getline(groups, controllers, ':') && std::getline(groups, group);) {
    cores = std::min(cores, least_quota(root / "sys/fs/cgroup" / controllers, group));
  }
  return static_cast<unsigned>(cores);
}

}  // namespace tieline::node
