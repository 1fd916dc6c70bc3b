#include "node/runtime/limits.hpp"

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <limits>
#include <string>
#include <string_view>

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

// Of a file whose lines each have a name and a number. 0 if it is not there.
std::int64_t number_named(std::string_view wanted, const fs::path& file) {
  std::ifstream lines(file);
  std::int64_t number = 0;
  for (std::string name, rest; lines >> name >> number && std::getline(lines, rest);) {
    if (name == wanted) {
      return number;
    }
  }
  return 0;
}

std::int64_t room_in(const fs::path& group) {
  std::int64_t limit = 0;
  if (std::ifstream(group / "memory.max") >> limit) {
    return limit - number_named("anon", group / "memory.stat");
  }
  return std::ifstream(group / "memory.limit_in_bytes") >> limit
             ? limit - number_named("total_rss", group / "memory.stat")
             : unlimited;
}

// A line reads "0::/system.slice/tieline.service", or in version 1 "4:cpu,cpuacct:/docker/5e1f". The limits of all
// groups above apply too. A container may see its own group at the top, whatever its path.
std::int64_t least_of_groups(const fs::path& root, std::string_view controller,
                             std::int64_t (*limit_in)(const fs::path&)) {
  std::int64_t least = unlimited;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, group;
       std::getline(groups, id, ':') && std::getline(groups, controllers, ':') && std::getline(groups, group);) {
    if (!controllers.empty() && controllers.find(controller) == std::string::npos) {
      continue;
    }
    fs::path folder = root / "sys/fs/cgroup" / controllers;
    least = std::min(least, limit_in(folder));
    for (const fs::path& step : fs::path(group).relative_path()) {
      least = std::min(least, limit_in(folder /= step));
    }
  }
  return least;
}

}  // namespace

unsigned usable_cores(const fs::path& root) {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  return static_cast<unsigned>(std::min<std::int64_t>(CPU_COUNT(&allowed), least_of_groups(root, "cpu", quota_in)));
}

std::size_t available_bytes(const fs::path& root) {
  const std::int64_t of_machine = 1024 * number_named("MemAvailable:", root / "proc/meminfo");
  return static_cast<std::size_t>(std::clamp<std::int64_t>(least_of_groups(root, "memory", room_in), 0, of_machine));
}

}  // namespace tieline::node
