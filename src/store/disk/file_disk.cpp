#include "store/disk/file_disk.hpp"

#include <fmt/format.h>

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/thread_pool.hpp>
#include <cerrno>
#include <mutex>
#include <optional>
#include <system_error>

#include "base/check.hpp"
#include "store/disk/blob_files.hpp"
#include "store/disk/blob_watch.hpp"
#include "store/disk/data_folder.hpp"
#include "store/disk/database_scrub.hpp"
#include "store/disk/file_watch.hpp"
#include "store/disk/reserve.hpp"
#include "store/rows.hpp"

namespace tieline::store {
namespace {

namespace asio = boost::asio;
namespace fs = std::filesystem;

/// They mostly wait for the disk. There are enough for all blobs of a seal to share one journal commit.
constexpr std::size_t blob_threads = 8;

/// At a start, the ledger leaves this much of the last reserve to the store, and that this much for erasing.
constexpr double kept_for_the_store = 0.5;
constexpr double kept_for_erasing = 0.25;
constexpr Duration longest_start = std::chrono::seconds(60);
/// For the pages that a commit touches besides those of its values.
constexpr std::size_t room_for_a_commit = 128 << 10;

bool touches(Table table, std::span<const Disk::Write> writes) {
  return std::ranges::any_of(
      writes, [prefix = full_key(table, "")](const Disk::Write& write) { return write.key.starts_with(prefix); });
}

class FileDisk final : public Disk {
 public:
  FileDisk(const fs::path& folder, std::function<void(Task)> post, ArchiveReader* archive,
           Duration database_scrub_interval, RowsFailed rows_failed, WriteHold* hold, RowsCheck check)
      : folder_(folder),
        hold_(hold),
        rows_failed_(std::move(rows_failed)),
        post_(std::move(post)),
        archive_(archive),
        lock_(claim_folder(folder)),
        reserve_(folder / "reserve"),
        last_reserve_(folder / "last-reserve"),
        writer_(open_writer(check)),
        files_(folder / "blobs", folder / "damaged"),
        watch_(watch_folder()),
        blob_watch_(folder / "blobs"),
        reader_(folder / "rows.db", Database::Access::read),
        database_scrub_(folder / "rows.db", [this](const Damaged& damage) { stop(damage); }, database_scrub_interval) {
    require(sync_path(folder), folder);
    for (int first_byte = 0; first_byte < 256; ++first_byte) {
      strands_.emplace_back(blob_pool_.get_executor());
    }
  }

  ~FileDisk() override {
    row_pool_.join();
    blob_pool_.join();
  }

  void commit(std::vector<Write> writes, Synced done) override {
    if (is_held(writes.empty() ? std::string_view() : writes.front().key)) {
      hold_->once_lifted([this, writes = std::move(writes), done = std::move(done)] { commit(writes, done); });
      return;
    }
    const std::lock_guard guard(group_mutex_);
    std::ranges::move(writes, std::back_inserter(group_.writes));
    group_.waiting.push_back(std::move(done));
    if (group_.waiting.size() == 1) {
      asio::post(row_pool_, [this] { commit_group(); });
    }
  }

  std::optional<std::string> get(std::string_view key) const override {
    const std::lock_guard guard(reader_mutex_);
    return or_stop([&] { return reader_.get(key); });
  }

  std::vector<Row> scan(std::string_view first, std::string_view end, std::size_t limit) const override {
    const std::lock_guard guard(reader_mutex_);
    return or_stop([&] { return reader_.scan(first, end, limit); });
  }

  void put_blob(Blob blob, Synced done) override {
    if (is_held()) {
      hold_->once_lifted([this, blob = std::move(blob), done = std::move(done)] { put_blob(blob, done); });
      return;
    }
    const auto& strand = strand_of(blob.digest);
    asio::post(strand, [this, blob = std::move(blob), done = std::move(done)]() mutable {
      post_([done = std::move(done), synced = store(blob)] { done(synced); });
    });
  }

  void get_blob(const Digest& digest, std::function<void(Read)> done) override {
    asio::post(strand_of(digest), [this, digest, done = std::move(done)]() mutable {
      auto answer = [post = post_, done = std::move(done)](Read read) mutable {
        post([done = std::move(done), read = std::move(read)] { done(read); });
      };
      // A damaged file must be reported as lost even while the archive is out of reach.
      if (BlobFile found = files_.find(digest); found.state == BlobFile::State::unreadable) {
        answer({.source = Read::Source::unreadable});
      } else if (found.state != BlobFile::State::absent || archive_ == nullptr) {
        answer({std::move(found.blob)});
      } else {
        archive_->read(digest, std::move(answer));
      }
    });
  }

  void erase_blob(const Digest& digest) override {
    if (is_held()) {
      hold_->once_lifted([this, digest] { erase_blob(digest); });
      return;
    }
    asio::post(strand_of(digest),
               [this, digest] { blob_watch_.expect(digest, [&] { return files_.erase(digest) ? -1 : 0; }); });
  }

  void list_blobs(int group, std::function<void(std::vector<Digest>)> done) override {
    asio::post(blob_pool_, [this, group, done = std::move(done)]() mutable {
      post_([done = std::move(done), digests = list_blob_files(folder_ / "blobs", group)]() mutable {
        done(std::move(digests));
      });
    });
  }

  // Blobs move only from the data folder to the archive, so in this order none is missed on its way.
  void look_for_blobs(std::vector<Digest> digests, std::function<void(std::vector<Presence>)> done) override {
    asio::post(blob_pool_, [this, digests = std::move(digests), done = std::move(done)] {
      const std::vector<Presence> here = look_for_files(folder_ / "blobs", digests);
      std::vector<Digest> absent;
      for (std::size_t place = 0; place < digests.size(); ++place) {
        if (here[place] == Presence::absent) {
          absent.push_back(digests[place]);
        }
      }
      const auto answer = [post = post_, here, done](const std::vector<Presence>& there) {
        std::vector<Presence> found = here;
        auto next = there.begin();
        for (Presence& each : found) {
          each = each == Presence::absent && next != there.end() ? *next++ : each;
        }
        post([done, found = std::move(found)] { done(found); });
      };
      archive_ == nullptr ? answer({}) : archive_->look_for(std::move(absent), answer);
    });
  }

  std::uint64_t outside_changes() const override {
    return blob_watch_.surprises() + (archive_ == nullptr ? 0 : archive_->changes());
  }
  std::uint64_t archives_given_up() const override { return archive_ == nullptr ? 0 : archive_->given_up(folder_); }

  bool has_archive() const override { return archive_ != nullptr && archive_->is_linked(); }

  void find_archived(const std::vector<Digest>& digests,
                     const std::function<void(const std::vector<Digest>&)>& done) override {
    const auto answer = [post = post_, digests, done](const std::vector<Presence>& there) {
      std::vector<Digest> found;
      for (std::size_t place = 0; place < there.size(); ++place) {
        if (there[place] == Presence::present) {
          found.push_back(digests[place]);
        }
      }
      post([done, found = std::move(found)] { done(found); });
    };
    archive_ == nullptr ? answer({}) : archive_->look_for(digests, answer);
  }

  bool has_rows_set_aside() const override { return store::has_rows_set_aside(folder_); }

  // A row is written twice: to the log, and then to its place.
  bool has_room(std::size_t bytes) override { return reserve_.leaves_free(2 * bytes + room_for_a_commit); }

  bool seems_full(std::size_t bytes) const override { return reserve_.is_short_of(2 * bytes + room_for_a_commit); }

  void get_archived(const std::vector<std::string>& keys, const std::function<void(std::vector<Row>)>& done) override {
    const auto answer = [post = post_, done](std::vector<Row> rows) {
      post([done, rows = std::move(rows)] { done(rows); });
    };
    archive_ == nullptr ? answer({}) : archive_->get(keys, answer);
  }

 private:
  using Strand = asio::strand<asio::thread_pool::executor_type>;

  /// The commits that came while the last sync ran. They share the next.
  struct Group {
    std::vector<Write> writes;
    std::vector<Synced> waiting;
  };

  [[nodiscard]] bool is_held(std::string_view key = {}) const { return hold_ != nullptr && hold_->holds(key); }

  /// Before the reader opens. That would make a removed log anew, and the writer's would be another.
  std::unique_ptr<FileWatch> watch_folder() const {
    std::vector<fs::path> needed = blob_folders(folder_ / "blobs");
    for (const char* name : {"rows.db", "rows.db-wal", "rows.db-shm", "lock", "format"}) {
      needed.push_back(folder_ / name);
    }
    return rows_failed_ ? std::make_unique<FileWatch>(needed, rows_failed_) : nullptr;
  }

  /// The next start sets a damaged database aside.
  [[noreturn]] void stop(const std::runtime_error& error) const {
    if (rows_failed_) {
      rows_failed_(error);
    }
    broken_invariant(fmt::format("the database can be read ({}); start this replica again", error.what()),
                     std::source_location::current());
  }

  template <typename Work>
  std::invoke_result_t<Work> or_stop(const Work& work) const {
    try {
      return work();
    } catch (const std::runtime_error& error) {
      stop(error);
    }
  }

  /// Keeps the calls for one digest in order.
  const Strand& strand_of(const Digest& digest) const { return strands_[digest.value.front()]; }

  /// One that has a file already takes no more room.
  bool store(const Blob& blob) {
    const auto held = reserve_.hold();
    bool stored = false;
    blob_watch_.expect(blob.digest, [&] {
      std::error_code ignored;
      const bool had_file = fs::exists(blob_path(folder_ / "blobs", blob.digest), ignored);
      stored = (reserve_.keep() || had_file) && files_.put(blob);
      return stored && !had_file ? 1 : 0;
    });
    return stored;
  }

  /// The database's other files need room too.
  std::unique_ptr<Database> open_writer(RowsCheck check) {
    const auto open_if_room = [&]() -> std::unique_ptr<Database> {
      try {
        return open_rows(folder_, check);
      } catch (const std::system_error& error) {
        if (error.code().value() != ENOSPC && error.code().value() != EDQUOT) {
          throw;
        }
        return nullptr;
      }
    };
    std::unique_ptr<Database> rows = open_if_room();
    if (!rows && reserve_.give_up()) {
      rows = open_if_room();
    }
    if (!rows) {
      last_reserve_.lend(0, [&] { rows = open_rows(folder_, check); });
    }
    return rows;
  }

  bool commit_rows(std::span<const Write> writes) {
    bool synced = writer_->commit(writes);
    const auto try_again = [&] {
      writer_->checkpoint();
      synced = writer_->commit(writes);
    };
    if (!synced && reserve_.give_up()) {
      try_again();
    }
    const bool erases = !synced && touches(Table::trash, writes);
    if (erases || (!synced && std::chrono::steady_clock::now() < start_ends_at_)) {
      const double at_a_start =
          std::ranges::all_of(writes, is_stores_key, &Disk::Write::key) ? kept_for_erasing : kept_for_the_store;
      const auto no_blobs = reserve_.keep_holders_out();
      last_reserve_.lend(erases ? 0 : at_a_start, try_again);
    }
    reserve_.top_up();
    if (!reserve_.given_up() && (!last_reserve_.given_up() || last_reserve_.leaves_free(room_for_a_commit))) {
      last_reserve_.top_up();
    }
    return synced;
  }

  Group take_group() {
    const std::lock_guard guard(group_mutex_);
    return std::exchange(group_, {});
  }

  void commit_group() {
    Group group = take_group();
    const bool synced = or_stop([&] { return commit_rows(group.writes); });
    post_([waiting = std::move(group.waiting), synced] {
      for (const Synced& done : waiting) {
        done(synced);
      }
    });
    // A log that is emptied at once does not grow, which leaves the reserve to the rows themselves.
    if (synced && reserve_.given_up() && touches(Table::trash, group.writes)) {
      or_stop([&] { writer_->shrink_log(); });  // It may have grown by the whole reserve.
    } else if (writer_->checkpoint_due() || reserve_.given_up()) {
      or_stop([&] { writer_->checkpoint(); });
    }
  }

  fs::path folder_;
  WriteHold* hold_;
  RowsFailed rows_failed_;
  std::function<void(Task)> post_;
  ArchiveReader* archive_;
  std::unique_ptr<File> lock_;
  Reserve reserve_;
  /// The records of refused snapshots use up any reserve in time. This one is only lent, to start and to erase.
  Reserve last_reserve_;
  /// A replica that starts on a full disk may borrow until then.
  Instant start_ends_at_ =
      std::chrono::steady_clock::now() + (reserve_.leaves_free(room_for_a_commit) ? Duration() : longest_start);
  std::unique_ptr<Database> writer_;
  BlobFiles files_;
  std::unique_ptr<FileWatch> watch_;
  BlobWatch blob_watch_;
  mutable std::mutex reader_mutex_;
  mutable Database reader_;
  DatabaseScrub database_scrub_;
  std::mutex group_mutex_;
  Group group_;
  asio::thread_pool row_pool_{1};
  asio::thread_pool blob_pool_{blob_threads};
  std::vector<Strand> strands_;
};

/// Whether it can end with no change to the settings, as when somebody makes room, a file system that has gone
/// read-only is mounted again, or a process that is ending lets go of its lock. A start makes all that it needs, so
/// what is missing has been removed since.
bool may_pass(const std::runtime_error& error) {
  if (const auto* in_the_way = dynamic_cast<const fs::filesystem_error*>(&error);
      in_the_way != nullptr && in_the_way->code() == std::errc::file_exists) {
    std::error_code absent;
    const fs::file_status found = fs::symlink_status(in_the_way->path1(), absent);
    return !fs::exists(found) || fs::is_directory(found);
  }
  const auto* failure = dynamic_cast<const std::system_error*>(&error);
  constexpr std::array wrong_place = {EACCES, EPERM, ENOTDIR, EISDIR, ELOOP, ENAMETOOLONG};
  return failure == nullptr ? dynamic_cast<const InputError*>(&error) == nullptr
                            : std::ranges::count(wrong_place, failure->code().value()) == 0;
}

}  // namespace

std::unique_ptr<Disk> open_disk(const fs::path& folder, std::function<void(Task)> post, ArchiveReader* archive,
                                Duration database_scrub_interval, RowsFailed rows_failed, WriteHold* hold,
                                RowsCheck check) {
  try {
    return std::make_unique<FileDisk>(folder, std::move(post), archive, database_scrub_interval, std::move(rows_failed),
                                      hold, check);
  } catch (const std::runtime_error& error) {
    const std::string message = fmt::format("cannot use the data folder {}: {}", folder.string(), error.what());
    if (may_pass(error)) {
      throw std::runtime_error(message);
    }
    throw UnusableFolder(message);
  }
}

}  // namespace tieline::store
