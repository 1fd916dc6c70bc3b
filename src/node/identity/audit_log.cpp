#include "node/identity/audit_log.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/check.hpp"
#include "base/microseconds.hpp"
#include "node/identity/impatience.hpp"

namespace tieline::node {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view prefix = "audit/";
constexpr Duration siblings_awaited_for = 2s;
/// A search of a year's million entries leaves the thread to snapshots between its steps.
constexpr std::size_t entries_per_step = 250;
constexpr Duration pause_between_steps = 1ms;

/// The keys of all entries before `time` sort after this, the newest first.
std::string key_before(WallTime time) {
  return fmt::format("{}{:016x}", prefix,
                     ~static_cast<std::uint64_t>(std::max<std::int64_t>(microseconds_of(time), 0)));
}

bool fits(const std::string& entry, const AuditLog::Query& query) {
  const auto has = [&](std::string_view field, const std::string& value) {
    return value.empty() || entry.find(fmt::format(R"("{}":"{}")", field, value)) != std::string::npos;
  };
  return has("name", query.name) && has("subject", query.subject);
}

center::Note note_of(const AuditLog::Entry& entry) {
  center::Note note;
  note.set_version(raw(entry.stage));
  note.set_value(entry.text);
  return note;
}

}  // namespace

std::string audit_time(WallTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(second)),
                     (time - second) / std::chrono::microseconds(1));
}

AuditLog::Place AuditLog::next_place() {
  const WallTime time = runtime_.wall_time();
  return {time, fmt::format("{}/{:08x}", key_before(time + 1us), static_cast<std::uint32_t>(runtime_.random()))};
}

void AuditLog::record(const Entry& entry, store::ReplicatedStore::Done done) {
  if (store_.note(entry.place.key).version() > 0) {  // What has begun here is completed here, room or not.
    keep(entry);
  }
  store_.write_note(entry.place.key, note_of(entry), std::move(done));
}

void AuditLog::keep(const Entry& entry) {
  store_.keep_note(entry.place.key, note_of(entry));
}

void AuditLog::catch_up(std::function<void(bool)> done) {
  store_.sync_with_siblings(within(siblings_awaited_for, runtime_, [done = std::move(done)](store::Saved synced) {
    done(synced != store::Saved::unavailable);
  }));
}

void AuditLog::check(const Query& query) {
  if (!query.after.empty() && (query.after.find_first_not_of("0123456789abcdef/-") != std::string::npos ||
                               std::ranges::count(query.after, '-') != 1)) {
    throw InputError("after must be the resume of an earlier answer");
  }
}

void AuditLog::find(const Query& query, std::function<void(Found)> done) {
  if (query.after.empty()) {
    search(query, key_before(query.before), key_before(query.from), {}, std::move(done));
  } else {
    const std::size_t dash = query.after.find('-');
    search(query, std::string(prefix) + query.after.substr(0, dash), std::string(prefix) + query.after.substr(dash + 1),
           {}, std::move(done));
  }
}

void AuditLog::search(const Query& query, const std::string& after, const std::string& end, Found found,
                      std::function<void(Found)> done) {
  const std::vector<store::KeyedNote> page = store_.notes(after, end, entries_per_step);
  for (const auto& [key, note] : page) {
    if (found.entries.size() < query.limit && fits(note.value(), query)) {
      found.entries.push_back(note.value());
    }
  }
  if (page.size() < entries_per_step || found.entries.size() == query.limit) {
    done(std::move(found));
    return;
  }
  if (!query.goes_on()) {
    found.next = fmt::format("{}-{}", page.back().first.substr(prefix.size()), end.substr(prefix.size()));
    done(std::move(found));
    return;
  }
  runtime_.after(pause_between_steps,
                 [this, query, last = page.back().first, end, found = std::move(found),
                  done = std::move(done)]() mutable { search(query, last, end, std::move(found), std::move(done)); });
}

}  // namespace tieline::node
