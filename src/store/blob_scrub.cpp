#include "store/blob_scrub.hpp"

#include <utility>

#include "store/disk/blob_files.hpp"

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

// Only the newest writes are likely to be on a bare majority, where one bad copy matters most.
constexpr std::size_t newest_records = 64;
constexpr std::int64_t newest_bytes = 16 << 20;

/// Bounds how long one step holds the protocol thread.
constexpr std::size_t rows_per_step = 1024;
/// A look lists whole folders, so it ends only where a folder does. This many digests take 4 MB.
constexpr std::size_t least_blobs_per_look = 1 << 17;
constexpr Duration watch_interval = 1s;
/// On a network share each costs a round trip.
constexpr std::size_t rows_per_look_in_archive = 256;
constexpr Duration archive_pace = 50ms;

constexpr Duration first_pass_delay = 10min;
constexpr Duration pass_interval = 24h;
constexpr Duration slow_pace = 250ms;

}  // namespace

void BlobScrub::start(Task checked) {
  checked_ = std::move(checked);
  given_up_ = blob_index_.archives_given_up();
  take_stock("", std::make_shared<std::vector<Digest>>(), [this, changes = blob_index_.outside_changes()] {
    check_newest("", newest_records, newest_bytes);
    watch_files(changes);
  });
  review_archive();
  context_.runtime.after(first_pass_delay, [this] { check_all("", false); });
}

void BlobScrub::on_damage() {
  if (!std::exchange(hurrying_, true)) {
    check_all("", true);
  }
}

void BlobScrub::take_stock(const std::string& after, const std::shared_ptr<std::vector<Digest>>& held,
                           const Task& done) {
  const auto rows = rows_.scan(Table::blob, after, rows_per_step);
  for (const auto& [key, value] : rows) {
    const Digest digest = to_digest(key);
    if (held->size() >= least_blobs_per_look && group_of(digest) != group_of(held->back())) {
      const Task go_on = [=, this, last = held->back().bytes()] { take_stock(last, held, done); };
      blob_index_.confirm(std::exchange(*held, {}), go_on);
      return;
    }
    if (parse_row<center::BlobState>(value).held()) {
      held->push_back(digest);
    }
  }
  if (rows.size() < rows_per_step) {
    blob_index_.confirm(*held, done);
  } else {
    context_.runtime.after({}, [=, this, last = rows.back().first] { take_stock(last, held, done); });
  }
}

void BlobScrub::watch_files(std::uint64_t changes) {
  context_.runtime.after(watch_interval, [this, changes] {
    const Task go_on = [this, now = blob_index_.outside_changes(), given_up = blob_index_.archives_given_up()] {
      given_up_ = given_up;
      watch_files(now);
    };
    const bool is_unchanged = blob_index_.outside_changes() == changes && !may_have_lost_its_archive();
    if (!is_unchanged) {
      review_archive();
    }
    is_unchanged ? go_on() : take_stock("", std::make_shared<std::vector<Digest>>(), go_on);
  });
}

void BlobScrub::review_archive() {
  archive_has_changed_ = true;
  if (blob_index_.has_archive() && !std::exchange(reviewing_archive_, true)) {
    archive_has_changed_ = false;
    spare_archived("");
  }
}

void BlobScrub::spare_archived(const std::string& after) {
  const std::vector<Digest> digests = digests_after(after, rows_per_look_in_archive);
  if (digests.empty()) {
    reviewing_archive_ = false;
    if (archive_has_changed_) {
      review_archive();
    }
    return;
  }
  blob_index_.spare_if_archived(digests, [this, last = digests.back().bytes()] {
    context_.runtime.after(archive_pace, [this, last] { spare_archived(last); });
  });
}

std::vector<Digest> BlobScrub::digests_after(const std::string& after, std::size_t limit) const {
  std::vector<Digest> digests;
  for (const auto& [key, value] : rows_.scan(Table::blob, after, limit)) {
    digests.push_back(to_digest(key));
  }
  return digests;
}

void BlobScrub::check_newest(const std::string& after, std::size_t records_left, std::int64_t bytes_left) {
  const auto rows = rows_.scan(Table::record, after, 1);
  if (rows.empty() || records_left == 0 || bytes_left <= 0) {
    if (!hurrying_ && checked_) {
      std::exchange(checked_, nullptr)();
    }
    return;
  }
  const std::set<Digest> live = references_of(parse_row<Record>(rows[0].second)).live;
  check({live.begin(), live.end()}, [=, this, name = rows[0].first](std::size_t bytes) {
    if (name.starts_with(model_letter)) {
      check_newest(name, records_left, bytes_left);
    } else {
      check_newest(name, records_left - 1, bytes_left - static_cast<std::int64_t>(bytes));
    }
  });
}

void BlobScrub::check_all(const std::string& after, bool hurried) {
  const std::vector<Digest> digests = digests_after(after, hurried ? 4 : 1);
  if (digests.empty()) {
    end_pass(hurried);
    return;
  }
  check(digests, [this, hurried, last = digests.back().bytes()](std::size_t bytes) {
    context_.runtime.after(hurried || bytes == 0 ? Duration() : slow_pace, [=, this] { check_all(last, hurried); });
  });
}

void BlobScrub::end_pass(bool hurried) {
  if (!hurried) {
    context_.runtime.after(pass_interval, [this] { check_all("", false); });
    return;
  }
  hurrying_ = false;
  if (checked_) {
    std::exchange(checked_, nullptr)();
  }
}

void BlobScrub::check(const std::vector<Digest>& digests, const std::function<void(std::size_t)>& done) {
  const auto bytes = std::make_shared<std::size_t>(0);
  const auto checked = after_all(digests.size(), [bytes, done](bool) { done(*bytes); });
  for (const Digest& digest : digests) {
    if (!blob_index_.state(digest).held()) {
      checked(true);
      continue;
    }
    blob_index_.read(digest, [bytes, checked](const Disk::Read& read) {
      *bytes += read.blob ? read.blob->content->size() : 0;
      checked(true);
    });
  }
}

}  // namespace tieline::store
