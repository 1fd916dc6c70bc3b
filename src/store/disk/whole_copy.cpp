#include "store/disk/whole_copy.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <map>
#include <ranges>
#include <set>
#include <thread>

#include "store/blob_index.hpp"
#include "store/disk/blob_files.hpp"
#include "store/disk/data_folder.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;

constexpr Duration retry_gap = std::chrono::milliseconds(50);
/// Release 0.7.0 does not read late records, so a copy first tries to do without.
constexpr int most_passes = 3;

/// What the ledger proves of a model and a snapshot. The store's own rows may lag behind that.
std::array<Record, 2> facts_in(const PublishedPart& part) {
  Record model;
  model.set_name(name_of(part.model));
  model.mutable_content()->set_confirmed(part.model.bytes());
  Record snapshot;
  snapshot.set_name(name_of(part.snapshot));
  snapshot.mutable_content()->set_confirmed(part.submission.bytes());
  snapshot.set_decided(true);
  snapshot.set_named_seal(part.seal.bytes());
  return {model, snapshot};
}

std::string describe(const Record& record) {
  const auto snapshot = snapshot_of(record);
  return snapshot ? fmt::format("snapshot {}", raw(*snapshot))
                  : fmt::format("model {:.16}", to_digest(record.name().substr(1)).hex());
}

/// The blobs that must not be missing. A write that was never confirmed, and an attempt that the ledger
/// has not named, may lack their blobs for ever.
std::set<Digest> required_by(Record record) {
  if (find_attempt(record, record.named_seal()) == nullptr) {
    record.clear_attempts();
  }
  record.mutable_content()->clear_seen();
  return references_of(record).live;
}

/// Asks `has` for every blob of the record in `rows`. True if none is missing, and the record names them all.
bool is_whole(Database& rows, const Record& facts, const std::function<bool(const Digest&)>& has) {
  Record record = read_record(rows, facts.name());
  const std::set<Digest> named = references_of(record).live;
  // The submission that the ledger names counts, whichever this disk took for confirmed.
  add_facts(record, facts);
  std::set<Digest> found = references_of(record).live;
  std::erase_if(found, std::not_fn(has));
  const std::set<Digest> required = required_by(record);
  return (record.named_seal().empty() || find_attempt(record, record.named_seal()) != nullptr ||
          record.expired() == Record::EVERYTHING) &&
         std::ranges::includes(found, required) && std::ranges::includes(named, required);
}

/// The records that are not whole, by name.
using Open = std::map<std::string, Record>;

Open open_records(Database& rows, const std::vector<PublishedPart>& parts,
                  const std::function<bool(const Digest&)>& has) {
  Open open;
  std::set<std::string> judged;
  const auto judge = [&](const Record& facts) {
    if (judged.insert(facts.name()).second && !is_whole(rows, facts, has)) {
      open.emplace(facts.name(), facts);
    }
  };
  for (const PublishedPart& part : parts) {
    std::ranges::for_each(facts_in(part), judge);
  }
  for_each_record(rows, judge);
  return open;
}

std::vector<std::string> describe(const Open& open, const std::set<Digest>& expired) {
  std::vector<std::string> found;
  for (const auto& [name, facts] : open) {
    found.push_back(describe(facts));
  }
  for (const Digest& digest : expired) {
    found.push_back(fmt::format("that of the archived file {:.16}", digest.hex()));
  }
  return found;
}

std::set<Digest> lacking_spared(Database& rows, const std::function<bool(const Digest&)>& has) {
  std::set<Digest> lacking;
  std::ranges::copy_if(spared_blobs(rows), std::inserter(lacking, lacking.end()), std::not_fn(has));
  return lacking;
}

std::atomic<bool> interrupted = false;

class Copy {
 public:
  Copy(const CopyPlan& plan, fs::path to) : plan_(plan), to_(std::move(to)) { create_blob_folders(to_ / "blobs"); }

  // Only the copied rows say what is whole, since a restoring has no others. Where the replica's rows have since gained
  // a record, or let a blob expire, they are copied anew. The blobs that are there by then make that pass shorter.
  // A replica whose records always lag behind its ledger has no whole moment, so the last pass takes them in late.
  Copied run() {
    Open open;
    for (int pass = 1; pass <= most_passes; ++pass) {
      open = copy_one_moment();
      await_replica(open);
      drop_whole(open);
      if (plan_.patience == Duration() || std::ranges::includes(given_up_, std::views::keys(open))) {
        break;
      }
    }
    add_late_records(open);
    if (!open.empty()) {
      copy_unnamed_blobs();
    }
    amend_rows(spare_expired());
    copied_.incomplete = describe(open, copy_spared());
    files_.finish();
    return copied_;
  }

 private:
  using Clock = std::chrono::steady_clock;

  Open copy_one_moment() {
    rows_.reset();
    awaited_.clear();
    rows_ = copy_rows(plan_.from.data, to_);
    const std::vector<PublishedPart> parts = plan_.read_ledger(*rows_);
    copied_.solutions = parts.size();
    return open_records(*rows_, parts, copier());
  }

  void drop_whole(Open& open) {
    std::erase_if(open, [&](const auto& entry) { return is_whole(*rows_, entry.second, copier()); });
  }

  void add_late_records(Open& open) {
    std::vector<Disk::Write> writes;
    for (auto& [name, record] : awaited_) {
      if (open.contains(name)) {
        record.clear_submitted_at_ms();  // Among facts it would be an age.
        writes.push_back({full_key(Table::late, name), record.SerializeAsString()});
      }
    }
    amend_rows(writes);
    drop_whole(open);
  }

  /// Until the present rows and blobs make each of these whole. The rest are given up once none has become so for long.
  void await_replica(Open open) {
    if (open.empty() || plan_.patience == Duration()) {
      return;
    }
    Clock::time_point give_up = Clock::now() + plan_.patience;
    for (bool again = true; again && !open.empty();) {
      require_uninterrupted();
      again = Clock::now() < give_up;
      const std::unique_ptr<Database> present = read_rows(plan_.from.data);
      std::erase_if(open, [&](const auto& entry) {
        if (is_whole(*present, entry.second, copier())) {
          given_up_.erase(entry.first);
          awaited_[entry.first] = read_record(*present, entry.first);
          give_up = Clock::now() + plan_.patience;
          again = true;
          return true;
        }
        return given_up_.contains(entry.first);
      });
      std::this_thread::sleep_for(open.empty() ? Duration() : retry_gap);
    }
    std::ranges::copy(std::views::keys(open), std::inserter(given_up_, given_up_.end()));
  }

  /// A solution that has lost its record is still read from its files, by the digests in the ledger and the seal.
  void copy_unnamed_blobs() {
    for (const fs::path& folder : {plan_.from.data, plan_.from.archive}) {
      for (int group = 0; !folder.empty() && group < Disk::blob_groups; ++group) {
        for (const Digest& digest : list_blob_files(folder / "blobs", group)) {
          copy_blob(digest);
        }
      }
    }
  }

  /// The replica still serves what has expired in its archive, and no sibling need have it. Gives the rows that keep
  /// it.
  std::vector<Disk::Write> spare_expired() {
    std::vector<Disk::Write> writes;
    for (int group = 0; !plan_.from.archive.empty() && group < Disk::blob_groups; ++group) {
      for (const Digest& digest : list_blob_files(plan_.from.archive / "blobs", group)) {
        if (center::BlobState blob = read_blob_state(*rows_, digest); spare(blob)) {
          writes.push_back({full_key(Table::blob, digest.bytes()), blob.SerializeAsString()});
          writes.push_back({full_key(Table::trash, digest.bytes()), std::nullopt});
        }
      }
    }
    return writes;
  }

  /// Gives those that are missing or damaged. The copy lets go of those that the replica has let go of meanwhile.
  std::set<Digest> copy_spared() {
    std::set<Digest> lacking = lacking_spared(*rows_, copier());
    const std::unique_ptr<Database> present = read_rows(plan_.from.data);
    std::vector<Disk::Write> released;
    std::erase_if(lacking, [&](const Digest& digest) {
      const center::BlobState blob = read_blob_state(*present, digest);
      std::error_code absent;
      if (blob.references() > 0 ||
          (!plan_.from.archive.empty() && fs::exists(blob_path(plan_.from.archive / "blobs", digest), absent))) {
        return false;
      }
      released.push_back({full_key(Table::blob, digest.bytes()), blob.SerializeAsString()});
      return true;
    });
    amend_rows(released);
    return lacking;
  }

  void amend_rows(const std::vector<Disk::Write>& writes) {
    if (writes.empty()) {
      return;
    }
    rows_.reset();
    if (!Database(to_ / "rows.db", Database::Access::amend).commit(writes)) {
      throw std::runtime_error("the copy's records cannot be written");
    }
    rows_ = read_back_rows(to_);
  }

  std::function<bool(const Digest&)> copier() { return std::bind_front(&Copy::copy_blob, this); }

  bool is_left_in_archive(const Digest& digest) {
    return !plan_.already_archived.empty() &&
           !outlasts_its_snapshot(read_blob_state(*rows_, digest),
                                  read_record(*rows_, name_of(digest)).has_content()) &&
           read_packed(plan_.already_archived, digest);
  }

  bool copy_blob(const Digest& digest) {
    require_uninterrupted();
    const fs::path target = blob_path(to_ / "blobs", digest);
    if (fs::exists(target) || is_left_in_archive(digest)) {
      return true;
    }
    std::optional<std::string> packed = read_packed(plan_.from, digest);
    if (!packed && !plan_.already_archived.empty()) {
      packed = read_packed(plan_.already_archived, digest);
    }
    if (packed) {
      files_.write(target, *packed);
      ++copied_.blobs;
    }
    return packed.has_value();
  }

  const CopyPlan& plan_;
  fs::path to_;
  FileBatch files_ = files_of_a_copy();
  std::unique_ptr<Database> rows_;
  std::map<std::string, Record> awaited_;  ///< As the replica had them once they were whole, in this pass.
  std::set<std::string> given_up_;
  Copied copied_;
};

}  // namespace

void interrupt_copies() {
  interrupted = true;
}

void require_uninterrupted() {
  if (interrupted) {
    throw std::runtime_error("interrupted, so no copy was made");
  }
}

std::string describe_incomplete(const Copied& copied) {
  constexpr std::size_t most_named = 10;
  const std::span named(copied.incomplete.data(), std::min(copied.incomplete.size(), most_named));
  return fmt::format("blobs are missing or damaged for {} snapshots or models ({}{})", copied.incomplete.size(),
                     fmt::join(named, ", "), named.size() < copied.incomplete.size() ? ", ..." : "");
}

Copied check_whole(const fs::path& backup, const ReadLedger& read_ledger) {
  const std::unique_ptr<Database> rows = read_rows(backup);
  rows->verify();
  const std::vector<PublishedPart> parts = read_ledger(*rows);
  const auto has = [&](const Digest& digest) { return read_packed(backup, digest).has_value(); };
  return {.solutions = parts.size(),
          .incomplete = describe(open_records(*rows, parts, has), lacking_spared(*rows, has))};
}

bool has_records_of(Database& rows, const PublishedPart& part) {
  return std::ranges::all_of(
      facts_in(part), [&](const Record& facts) { return is_whole(rows, facts, [](const Digest&) { return true; }); });
}

Copied copy_rows_and_blobs(const CopyPlan& plan, const fs::path& to) {
  return Copy(plan, to).run();
}

}  // namespace tieline::store
