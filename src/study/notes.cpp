#include "study/notes.hpp"

#include <tuple>

namespace tieline::study {

Notes::Note Notes::local(Key key) const {
  const auto found = notes_.find(key);
  return found == notes_.end() ? nullptr : found->second;
}

// Two writers at once may choose one version. The value then decides, alike at every replica.
bool Notes::keep(Note note) {
  Note& held = notes_[note->key()];
  if (held &&
      std::forward_as_tuple(held->version(), held->value()) > std::forward_as_tuple(note->version(), note->value())) {
    return false;
  }
  held = std::move(note);
  return true;
}

void Notes::read(Key key, std::function<void(Note, bool)> done) {
  center::SiblingStudyRequest request;
  request.set_find_note(key);
  ask_siblings(host_, scope_, request, [this, key, done = std::move(done)](const std::vector<Result>& results) {
    for (const Result& result : results) {
      if (result->study().has_note()) {
        keep(result.keep(result->study().note()));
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
    note->set_version(last ? last->version() + 1 : 1);
    keep(note);
    taken_(*note, scope_.guard([this, note, done](bool is_kept) { is_kept ? spread(note, done) : done(false); }));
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
  } else if (const center::StudyNote& note = duty->study().keep_note(); keep(share(note))) {
    taken_(note, scope_.guard([this, duty](bool is_kept) {
      is_kept ? respond(host_, duty, center::SiblingStudyResponse())
              : host_.outbox.decline(duty.received(), peer::DECLINE_REASON_LOST);
    }));
    return;
  }
  respond(host_, duty, std::move(response));
}

}  // namespace tieline::study
