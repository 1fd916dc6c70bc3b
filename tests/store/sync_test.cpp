// No read can tell whether a file was synced, so this program's own fsync and fdatasync take note. They serve SQLite
// too.

#include <gmock/gmock.h>
#include <sqlite3.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <future>
#include <mutex>

#include "store/disk/blob_files.hpp"
#include "store/disk/file_disk.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;
using testing::Contains;
using testing::ElementsAre;
using testing::IsSupersetOf;
using testing::Key;
using testing::Pair;

/// A path, and its size when it was synced.
using Syncs = std::vector<std::pair<fs::path, std::uintmax_t>>;

std::mutex noting;
Syncs* noted = nullptr;

int note_and_sync(long call, int descriptor) {
  if (const std::scoped_lock lock(noting); noted != nullptr) {
    const fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
    noted->emplace_back(path, fs::is_regular_file(path) ? fs::file_size(path) : 0);
  }
  return static_cast<int>(syscall(call, descriptor));
}

void note_in(Syncs* syncs) {
  const std::scoped_lock lock(noting);
  noted = syncs;
}

class RealSync : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "tieline-sync-XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    root = fs::canonical(pattern);
    disk = open_disk(root / "data", [](const Task& task) { task(); });
  }
  void TearDown() override {
    disk.reset();
    fs::remove_all(root);
  }

  /// Those between the start of a write and its confirmation.
  static Syncs syncs_of(const std::function<void(Disk::Synced)>& write) {
    Syncs syncs;
    const auto confirmed = std::make_shared<std::promise<bool>>();
    note_in(&syncs);
    write([confirmed](bool synced) {
      note_in(nullptr);
      confirmed->set_value(synced);
    });
    EXPECT_TRUE(confirmed->get_future().get());
    return syncs;
  }

  Syncs syncs_of_opening(const fs::path& folder) {
    return syncs_of([&](const auto& done) {
      auto opened = open_disk(folder, [](const Task& task) { task(); });
      done(true);
      disk = std::move(opened);
    });
  }

  fs::path root;
  std::unique_ptr<Disk> disk;
};

TEST_F(RealSync, ABlobAndThenItsFolderAreSyncedBeforeItIsConfirmed) {
  const Blob blob = Blob::of("content");
  const fs::path file = blob_path(root / "data/blobs", blob.digest);
  // The second time, the file might have been left unsynced by a killed process.
  for (int time = 0; time < 2; ++time) {
    const Syncs syncs = syncs_of([&](const auto& done) { disk->put_blob(blob, done); });
    EXPECT_THAT(syncs, ElementsAre(Pair(file, fs::file_size(file)), Key(file.parent_path())));
  }
}

TEST_F(RealSync, ABlobThatIsThereAlreadyIsWrittenAgainSinceItsSyncMayHaveFailed) {
  const Blob blob = Blob::of("content");
  const fs::path file = blob_path(root / "data/blobs", blob.digest);
  syncs_of([&](const auto& done) { disk->put_blob(blob, done); });
  const auto long_ago = fs::last_write_time(file) - std::chrono::hours(1);
  fs::last_write_time(file, long_ago);
  syncs_of([&](const auto& done) { disk->put_blob(blob, done); });
  EXPECT_GT(fs::last_write_time(file), long_ago);
}

TEST_F(RealSync, TheLogOfAKilledProcessIsSyncedBeforeItIsRead) {
  syncs_of([&](const auto& done) { disk->commit({{"key", "value"}}, done); });
  fs::copy(root / "data", root / "killed");
  const Syncs syncs = syncs_of_opening(root / "killed");
  EXPECT_EQ(disk->get("key"), "value");
  EXPECT_THAT(syncs, Contains(Key(root / "killed/rows.db-wal")));
  EXPECT_THAT(syncs, Contains(Key(root / "killed/rows.db")));
}

TEST_F(RealSync, TheLogIsSyncedAtAStartThoughABackupIsReading) {
  sqlite3* backup = nullptr;
  ASSERT_EQ(sqlite3_open_v2((root / "data/rows.db").c_str(), &backup, SQLITE_OPEN_READONLY, nullptr), SQLITE_OK);
  ASSERT_EQ(sqlite3_exec(backup, "BEGIN; SELECT * FROM rows", nullptr, nullptr, nullptr), SQLITE_OK);
  syncs_of([&](const auto& done) { disk->commit({{"key", "value"}}, done); });
  disk.reset();
  EXPECT_THAT(syncs_of_opening(root / "data"), Contains(Key(root / "data/rows.db-wal")));
  sqlite3_close(backup);
}

TEST_F(RealSync, EveryNewFolderIsSyncedIntoTheOneAbove) {
  EXPECT_THAT(syncs_of_opening(root / "a/b"), IsSupersetOf({Key(root), Key(root / "a"), Key(root / "a/b")}));
}

TEST_F(RealSync, EveryCommitIsSyncedBeforeItIsConfirmed) {
  for (const char* value : {"first", "second", "third"}) {
    const Syncs syncs = syncs_of([&](const auto& done) { disk->commit({{"key", value}}, done); });
    EXPECT_TRUE(std::ranges::any_of(syncs, [](const auto& sync) {
      return sync.first.string().ends_with("-wal") && sync.second == fs::file_size(sync.first);
    })) << value;
  }
}

}  // namespace
}  // namespace tieline::store

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int fsync(int descriptor) {
  return tieline::store::note_and_sync(SYS_fsync, descriptor);
}

extern "C" int fdatasync(int descriptor) {
  return tieline::store::note_and_sync(SYS_fdatasync, descriptor);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
