#include "store/disk/file_disk.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>
#include <tuple>

#include "base/check.hpp"
#include "store/disk/file.hpp"
#include "store/disk/reserve.hpp"
#include "store/real_disk.hpp"

namespace tieline::store {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::ThrowsMessage;

/// While it lives, no file of this process can grow past `bytes`.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t bytes) : handler_(std::signal(SIGXFSZ, SIG_IGN)) {
    getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit limit{bytes, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() {
    setrlimit(RLIMIT_FSIZE, &before_);
    std::signal(SIGXFSZ, handler_);
  }

 private:
  void (*handler_)(int);
  rlimit before_{};
};

TEST_F(RealDisk, AStartOutwaitsAProbeOfItsLock) {
  disk.reset();
  auto probe = std::make_unique<File>(folder / "lock", O_RDONLY);
  ASSERT_TRUE(probe->share_lock());
  const std::jthread prober([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    probe.reset();
  });
  EXPECT_NO_THROW(open());
}

TEST_F(RealDisk, RowsLastAndScanInByteOrder) {
  ASSERT_TRUE(commit({{"a\xff", "high"}, {"a\0b"s, "zero\0"s}, {"a", ""}, {"b", "outside"}, {"ab", "gone"}}));
  ASSERT_TRUE(commit({{"ab", std::nullopt}}));
  reopen();
  EXPECT_THAT(disk->scan("a", "b", 10), ElementsAre(Pair("a", ""), Pair("a\0b"s, "zero\0"s), Pair("a\xff", "high")));
  EXPECT_THAT(disk->scan("", "z", 1), ElementsAre(Pair("a", "")));
  EXPECT_EQ(disk->get("a"), "");
  EXPECT_EQ(disk->get("ab"), std::nullopt);
}

TEST_F(RealDisk, CommitsTakeEffectInOrderAndFinishBeforeClosing) {
  int synced = 0;
  for (int value = 1; value <= 500; ++value) {
    disk->commit({{"key", std::to_string(value)}}, [&, value](bool ok) { synced += ok && synced + 1 == value; });
  }
  reopen();
  EXPECT_EQ(synced, 500);
  EXPECT_EQ(disk->get("key"), "500");
}

TEST_F(RealDisk, ListsEveryBlobOnceAndNoOtherFile) {
  std::vector<Digest> stored;
  for (int number = 0; number < 50; ++number) {
    const Blob blob = Blob::of(std::to_string(number));
    ASSERT_TRUE(put(blob));
    stored.push_back(blob.digest);
  }
  std::ofstream(folder / "blobs/a/notes.txt") << "not ours";
  std::vector<Digest> listed;
  for (int group = 0; group < Disk::blob_groups; ++group) {
    std::ranges::copy(await<std::vector<Digest>>([&](const auto& done) { disk->list_blobs(group, done); }),
                      std::back_inserter(listed));
  }
  EXPECT_THAT(listed, testing::UnorderedElementsAreArray(stored));
}

TEST_F(RealDisk, BlobsLastAndShrinkWhereTheyCan) {
  for (const std::string& content : {""s, noise(300'000), std::string(300'000, 'x')}) {
    const Blob blob = Blob::of(content);
    EXPECT_EQ(get(blob), std::nullopt);
    ASSERT_TRUE(put(blob));
    reopen();
    EXPECT_EQ(get(blob), content);
    EXPECT_LT(fs::file_size(file_of(blob)), content.starts_with("xxx") ? 100 : content.size() + 100);
    disk->erase_blob(blob.digest);
    EXPECT_EQ(get(blob), std::nullopt);
  }
}

TEST_F(RealDisk, AnErasureDoesNotOvertakeALaterWrite) {
  const Blob blob = Blob::of("content");
  for (int round = 0; round < 10; ++round) {
    disk->erase_blob(blob.digest);
    ASSERT_TRUE(put(blob));
    ASSERT_EQ(get(blob), "content");
  }
}

TEST_F(RealDisk, ADamagedBlobIsSetAsideAndCanBeWrittenAgain) {
  const Blob blob = Blob::of(noise(1000));
  for (const std::size_t place : {0, 6, 500}) {
    ASSERT_TRUE(put(blob));
    flip_bit(file_of(blob), place);
    EXPECT_EQ(get(blob), std::nullopt);
    EXPECT_TRUE(fs::exists(folder / "damaged" / blob.digest.hex()));
  }
  ASSERT_TRUE(put(blob));
  fs::resize_file(file_of(blob), 10);
  ASSERT_TRUE(put(blob));
  EXPECT_EQ(get(blob), *blob.content);
}

TEST_F(RealDisk, AFlippedBitInAValueLosesTheDatabase) {
  ASSERT_TRUE(commit({{"key", "a promise"}, {"other", "row"}}));
  disk.reset();
  flip_bit(folder / "rows.db", content_of(folder / "rows.db").find("a promise"));
  reopen();
  EXPECT_EQ(disk->get("other"), std::nullopt);
  EXPECT_TRUE(fs::exists(folder / "damaged" / "rows.db"));
  EXPECT_TRUE(commit({{"key", "new"}}));
}

TEST_F(RealDisk, DamageAnywhereGivesAllRowsOrNone) {
  std::vector<Disk::Write> writes;
  writes.reserve(300);
  for (int row = 0; row < 300; ++row) {
    writes.push_back({std::to_string(row), noise(row % 50 + 1)});
  }
  ASSERT_TRUE(commit(writes));
  const auto rows = disk->scan("", "z", 1000);
  disk.reset();
  const std::string sound = content_of(folder / "rows.db");
  for (std::size_t place = 0; place < sound.size(); place += place % 4096 < 24 ? 1 : 512 - place % 512) {
    std::ofstream(folder / "rows.db", std::ios::binary) << sound;
    flip_bit(folder / "rows.db", place);
    const auto found = open()->scan("", "z", 1000);
    EXPECT_TRUE(found.empty() || found == rows) << "byte " << place;
  }
}

TEST_F(RealDisk, AFolderOfGarbageOpensEmpty) {
  ASSERT_TRUE(commit({{"key", "value"}}));
  disk.reset();
  for (const char* name : {"format", "lock", "rows.db", "rows.db-wal", "rows.db-shm"}) {
    std::ofstream(folder / name, std::ios::binary) << noise(50'000);
  }
  reopen();
  EXPECT_EQ(disk->get("key"), std::nullopt);
  EXPECT_TRUE(commit({{"key", "value"}}));
}

TEST_F(RealDisk, DamageWhileRunningStopsTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  ASSERT_TRUE(commit({{"key", "a promise"}}));
  reopen();
  flip_bit(folder / "rows.db", content_of(folder / "rows.db").find("a promise"));
  // The dying process runs no TearDown.
  EXPECT_DEATH((fs::remove_all(root), std::ignore = disk->get("key")), "");
}

class RealLargeDisk : public RealDisk {
 protected:
  void SetUp() override {
    RealDisk::SetUp();
    for (int row = 0; row < 7; ++row) {
      ASSERT_TRUE(commit({{std::to_string(row), std::string(std::size_t{10} << 20, 'x')}}));
    }
    ASSERT_TRUE(commit({{"key", "a promise"}, {"other", "row"}}));
    disk.reset();
  }
  void reopen_under_constant_database_scrub() {
    disk.reset();
    disk = open_disk(folder, [](const Task& task) { task(); }, nullptr, Duration::zero());
  }
  void damage() const { flip_bit(folder / "rows.db", content_of(folder / "rows.db").find("a promise")); }
};

TEST_F(RealLargeDisk, ACheckThatIsCutShortFindsNoDamage) {
  for (int milliseconds = 0; milliseconds < 40; milliseconds += 2) {
    reopen_under_constant_database_scrub();
    std::this_thread::sleep_for(std::chrono::milliseconds(milliseconds));
  }
  EXPECT_EQ(disk->get("key"), "a promise");
}

TEST_F(RealLargeDisk, DamageThatNobodyReadsStopsTheProcessAndTheNextStartSetsItAside) {
  GTEST_FLAG_SET(death_test_style, "fast");  // The dying process must use this folder, and no thread runs yet.
  EXPECT_DEATH((reopen_under_constant_database_scrub(), damage(), std::this_thread::sleep_for(std::chrono::minutes(1))),
               "does not match its checksum");
  reopen();
  EXPECT_EQ(disk->get("other"), std::nullopt);
  EXPECT_TRUE(fs::exists(folder / "damaged" / "rows.db"));
}

TEST_F(RealLargeDisk, IsCheckedBeforeItOpens) {
  damage();
  reopen();
  EXPECT_EQ(disk->get("other"), std::nullopt);
  EXPECT_TRUE(fs::exists(folder / "damaged" / "rows.db"));
}

TEST_F(RealDisk, AFullDiskRefusesWholeWritesUntilThereIsRoom) {
  const Blob blob = Blob::of(noise(500'000));
  const std::vector<Disk::Write> writes = {{"small", "row"}, {"large", *blob.content}};
  {
    const FileSizeLimit limit(100'000);
    EXPECT_FALSE(put(blob));
    EXPECT_FALSE(commit(writes));
    EXPECT_EQ(disk->get("small"), std::nullopt);
    EXPECT_FALSE(fs::exists(file_of(blob)));
  }
  EXPECT_TRUE(put(blob));
  EXPECT_TRUE(commit(writes));
  EXPECT_EQ(disk->get("large"), *blob.content);
}

TEST_F(RealDisk, TheReserveIsNotGivenUpWhileABlobIsBeingWritten) {
  Reserve reserve(root / "reserve");
  auto held = reserve.hold();
  auto given_up = std::async(std::launch::async, [&] { return reserve.give_up(); });
  EXPECT_EQ(given_up.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  EXPECT_TRUE(fs::exists(root / "reserve"));
  held.unlock();
  EXPECT_TRUE(given_up.get());
}

TEST_F(RealDisk, AFolderInUseIsRefused) {
  EXPECT_THAT(passing_failure_of_a_start(), HasSubstr("another process is using it"));
}

TEST_F(RealDisk, AnUnknownFormatIsRefusedByName) {
  disk.reset();
  std::ofstream(folder / "format") << "tieline-store 4\n";
  EXPECT_THAT([&] { open(); }, ThrowsMessage<InputError>(HasSubstr("storage format 4")));
}

TEST_F(RealDisk, OnlyTheOwnerCanReadAnything) {
  ASSERT_TRUE(commit({{"key", "value"}}));
  ASSERT_TRUE(put(Blob::of("content")));
  EXPECT_EQ(fs::status(folder).permissions(), fs::perms::owner_all);
  for (const auto& entry : fs::recursive_directory_iterator(folder)) {
    EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << entry.path();
  }
}

}  // namespace
}  // namespace tieline::store
