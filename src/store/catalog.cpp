#include "store/catalog.hpp"

#include <algorithm>
#include <chrono>
#include <limits>
#include <ranges>

namespace tieline::store {
namespace {

using std::chrono::milliseconds;

/// Bounds how long one step holds the protocol thread.
constexpr std::size_t page_records = 128;
constexpr std::size_t page_note_bytes = 1 << 20;
constexpr std::size_t most_undecided = 10'000;
/// Ages that differ by less are not worth a write.
constexpr milliseconds same_age{100};

/// Notes have no blobs, so nothing that looks after those needs to read them.
Table table_of(std::string_view name) {
  return name.starts_with(note_letter) ? Table::note : Table::record;
}

bool is_undecided(const Record& record) {
  return record.has_content() && !record.decided();
}

Record placing_of(const Record& model) {
  Record placing;
  placing.set_name(model.name());
  placing.mutable_content()->set_confirmed(model.content().confirmed());
  placing.set_rank(model.rank());
  placing.set_first_offered_at(model.first_offered_at());
  placing.set_last_offered_at(model.last_offered_at());
  return placing;
}

/// A disk that an operator's override passed over may have confirmed another submission than the one since. The one
/// that is published wins, and for a refused snapshot the later.
bool is_overruled(const Record& record, const Record& facts, const Witness& witness) {
  const std::string& own = record.content().confirmed();
  const std::string& other = facts.content().confirmed();
  if (own.empty() || other.empty() || own == other) {
    return false;
  }
  const std::optional<SnapshotId> snapshot = snapshot_of(record);
  if (!snapshot) {
    return false;
  }
  const bool own_lost = witness.published_without(*snapshot, to_digest(own));
  const bool other_lost = witness.published_without(*snapshot, to_digest(other));
  return own_lost != other_lost ? own_lost
                                : (is_refused(record) || is_refused(facts)) &&
                                      facts.confirmed_after_slot() > record.confirmed_after_slot();
}

}  // namespace

Catalog::Catalog(const Context& context, Rows& rows, BlobIndex& blob_index, Changed changed)
    : context_(context),
      rows_(rows),
      blob_index_(blob_index),
      changed_(std::move(changed)),
      head_(rows.read<center::StoreHead>(Table::head, "")),
      service_began_(context.runtime.now() - milliseconds(head_.service_clock_ms())),
      position_(from_sortable(rows.get(Table::position, "").value_or(sortable(0)))) {}

Record Catalog::get(const std::string& name) const {
  auto record = rows_.read<Record>(table_of(name), name);
  record.set_name(name);
  return record;
}

Record Catalog::learn(const Record& facts) {
  const Record before = get(facts.name());
  Record after = before;
  if (is_overruled(before, facts, context_.witness)) {
    context_.count("submission_overruled");
    after.clear_content();
  }
  merge(after, facts, context_.healthy ? context_.boot : 0);
  // The sibling that a starting replica asked first may itself have heard of the submission late. An age with which
  // this replica has once caught up gives way only to one that was counted, or one wrong clock could shorten the
  // deadline at the whole center. A write that lay unread during a pause has the age 0.
  const Duration age = -milliseconds(facts.submitted_at_ms());
  const bool is_older =
      (before.age_may_grow() || facts.age_is_counted()) && is_undecided(before) && age > age_of(before) + same_age;
  if (!is_older && after.SerializeAsString() == before.SerializeAsString()) {
    return after;
  }
  if (after.decided() && !before.decided()) {
    after.set_decided_at_ms(service_clock_ms());
  }
  if (is_undecided(after) && (!before.has_content() || is_older)) {
    after.set_submitted_at_ms(wall_clock_ms() + facts.submitted_at_ms());
    after.set_age_may_grow(!context_.healthy);
    submitted_at_[after.name()] = context_.runtime.now() - age;
    if (facts.age_is_counted() || age == Duration::zero()) {
      counted_ages_.insert(after.name());
    } else {
      counted_ages_.erase(after.name());
    }
  } else if (after.decided()) {
    after.clear_age_may_grow();
    submitted_at_.erase(after.name());
    counted_ages_.erase(after.name());
  }
  log(after);
  index(before, after);
  if (listed_models_ && after.name().starts_with(model_letter) && !after.content().confirmed().empty()) {
    (*listed_models_)[after.name()] = placing_of(after);
    model_list_ = nullptr;
  }
  save_head();
  blob_index_.relink(after.name(), references_of(before), references_of(after));
  changed_(before, after);
  return after;
}

void Catalog::learn_late_records() {
  for (const auto& [name, row] : rows_.scan(Table::late, "", std::numeric_limits<std::int32_t>::max())) {
    learn(parse_row<Record>(row));
    rows_.erase(Table::late, name);
  }
}

void Catalog::change_vote(const Record& proposal) {
  Record record = learn(proposal);
  auto& seen = *record.mutable_content()->mutable_seen();
  std::iter_swap(seen.begin(), std::ranges::find(seen, proposal.content().seen(0)));
  rows_.put(Table::record, record.name(), record.SerializeAsString());
}

void Catalog::note_overslept(const std::string& name) {
  if (Record record = get(name); is_undecided(record)) {
    record.set_overslept(true);
    rows_.put(Table::record, name, record.SerializeAsString());
  }
}

void Catalog::keep_ages() {
  for (Record& record : undecided()) {
    if (record.age_may_grow()) {
      record.clear_age_may_grow();
      rows_.put(Table::record, record.name(), record.SerializeAsString());
    }
  }
}

void Catalog::raise_position(std::uint64_t known) {
  if (known > position_) {
    position_ = known;
    rows_.put(Table::position, "", sortable(known));
  }
}

// The mark reaches the disk with the next change, so an empty disk stays empty.
void Catalog::mark_spared_notes_read() {
  head_.set_has_read_spared_notes(true);
}

std::vector<Record> Catalog::models() const {
  std::vector<Record> found;
  for (auto row = rows_.scan(Table::record, "", 1); !row.empty(); row = rows_.scan(Table::record, row[0].first, 1)) {
    auto record = parse_row<Record>(row[0].second);
    if (snapshot_of(record)) {
      break;
    }
    if (!record.content().confirmed().empty()) {
      found.push_back(std::move(record));
    }
  }
  return found;
}

std::shared_ptr<const ModelList> Catalog::model_list() const {
  if (!listed_models_) {
    listed_models_.emplace();
    for (const Record& model : models()) {
      listed_models_->emplace(model.name(), placing_of(model));
    }
  }
  if (!model_list_) {
    auto list = std::make_shared<ModelList>();
    std::string bytes;
    for (const Record& model : *listed_models_ | std::views::values) {
      list->records.emplace_back(model).AppendToString(&bytes);
    }
    list->digest = Digest::of(bytes);
    list->order = order_models(list->records, 0);
    model_list_ = std::move(list);
  }
  return model_list_;
}

std::vector<Record> Catalog::undecided() const {
  std::vector<Record> found;
  for (const auto& [key, value] : rows_.scan(Table::undecided, "", most_undecided)) {
    found.push_back(get(name_of(SnapshotId{from_sortable(key)})));
  }
  return found;
}

bool Catalog::went_back_since(const center::LogCursor& cursor) const {
  const auto boot_end = rows_.get(Table::boot, sortable(cursor.head_boot()));
  return cursor.head_change() > (boot_end ? from_sortable(*boot_end) : 0);
}

Reply Catalog::page_after(const center::LogCursor& cursor) const {
  Reply page;
  auto& next = *page.mutable_cursor();
  next.set_head_boot(head_.boot());
  next.set_head_change(head_.change());
  next.set_change(went_back_since(cursor) ? 0 : cursor.change());
  std::size_t note_bytes = 0;
  for (const auto& [change, name] : rows_.scan(Table::log, sortable(next.change()), page_records)) {
    Record& record = *page.add_records() = get(name);
    record.set_submitted_at_ms(-std::chrono::duration_cast<milliseconds>(age_of(record)).count());
    record.set_age_is_counted(counted_ages_.contains(name));
    next.set_change(from_sortable(change));
    note_bytes += record.note().value().size();
    if (note_bytes >= page_note_bytes) {
      break;
    }
  }
  // The last changes may have been notes that found no room before a stop.
  if (page.records().empty()) {
    next.set_change(head_.change());
  }
  page.set_position(position_);
  page.set_healthy(context_.healthy);
  return page;
}

void Catalog::log(Record& record) {
  const Rows::Sync sync = needs_free_room(record) ? Rows::Sync::if_room : Rows::Sync::always;
  if (record.change() != 0) {
    rows_.erase(Table::log, sortable(record.change()), sync);
  }
  head_.set_boot(context_.boot);
  head_.set_change(head_.change() + 1);
  record.set_change(head_.change());
  rows_.put(Table::boot, sortable(context_.boot), sortable(head_.change()));
  rows_.put(Table::log, sortable(record.change()), record.name(), sync);
  rows_.put(table_of(record.name()), record.name(), record.SerializeAsString(), sync);
}

void Catalog::index(const Record& before, const Record& after) {
  const auto snapshot = snapshot_of(after);
  if (!snapshot) {
    return;
  }
  if (!after.named_seal().empty()) {
    head_.set_latest_published(std::max(head_.latest_published(), raw(*snapshot)));
  }
  list(Table::undecided, *snapshot, is_undecided(before), is_undecided(after));
  list(Table::detail, *snapshot, detail_bytes(before).has_value(), detail_bytes(after).has_value());
  list(Table::solution, *snapshot, solution_bytes(before).has_value(), solution_bytes(after).has_value());
  head_.set_detail_bytes(head_.detail_bytes() - detail_bytes(before).value_or(0) + detail_bytes(after).value_or(0));
  head_.set_solution_bytes(head_.solution_bytes() - solution_bytes(before).value_or(0) +
                           solution_bytes(after).value_or(0));
}

void Catalog::list(Table table, SnapshotId snapshot, bool was_listed, bool listed) {
  if (listed != was_listed) {
    rows_.put(table, sortable(raw(snapshot)), listed ? std::optional<std::string>("") : std::nullopt);
  }
}

std::uint64_t Catalog::service_clock_ms() const {
  return std::chrono::duration_cast<milliseconds>(context_.runtime.now() - service_began_).count();
}

std::int64_t Catalog::wall_clock_ms() const {
  return std::chrono::duration_cast<milliseconds>(context_.runtime.wall_time().time_since_epoch()).count();
}

Duration Catalog::age_of(const Record& record) const {
  if (const auto found = submitted_at_.find(record.name()); found != submitted_at_.end()) {
    return context_.runtime.now() - found->second;
  }
  const bool known = is_undecided(record) && record.submitted_at_ms() != 0;
  return milliseconds(known ? std::max<std::int64_t>(wall_clock_ms() - record.submitted_at_ms(), 0) : 0);
}

Duration Catalog::counted_age_of(const std::string& name) const {
  return counted_ages_.contains(name) ? context_.runtime.now() - submitted_at_.at(name) : Duration();
}

void Catalog::save_head() {
  head_.set_service_clock_ms(service_clock_ms());
  rows_.put(Table::head, "", head_.SerializeAsString());
}

}  // namespace tieline::store
