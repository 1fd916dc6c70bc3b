#include "ledger/log.hpp"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/check.hpp"
#include "ledger/rows.hpp"

namespace tieline::ledger {
namespace {

constexpr std::size_t cached_entries = 64;
constexpr std::size_t max_unsynced_entries = 2048;
constexpr std::size_t max_waiters = 256;
constexpr Duration refused_commit_retry = std::chrono::milliseconds(200);
constexpr std::string_view undamaged =
    "the ledger's rows are undamaged (empty this replica's data folder: it refills from the others)";

std::optional<Entry> decode_entry(Slot slot, std::string_view row) {
  rows::Entry stored;
  if (!decode_row(row, stored)) {
    return std::nullopt;
  }
  return Entry{slot, Digest::from_bytes(stored.chain()).value(), std::move(*stored.mutable_record())};
}

}  // namespace

Digest extend_chain(const Digest& before, const peer::Record& record) {
  return Digest::of(before.bytes() + record.SerializeAsString());
}

std::vector<peer::Record> records_of(peer::Record proposed) {
  std::vector<peer::Record> records;
  for (const peer::Incomplete& refusal : proposed.refusals().each()) {
    *records.emplace_back().mutable_incomplete() = refusal;
  }
  for (const peer::ModelRegistered& model : proposed.registrations().each()) {
    *records.emplace_back().mutable_model_registered() = model;
  }
  if (records.empty()) {
    records.push_back(std::move(proposed));
  }
  std::for_each(records.begin(), std::prev(records.end()), [](peer::Record& record) { record.set_continues(true); });
  return records;
}

Log::Log(Runtime& runtime, Disk& disk, Protocol spoken, Task synced)
    : runtime_(runtime), disk_(disk), synced_(std::move(synced)) {
  require_readable(disk_.get(activated_key), spoken);
  if (const auto format = disk_.get(format_key); format && *format != disk_format) {
    throw InputError(
        fmt::format("the ledger on this disk has format {}, and this program reads format {}", *format, disk_format));
  }
  load();
}

void Log::load() {
  const std::optional<std::string> row = disk_.get(head_key);
  if (!row) {
    return;
  }
  rows::Head head;
  const bool readable = decode_row(*row, head);
  if (readable && head.latest_published_slot() > 0) {
    latest_published_ = read_entry(head.latest_published_slot());
  }
  const std::optional<Entry> amended = readable && head.amended_slot() > 0 ? read_entry(head.amended_slot()) : Entry{};
  if (!readable || !amended || (head.latest_published_slot() > 0 && !latest_published_)) {
    latest_published_.reset();
    spdlog::warn("the ledger on this disk is damaged; copying it afresh from the other replicas");
    return;
  }
  position_ = synced_position_ = head.position();
  chain_ = Digest::from_bytes(head.chain()).value();
  adopt(*amended);
  for (const rows::Seat& seat : head.seats()) {
    seats_[replica_of(seat.boot())] = {BootId{seat.boot().id()}, seat.since_slot(), seat.boot().newest_protocol()};
  }
  own_seat_slot_ = head.own_seat_slot();
  protocol_ = head.protocol();
  votes_ = head.votes();
  for (const rows::Declared& declared : head.declared()) {
    declared_[replica_of(declared.absence())] = declared;
  }
}

void Log::adopt(const Entry& last_approval) {
  amendment_ = last_approval.record.approval().amendment();
  charter_ = Digest::of(amendment_.charter());
  amended_slot_ = last_approval.slot;
  seats_.clear();
}

// Like a recovery, it cancels the writes and seals that are under way.
void Log::take_over(const peer::Takeover& takeover) {
  if (takeover.has_taker()) {
    pass_excuses_on(takeover);
  }
  for (const std::uint32_t index : takeover.ousted()) {
    const ReplicaId replica{CenterId{takeover.center()}, index};
    seats_[replica] = {.since = position_};
    rows::Declared& declared = declared_[replica] = {};
    declared.mutable_absence()->set_center(takeover.center());
    declared.mutable_absence()->set_replica(index);
    declared.set_slot(position_);
    declared.set_recovered_slot(position_);
    declared.set_ousted_slot(position_);
  }
}

// A takeover ends the right to write, but not the evidence of who lacks what. Whatever the taker lacks has been given
// up. Any other that was excused stays so, until it has caught up with the taker.
void Log::pass_excuses_on(const peer::Takeover& takeover) {
  const ReplicaId taker{CenterId{takeover.center()}, takeover.taker()};
  const auto is_ousted = [&](std::uint32_t index) { return std::ranges::count(takeover.ousted(), index) > 0; };
  std::set<std::uint32_t> passed;
  for (auto& [writer, declared] : declared_) {
    if (writer.center != taker.center) {
      continue;
    }
    auto& excused = *declared.mutable_absence()->mutable_excused();
    excused.erase(std::remove(excused.begin(), excused.end(), taker.index), excused.end());
    if (writer == taker || is_ousted(writer.index)) {
      std::ranges::copy_if(excused, std::inserter(passed, passed.end()),
                           [&](std::uint32_t index) { return writer == taker || !is_ousted(index); });
    }
  }
  rows::Declared& declared = declared_[taker];
  declared.mutable_absence()->set_center(takeover.center());
  declared.mutable_absence()->set_replica(taker.index);
  declared.mutable_absence()->mutable_excused()->Assign(passed.begin(), passed.end());
  declared.set_slot(position_);  // A declaration that is under way would not have them.
}

bool Log::is_outdated(const peer::Takeover& takeover) const {
  return (latest_published_ && latest_published_->slot > takeover.after_slot()) ||
         amended_slot_ > takeover.after_slot() || std::ranges::any_of(declared_, [&](const auto& each) {
           return each.first.center == CenterId{takeover.center()} && last_word(each.first) > takeover.after_slot();
         });
}

// Commits take effect in order, and the log's own may have to wait. So this one precedes every row of the new version.
void Log::activate(Protocol protocol) {
  protocol_ = protocol;
  if (protocol > first_protocol) {
    disk_.commit({activated_row()}, [](bool) {});
  }
}

Disk::Write Log::activated_row() const {
  rows::Activated activated;
  activated.set_protocol(protocol_);
  return {std::string(activated_key), encode_row(activated)};
}

Digest Log::chain_at(Slot position) const {
  if (position == position_) {
    return chain_;
  }
  return position == 0 ? Digest() : entries(position - 1, 1).front().chain;
}

Log::Seat Log::seat(ReplicaId replica) const {
  const auto found = seats_.find(replica);
  return found == seats_.end() ? Seat{.since = amended_slot_} : found->second;
}

std::optional<Entry> Log::read_entry(Slot slot) const {
  return decode_entry(slot, disk_.get(entry_key(slot)).value_or(""));
}

std::vector<Entry> Log::entries(Slot after, std::size_t limit) const {
  std::vector<Entry> found;
  if (after >= position_) {
    return found;
  }
  const Slot last = after + std::min<Slot>(limit, position_ - after);
  if (const Slot last_on_disk = std::min(last, before_recent()); after < last_on_disk) {
    for (const auto& [key, row] : disk_.scan(entry_key(after + 1), entry_key(last_on_disk + 1), last_on_disk - after)) {
      std::optional<Entry> entry = decode_entry(after + found.size() + 1, row);
      check(entry.has_value(), undamaged);
      found.push_back(std::move(*entry));
    }
    check(found.size() == last_on_disk - after, undamaged);
  }
  for (Slot slot = after + found.size() + 1; slot <= last; ++slot) {
    found.push_back(recent_[slot - before_recent() - 1]);
  }
  return found;
}

std::optional<Slot> Log::slot_about(const std::string& subject) const {
  if (const auto found = recent_subjects_.find(subject); found != recent_subjects_.end()) {
    return found->second;
  }
  const std::optional<std::string> row = disk_.get(subject);
  if (!row) {
    return std::nullopt;
  }
  rows::Index index;
  check(decode_row(*row, index), undamaged);
  // Rows beyond the position are left over from before a damaged head.
  return index.slot() <= position_ ? std::optional(index.slot()) : std::nullopt;
}

std::optional<Entry> Log::outcome(SnapshotId snapshot) const {
  const std::optional<Slot> slot = slot_about(outcome_key(snapshot));
  return slot ? std::optional(std::move(entries(*slot - 1, 1).front())) : std::nullopt;
}

std::vector<CenterId> Log::awaited(const peer::Amendment& amendment) const {
  std::vector<CenterId> centers;
  for (const std::uint32_t approver : amendment.approvers()) {
    if (!slot_about(approval_key(amendment, CenterId{approver}))) {
      centers.push_back(CenterId{approver});
    }
  }
  return centers;
}

std::vector<peer::Approval> Log::approvals_by(CenterId center) const {
  std::vector<peer::Approval> approvals;
  for (const auto& [key, row] :
       disk_.scan(first_approval_key(center), first_approval_key(CenterId{raw(center) + 1}), position_)) {
    if (rows::Index index; decode_row(row, index) && index.slot() <= position_) {
      approvals.push_back(read_entry(index.slot()).value_or(Entry()).record.approval());
    }
  }
  return approvals;
}

const rows::Declared& Log::declared(ReplicaId replica) const {
  const auto found = declared_.find(replica);
  return found == declared_.end() ? rows::Declared::default_instance() : found->second;
}

Slot Log::last_word(ReplicaId replica) const {
  return std::max(seat(replica).since, declared(replica).slot());
}

Slot Log::recovered_slot(CenterId center) const {
  Slot slot = 0;
  for (auto each = declared_.lower_bound({center, 0}); each != declared_.end() && each->first.center == center;
       ++each) {
    slot = std::max(slot, each->second.recovered_slot());
  }
  return slot;
}

bool Log::admits(const peer::Absence& absence) const {
  return absence.follows() == last_word(replica_of(absence));
}

bool Log::admits(const peer::Record& record) const {
  if (const peer::Amendment& amendment = record.approval().amendment();
      record.has_approval() && (amendment.revision() != amendment_.revision() + 1 ||
                                std::ranges::count(amendment.approvers(), record.approval().center()) == 0)) {
    return false;
  }
  if (record.has_takeover() && is_outdated(record.takeover())) {
    return false;
  }
  const std::uint64_t latest = latest_published_ ? latest_published_->record.published().snapshot() : 0;
  if (record.has_published() && record.published().snapshot() <= latest) {
    return false;
  }
  // A recovery looks for the seals that the ledger names by then. An older one that is named later may be on no
  // disk but an absent one.
  if (std::ranges::any_of(record.published().areas(), [this](const peer::SealedArea& area) {
        return area.sealed_after_slot() < recovered_slot(CenterId{area.center()});
      })) {
    return false;
  }
  const std::optional<std::string> subject = subject_key(record);
  return subject && !slot_about(*subject);
}

bool Log::has_room() const {
  return position_ - synced_position_ < max_unsynced_entries;
}

Entry Log::append(peer::Record record) {
  chain_ = extend_chain(chain_, record);
  const Entry& entry = recent_.emplace_back(Entry{++position_, chain_, std::move(record)});
  if (auto subject = subject_key(entry.record)) {
    recent_subjects_.emplace(std::move(*subject), entry.slot);
  }
  if (entry.record.has_published()) {
    latest_published_ = entry;
  }
  for (const peer::Boot& boot : entry.record.joined().boots()) {
    seats_[replica_of(boot)] = {BootId{boot.id()}, entry.slot, boot.newest_protocol()};
  }
  if (entry.record.activates() > protocol_) {
    activate(entry.record.activates());
  }
  for (const peer::Absence& absence : entry.record.absences().declared()) {
    rows::Declared& declared = declared_[replica_of(absence)];
    *declared.mutable_absence() = absence;
    declared.set_slot(entry.slot);
    declared.set_caught_up_once(declared.caught_up_once() || !absence.recovers());
    declared.set_recovered_slot(absence.recovers() ? entry.slot : declared.recovered_slot());
  }
  if (entry.record.has_takeover()) {
    take_over(entry.record.takeover());
  }
  if (entry.record.has_approval() && awaited(entry.record.approval().amendment()).empty()) {
    adopt(entry);
  }
  votes_.Clear();
  changed_ = true;
  return entry;
}

std::vector<Entry> Log::append_chosen(peer::Record chosen) {
  std::vector<Entry> appended;
  for (peer::Record& record : records_of(std::move(chosen))) {
    appended.push_back(append(std::move(record)));
  }
  return appended;
}

void Log::promise(const peer::Ballot& ballot) {
  *votes_.mutable_promised() = ballot;
  changed_ = true;
}

void Log::accept(const peer::Proposal& proposal) {
  promise(proposal.ballot());
  *votes_.mutable_accepted() = proposal;
}

rows::Head Log::head() const {
  rows::Head head;
  head.set_position(position_);
  head.set_chain(chain_.bytes());
  head.set_latest_published_slot(latest_published_ ? latest_published_->slot : 0);
  for (const auto& [replica, seat] : seats_) {
    rows::Seat& stored = *head.add_seats();
    *stored.mutable_boot() = encode_boot(replica, seat.boot);
    stored.mutable_boot()->set_newest_protocol(seat.newest_protocol);
    stored.set_since_slot(seat.since);
  }
  head.set_own_seat_slot(own_seat_slot_);
  head.set_protocol(protocol_);
  *head.mutable_votes() = votes_;
  head.set_amended_slot(amended_slot_);
  for (const auto& [replica, declared] : declared_) {
    *head.add_declared() = declared;
  }
  return head;
}

std::vector<Disk::Write> Log::unsynced_writes() const {
  std::vector<Disk::Write> writes{{std::string(head_key), encode_row(head())}};
  if (synced_position_ == 0) {
    writes.push_back({std::string(format_key), std::string(disk_format)});
  }
  for (Entry& entry : entries(synced_position_, position_ - synced_position_)) {
    if (auto subject = subject_key(entry.record)) {
      rows::Index index;
      index.set_slot(entry.slot);
      writes.push_back({std::move(*subject), encode_row(index)});
    }
    if (entry.record.activates() > 0) {
      writes.push_back(activated_row());
    }
    rows::Entry stored;
    stored.set_chain(entry.chain.bytes());
    *stored.mutable_record() = std::move(entry.record);
    writes.push_back({entry_key(entry.slot), encode_row(stored)});
  }
  return writes;
}

void Log::sync(Task done) {
  if (done && awaiting_next_commit_.size() < max_waiters) {
    awaiting_next_commit_.push_back(std::move(done));
  }
  commit();
}

void Log::commit() {
  if (committing_ || (!changed_ && awaiting_next_commit_.empty())) {
    return;
  }
  committing_ = true;
  changed_ = false;
  awaiting_this_commit_ = std::exchange(awaiting_next_commit_, {});
  disk_.commit(unsynced_writes(), [this, position = position_](bool accepted) { committed(position, accepted); });
}

void Log::committed(Slot position, bool accepted) {
  const std::vector<Task> waiters = std::exchange(awaiting_this_commit_, {});
  disk_refuses_ = !accepted;
  if (!accepted) {
    changed_ = true;
    runtime_.after(refused_commit_retry, [this] {
      committing_ = false;
      commit();
    });
    return;
  }
  committing_ = false;
  synced_position_ = position;
  for (; before_recent() + cached_entries < synced_position_; recent_.pop_front()) {
    if (const auto subject = subject_key(recent_.front().record)) {
      recent_subjects_.erase(*subject);
    }
  }
  for (const Task& waiter : waiters) {
    waiter();
  }
  synced_();
  commit();
}

}  // namespace tieline::ledger
