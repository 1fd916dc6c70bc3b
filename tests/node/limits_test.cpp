#include "node/runtime/limits.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "node/harness.hpp"

namespace tieline::node::harness {
namespace {

class Limits : public testing::Test {
 protected:
  void write(const std::string& file, const std::string& text) {
    std::filesystem::create_directories((scratch.folder() / file).parent_path());
    std::ofstream(scratch.folder() / file) << text;
  }

  Scratch scratch;
};

class CpuQuota : public Limits {
 protected:
  void SetUp() override {
    if (all < 2) {
      GTEST_SKIP() << "no quota is below one core";
    }
  }
  [[nodiscard]] unsigned cores() const { return usable_cores(scratch.folder()); }

  unsigned all = cores();
};

TEST_F(CpuQuota, OfTheGroupOrOfOneAboveItCountsRoundedUp) {
  write("proc/self/cgroup", "0::/pods/own\n");
  write("sys/fs/cgroup/pods/own/cpu.max", "max 100000\n");
  write("sys/fs/cgroup/pods/other/cpu.max", "50000 100000\n");
  EXPECT_EQ(cores(), all);
  write("sys/fs/cgroup/pods/own/cpu.max", "150000 100000\n");
  EXPECT_EQ(cores(), 2);
  write("sys/fs/cgroup/pods/cpu.max", "50000 100000\n");
  EXPECT_EQ(cores(), 1);
}

TEST_F(CpuQuota, OfVersionOneCountsInAContainerThatSeesOnlyItsOwnGroup) {
  write("proc/self/cgroup", "5:memory:/docker/5e1f\n4:cpu,cpuacct:/docker/5e1f\n0::/\n");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(cores(), all);
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "100000\n");
  EXPECT_EQ(cores(), 1);
}

TEST_F(Limits, OfMemoryAreTheMachinesOrTheTightestGroups) {
  EXPECT_EQ(available_bytes(scratch.folder()), 0);
  write("proc/meminfo", "MemTotal:  900 kB\nMemFree:  20 kB\nMemAvailable:  500 kB\n");
  write("proc/self/cgroup", "5:memory:/docker/5e1f\n0::/pods/own\n");
  write("sys/fs/cgroup/pods/own/memory.max", "max\n");
  EXPECT_EQ(available_bytes(scratch.folder()), 500 * 1024);
  write("sys/fs/cgroup/pods/memory.max", "9000\n");
  write("sys/fs/cgroup/pods/memory.stat", "file 5000\nanon 3000\n");
  EXPECT_EQ(available_bytes(scratch.folder()), 6000);
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "4000\n");
  write("sys/fs/cgroup/memory/memory.stat", "cache 500\ntotal_rss 3000\n");
  EXPECT_EQ(available_bytes(scratch.folder()), 1000);
}

}  // namespace
}  // namespace tieline::node::harness
