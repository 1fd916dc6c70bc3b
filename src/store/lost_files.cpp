#include "store/lost_files.hpp"

#include <algorithm>
#include <utility>

namespace tieline::store {
namespace {

/// These leave the protocol thread to other work for most of the time.
constexpr std::size_t records_per_step = 256;
constexpr Duration step_interval = std::chrono::milliseconds(10);

/// Any other may yet get its blobs by a new write.
bool is_final(const Record& record) {
  return snapshot_of(record) ? record.decided() && !record.content().confirmed().empty()
                             : !record.content().confirmed().empty();
}

}  // namespace

void LostFiles::lost(const Want& want) {
  if (context_.siblings.empty()) {
    return;
  }
  if (want.record.empty()) {
    if (records_.try_emplace(want.digest).second) {
      next_.insert(want.digest);
      search();
    }
    return;
  }
  // A record that has come back may name more files than have. No start should wait for those.
  if (const Record record = catalog_.get(want.record);
      record.lost() && is_final(record) && std::ranges::count(record.lost_blobs(), want.digest.bytes()) == 0) {
    records_.try_emplace(want.digest);
    enter(record, want.digest);
  }
}

void LostFiles::found(const Digest& digest) {
  if (const auto known = records_.extract(digest); known && !known.mapped().empty()) {
    regained_.watch({known.mapped(), digest}, true);
  }
}

void LostFiles::search() {
  if (!next_.empty() && !std::exchange(searching_, true)) {
    context_.runtime.after({}, [this] {
      sought_ = std::exchange(next_, {});
      search_after("");
    });
  }
}

void LostFiles::search_after(const std::string& name) {
  const auto page = rows_.scan(Table::record, name, records_per_step);
  for (const auto& [key, value] : page) {
    const auto record = parse_row<Record>(value);
    for (const Digest& digest : references_of(record).live) {
      if (is_final(record) && sought_.erase(digest) > 0) {
        enter(record, digest);
      }
    }
  }
  if (page.size() == records_per_step && !sought_.empty()) {
    context_.runtime.after(step_interval, [this, last = page.back().first] { search_after(last); });
  } else {
    searching_ = false;
    search();
  }
}

void LostFiles::enter(const Record& record, const Digest& digest) {
  if (const auto known = records_.find(digest); known != records_.end()) {
    known->second = record.name();
    Record loss;
    loss.set_name(record.name());
    loss.add_lost_blobs(digest.bytes());
    regained_.watch_lost_blobs(rows_.overflowing() ? loss : catalog_.learn(loss));
  }
}

}  // namespace tieline::store
