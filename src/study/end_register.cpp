#include "study/end_register.hpp"

#include <fmt/format.h>

#include <charconv>
#include <string_view>

namespace tieline::study {
namespace {

constexpr std::string_view end_prefix = "study-end/";
/// The rest of a ballot counts the tries.
constexpr int random_bits = 40;

std::string end_key(StudyId id) {
  return fmt::format("{}{:016x}", end_prefix, raw(id));
}

std::string ballot_key(StudyId id) {
  return fmt::format("study-ballot/{:016x}", raw(id));
}

std::uint64_t from_hex(std::string_view text) {
  std::uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value, 16);
  return value;
}

}  // namespace

void EndRegister::watch(const std::function<void(StudyId)>& written) {
  store_.watch_notes(std::string(end_prefix), [written](const store::KeyedNote& seen) {
    written(StudyId{from_hex(std::string_view(seen.first).substr(end_prefix.size()))});
  });
}

bool EndRegister::is_written(StudyId id) const {
  return store_.note(end_key(id)).version() > 0;
}

void EndRegister::refresh(const Scope& scope, std::uint64_t since_slot, const std::function<void(bool)>& done) {
  store_.sync_unwitnessed(since_slot,
                          scope.guard([done](store::Saved synced) { done(synced != store::Saved::unavailable); }));
}

void EndRegister::write(const Scope& scope, const Order& order, std::uint64_t ballot, std::optional<EndTag> tag,
                        const std::function<void(bool)>& done) {
  const StudyId id{order->id()};
  center::Note note;
  note.set_version(ballot);
  if (tag) {
    note.set_value(fmt::format("{:x}", *tag));
  }
  const auto look_again = [this, &scope, order, id, ballot, done](store::Saved saved) {
    if (saved != store::Saved::yes && saved != store::Saved::unwitnessed) {
      done(false);
      return;
    }
    refresh(scope, order->after_slot(), [this, id, ballot, done](bool is_fresh) {
      done(is_fresh && store_.note(ballot_key(id)).version() == ballot);
    });
  };
  store_.write_note(tag ? end_key(id) : ballot_key(id), std::move(note), scope.guard(look_again));
}

void EndRegister::choose(const Scope& scope, const Order& order, std::optional<EndTag> proposal, const Chosen& done) {
  const StudyId id{order->id()};
  const std::uint64_t tries = (store_.note(ballot_key(id)).version() >> random_bits) + 1;
  const std::uint64_t ballot = tries << random_bits | runtime_.random() % (std::uint64_t{1} << random_bits);
  write(scope, order, ballot, std::nullopt, [this, &scope, order, id, ballot, proposal, done](bool leads) {
    const center::Note earlier = store_.note(end_key(id));
    const std::optional<EndTag> tag = earlier.version() > 0 ? std::optional(from_hex(earlier.value())) : proposal;
    if (leads && tag) {
      write(scope, order, ballot, tag, [tag, done](bool still_leads) { done(still_leads ? tag : std::nullopt); });
    } else {
      done(std::nullopt);
    }
  });
}

}  // namespace tieline::study
