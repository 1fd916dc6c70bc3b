#include "store/disk/archive.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <ranges>
#include <set>
#include <utility>

#include "base/check.hpp"
#include "base/files.hpp"
#include "store/blob_index.hpp"
#include "store/disk/blob_files.hpp"
#include "store/disk/data_folder.hpp"
#include "store/disk/destination.hpp"
#include "store/disk/whole_copy.hpp"
#include "store/rows.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;

/// A wait for each small blob would take hours, and one for all would free no room until the end.
constexpr std::size_t blobs_per_batch = 1024;

bool is_linked(const Folders& folders) {
  return fs::is_symlink(folders.archive);
}

/// Each replica needs its own: siblings that shared one would have one copy among them.
void require_usable(const Folders& folders, const fs::path& archive, std::string_view owner) {
  require_outside(archive, folders.data);
  if (is_linked(folders) && resolved(folders.archive) != archive && fs::exists(folders.archive / archive_owner_file)) {
    throw InputError(fmt::format("this replica's archive is {}, and it has only one; to change that, move the folder",
                                 fs::read_symlink(folders.archive).string()));
  }
  if (fs::exists(archive / archive_owner_file)) {
    if (const std::string stated = read_file(archive / archive_owner_file); stated != owner) {
      throw InputError(fmt::format("{} is the archive of {}, and this is {}", archive.string(), stated, owner));
    }
  } else if (is_linked(folders)) {
    throw InputError(fmt::format("this replica's archive {} is out of reach. Mount it; if it is lost, remove {}",
                                 fs::read_symlink(folders.archive).string(), folders.archive.string()));
  } else if (fs::exists(archive) && !is_vacant(archive)) {
    throw InputError(fmt::format("{} is neither empty nor an archive", archive.string()));
  }
}

std::unique_ptr<File> create_and_lock(const fs::path& archive) {
  if (!fs::exists(archive)) {
    create_synced_folders(archive);
    fs::permissions(archive, fs::perms::owner_all);
  }
  return lock_folder(archive);
}

void link(const Folders& folders, const fs::path& archive) {
  if (!is_linked(folders) || fs::read_symlink(folders.archive) != archive) {
    const fs::path draft = folders.archive.string() + ".new";
    fs::remove(draft);
    fs::create_directory_symlink(archive, draft);
    fs::rename(draft, folders.archive);
  }
  // A running replica may never see a link that is removed at once. See ArchiveReader::given_up.
  if (fs::exists(folders.data / "format")) {
    fs::last_write_time(folders.data / "format", fs::file_time_type::clock::now());
  }
  require(sync_path(fs::absolute(folders.archive).parent_path()), folders.archive);
}

/// Null if it has none yet, or they are damaged and only new ones can mend that.
std::unique_ptr<Database> earlier_rows(const fs::path& archive) {
  try {
    if (fs::exists(archive / "rows.db")) {
      auto rows = std::make_unique<Database>(archive / "rows.db", Database::Access::read);
      rows->verify();
      return rows;
    }
  } catch (const Damaged& damage) {
    spdlog::warn("{} is damaged ({}), and is replaced", (archive / "rows.db").string(), damage.what());
  }
  return nullptr;
}

/// A replica learns the ledger from any center, but its records only from siblings, which may be slow or have lost
/// them.
void carry_over_records(Database& archived, Database& draft) {
  std::vector<Disk::Write> writes;
  for_each_record(archived, [&](const Record& earlier) {
    const Record present = read_record(draft, earlier.name());
    Record both = present;
    merge(both, earlier, 0);
    if (both.SerializeAsString() != present.SerializeAsString()) {
      writes.push_back({full_key(Table::record, both.name()), both.SerializeAsString()});
    }
  });
  if (!draft.commit(writes)) {
    throw std::runtime_error("the archive's records cannot be written");
  }
}

/// Gives the archive its name and the present rows, each whole or not at all.
void prepare(const fs::path& data, const fs::path& archive, std::string_view owner,
             const RequireSameLedger& require_same_ledger) {
  const fs::path draft = archive / draft_name;
  fs::remove_all(draft);
  fs::create_directory(draft);
  fs::permissions(draft, fs::perms::owner_all);
  try {
    copy_rows(data, draft);
    if (const std::unique_ptr<Database> archived = earlier_rows(archive)) {
      auto present = std::make_unique<Database>(draft / "rows.db", Database::Access::amend);
      require_same_ledger(*archived, *present);
      carry_over_records(*archived, *present);
      present.reset();
      read_back_rows(draft);
    }
    FileBatch files = files_of_a_copy();
    files.write(draft / archive_owner_file, owner);
    files.finish();
  } catch (...) {
    fs::remove_all(draft);
    throw;
  }
  move_up(draft, {archive_owner_file, "rows.db", "format"});
  create_blob_folders(archive / "blobs");
}

class Move {
 public:
  enum class Source : std::uint8_t { data_folder, backup };

  /// `made_room` is called after each batch of blobs has left the data folder. A backup keeps them.
  Move(Source source, fs::path data, fs::path archive, Task made_room)
      : source_(source),
        data_(std::move(data)),
        archive_(std::move(archive)),
        made_room_(std::move(made_room)),
        present_(read_rows(data_)) {
    fs::remove_all(archive_ / draft_name);
  }
  Move(const Move&) = delete;
  Move& operator=(const Move&) = delete;

  ~Move() {
    std::error_code stays;  // The next run removes it.
    fs::remove_all(archive_ / draft_name, stays);
  }

  Archived run(std::uint64_t keep) {
    const std::unique_ptr<Database> rows = read_rows(source_ == Source::backup ? data_ : archive_);
    std::vector<std::string> moving;
    for_each_record(*rows, [&](const Record& record) {
      if (snapshot_of(record) && keep == 0 && record.decided()) {
        moving.push_back(record.name());
        return;
      }
      staying_.merge(references_of(record).live);
      keep -= keep > 0 && !record.named_seal().empty() ? 1 : 0;
      if (!snapshot_of(record)) {
        move(record);
      }
    });
    // Retention passes over archived solutions only from the oldest on, so a run that is cut short must leave no gap.
    for (const std::string& name : moving | std::views::reverse) {
      move(read_record(*rows, name));
    }
    move_spared();
    finish_batch();
    return moved_;
  }

  /// The archive's rows name a blob that expired before it could be copied.
  [[nodiscard]] bool are_rows_outdated() const { return outdated_; }

 private:
  void move(const Record& record) {
    bool is_moving = false;
    for (const Digest& digest : references_of(record).live) {
      // The archive must be whole by itself, so it also gets what it shares with the snapshots that stay.
      if (!staying_.contains(digest)) {
        const bool is_copied = copy(digest);
        is_moving = is_moving || is_copied;
        outdated_ = outdated_ || (!is_copied && has_expired_since(record, digest));
      } else if (in_both_.insert(digest).second) {
        copy(digest);
      }
    }
    moved_.snapshots += is_moving ? 1 : 0;
    if (batch_.size() >= blobs_per_batch) {
      finish_batch();
    }
  }

  /// An earlier archive had them, and no record names them any more.
  void move_spared() {
    for (int group = 0; group < Disk::blob_groups; ++group) {
      for (const Digest& digest : list_blob_files(data_ / "blobs", group)) {
        if (is_only_spared(read_blob_state(*present_, digest)) && copy(digest) && batch_.size() >= blobs_per_batch) {
          finish_batch();
        }
      }
    }
  }

  /// A file is erased only after its record says so.
  bool has_expired_since(const Record& record, const Digest& digest) {
    return read_record(*present_, record.name()).expired() > record.expired() && !fs::exists(drafts_ / digest.hex()) &&
           !fs::exists(blob_path(archive_ / "blobs", digest));
  }

  /// One that is damaged stays, for the replica to find and repair.
  bool copy(const Digest& digest) {
    const std::optional<std::string> packed = read_packed(data_, digest);
    if (!packed) {
      return false;
    }
    // A sound file may be the only copy, and is never cut. Writing it again makes up for a sync that failed.
    if (const std::optional<std::string> sound = read_packed(archive_, digest)) {
      files_.write_again(blob_path(archive_ / "blobs", digest), *sound);
    } else if (!fs::exists(drafts_ / digest.hex())) {
      if (drafted_.empty()) {
        fs::create_directories(drafts_);
        fs::permissions(drafts_, fs::perms::owner_all);
      }
      files_.write(drafts_ / digest.hex(), *packed);
      drafted_.push_back(digest);
    }
    batch_.emplace_back(digest, packed->size());
    return true;
  }

  /// Whatever bears a blob's name counts as archived, and as damaged ever after if it is not whole.
  void name_drafts() {
    std::set<fs::path> folders = {archive_};
    for (const Digest& digest : std::exchange(drafted_, {})) {
      const fs::path target = blob_path(archive_ / "blobs", digest);
      fs::rename(drafts_ / digest.hex(), target);
      folders.insert(target.parent_path());
    }
    fs::remove_all(archive_ / draft_name);
    for (const fs::path& folder : folders) {
      require(sync_path(folder), folder);
    }
  }

  void finish_batch() {
    files_.finish();
    name_drafts();
    for (const auto& [digest, bytes] : batch_) {
      if (source_ == Source::data_folder && !staying_.contains(digest) &&
          fs::remove(blob_path(data_ / "blobs", digest))) {
        ++moved_.blobs;
        moved_.bytes += bytes;
      }
    }
    batch_.clear();
    made_room_();
  }

  Source source_;
  fs::path data_;
  fs::path archive_;
  fs::path drafts_ = archive_ / draft_name / "blobs";
  Task made_room_;
  std::unique_ptr<Database> present_;
  FileBatch files_ = files_of_a_copy();
  bool outdated_ = false;
  std::set<Digest> staying_;
  std::set<Digest> in_both_;
  std::vector<std::pair<Digest, std::size_t>> batch_;
  std::vector<Digest> drafted_;
  Archived moved_;
};

}  // namespace

bool is_archive_of(const fs::path& archive, std::string_view owner) {
  return read_whole(archive / archive_owner_file).bytes == owner;
}

bool name_archive(const Folders& folders, const fs::path& archive, std::string_view owner) {
  if (is_linked(folders) || (fs::exists(folders.data) && !is_vacant(folders.data))) {
    return false;
  }
  const fs::path to = resolved(archive);
  require_usable(folders, to, owner);
  const std::unique_ptr<File> lock = create_and_lock(to);
  require_usable(folders, to, owner);
  if (!fs::exists(to / archive_owner_file)) {
    fs::create_directories(to / draft_name);
    write_file(to / draft_name / archive_owner_file, owner, FileMode::owner_only);
    rename_synced(to / draft_name / archive_owner_file, to / archive_owner_file);
    fs::remove_all(to / draft_name);
  }
  create_blob_folders(to / "blobs");
  link(folders, to);
  return true;
}

void fill_new_archive(const fs::path& backup, const fs::path& archive, std::string_view owner, std::uint64_t keep) {
  if (!fs::exists(archive / "rows.db")) {
    const std::unique_ptr<File> lock = lock_folder(archive);
    Move(Move::Source::backup, backup, archive, require_uninterrupted).run(keep);
    prepare(backup, archive, owner, [](Database&, Database&) {});
  }
}

Archived move_to_archive(const Folders& folders, const fs::path& archive, std::string_view owner, std::uint64_t keep,
                         const RequireSameLedger& require_same_ledger) {
  const fs::path to = resolved(archive);
  require_usable(folders, to, owner);
  read_rows(folders.data);  // Nothing is created for a replica that has no data.
  if (!format_knows_archives(folders.data) && !File(folders.data / "lock", O_RDONLY | O_CREAT).lock()) {
    throw InputError("this replica runs an earlier version, which may not look in an archive; stop or upgrade it");
  }
  const std::unique_ptr<File> lock = create_and_lock(to);
  const File own_lock(folders.data, O_RDONLY);
  if (!own_lock.lock() && errno == EWOULDBLOCK) {
    throw std::runtime_error("nothing was moved: this replica is being archived already");
  }
  // Another run may have taken the folder, or given this replica another, before the locks were held.
  require_usable(folders, to, owner);
  prepare(folders.data, to, owner, require_same_ledger);
  // On a full disk the link may need the room that the first blobs leave. Until then the replica reads them elsewhere.
  try {
    link(folders, to);
  } catch (const fs::filesystem_error& error) {
    if (error.code() != std::errc::no_space_on_device) {
      throw;
    }
  }
  Move move(Move::Source::data_folder, folders.data, to, [&] { link(folders, to); });
  const Archived moved = move.run(keep);
  if (move.are_rows_outdated()) {
    prepare(folders.data, to, owner, require_same_ledger);
  }
  return moved;
}

}  // namespace tieline::store
