#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "ledger/ballot.hpp"
#include "ledger/ledger.hpp"
#include "proto/ledger_rows.pb.h"

namespace tieline::ledger {

/// The chain after `record`, given the chain before it.
Digest extend_chain(const Digest& before, const peer::Record& record);
/// One for each slot that a proposal fills once it is decided.
std::vector<peer::Record> records_of(peer::Record proposed);

/// All that a replica keeps: the decided entries, who may vote, and its own votes in the open slot.
///
/// Memory runs ahead of the disk. Each commit brings the disk up to one moment of the memory, so the disk never holds a
/// vote without the entries before it, even when some commits are refused.
class Log {
 public:
  struct Seat {
    BootId boot{};
    Slot since = 0;  ///< The slot of its `joined` record.
    Protocol newest_protocol = 0;
  };

  /// Calls `synced` after every commit that succeeds.
  Log(Runtime& runtime, Disk& disk, Protocol spoken, Task synced);

  [[nodiscard]] Slot position() const { return position_; }
  [[nodiscard]] Slot open_slot() const { return position_ + 1; }
  [[nodiscard]] Slot synced_position() const { return synced_position_; }
  [[nodiscard]] const Digest& chain() const { return chain_; }
  /// The chain at a position up to this log's.
  [[nodiscard]] Digest chain_at(Slot position) const;
  /// The one boot of a replica that votes in the open slot; boot 0 if none has joined under this charter.
  [[nodiscard]] Seat seat(ReplicaId replica) const;
  /// Where a run on this disk last took its replica's seat, or 0.
  [[nodiscard]] Slot own_seat_slot() const { return own_seat_slot_; }
  /// The version that governs the open slot, or 0 if no record has named one.
  [[nodiscard]] Protocol protocol() const { return protocol_; }
  [[nodiscard]] std::vector<Entry> entries(Slot after, std::size_t limit) const;
  [[nodiscard]] std::optional<Entry> outcome(SnapshotId snapshot) const;
  [[nodiscard]] const std::optional<Entry>& latest_published() const { return latest_published_; }
  /// The amendment that governs the open slot. Its revision is 0 under the founding charter.
  [[nodiscard]] const peer::Amendment& amendment() const { return amendment_; }
  /// The digest of its charter.
  [[nodiscard]] const Digest& charter() const { return charter_; }
  [[nodiscard]] Slot amended_slot() const { return amended_slot_; }
  [[nodiscard]] std::vector<CenterId> awaited(const peer::Amendment& amendment) const;
  /// Those on the disk.
  [[nodiscard]] std::vector<peer::Approval> approvals_by(CenterId center) const;
  /// Empty if the replica has declared nothing.
  [[nodiscard]] const rows::Declared& declared(ReplicaId replica) const;
  /// The slot that a replica's next declaration must follow.
  [[nodiscard]] Slot last_word(ReplicaId replica) const;
  /// The slot in which a replica of the center last declared a recovery, or 0.
  [[nodiscard]] Slot recovered_slot(CenterId center) const;
  /// Whether the rules allow an outcome, a model, an approval or a takeover in the open slot.
  [[nodiscard]] bool admits(const peer::Record& record) const;
  [[nodiscard]] bool admits(const peer::Absence& absence) const;

  /// False while too many entries wait for the disk.
  [[nodiscard]] bool has_room() const;
  /// Fills the open slot, and forgets the votes in it.
  Entry append(peer::Record record);
  /// Likewise with a proposal that is decided. Several refusals or models fill the following slots too.
  std::vector<Entry> append_chosen(peer::Record chosen);
  void note_own_seat(Slot slot) { own_seat_slot_ = slot; }

  [[nodiscard]] const rows::Votes& votes() const { return votes_; }
  void promise(const peer::Ballot& ballot);
  void accept(const peer::Proposal& proposal);

  /// Starts a commit. `done`, if given, runs once the present state is synced, or never if the disk refuses.
  void sync(Task done = {});
  [[nodiscard]] bool disk_refuses() const { return disk_refuses_; }

 private:
  void load();
  void adopt(const Entry& last_approval);
  void take_over(const peer::Takeover& takeover);
  void pass_excuses_on(const peer::Takeover& takeover);
  [[nodiscard]] bool is_outdated(const peer::Takeover& takeover) const;
  void activate(Protocol protocol);
  [[nodiscard]] Disk::Write activated_row() const;
  [[nodiscard]] std::optional<Entry> read_entry(Slot slot) const;
  [[nodiscard]] std::optional<Slot> slot_about(const std::string& subject) const;
  [[nodiscard]] Slot before_recent() const { return position_ - recent_.size(); }
  [[nodiscard]] rows::Head head() const;
  [[nodiscard]] std::vector<Disk::Write> unsynced_writes() const;
  void commit();
  void committed(Slot position, bool accepted);

  Runtime& runtime_;
  Disk& disk_;
  Task synced_;

  Slot position_ = 0;
  Digest chain_;
  std::map<ReplicaId, Seat> seats_;
  std::map<ReplicaId, rows::Declared> declared_;
  std::optional<Entry> latest_published_;
  peer::Amendment amendment_;
  Digest charter_;
  Slot amended_slot_ = 0;
  Slot own_seat_slot_ = 0;
  Protocol protocol_ = 0;
  rows::Votes votes_;
  std::deque<Entry> recent_;  ///< Every unsynced entry, and a few before them.
  std::unordered_map<std::string, Slot> recent_subjects_;

  Slot synced_position_ = 0;
  bool changed_ = true;  ///< What a start reads may not have been synced yet.
  bool committing_ = false;
  bool disk_refuses_ = false;
  std::vector<Task> awaiting_this_commit_;
  std::vector<Task> awaiting_next_commit_;
};

}  // namespace tieline::ledger
