// The real disk under reads that fail, logs that are damaged, and archives that go.

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>

#include "store/compression.hpp"
#include "store/disk/archive.hpp"
#include "store/disk/blob_files.hpp"
#include "store/disk/data_folder.hpp"
#include "store/real_disk.hpp"

namespace tieline::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Presence = Disk::Presence;
using Source = Disk::Read::Source;
using AllRows = std::vector<Disk::Row>;

/// While it lives, one of SQLite's reads fails with EIO, after `sound` that do not.
class FailingReads {
 public:
  /// Which of the later reads fail too.
  enum class Later { none, same_place, all };

  FailingReads(int sound, Later which) {
    until_first = sound;
    later = which;
    set(reinterpret_cast<sqlite3_syscall_ptr>(&read));
  }
  ~FailingReads() { set(nullptr); }

  [[nodiscard]] static bool struck() { return until_first < 0; }

 private:
  static void set(sqlite3_syscall_ptr call) {
    sqlite3_vfs* system = sqlite3_vfs_find(nullptr);
    // A build of SQLite uses one of the two.
    for (const char* name : {"pread", "pread64"}) {
      system->xSetSystemCall(system, name, call);
    }
  }
  static ssize_t read(int descriptor, void* bytes, std::size_t size, off_t place) {
    const int left = until_first--;
    if (left == 0 || (left < 0 && (later == Later::all || (later == Later::same_place && place == bad_place)))) {
      bad_place = place;
      errno = EIO;
      return -1;
    }
    return pread(descriptor, bytes, size, place);
  }

  static inline std::atomic<int> until_first;
  static inline std::atomic<Later> later;
  static inline std::atomic<off_t> bad_place;
};

/// While it lives, `file` opens but cannot be read: a folder stands in its place.
class Unreadable {
 public:
  explicit Unreadable(fs::path file) : file_(std::move(file)), content_(content_of(file_)) {
    fs::remove(file_);
    fs::create_directories(file_ / "entry");
  }
  ~Unreadable() {
    EXPECT_TRUE(fs::is_directory(file_)) << "it was moved or written over";
    fs::remove_all(file_);
    std::ofstream(file_, std::ios::binary) << content_;
  }

 private:
  fs::path file_;
  std::string content_;
};

class RealFaults : public RealDisk {
 protected:
  void SetUp() override {
    RealDisk::SetUp();
    spdlog::set_level(spdlog::level::off);
  }

  [[nodiscard]] AllRows all_rows() const { return disk->scan("", "z", 1'000'000); }
  /// Rows that land between earlier ones, so that pages split.
  void commit_scattered_rows(int count) {
    std::vector<Disk::Write> writes;
    writes.reserve(count);
    for (int row = 0; row < count; ++row) {
      writes.push_back({std::to_string(engine() % 100'000), noise(100 + engine() % 300)});
    }
    ASSERT_TRUE(commit(writes));
  }
  /// The files as a kill would leave them now. They are read by another process, since closing one ends its locks.
  fs::path as_if_killed(const std::string& name) const {
    EXPECT_EQ(std::system(fmt::format("cp -r '{}' '{}'", folder.string(), (root / name).string()).c_str()), 0);
    return root / name;
  }
  void put_back(const fs::path& image) {
    disk.reset();
    fs::remove_all(folder);
    fs::copy(image, folder, fs::copy_options::recursive);
  }
  Disk::Read read(const Blob& blob) {
    return await<Disk::Read>([&](const auto& done) { disk->get_blob(blob.digest, done); });
  }
  std::vector<Presence> look_for(const std::vector<Digest>& digests) {
    return await<std::vector<Presence>>([&](const auto& done) { disk->look_for_blobs(digests, done); });
  }
  fs::path archived(const Blob& blob) {
    fs::create_directory(root / "archive");
    create_blob_folders(root / "archive/blobs");
    std::ofstream(root / "archive" / archive_owner_file) << "this replica";
    const fs::path file = blob_path(root / "archive/blobs", blob.digest);
    std::ofstream(file, std::ios::binary) << compress(*blob.content);
    fs::create_directory_symlink(root / "archive", root / "link");
    archive = std::make_unique<ArchiveReader>(root / "link", "this replica");
    reopen();
    return file;
  }

  std::mt19937 engine{1};  // NOLINT(*-msc51-cpp, *-msc32-c): the tests must replay.
};

TEST_F(RealFaults, AFailedReadAnywhereInAStartSetsNothingAside) {
  commit_scattered_rows(100);
  reopen();
  commit_scattered_rows(10);
  const AllRows rows = all_rows();
  const fs::path killed = as_if_killed("killed");
  using Later = FailingReads::Later;
  for (const Later later : {Later::none, Later::same_place, Later::all}) {
    int sound = 0;
    for (bool struck = true; struck; ++sound) {
      put_back(killed);
      {
        const FailingReads failing(sound, later);
        passing_failure_of_a_start();
        struck = FailingReads::struck();
      }
      ASSERT_TRUE(fs::is_empty(folder / "damaged")) << "read " << sound;
      reopen();
      ASSERT_EQ(all_rows(), rows) << "read " << sound;
    }
    EXPECT_GT(sound, 20);
  }
}

TEST_F(RealFaults, AFormatThatCannotBeReadIsNotTakenForANewOne) {
  const Unreadable unreadable(folder / "format");
  EXPECT_THAT([&] { read_rows(folder); }, testing::ThrowsMessage<InputError>(HasSubstr("Is a directory")));
}

TEST_F(RealFaults, ABlobThatCannotBeReadStaysWhereItIs) {
  const Blob blob = Blob::of(noise(1000));
  ASSERT_TRUE(put(blob));
  {
    const Unreadable unreadable(file_of(blob));
    EXPECT_EQ(read(blob).source, Source::unreadable);
  }
  EXPECT_TRUE(fs::is_empty(folder / "damaged"));
  EXPECT_EQ(get(blob), *blob.content);
}

TEST_F(RealFaults, ABlobThatCanNeverBeReadGivesWayToACopy) {
  const Blob blob = Blob::of(noise(1000));
  fs::create_symlink(file_of(blob), file_of(blob));
  ASSERT_EQ(read(blob).source, Source::unreadable);
  ASSERT_TRUE(put(blob));
  EXPECT_EQ(get(blob), *blob.content);
}

TEST_F(RealFaults, ABlobThatWasSetAsideAndIsSoundComesBack) {
  const Blob blob = Blob::of(noise(1000));
  ASSERT_TRUE(put(blob));
  fs::rename(file_of(blob), folder / "damaged" / blob.digest.hex());
  EXPECT_EQ(get(blob), *blob.content);
  EXPECT_TRUE(fs::exists(file_of(blob)));
}

TEST_F(RealFaults, AFailedReadInTheArchiveIsNoDamage) {
  const Blob blob = Blob::of(noise(1000));
  const fs::path file = archived(blob);
  {
    const Unreadable unreadable(file);
    EXPECT_EQ(read(blob).source, Source::unreadable);
  }
  EXPECT_EQ(get(blob), *blob.content);
  const Unreadable unreadable(file);
  const Unreadable whole_archive(root / "archive" / archive_owner_file);
  EXPECT_EQ(read(blob).source, Source::out_of_reach);
}

TEST_F(RealFaults, ABlobInTheArchiveOfAnotherIsReadButIsNoCopy) {
  const Blob blob = Blob::of("there");
  archived(blob);
  std::ofstream(root / "name") << "a sibling";
  fs::rename(root / "name", root / "archive" / archive_owner_file);
  const Disk::Read found = read(blob);
  EXPECT_TRUE(found.blob.has_value());
  EXPECT_EQ(found.source, Source::out_of_reach);
  EXPECT_THAT(look_for({blob.digest, Digest::of("nowhere")}), ElementsAre(Presence::unknown, Presence::unknown));
}

TEST_F(RealFaults, ABlobIsAbsentOnlyWhereItsAbsenceCanBeSeen) {
  const Blob here = Blob::of("here");
  const Blob there = Blob::of("there");
  const std::vector digests = {Digest::of("nowhere"), here.digest, there.digest};
  archived(there);
  ASSERT_TRUE(put(here));
  EXPECT_THAT(look_for(digests), ElementsAre(Presence::absent, Presence::present, Presence::present));
  std::vector<Digest> many = digests;
  for (int number = 0; number < 2000; ++number) {
    many.push_back(Digest::of(std::to_string(number)));
  }
  std::ranges::sort(many);
  EXPECT_EQ(std::ranges::count(look_for(many), Presence::present), 2);
  fs::rename(root / "archive", root / "unmounted");
  EXPECT_THAT(look_for(digests), ElementsAre(Presence::unknown, Presence::present, Presence::unknown));
  fs::remove(root / "link");
  EXPECT_THAT(look_for(digests), ElementsAre(Presence::absent, Presence::present, Presence::absent));
}

// The kill comes just after a checkpoint, or in the middle of one, and then a bit flips in the log.
TEST_F(RealFaults, ALogThatIsDamagedAroundACheckpointLeavesTheRowsOfOneCommit) {
  constexpr std::size_t page = 4096;
  constexpr std::size_t frame = 24 + page;
  commit_scattered_rows(300);
  reopen();
  std::vector<AllRows> states = {all_rows()};
  for (int count = 0; count < 40; ++count) {
    commit_scattered_rows(3);
    states.push_back(all_rows());
  }
  const fs::path killed = as_if_killed("killed");
  const std::string before = content_of(killed / "rows.db");
  reopen();
  disk.reset();
  const std::string after = content_of(folder / "rows.db");
  ASSERT_NE(before, after);
  const std::size_t frames = fs::file_size(killed / "rows.db-wal") / frame;
  for (std::size_t flipped = 0; flipped < frames; flipped += 5) {
    for (const std::size_t copied : {after.size(), page * (engine() % (before.size() / page))}) {
      put_back(killed);
      std::ofstream(folder / "rows.db", std::ios::binary)
          << after.substr(0, copied) << before.substr(std::min(copied, before.size()));
      flip_bit(folder / "rows.db-wal", 32 + flipped * frame + 500);
      reopen();
      const AllRows found = all_rows();
      ASSERT_TRUE(std::ranges::count(states, found) > 0 || (found.empty() && copied < after.size()))
          << "frame " << flipped << ", " << copied << " bytes copied, " << found.size() << " rows";
    }
  }
}

TEST_F(RealFaults, ADamagedKeyIsNeverTakenForAnAbsentRow) {
  std::vector<Disk::Write> writes;
  writes.reserve(200);
  for (int row = 0; row < 200; ++row) {
    writes.push_back({fmt::format("key/{:03}/", row), noise(100)});
  }
  ASSERT_TRUE(commit(writes));
  disk.reset();
  Database(folder / "rows.db").copy_to(root / "sound.db");
  const std::string sound = content_of(root / "sound.db");
  for (const Disk::Write& harmed : writes) {
    std::ofstream(root / "harmed.db", std::ios::binary) << sound;
    flip_bit(root / "harmed.db", sound.rfind(harmed.key + *harmed.value) + 4 + engine() % 3);
    for (const Disk::Write& sought : {harmed, writes[engine() % writes.size()]}) {
      try {
        ASSERT_EQ(Database(root / "harmed.db", Database::Access::read).get(sought.key), sought.value) << harmed.key;
      } catch (const Damaged&) {
        continue;
      }
    }
  }
}

TEST_F(RealFaults, APageThatLosesARowUnderARunningReplicaIsNeverTakenForAnAbsentRow) {
  std::vector<Disk::Write> writes;
  writes.reserve(200);
  for (int row = 0; row < 200; ++row) {
    writes.push_back({fmt::format("key/{:03}/", row), noise(100)});
  }
  ASSERT_TRUE(commit(writes));
  disk.reset();
  const fs::path file = folder / "rows.db";
  constexpr std::size_t page_bytes = 4096;
  constexpr std::size_t count_of_rows = 4;
  const std::size_t page = content_of(file).rfind("key/100/") / page_bytes * page_bytes;
  const std::unique_ptr<Database> writer = open_rows(folder);
  const char fewer = static_cast<char>(content_of(file).at(page + count_of_rows) - 2);
  std::fstream(file, std::ios::binary | std::ios::in | std::ios::out)
      .seekp(static_cast<std::streamoff>(page + count_of_rows))
      .put(fewer);
  Database reader(file, Database::Access::read);
  int alarms = 0;
  for (const Disk::Write& sought : writes) {
    try {
      ASSERT_EQ(reader.get(sought.key), sought.value) << sought.key;
    } catch (const Damaged&) {
      ++alarms;
    }
  }
  EXPECT_GT(alarms, 0);
}

TEST(RealBlob, AHeaderThatClaimsGigabytesTakesNoMemoryForThem) {
  const auto peak_kb = [] {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss;
  };
  for (const auto& [size, top_byte] : {std::pair(100'000, 8), std::pair(3'000'000, 9)}) {
    std::string packed = compress(noise(size));
    ASSERT_EQ(packed[top_byte], 0);
    packed[top_byte] = 0x7f;
    const long before_kb = peak_kb();
    EXPECT_EQ(decompress(packed), std::nullopt);
    EXPECT_LT(peak_kb() - before_kb, 200'000);
  }
}

TEST(RealBlob, ComesBackWholeAtAnyRatioAndNotWhenCutOrLengthened) {
  for (const std::size_t size : {0, 1, 1000, 131'072, 3'000'000}) {
    for (const std::string& content :
         {noise(size), std::string(size, 'x'), noise(size / 50) + std::string(size, 'x')}) {
      const std::string packed = compress(content);
      EXPECT_TRUE(decompress(packed) == content) << size;
      EXPECT_FALSE(decompress(packed.substr(0, packed.size() - 1)).has_value()) << size;
      EXPECT_FALSE(decompress(packed + "x").has_value()) << size;
    }
  }
}

}  // namespace
}  // namespace tieline::store
