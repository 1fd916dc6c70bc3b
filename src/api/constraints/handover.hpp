#pragma once

// The alarms of a shift, with all their acknowledgements. Those come from their own notes, whatever the book has made
// of them.

#include <deque>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "api/constraints/notes.hpp"

namespace tieline::api {

class Handover {
 public:
  struct Entry {
    center::Alarm alarm;
    std::vector<const center::Acknowledgement*> acknowledgements;  ///< In order.
  };

  /// Has the alarms that stand or have ended since then.
  Handover(std::shared_ptr<const AlarmBook> book, WallTime since, std::span<const store::KeyedNote> ended);

  /// No note that it needs has an earlier place.
  [[nodiscard]] std::int64_t first_place_us() const { return first_place_us_; }
  void add(std::span<const store::KeyedNote> notes);
  /// Of the notes, as often as they stand in it.
  [[nodiscard]] std::size_t text_bytes() const { return text_bytes_; }

  [[nodiscard]] const AlarmBook& book() const { return *book_; }
  /// The oldest first.
  [[nodiscard]] std::vector<const Entry*> entries() const;

 private:
  /// An alarm's ID, time and first snapshot.
  using Name = std::tuple<std::uint64_t, std::int64_t, std::uint64_t>;

  /// Null if it is of an alarm that ended before the shift.
  Entry* entry_for(const center::Acknowledgement& given, const center::Acknowledgement::Cover& cover);
  void add_to(Entry& entry, const center::Acknowledgement& given);

  std::shared_ptr<const AlarmBook> book_;
  std::int64_t since_us_;
  std::int64_t first_place_us_ = since_us_;
  std::map<Name, Entry> entries_;
  std::deque<center::Acknowledgement> acknowledgements_;
  std::size_t text_bytes_ = 0;
};

}  // namespace tieline::api
