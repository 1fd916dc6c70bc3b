#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/ports.hpp"

namespace tieline::simulation {

class Machine;
class World;

/// Takes every liberty that Disk allows: a commit may be readable before it is synced, and then be lost.
class SimulatedDisk final : public Disk {
 public:
  struct Image {
    std::map<std::string, std::string, std::less<>> rows;
    /// Null content stands for a blob that no longer matches its digest.
    std::map<Digest, std::shared_ptr<const std::string>> blobs;
  };

  SimulatedDisk(World& world, Machine& machine) : world_(world), machine_(machine) {}

  /// What is synced now.
  [[nodiscard]] Image image() const;
  /// Swaps the disk of a machine that is down. `restore({})` gives it an empty one.
  void restore(Image image);
  [[nodiscard]] bool holds(const Digest& blob) const;
  void corrupt(const Digest& blob);
  /// The file is gone without a trace, as when it lay in an archive that is lost.
  void mislay(const Digest& blob);
  /// While it lasts, no blob can be read, and no byte changes.
  void set_unreadable(bool unreadable) { unreadable_ = unreadable; }
  /// From now on, no read of a blob returns.
  void hang_reads() { reads_hang_ = true; }
  /// While it lasts, it has room for rows alone, as in its reserve.
  void refuse_blobs(bool refuse = true) { refuses_blobs_ = refuse; }
  /// While it lasts, no write is synced or refused.
  void hang_writes(bool hang);
  [[nodiscard]] std::size_t hung_writes() const { return hung_writes_.size(); }
  /// How often `look_for_blobs` has been asked for any blob of this group.
  [[nodiscard]] int looks_in(int group) const { return looks_[group]; }
  /// A full disk refuses every write, except a commit that only erases.
  void set_full(bool full) { full_ = full; }
  /// It refuses writes as a full one does, though it has room.
  void set_failing(bool failing) { full_ = failing_ = failing; }
  [[nodiscard]] bool seems_full(std::size_t /*bytes*/) const override { return !failing_; }
  /// Crashes the machine once `count` more writes are synced, before the program hears of the last. 0 disarms it.
  void crash_after_writes(std::uint64_t count) { writes_to_crash_ = count; }
  /// A planted bug: the disk reports commits as synced, yet loses this many of the latest at a crash.
  void skip_syncs(std::size_t count) { skipped_syncs_ = count; }
  /// Keeps a seeded prefix of the unsynced commits. Each unsynced blob is kept, lost or torn.
  void lose_power();

  void commit(std::vector<Write> writes, Synced done) override;
  [[nodiscard]] std::optional<std::string> get(std::string_view key) const override;
  [[nodiscard]] std::vector<Row> scan(std::string_view first, std::string_view end, std::size_t limit) const override;
  void put_blob(Blob blob, Synced done) override;
  void get_blob(const Digest& digest, std::function<void(Read)> done) override;
  void erase_blob(const Digest& digest) override;
  void list_blobs(int group, std::function<void(std::vector<Digest>)> done) override;
  void look_for_blobs(std::vector<Digest> digests, std::function<void(std::vector<Presence>)> done) override;

 private:
  struct Commit {
    std::vector<Write> writes;
    std::vector<Write> undo;
    bool visible = false;
  };

  void show(Commit& commit);
  /// Runs `sync` after `delay`, even while the machine is paused, and then reports to the program.
  void finish(Duration delay, Task sync, bool accepted, Synced done);

  World& world_;
  Machine& machine_;
  Image visible_;
  std::deque<Commit> commits_;  ///< Those that a crash may lose, oldest first.
  std::size_t reported_ = 0;    ///< How many of them have been reported as synced: none on an honest disk.
  std::size_t skipped_syncs_ = 0;
  std::map<std::uint64_t, Blob> unsynced_blobs_;
  std::uint64_t blobs_put_ = 0;
  Duration last_sync_{};
  std::array<int, blob_groups> looks_{};
  bool full_ = false;
  bool failing_ = false;
  bool refuses_blobs_ = false;
  bool writes_hang_ = false;
  std::deque<Task> hung_writes_;
  bool unreadable_ = false;
  bool reads_hang_ = false;
  std::vector<std::function<void(Read)>> hung_reads_;
  std::uint64_t writes_to_crash_ = 0;
};

}  // namespace tieline::simulation
