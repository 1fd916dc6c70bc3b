#include "store/spared_notes.hpp"

#include <algorithm>

namespace tieline::store {
namespace {

constexpr std::string_view all_prefix = "spared/";
constexpr std::string_view everybodys_prefix = "spared/all/";
/// Bounds how long one step holds the protocol thread.
constexpr std::size_t rows_per_step = 1024;

std::vector<Digest> digests_in(const center::Note& note) {
  std::vector<Digest> digests;
  constexpr std::size_t size = sizeof(Digest::value);
  for (std::string_view rest = note.value(); rest.size() >= size; rest.remove_prefix(size)) {
    digests.push_back(to_digest(rest.substr(0, size)));
  }
  return digests;
}

bool is_everybodys(const Record& record) {
  return record.name().starts_with(name_of_note(everybodys_prefix));
}

}  // namespace

std::string SparedNotes::own_prefix() const {
  return std::string(all_prefix) + std::to_string(context_.self.index) + "/";
}

bool SparedNotes::concerns_this_replica(const Record& record) const {
  return is_everybodys(record) || record.name().starts_with(name_of_note(own_prefix()));
}

void SparedNotes::note_own(const std::string& digests) {
  note(context_.siblings.empty() ? std::string(everybodys_prefix) : own_prefix(), digests, [](Saved) {});
}

void SparedNotes::note_for_all(const std::string& digests, ReplicatedStore::Done done) {
  note(std::string(everybodys_prefix), digests, std::move(done));
}

void SparedNotes::note(const std::string& prefix, const std::string& digests, ReplicatedStore::Done done) {
  center::Note note;
  note.set_version(1);
  note.set_value(digests);
  events_.write(prefix + Digest::of(digests).hex(), std::move(note), std::move(done));
}

void SparedNotes::changed(const Record& record) {
  if (concerns_this_replica(record) && blob_index_.want_spared(digests_in(record.note())) && is_everybodys(record)) {
    events_.lacks();
  }
}

std::uint64_t SparedNotes::first_unheeded() const {
  std::uint64_t first = 0;
  const std::string start = name_of_note(all_prefix);
  const auto page_after = [&](const std::string& name) {
    return rows_.scan(Table::note, name, rows_per_step, start + '\xff');
  };
  const auto is_spared = [this](const Digest& digest) { return blob_index_.state(digest).spared(); };
  for (auto page = page_after(start); !page.empty(); page = page_after(page.back().first)) {
    for (const auto& [name, row] : page) {
      const auto record = parse_row<Record>(row);
      if ((first == 0 || record.change() < first) && concerns_this_replica(record) &&
          !std::ranges::all_of(digests_in(record.note()), is_spared)) {
        first = record.change();
      }
    }
  }
  return first;
}

void SparedNotes::read_stored(const Task& done) {
  if (catalog_.head().has_read_spared_notes()) {
    done();
    return;
  }
  const std::uint64_t first = first_unheeded();
  replay(first == 0 ? catalog_.head().change() : first - 1, done);
}

// A file's row looks the same whether it was let go or never asked for. Only the order of the log tells them apart.
void SparedNotes::replay(std::uint64_t after, const Task& done) {
  const std::vector<Disk::Row> page = rows_.scan(Table::log, sortable(after), rows_per_step);
  for (const auto& [change, name] : page) {
    const Record record = catalog_.get(name);
    if (concerns_this_replica(record)) {
      std::ranges::copy(digests_in(record.note()), std::inserter(replayed_, replayed_.end()));
    } else if (const References references = references_of(record); references.live.empty()) {
      for (const Digest& erased : references.expired) {
        replayed_.erase(erased);
      }
    }
  }
  if (page.size() == rows_per_step) {
    context_.runtime.after({}, [this, last = from_sortable(page.back().first), done] { replay(last, done); });
    return;
  }
  blob_index_.want_spared({replayed_.begin(), replayed_.end()});
  replayed_.clear();
  catalog_.mark_spared_notes_read();
  done();
}

}  // namespace tieline::store
