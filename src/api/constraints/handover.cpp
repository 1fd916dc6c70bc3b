#include "api/constraints/handover.hpp"

#include <algorithm>

#include "base/microseconds.hpp"

namespace tieline::api {

using center::Acknowledgement;
using center::Alarm;

Handover::Handover(std::shared_ptr<const AlarmBook> book, WallTime since, std::span<const store::KeyedNote> ended)
    : book_(std::move(book)), since_us_(microseconds_of(since)) {
  // A book that did not prevail may have left a note too. So the later word on an alarm counts.
  const auto add_alarms = [this](const auto& alarms) {
    for (const Alarm& alarm : alarms) {
      if (alarm.ended_at_us() == 0 || alarm.ended_at_us() >= since_us_) {
        Entry& entry = entries_[{alarm.id(), alarm.since_us(), alarm.first_snapshot()}] = {alarm};
        first_place_us_ = std::min(first_place_us_, alarm.since_us());
        // Release 0.9.0 kept them there.
        for (const Acknowledgement& given : entry.alarm.acknowledgements()) {
          add_to(entry, given);
        }
      }
    }
  };
  for (const auto& [key, note] : ended) {
    add_alarms(parsed<AlarmBook>(note).ended());
  }
  add_alarms(book_->ended());
  add_alarms(book_->alarms());
}

void Handover::add(std::span<const store::KeyedNote> notes) {
  for (const auto& [key, note] : notes) {
    auto read = parsed<center::AcknowledgementNote>(note);
    for (Acknowledgement& whole : *read.mutable_acknowledgements()) {
      google::protobuf::RepeatedPtrField<Acknowledgement::Cover> covers;
      covers.Swap(whole.mutable_covers());
      const Acknowledgement* given = nullptr;
      for (const Acknowledgement::Cover& cover : covers) {
        if (Entry* entry = entry_for(whole, cover)) {
          given = given != nullptr ? given : &acknowledgements_.emplace_back(whole);
          add_to(*entry, *given);
        }
      }
    }
  }
}

std::vector<const Handover::Entry*> Handover::entries() const {
  std::vector<const Entry*> all;
  all.reserve(entries_.size());
  for (const auto& [name, entry] : entries_) {
    all.push_back(&entry);
  }
  std::ranges::stable_sort(
      all, {}, [](const Entry* each) { return std::pair(each->alarm.since_us(), each->alarm.first_snapshot()); });
  return all;
}

Handover::Entry* Handover::entry_for(const Acknowledgement& given, const Acknowledgement::Cover& cover) {
  const Name name(cover.id(), cover.since_us(), cover.first_snapshot());
  if (const auto found = entries_.find(name); found != entries_.end()) {
    return &found->second;
  }
  // The book that prevailed may have raised it by another source, or not at all.
  for (auto each = entries_.lower_bound({cover.id(), INT64_MIN, 0});
       each != entries_.end() && each->second.alarm.id() == cover.id(); ++each) {
    const Alarm& alarm = each->second.alarm;
    const bool had_begun =
        alarm.since_us() <= given.shown().measured_at_us() || alarm.first_snapshot() == cover.first_snapshot();
    if (had_begun && (alarm.ended_at_us() == 0 || alarm.ended_at_us() >= given.shown().measured_at_us())) {
      return &each->second;
    }
  }
  if (given.at_us() < since_us_) {
    return nullptr;
  }
  Entry& entry = entries_[name];
  entry.alarm.set_id(cover.id());
  entry.alarm.set_first_snapshot(cover.first_snapshot());
  entry.alarm.set_since_us(cover.since_us() != 0 ? cover.since_us() : given.at_us());
  entry.alarm.set_is_flow(cover.is_flow());
  entry.alarm.set_element(cover.element());
  entry.alarm.set_title(fmt::format("{} {}", cover.is_flow() ? "branch" : "bus", cover.element()));
  entry.alarm.set_raised_snapshot(cover.raised_snapshot());
  entry.alarm.set_times_raised(1);
  entry.alarm.set_was_ever_solved(cover.raised_study() == 0);
  entry.alarm.set_returned_at_us(given.at_us());
  entry.alarm.set_ended_at_us(given.at_us());
  return &entry;
}

// A call that is repeated is saved again, since its first try may have reached only a minority of the disks.
void Handover::add_to(Entry& entry, const Acknowledgement& given) {
  const auto said = [](const Acknowledgement& each) {
    return std::tuple(each.snapshot(), each.shown().study(), std::string_view(each.by()),
                      std::string_view(each.note()));
  };
  // A conversion may have saved one that is elsewhere too.
  const auto is_copy = [&](const Acknowledgement* each) {
    return each->at_us() == given.at_us() && each->by() == given.by() && each->note() == given.note();
  };
  const auto& earlier = entry.acknowledgements;
  if (earlier.empty() || (said(*earlier.back()) != said(given) && std::ranges::none_of(earlier, is_copy))) {
    entry.acknowledgements.push_back(&given);
    text_bytes_ += given.note().size();
  }
}

}  // namespace tieline::api
