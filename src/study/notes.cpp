#include "study/notes.hpp"

#include <fmt/core.h>

#include "base/microseconds.hpp"

namespace tieline::study {
namespace {

constexpr const char* prefix = "study/";
constexpr const char* advisory_key = "study/advisory";
constexpr std::size_t most_forecasts = 1000;
constexpr std::size_t most_forecast_bytes = std::size_t{64} << 20;
constexpr Duration forecasts_outlast_their_time_by = std::chrono::hours(1);

/// Keys sort as their times do.
std::string forecast_key(std::int64_t time_us) {
  return fmt::format("{}forecast/{:020}", prefix, time_us);
}

std::string first_key_kept_at(WallTime time) {
  return forecast_key(std::max<std::int64_t>(microseconds_of(time - forecasts_outlast_their_time_by), 0));
}

/// A full disk keeps nobody from reading what the siblings have said.
bool is_in_step(store::Saved synced) {
  return synced == store::Saved::yes || synced == store::Saved::disk_full;
}

}  // namespace

Notes::Notes(Runtime& runtime, store::ReplicatedStore& store) : runtime_(runtime), store_(store) {
  store_.watch_notes(prefix, [this](const store::KeyedNote& seen) {
    const auto& [key, note] = seen;
    if (key == advisory_key) {
      wants_advisories_ = !note.value().empty();
    } else if (note.value().empty()) {
      forecast_bytes_.erase(key);
    } else {
      forecast_bytes_[key] = note.value().size();
    }
  });
}

bool Notes::has_room(std::int64_t time_us, std::size_t bytes) const {
  const std::string replaced = forecast_key(time_us);
  const std::string first_counted = first_key_kept_at(runtime_.wall_time());
  std::size_t count = 1;
  for (const auto& [key, size] : forecast_bytes_) {
    if (key != replaced && key >= first_counted) {
      ++count;
      bytes += size;
    }
  }
  return count <= most_forecasts && bytes <= most_forecast_bytes;
}

void Notes::write_forecast(std::int64_t time_us, std::string rows, Written done) {
  write(forecast_key(time_us), std::move(rows), std::move(done));
}

void Notes::read_forecast(std::int64_t time_us, std::function<void(Forecast, bool)> done) {
  store_.sync_with_siblings([this, key = forecast_key(time_us), done = std::move(done)](store::Saved synced) {
    const auto note = std::make_shared<const center::Note>(store_.note(key));
    // A clock that was wrong may have dropped it early. The siblings then still have it.
    const bool is_missing =
        note->version() > 0 && note->value().empty() && key >= first_key_kept_at(runtime_.wall_time());
    done(note->value().empty() ? nullptr : note, is_in_step(synced) && !is_missing);
  });
}

void Notes::drop_past_forecasts() {
  const std::string first_kept = first_key_kept_at(runtime_.surely_past());
  while (!forecast_bytes_.empty() && forecast_bytes_.begin()->first < first_kept) {
    store_.drop_note_value(forecast_bytes_.extract(forecast_bytes_.begin()).key());
  }
}

void Notes::write_advisories(bool wanted, Written done) {
  write(advisory_key, wanted ? "wanted" : "", std::move(done));
}

void Notes::read_advisories(std::function<void(std::optional<bool>)> done) {
  store_.sync_with_siblings([this, done = std::move(done)](store::Saved synced) {
    done(is_in_step(synced) ? std::optional(wants_advisories_) : std::nullopt);
  });
}

void Notes::write(std::string key, std::string value, Written done) {
  store_.sync_with_siblings([this, key = std::move(key), value = std::move(value),
                             done = std::move(done)](store::Saved synced) {
    if (!is_in_step(synced)) {
      done(false);
      return;
    }
    center::Note note;
    note.set_version(std::max<std::uint64_t>(store_.note(key).version() + 1, microseconds_of(runtime_.wall_time())));
    note.set_value(value);
    store_.write_note(key, std::move(note), [done](store::Saved saved) { done(saved == store::Saved::yes); });
  });
}

}  // namespace tieline::study
