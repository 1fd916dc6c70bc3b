#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "store/replicated_store.hpp"
#include "study/study.hpp"

namespace tieline::study {

/// What a center sets for its studies: its forecasts, and its wish for advisory studies. They are notes in the store,
/// so a read gives the last that was confirmed, or a later one, or fails.
class Notes {
 public:
  /// Its version is its rank: the time in microseconds when its client began, or just after the version before.
  using Forecast = std::shared_ptr<const center::Note>;
  /// Without a majority or room on the disks, the write may take effect even so.
  using Written = std::function<void(Kept)>;

  Notes(Runtime& runtime, store::ReplicatedStore& store);
  Notes(const Notes&) = delete;
  Notes& operator=(const Notes&) = delete;

  [[nodiscard]] bool has_room(std::int64_t time_us, std::size_t bytes) const;
  void write_forecast(std::int64_t time_us, std::string rows, Turn turn, Written done);
  /// The forecast is null if there is none. It means nothing unless it `is_known`, and was not dropped early.
  void read_forecast(std::int64_t time_us, std::function<void(Forecast, bool is_known)> done);
  void drop_past_forecasts();
  /// Clocks that were wrong have made this replica drop it. Its siblings may still have it.
  [[nodiscard]] bool has_dropped_early(std::int64_t time_us) const;

  void write_advisories(bool wanted, Turn turn, Written done);
  void read_advisories(std::function<void(std::optional<bool>)> done);
  /// As far as this replica has heard.
  [[nodiscard]] bool wants_advisories() const { return wants_advisories_; }

  void next_rank(std::optional<WallTime> forecast_for, std::function<void(std::optional<std::uint64_t>)> done);

 private:
  void write(std::string key, std::string value, Turn turn, Written done);
  [[nodiscard]] std::uint64_t rank_after(const center::Note& last) const;

  Runtime& runtime_;
  store::ReplicatedStore& store_;
  std::map<std::string, std::size_t> forecast_bytes_;  ///< By key.
  bool wants_advisories_ = true;
};

}  // namespace tieline::study
