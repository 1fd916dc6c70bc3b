#include "store/vouching.hpp"

#include <utility>
#include <vector>

namespace tieline::store {
namespace {

/// Half of the disk's threads stay free for the snapshot in flight.
constexpr int reads_at_once = 4;

}  // namespace

Request::Survey survey_of(const std::vector<Want>& wants) {
  Request::Survey survey;
  for (const Want& want : wants) {
    auto& asked = *survey.add_wants();
    asked.set_record(want.record);
    asked.set_digest(want.digest.bytes());
  }
  return survey;
}

struct Vouching::Reading {
  Request::Survey survey;
  Reply reply;
  std::vector<Respond> askers;  ///< None once they have been answered.
  int next = 0;
  int readers = reads_at_once;
};

void Vouching::answer(const Request::Survey& survey, const Respond& respond) {
  std::shared_ptr<Reading>& known = readings_[survey.SerializeAsString()];
  if (known) {
    known->askers.push_back(respond);
    return;
  }
  const auto reading = known = std::make_shared<Reading>(Reading{.survey = survey, .askers = {respond}});
  reading->reply.mutable_held()->Resize(survey.wants_size(), false);
  context_.runtime.after(context_.patience / 2, [this, weak = std::weak_ptr(reading)] {
    if (const auto slow = weak.lock()) {
      finish(*slow);
    }
  });
  for (int reader = 0; reader < reads_at_once; ++reader) {
    read_next(reading);
  }
}

void Vouching::read_next(const std::shared_ptr<Reading>& reading) {
  while (!reading->askers.empty() && reading->next < reading->survey.wants_size()) {
    const int place = reading->next++;
    const Request::Want& want = reading->survey.wants(place);
    // A blob that is held for another record only may be collected at any time.
    if (const Digest digest = to_digest(want.digest());
        blob_index_.state(digest).held() && references_of(catalog_.get(want.record())).live.contains(digest)) {
      blob_index_.read(digest, [this, reading, place](const Disk::Read& read) {
        const bool is_own = read.source != Disk::Read::Source::out_of_reach;  // Else another's archive has it.
        reading->reply.set_held(place, is_own && read.blob.has_value());
        read_next(reading);
      });
      return;
    }
  }
  if (--reading->readers == 0) {
    finish(*reading);
  }
}

void Vouching::finish(Reading& reading) {
  if (const std::vector<Respond> askers = std::exchange(reading.askers, {}); !askers.empty()) {
    readings_.erase(reading.survey.SerializeAsString());
    for (const Respond& respond : askers) {
      respond(reading.reply);
    }
  }
}

}  // namespace tieline::store
