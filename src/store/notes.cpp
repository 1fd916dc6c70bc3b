#include "store/notes.hpp"

namespace tieline::store {
namespace {

KeyedNote keyed(const Record& record) {
  return {record.name().substr(1), record.note()};
}

}  // namespace

std::vector<KeyedNote> Notes::between(std::string_view after, std::string_view end, std::size_t limit) const {
  std::vector<KeyedNote> found;
  for (const auto& [name, row] : rows_.scan(Table::note, name_of_note(after), limit, name_of_note(end))) {
    found.push_back(keyed(parse_row<Record>(row)));
  }
  return found;
}

void Notes::watch(const std::string& prefix, Seen seen) {
  constexpr std::size_t page_notes = 64;
  const std::string end = prefix + '\xff';
  for (auto page = between(prefix, end, page_notes); !page.empty();
       page = between(page.back().first, end, page_notes)) {
    for (const KeyedNote& note : page) {
      seen(note);
    }
  }
  watchers_.emplace_back(name_of_note(prefix), std::move(seen));
}

void Notes::changed(const Record& record) const {
  for (const auto& [prefix, seen] : watchers_) {
    if (record.name().starts_with(prefix)) {
      seen(keyed(record));
    }
  }
}

// It is no news for the log of changes: one wrong clock must not empty the siblings' notes.
void Notes::drop_value(std::string_view key) {
  if (auto record = rows_.read<Record>(Table::note, name_of_note(key)); record.has_note()) {
    record.mutable_note()->clear_value();
    // One that waits for room must not pass its row in the log.
    rows_.put(Table::note, record.name(), record.SerializeAsString(),
              rows_.synced(Table::note, record.name()) ? Rows::Sync::always : Rows::Sync::if_room);
  }
}

}  // namespace tieline::store
