#include "store/expiry.hpp"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <map>
#include <ranges>
#include <utility>

namespace tieline::store {
namespace {

/// Bounds how long one call holds the protocol thread.
constexpr std::size_t most_steps = 128;

constexpr std::size_t rows_per_search = 1024;

bool is_past(std::optional<Duration> most_age, std::optional<std::uint64_t> most_bytes, std::uint64_t age_ms,
             std::uint64_t bytes) {
  return (most_age && std::chrono::milliseconds(age_ms) > *most_age) || (most_bytes && bytes > *most_bytes);
}

Record expiry_of(const std::string& name, Record::Expiry expiry) {
  Record facts;
  facts.set_name(name);
  facts.set_expired(expiry);
  return facts;
}

}  // namespace

void Expiry::step() {
  // Siblings take an expiry on this replica's word. With a seat, a copy of the center that runs apart has another
  // history by then, and they will not listen. But a full disk may have to erase before it can take a seat.
  if (asking_ || (!context_.witness.enrolled() && rows_.has_room(0)) || rows_.overflowing()) {
    return;
  }
  asking_ = true;
  if (limits_solutions() && (find_refused() || skip())) {
    step_again();
  } else {
    spare_archived(due_snapshots());
  }
}

void Expiry::step_again() {
  context_.runtime.after(std::chrono::milliseconds(10), [this] {
    asking_ = false;
    step();
  });
}

void Expiry::changed(const Record& before, const Record& after) {
  const std::optional<SnapshotId> snapshot = snapshot_of(after);
  if (!limits_solutions() || !snapshot || !after.decided()) {
    return;
  }
  const std::optional<std::uint64_t> bytes = solution_bytes(after);
  const auto recount = [&](SnapshotId& cursor, std::uint64_t& bytes_before) {
    if (*snapshot <= cursor && solution_bytes(before)) {
      bytes_before = bytes_before - *solution_bytes(before) + bytes.value_or(0);
    } else if (*snapshot <= cursor && bytes) {
      cursor = {};
      bytes_before = 0;
    }
  };
  if (is_refused(after) && bytes) {
    refused_[{after.decided_at_ms(), *snapshot}] = *bytes;
  } else if (is_refused(after)) {
    refused_.erase({after.decided_at_ms(), *snapshot});
  } else {
    recount(passed_, archived_bytes_);
    recount(skipped_, skipped_bytes_);
  }
}

bool Expiry::find_refused() {
  const auto pass = [this](SnapshotId& cursor) {
    const auto page = rows_.scan(Table::solution, sortable(raw(cursor)), rows_per_search);
    for (const auto& [key, value] : page) {
      const Record record = catalog_.get(name_of(SnapshotId{from_sortable(key)}));
      if (!is_refused(record)) {
        return false;
      }
      changed(record, record);
      cursor = SnapshotId{from_sortable(key)};
    }
    return page.size() == rows_per_search;
  };
  if (unseen_after_) {
    unseen_after_ = std::max(*unseen_after_, SnapshotId{catalog_.head().latest_published()});
    if (pass(*unseen_after_)) {
      return true;
    }
    unseen_after_.reset();
  }
  return pass(passed_);
}

void Expiry::meet(const Replies& replies) {
  std::vector<SnapshotId> firsts;
  std::set<SnapshotId> firsts_of_movers;
  for (const auto& [replica, reply] : replies) {
    std::set<SnapshotId> named;
    for (const Record& opinion : reply.records()) {
      if (opinion.expired() != Record::EVERYTHING) {
        continue;
      }
      if (const Record record = catalog_.get(opinion.name()); !is_refused(record) && solution_bytes(record)) {
        named.insert(*snapshot_of(record));
      }
    }
    if (!named.empty()) {
      firsts.push_back(*named.begin());
      if (!reply.only_seconds()) {
        firsts_of_movers.insert(*named.begin());
      }
    }
  }
  if (firsts.size() < context_.center.majority() || firsts_of_movers.empty()) {
    return;
  }
  std::ranges::sort(firsts);
  siblings_first_ = std::max(firsts[context_.center.majority() - 1], *firsts_of_movers.begin());
  if (siblings_first_ <= skipped_) {
    skipped_ = {};
    skipped_bytes_ = 0;
  }
}

bool Expiry::skip() {
  if (siblings_first_ <= passed_) {
    return false;
  }
  const auto page = rows_.scan(Table::solution, sortable(raw(skipped_)), rows_per_search);
  for (const auto& [key, value] : page) {
    const SnapshotId snapshot{from_sortable(key)};
    if (const Record record = catalog_.get(name_of(snapshot)); is_refused(record)) {
      changed(record, record);
    } else if (snapshot < siblings_first_) {
      skipped_bytes_ += solution_bytes(record).value_or(0);
    } else {
      return false;
    }
    skipped_ = snapshot;
  }
  return page.size() == rows_per_search;
}

std::uint64_t Expiry::detail_to_come() const {
  const auto oldest = rows_.scan(Table::detail, "", 1);
  if (oldest.empty()) {
    return 0;
  }
  const std::uint64_t began_at_ms = catalog_.get(name_of(SnapshotId{from_sortable(oldest[0].first)})).decided_at_ms();
  const std::chrono::duration<double, std::milli> span(std::max(catalog_.service_clock_ms(), began_at_ms + 1) -
                                                       began_at_ms);
  const auto held = static_cast<double>(catalog_.head().detail_bytes());
  const double at_limit = std::min(static_cast<double>(retention_.detail_bytes), held * (retention_.detail_age / span));
  return static_cast<std::uint64_t>(std::max(at_limit - held, 0.0));
}

Expiry::Changes Expiry::due_details() const {
  std::uint64_t freed_bytes = 0;
  Changes changes;
  for (const auto& [key, value] : rows_.scan(Table::detail, "", most_steps)) {
    Record record = catalog_.get(name_of(SnapshotId{from_sortable(key)}));
    if (from_sortable(key) >= catalog_.head().latest_published() ||
        !is_past(retention_.detail_age, retention_.detail_bytes, catalog_.service_clock_ms() - record.decided_at_ms(),
                 catalog_.head().detail_bytes() - freed_bytes)) {
      break;
    }
    freed_bytes += detail_bytes(record).value_or(0);
    record.set_expired(Record::DETAILS);
    changes[record.name()] = record;
  }
  return changes;
}

std::vector<Record> Expiry::due_snapshots() const {
  if (!limits_solutions() || unseen_after_) {
    return {};
  }
  std::vector<Record> due = due_after(passed_, archived_bytes_);
  if (skipped_ > passed_ && !due.empty()) {
    std::ranges::move(due_after(skipped_, skipped_bytes_), std::back_inserter(due));
    const auto place = [](const Record& record) { return std::pair(is_refused(record), snapshot_of(record)); };
    std::ranges::sort(due, {}, place);
    due.erase(std::ranges::unique(due, {}, place).begin(), due.end());
  }
  return due;
}

std::vector<Record> Expiry::due_after(SnapshotId after, std::uint64_t bytes_before) const {
  const Changes details = due_details();
  std::uint64_t bytes = catalog_.head().solution_bytes() - bytes_before;
  for (const auto& [name, record] : details) {
    bytes -= *snapshot_of(record) > after ? detail_bytes(catalog_.get(name)).value_or(0) : 0;
  }
  // While more details are due to go than one step takes, it is not known whether the solutions will fit.
  const bool is_size_known = details.size() < most_steps;
  const auto is_due = [&](std::uint64_t decided_at_ms) {
    return is_past(retention_.solution_age, retention_.solution_bytes, catalog_.service_clock_ms() - decided_at_ms,
                   is_size_known ? bytes : 0);
  };
  std::vector<Record> due;
  std::set<SnapshotId> refused;
  auto next = refused_.begin();
  bool reached_latest = false;
  for (const auto& [key, value] : rows_.scan(Table::solution, sortable(raw(after)), most_steps)) {
    const std::string name = name_of(SnapshotId{from_sortable(key)});
    const Record record = details.contains(name) ? details.at(name) : catalog_.get(name);
    // The latest solution bounds these too, so that a snapshot which has just been refused can still be studied.
    // A new disk learns many decisions in one instant, and the refused among those go first.
    for (; !is_refused(record) && next != refused_.end() && next->first.first <= record.decided_at_ms() &&
           is_due(next->first.first);
         ++next) {
      refused.insert(next->first.second);
      bytes -= next->second;
    }
    reached_latest = from_sortable(key) >= catalog_.head().latest_published();
    if (reached_latest || (!is_refused(record) && !is_due(record.decided_at_ms()))) {
      break;
    }
    if (!is_refused(record)) {
      bytes -= solution_bytes(record).value_or(0);
      due.push_back(record);
    } else if (!refused_.contains({record.decided_at_ms(), *snapshot_of(record)})) {
      break;  // It is found once the solutions before it have gone.
    }
  }
  // Those below the latest solution need not wait for a solution as young.
  for (; next != refused_.end() && reached_latest && is_due(next->first.first); ++next) {
    if (raw(next->first.second) < catalog_.head().latest_published()) {
      refused.insert(next->first.second);
      bytes -= next->second;
    }
  }
  // Replicas may differ on the ages, but must name the same ones.
  for (const SnapshotId snapshot : refused | std::views::take(most_steps)) {
    due.push_back(catalog_.get(name_of(snapshot)));
  }
  return due;
}

void Expiry::spare_archived(const std::vector<Record>& due) {
  using Source = Disk::Read::Source;
  const auto count = static_cast<std::size_t>(std::ranges::count_if(due, std::not_fn(is_refused)));
  const auto sources = std::make_shared<std::map<SnapshotId, Source>>();
  const auto judge = [this, sources](bool /*unused*/) {
    unarchived_.clear();
    bool has_moved_on = false;
    for (const auto& [snapshot, source] : *sources) {
      const auto first = rows_.scan(Table::solution, sortable(raw(passed_)), 1);
      if (source == Source::archive && !first.empty() && from_sortable(first.front().first) == raw(snapshot)) {
        passed_ = snapshot;
        archived_bytes_ += solution_bytes(catalog_.get(name_of(snapshot))).value_or(0);
        has_moved_on = true;
      } else if (source != Source::archive && source != Source::out_of_reach) {
        unarchived_.insert(name_of(snapshot));
      }
    }
    has_moved_on ? step_again() : ask();
  };
  if (count == 0) {
    judge(true);
    return;
  }
  const auto looked = after_all(count, judge);
  for (const Record& record : due | std::views::take(count)) {
    if (inheritance_.was_archived(*snapshot_of(record))) {
      sources->emplace(*snapshot_of(record), Source::archive);
      looked(true);
      continue;
    }
    disk_.get_blob(
        to_digest(record.named_seal()), [sources, looked, snapshot = *snapshot_of(record)](const Disk::Read& read) {
          sources->emplace(snapshot, read.source == Source::archive && !read.blob ? Source::data_folder : read.source);
          looked(true);
        });
  }
}

void Expiry::ask() {
  asking_ = !past_limits().records().empty();
  if (!asking_) {
    return;
  }
  Calls::Call call;
  call.request.set_past_limits(true);
  call.enough = [this](const Replies& replies) { return !agreed(replies).empty(); };
  call.done = [this](const Replies& replies) {
    asking_ = false;
    const std::vector<Record> expired = agreed(replies);
    if (expired.empty()) {
      context_.count("expiry_not_agreed");
    }
    for (const Record& facts : expired) {
      catalog_.learn(facts);
      context_.count(facts.expired() == Record::DETAILS ? "details_expired" : "solution_expired");
    }
    meet(replies);
  };
  calls_.start_all(std::move(call));
}

Reply Expiry::past_limits() const {
  Changes changes = due_details();
  for (const Record& record : due_snapshots()) {
    if (is_refused(record) || unarchived_.contains(record.name())) {
      changes[record.name()].set_expired(Record::EVERYTHING);
    }
  }
  Reply reply;
  reply.set_only_seconds(retention_.is_a_standbys);
  for (const auto& [name, record] : changes) {
    *reply.add_records() = expiry_of(name, record.expired());
  }
  return reply;
}

/// A replica that would erase a whole snapshot also agrees to erase its details.
std::vector<Record> Expiry::agreed(const Replies& replies) const {
  std::map<std::string, std::vector<Record::Expiry>> opinions;
  std::map<std::string, Record::Expiry> moved;
  for (const auto& [replica, reply] : replies) {
    for (const Record& record : reply.records()) {
      opinions[record.name()].push_back(record.expired());
      if (!reply.only_seconds()) {
        moved[record.name()] = std::max(moved[record.name()], record.expired());
      }
    }
  }
  std::vector<Record> found;
  for (auto& [name, levels] : opinions) {
    if (const std::size_t majority = context_.center.majority(); levels.size() >= majority && moved.contains(name)) {
      std::ranges::sort(levels, std::greater());
      found.push_back(expiry_of(name, std::min(levels[majority - 1], moved.at(name))));
    }
  }
  return found;
}

}  // namespace tieline::store
