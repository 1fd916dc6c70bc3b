#include "base/files.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/file.hpp"
#include "node/harness.hpp"

namespace tieline::node::harness {
namespace {

namespace fs = std::filesystem;

TEST(Files, ASecretNarrowsTheModeOfAnOldFileButNotOfAPipe) {
  const Scratch scratch;
  const fs::path file = scratch.folder() / "file";
  const fs::path pipe = scratch.folder() / "pipe";
  write_file(file, "public");
  ASSERT_EQ(mkfifo(pipe.c_str(), 0), 0);
  for (const fs::path& path : {file, pipe}) {
    fs::permissions(path, fs::perms{0644});
    const File reader(path, O_RDONLY | O_NONBLOCK);
    write_file(path, "secret", FileMode::owner_only);
  }
  EXPECT_EQ(fs::status(file).permissions(), fs::perms{0600});
  EXPECT_EQ(fs::status(pipe).permissions(), fs::perms{0644});
}

}  // namespace
}  // namespace tieline::node::harness
