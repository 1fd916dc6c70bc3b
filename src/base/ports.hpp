#pragma once

// All that protocol code may ask of the world. The node gives it threads, sockets and files; the simulator gives it
// seeded stand-ins. Protocol code runs on one thread, the protocol thread, and no port calls back before it returns.

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/digest.hpp"
#include "base/ids.hpp"

namespace tieline {

using Instant = std::chrono::steady_clock::time_point;
using Duration = std::chrono::steady_clock::duration;
using WallTime = std::chrono::system_clock::time_point;
using Task = std::function<void()>;

/// Waiting work starts in this order, except that a few workers may take a read before a batch. A snapshot waits
/// for its longest chain of exchanges, so the steps of a long one, both at its owner and in the areas that it asks, go
/// before those of other batches. One worker is kept for the intake of submissions and models, so that no snapshot
/// holds that up.
enum class Urgency { intake, critical, long_chain, batch, read, background };

class Runtime {
 public:
  virtual ~Runtime() = default;

  [[nodiscard]] virtual Instant now() const = 0;
  /// Unlike `now`, it runs on while the machine is suspended. It serves for leases, which other machines time too.
  [[nodiscard]] virtual Duration since_boot() const { return now().time_since_epoch(); }
  /// May jump. It serves for ages shown to people, never for a deadline.
  [[nodiscard]] virtual WallTime wall_time() const = 0;
  /// A time that has surely come, which may be long ago. Nothing is erased for its age by any other.
  [[nodiscard]] virtual WallTime surely_past() const { return wall_time(); }
  virtual std::uint64_t random() = 0;
  /// A hint: how many threads of any program can run at this moment, for each of the machine's cores.
  [[nodiscard]] virtual double load() const = 0;
  /// Runs `task` on the protocol thread.
  virtual void after(Duration delay, Task task) = 0;
  /// Runs `work` on any thread, then `done` on the protocol thread.
  virtual void compute(Urgency urgency, Task work, Task done) = 0;
};

/// What the other centers say of this one's membership. Those out of reach are presumed to say nothing against it.
enum class Welcome { not_known_yet, presumed, withdrawn };

/// Carries one kind of message. A message may be lost, late, doubled or overtaken, but its sender is authentic.
template <typename Message>
class Link {
 public:
  virtual ~Link() = default;

  /// `to` may include the sender.
  virtual void send(std::span<const ReplicaId> to, Message message) = 0;
  /// A hint: false for a replica that is down, or has long been out of reach. A paused replica still looks connected.
  [[nodiscard]] virtual bool connected(ReplicaId replica) const = 0;
  /// A hint: a sibling's machine says that it does not run. One that is merely not connected may answer at any moment.
  [[nodiscard]] virtual bool stopped(ReplicaId sibling) const { return !connected(sibling); }
  /// A hint: the hubs through which it is reached are failing, and no direct link has had its chance. So its silence
  /// says nothing about it.
  [[nodiscard]] virtual bool untried(ReplicaId /*replica*/) const { return false; }
  /// A hint: long messages for it have yet to leave, so a repeat would only queue behind them.
  [[nodiscard]] virtual bool still_sending(ReplicaId /*replica*/) const { return false; }
  /// A hint: how long even the shortest message now waits for this replica's own link.
  [[nodiscard]] virtual Duration backlog() const { return {}; }
  /// A hint: some replica is so far away that one hop less is worth many messages more.
  [[nodiscard]] virtual bool reaches_far() const = 0;
  [[nodiscard]] virtual Welcome welcome() const { return Welcome::presumed; }

  void send(ReplicaId to, Message message) { send(std::span(&to, 1), std::move(message)); }
};

/// One replica's own storage: ordered rows, and blobs named by digest.
class Disk {
 public:
  struct Write {
    std::string key;
    std::optional<std::string> value;  ///< Empty to erase the row.
  };
  struct Read {
    /// Where the search ended. Out of reach, the archive may still hold the blob. An unreadable file may be sound.
    enum class Source { data_folder, archive, out_of_reach, unreadable };
    std::optional<Blob> blob;
    Source source = Source::data_folder;
  };
  /// Whether a blob has a file. That is unknown where the folder that might have it does not answer.
  enum class Presence : std::uint8_t { present, absent, unknown };
  using Row = std::pair<std::string, std::string>;
  /// True once synced. False if the disk refused, as when it is full; the write may be tried again.
  using Synced = std::function<void(bool)>;

  static constexpr int blob_groups = 16;

  virtual ~Disk() = default;

  /// Commits are atomic, and take effect in the order of the calls. Reads are sure to see one only after `done`.
  virtual void commit(std::vector<Write> writes, Synced done) = 0;
  [[nodiscard]] virtual std::optional<std::string> get(std::string_view key) const = 0;
  /// Up to `limit` rows with `first <= key < end`, in byte order.
  [[nodiscard]] virtual std::vector<Row> scan(std::string_view first, std::string_view end,
                                              std::size_t limit) const = 0;

  virtual void put_blob(Blob blob, Synced done) = 0;
  /// Gives no blob if it is absent or does not match its digest.
  virtual void get_blob(const Digest& digest, std::function<void(Read)> done) = 0;
  virtual void erase_blob(const Digest& digest) = 0;
  /// The blobs, sound or not, whose digests have `group` as their first hexadecimal digit.
  virtual void list_blobs(int group, std::function<void(std::vector<Digest>)> done) = 0;
  /// Looks in the data folder and the archive, and reads no blob. The answers are in the order of `digests`.
  virtual void look_for_blobs(std::vector<Digest> digests, std::function<void(std::vector<Presence>)> done) = 0;
  /// Rises whenever somebody else takes or adds blobs' files, and when the archive comes into reach, is given up, or is
  /// replaced by another.
  [[nodiscard]] virtual std::uint64_t outside_changes() const { return 0; }
  /// Rises the moment that the link to an archive is removed, or leads elsewhere.
  [[nodiscard]] virtual std::uint64_t archives_given_up() const { return 0; }
  [[nodiscard]] virtual bool has_archive() const { return false; }
  /// Those of the blobs that the archive has, if there is one in reach. Without one, `done` may be called at once.
  virtual void find_archived(const std::vector<Digest>& /*digests*/,
                             const std::function<void(const std::vector<Digest>&)>& done) {
    done({});
  }
  /// Earlier rows failed a check, and are kept for whoever can rescue them.
  [[nodiscard]] virtual bool has_rows_set_aside() const { return false; }
  /// Whether rows of so many bytes fit without the room that is kept for a full disk.
  [[nodiscard]] virtual bool has_room(std::size_t /*bytes*/) { return true; }
  /// Whether a lack of room would explain that a write of so many bytes was refused.
  [[nodiscard]] virtual bool seems_full(std::size_t /*bytes*/) const { return true; }
  /// Those of the rows that the archive has, if there is one in reach. Without one, `done` may be called at once.
  virtual void get_archived(const std::vector<std::string>& /*keys*/,
                            const std::function<void(std::vector<Row>)>& done) {
    done({});
  }
};

}  // namespace tieline
