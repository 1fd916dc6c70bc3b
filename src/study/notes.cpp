#include "study/notes.hpp"

#include <fmt/core.h>

#include "base/microseconds.hpp"
#include "study/first_write.hpp"
#include "study/forecast.hpp"

namespace tieline::study {
namespace {

constexpr const char* prefix = "study/";
constexpr const char* advisory_key = "study/advisory";
constexpr std::size_t most_forecasts = 1000;
constexpr std::size_t most_forecast_bytes = std::size_t{64} << 20;
constexpr Duration forecasts_outlast_their_time_by = std::chrono::hours(1);
/// Far beyond any clock, and far below where a JSON number stops being exact.
constexpr std::uint64_t highest_rank = std::uint64_t{1} << 52;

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

void Notes::write_forecast(std::int64_t time_us, std::string rows, Turn turn, Written done) {
  write(forecast_key(time_us), std::move(rows), std::move(turn), std::move(done));
}

bool Notes::has_dropped_early(std::int64_t time_us) const {
  const std::string key = forecast_key(time_us);
  return !forecast_bytes_.contains(key) && store_.note(key).version() > 0 &&
         key >= first_key_kept_at(runtime_.wall_time());
}

void Notes::read_forecast(std::int64_t time_us, std::function<void(Forecast, bool)> done) {
  store_.sync_with_siblings([this, time_us, done = std::move(done)](store::Saved synced) {
    const auto note = std::make_shared<const center::Note>(store_.note(forecast_key(time_us)));
    done(note->value().empty() ? nullptr : note, is_in_step(synced));
  });
}

void Notes::drop_past_forecasts() {
  const std::string first_kept = first_key_kept_at(runtime_.surely_past());
  while (!forecast_bytes_.empty() && forecast_bytes_.begin()->first < first_kept) {
    store_.drop_note_value(forecast_bytes_.extract(forecast_bytes_.begin()).key());
  }
}

void Notes::write_advisories(bool wanted, Turn turn, Written done) {
  write(advisory_key, wanted ? "wanted" : "", std::move(turn), std::move(done));
}

void Notes::read_advisories(std::function<void(std::optional<bool>)> done) {
  store_.sync_with_siblings([this, done = std::move(done)](store::Saved synced) {
    done(is_in_step(synced) ? std::optional(wants_advisories_) : std::nullopt);
  });
}

std::uint64_t Notes::rank_after(const center::Note& last) const {
  return std::max<std::uint64_t>(last.version() + 1, microseconds_of(runtime_.wall_time()));
}

void Notes::next_rank(std::optional<WallTime> forecast_for, std::function<void(std::optional<std::uint64_t>)> done) {
  const std::string key = forecast_for ? forecast_key(microseconds_of(*forecast_for)) : advisory_key;
  store_.sync_with_siblings([this, key, done = std::move(done)](store::Saved synced) {
    done(is_in_step(synced) ? std::optional(rank_after(store_.note(key))) : std::nullopt);
  });
}

// A call without a rank may have been held back for any time, so it can only be the first for its key, or repeat the
// last. Its version is drawn before the siblings are asked, and so lies below that of any write which begins later.
void Notes::write(std::string key, std::string value, Turn turn, Written done) {
  store_.sync_with_siblings([this, key = std::move(key), value = std::move(value), turn = std::move(turn),
                             first_version = rank_after({}), done = std::move(done)](store::Saved synced) {
    const center::Note last = store_.note(key);
    center::Note note;
    note.set_version(turn.rank.value_or(last.version() > 0 ? last.version() : first_version));
    // Another model may have come into use between two tries of one forecast.
    const bool is_repeat = note.version() <= last.version() && key != advisory_key &&
                           StoredForecast::decode(value).rows == StoredForecast::decode(last.value()).rows;
    note.set_value(is_repeat ? last.value() : value);
    if (!is_in_step(synced)) {
      done(Kept::no_majority);
    } else if (note.version() == 0 || note.version() > std::max(highest_rank, rank_after(last))) {
      done(Kept::bad_rank);
    } else if (note.version() <= last.version() && note.value() != last.value()) {
      done(turn.rank ? Kept::overtaken : Kept::needs_rank);
    } else if (!turn.may_act()) {
      done(Kept::given_up);
    } else {
      const auto save = [this, key, note, done](Kept may) {
        may == Kept::yes ? store_.write_note(key, note, [done](store::Saved saved) { done(kept_as(saved)); })
                         : done(may);
      };
      const Digest meaning = Digest::of(key == advisory_key ? value : StoredForecast::decode(value).rows);
      turn.rank || last.version() > 0
          ? save(Kept::yes)
          : claim_first_write(runtime_, store_, {key, note.version(), meaning, turn.may_act}, save);
    }
  });
}

}  // namespace tieline::study
