#include "node/identity/audit_log.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/microseconds.hpp"
#include "node/identity/impatience.hpp"

namespace tieline::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration siblings_awaited_for = 2s;
/// A search of a year's million entries leaves the thread to snapshots between its steps.
constexpr std::size_t entries_per_step = 500;
constexpr Duration pause_between_steps = 1ms;

/// The keys of all entries before `time` sort after this, the newest first.
std::string key_before(WallTime time) {
  return fmt::format("audit/{:016x}", ~static_cast<std::uint64_t>(std::max<std::int64_t>(microseconds_of(time), 0)));
}

bool fits(const std::string& entry, const AuditLog::Query& query) {
  const auto has = [&](std::string_view field, const std::string& value) {
    return value.empty() || entry.find(fmt::format(R"("{}":"{}")", field, value)) != std::string::npos;
  };
  return has("name", query.name) && has("subject", query.subject);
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

void AuditLog::record(const Place& place, Stage stage, std::string entry, store::ReplicatedStore::Done done) {
  center::Note note;
  note.set_version(raw(stage));
  note.set_value(std::move(entry));
  store_.write_note(place.key, std::move(note), std::move(done));
}

void AuditLog::find(const Query& query, std::function<void(Found)> done) {
  store_.sync_with_siblings(
      within(siblings_awaited_for, runtime_, [this, query, done = std::move(done)](store::Saved synced) {
        search(query, key_before(query.before), {.is_complete = synced != store::Saved::unavailable}, done);
      }));
}

void AuditLog::search(const Query& query, const std::string& after, Found found, std::function<void(Found)> done) {
  const std::vector<store::KeyedNote> page = store_.notes(after, key_before(query.from), entries_per_step);
  for (const auto& [key, note] : page) {
    if (found.entries.size() < query.limit && fits(note.value(), query)) {
      found.entries.push_back(note.value());
    }
  }
  if (page.size() < entries_per_step || found.entries.size() == query.limit) {
    done(std::move(found));
    return;
  }
  runtime_.after(pause_between_steps,
                 [this, query, last = page.back().first, found = std::move(found), done = std::move(done)]() mutable {
                   search(query, last, std::move(found), std::move(done));
                 });
}

}  // namespace tieline::node
