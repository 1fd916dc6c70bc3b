#include "study/notes.hpp"

#include <fmt/core.h>

#include <tuple>

namespace tieline::study {
namespace {

constexpr std::string_view first_row = "study/note/";
constexpr std::string_view end_of_rows = "study/note0";
constexpr std::size_t most_rows = 10'000;

std::string row_of(Notes::Key key) {
  return fmt::format("{}{}", first_row, key);
}

/// Two writers at once may choose one version. The value then decides, alike at every replica.
bool is_later(const center::StudyNote& note, const Notes::Note& held) {
  return !held ||
         std::forward_as_tuple(note.version(), note.value()) > std::forward_as_tuple(held->version(), held->value());
}

}  // namespace

Notes::Notes(round::SolveHost& host, Disk& disk) : host_(host), disk_(disk) {
  for (const auto& [row, value] : disk.scan(first_row, end_of_rows, most_rows)) {
    if (const auto note = std::make_shared<center::StudyNote>(); note->ParseFromString(value)) {
      notes_[note->key()] = note;
    }
  }
}

Notes::Note Notes::local(Key key) const {
  const auto found = notes_.find(key);
  return found == notes_.end() ? nullptr : found->second;
}

void Notes::keep(const Note& note, Disk::Synced done) {
  Note& held = notes_[note->key()];
  if (is_later(*note, held)) {
    held = note;
  }
  disk_.commit({{row_of(held->key()), held->SerializeAsString()}}, scope_.guard(std::move(done)));
}

void Notes::forget_between(Key low, Key high) {
  for (auto next = notes_.upper_bound(low); next != notes_.end() && next->first < high; next = notes_.erase(next)) {
    disk_.commit({{row_of(next->first), std::nullopt}}, [](bool /*synced*/) {});
  }
}

void Notes::read(Key key, std::function<void(Note, bool)> done) {
  center::SiblingStudyRequest request;
  request.set_find_note(key);
  ask_siblings(host_, scope_, request, [this, key, done = std::move(done)](const std::vector<Result>& results) {
    for (const Result& result : results) {
      if (result->study().has_note() && is_later(result->study().note(), local(key))) {
        keep(result.keep(result->study().note()), [](bool /*synced*/) {});
      }
    }
    done(local(key), is_majority(results));
  });
}

void Notes::write(Key key, std::string value, std::function<void(bool)> done) {
  const auto note = std::make_shared<center::StudyNote>();
  note->set_key(key);
  note->set_value(std::move(value));
  read(note->key(), [this, note, done = std::move(done)](const Note& last, bool by_majority) {
    if (!by_majority) {
      done(false);
      return;
    }
    note->set_version(
        std::max<std::uint64_t>(last ? last->version() + 1 : 0, microseconds_of(host_.runtime.wall_time())));
    keep(note, [this, note, done](bool synced) { synced ? spread(note, done) : done(false); });
  });
}

void Notes::spread(const Note& note, std::function<void(bool)> done) {
  center::SiblingStudyRequest request;
  *request.mutable_keep_note() = *note;
  ask_siblings(host_, scope_, request,
               [this, done = std::move(done)](const std::vector<Result>& results) { done(is_majority(results)); });
}

void Notes::serve(const Duty& duty) {
  center::SiblingStudyResponse response;
  if (duty->study().has_find_note()) {
    if (const Note note = local(duty->study().find_note())) {
      *response.mutable_note() = *note;
    }
    respond(host_, duty, std::move(response));
    return;
  }
  keep(share(duty->study().keep_note()), [this, duty](bool synced) {
    synced ? respond(host_, duty, center::SiblingStudyResponse())
           : host_.outbox.decline(duty.received(), peer::DECLINE_REASON_LOST);
  });
}

}  // namespace tieline::study
