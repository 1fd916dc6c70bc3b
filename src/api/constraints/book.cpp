#include "api/constraints/book.hpp"

#include <algorithm>
#include <iterator>

namespace tieline::api {
namespace {

using center::Acknowledgement;
using center::Alarm;
using Excess = Alarm::Excess;
using solver::OutageKey;

/// An hour or two. An acknowledgement of an older list is refused.
constexpr int most_recent = 240;
constexpr int most_acknowledgements = 32;
/// Beyond so many, an alarm forgets the outages that it has been solved and sound after.
constexpr std::size_t most_former_outages = 256;

/// As a share of a rating, or in pu.
double deadband_of(const Alarm& alarm) {
  return alarm.is_flow() ? 0.02 : 0.005;
}

double worsening_of(const Alarm& alarm) {
  return alarm.is_flow() ? 0.05 : 0.01;
}

bool is_clear(const Alarm& alarm, const Stress& stress) {
  return stress.excess() <= -deadband_of(alarm);
}

bool is_clear(const Alarm& alarm, const Constraint& row) {
  return !row.is_violated() && is_clear(alarm, row.base) && (!row.worst || is_clear(alarm, row.worst->stress));
}

Excess excess_of(const Constraint& row) {
  Excess excess;
  const auto base = static_cast<float>(std::max(row.base.excess(), 0.0));
  row.base.side == center::VIOLATION_KIND_LOW_VOLTAGE ? excess.set_low(base) : excess.set_high(base);
  excess.set_high_after_outage(static_cast<float>(row.high_excess_after_outage));
  excess.set_low_after_outage(static_cast<float>(row.low_excess_after_outage));
  return excess;
}

bool is_much_worse(const Alarm& alarm, const Excess& now, const Excess& before) {
  return std::max({now.high() - before.high(), now.low() - before.low(),
                   now.high_after_outage() - before.high_after_outage(),
                   now.low_after_outage() - before.low_after_outage()}) >= worsening_of(alarm);
}

void lower(Excess& least, const Excess& now) {
  least.set_high(std::min(least.high(), now.high()));
  least.set_low(std::min(least.low(), now.low()));
  least.set_high_after_outage(std::min(least.high_after_outage(), now.high_after_outage()));
  least.set_low_after_outage(std::min(least.low_after_outage(), now.low_after_outage()));
}

/// Two keys that share it can only hold an alarm for longer.
std::uint32_t half_of(OutageKey key) {
  return static_cast<std::uint32_t>(raw(key));
}

std::uint64_t darkening_of(OutageKey key, std::uint32_t buses) {
  return std::uint64_t{half_of(key)} << 32 | buses;
}

/// In order.
std::vector<std::uint32_t> halves_of(std::span<const OutageKey> keys) {
  std::vector<std::uint32_t> halves(keys.size());
  std::ranges::transform(keys, halves.begin(), half_of);
  std::ranges::sort(halves);
  return halves;
}

std::vector<std::uint32_t> unsolved_among(const Alarm& alarm, const std::vector<std::uint32_t>& unsolved) {
  std::vector<std::uint32_t> found;
  std::ranges::set_intersection(alarm.outages(), unsolved, std::back_inserter(found));
  return found;
}

/// Which buses those are is not listed, and its element may be among them.
bool darkens_more(const Alarm& alarm, const std::vector<std::uint64_t>& darkenings) {
  return std::ranges::any_of(alarm.outages(), [&](std::uint32_t half) {
    const auto now = std::ranges::lower_bound(darkenings, std::uint64_t{half} << 32);
    if (now == darkenings.end() || *now >> 32 != half) {
      return false;
    }
    const auto as_many = std::ranges::lower_bound(alarm.darkenings(), *now);
    return as_many == alarm.darkenings().end() || *as_many >> 32 != half;
  });
}

bool is_held(const Alarm& alarm) {
  return alarm.doubt() != Alarm::NONE && alarm.doubt() < Alarm::OUTAGE_REMOVED;
}

/// What a solution cannot tell of an element that it does not violate.
class Doubts {
 public:
  explicit Doubts(const Constraints& solution) : solution_(solution), unsolved_(halves_of(solution.unsolved())) {
    for (const auto& [key, buses] : solution.dark_buses()) {
      darkenings_.push_back(darkening_of(key, buses));
    }
    std::ranges::sort(darkenings_);
  }

  [[nodiscard]] Alarm::Doubt about(const Alarm& alarm, const std::optional<Constraint>& row) const {
    if (!row) {
      return Alarm::ELEMENT_REMOVED;
    }
    if (std::isnan(row->base.value)) {
      return Alarm::NOT_SOLVED_HERE;
    }
    if (!unsolved_among(alarm, unsolved_).empty()) {
      return Alarm::NO_SOLUTION;
    }
    if (darkens_more(alarm, darkenings_)) {
      return Alarm::DARKENS_BUSES;
    }
    if (std::isnan(row->base.limit) && row->base.value != 0) {
      return Alarm::LIMIT_REMOVED;
    }
    const bool has_left =
        alarm.has_peak_after_outage() && !solution_.lists(OutageKey{alarm.peak_after_outage().outage()});
    return has_left ? Alarm::OUTAGE_REMOVED : Alarm::NONE;
  }

 private:
  const Constraints& solution_;
  std::vector<std::uint32_t> unsolved_;
  std::vector<std::uint64_t> darkenings_;
};

bool is_past_peak(const Alarm::Peak& peak, const Stress& stress) {
  return peak.limit() == 0 || stress.share_past() > std::abs(peak.value() / peak.limit() - 1);
}

void set_peak(Alarm::Peak& peak, const Stress& stress) {
  peak.set_value(stress.value);
  peak.set_limit(stress.limit);
  peak.set_unit(std::string(stress.unit));
}

bool replaces_shown(const AlarmBook& book, const AlarmSource& source) {
  const AlarmSource& shown = book.shown();
  if (!source.has_study()) {
    return !shown.has_study() || shown.snapshot() < source.snapshot() ||
           shown.measured_at_us() <= source.measured_at_us();
  }
  if (shown.has_study() && shown.snapshot() == source.snapshot()) {
    return source.absent_size() <= shown.absent_size();
  }
  return source.snapshot() > book.solution().snapshot() && is_older(shown, source);
}

/// 0 if the list has not shown it lately.
std::uint64_t turn_of(const AlarmBook& book, const Seen& seen) {
  const auto found = std::ranges::find_if(book.recent(), [&](const AlarmSource& source) {
    return source.turn() > 0 && source.snapshot() == raw(seen.snapshot) &&
           seen.study.value_or(source.study()) == source.study();
  });
  return found == book.recent().end() ? 0 : found->turn();
}

Seen seen_for(const Acknowledgement& given) {
  return {SnapshotId{given.snapshot()}, given.has_study() ? std::optional(given.study()) : std::nullopt};
}

/// What one source does to the alarms.
class Taking {
 public:
  Taking(AlarmBook& book, AlarmSource& source, const Constraints& constraints)
      : book_(book), source_(source), constraints_(constraints), unsolved_(halves_of(constraints.unsolved())) {}

  void add_new_alarms() {
    std::vector<ConstraintId> fresh;
    for (const Constraint& row : constraints_.rows()) {
      source_.set_violated_now(source_.violated_now() + (row.level == Level::now ? 1 : 0));
      source_.set_violated_after_outage(source_.violated_after_outage() + (row.level == Level::after_outage ? 1 : 0));
      if (row.is_violated() && find_alarm(book_, row.id) == nullptr) {
        fresh.push_back(row.id);
      }
    }
    auto& alarms = *book_.mutable_alarms();
    for (const ConstraintId id : fresh) {
      Alarm& alarm = *alarms.Add();
      alarm.set_id(raw(id));
      alarm.set_first_snapshot(source_.snapshot());
      alarm.set_since_us(source_.measured_at_us());
    }
    std::sort(alarms.pointer_begin(), alarms.pointer_end(),
              [](const Alarm* first, const Alarm* second) { return first->id() < second->id(); });
  }

  void update(Alarm& alarm) {
    const std::optional<Constraint> row = constraints_.find(ConstraintId{alarm.id()});
    const Excess excess = row ? excess_of(*row) : Excess();
    if (row && row->is_violated()) {
      note_violation(alarm, *row, excess);
    }
    if (source_.turn() == 0) {
      return;
    }
    *alarm.mutable_previous() = std::exchange(*alarm.mutable_latest(), excess);
    lower(*alarm.mutable_least(), excess);
    alarm.set_is_estimated(source_.has_study() && (alarm.is_estimated() || (row && !is_clear(alarm, *row))));
    // One that comes back from the dark past its limit is news too.
    if (row && is_clear(alarm, row->base)) {
      alarm.set_has_been_now(false);
    }
  }

 private:
  void note_violation(Alarm& alarm, const Constraint& row, const Excess& excess) {
    alarm.set_is_flow(row.is_flow());
    const bool becomes_now = row.level == Level::now && !alarm.has_been_now();
    const bool is_raised =
        alarm.times_raised() == 0 || becomes_now ||
        is_much_worse(alarm, excess, alarm.has_acknowledged() ? alarm.acknowledged() : alarm.least());
    if (is_raised || latch_of(alarm) == Latch::returned) {
      alarm.set_covered_from_turn(book_.shown().turn());
      *alarm.mutable_least() = excess;
    }
    if (is_raised) {
      alarm.clear_acknowledged();
      alarm.set_raised_snapshot(source_.snapshot());
      alarm.set_times_raised(alarm.times_raised() + 1);
      source_.set_raised(source_.raised() + 1);
    }
    alarm.set_has_been_now(alarm.has_been_now() || becomes_now);
    alarm.set_was_ever_solved(alarm.was_ever_solved() || !source_.has_study());
    alarm.set_is_violated(true);
    alarm.set_is_clear(false);
    alarm.clear_doubt();
    alarm.clear_returned_at_us();
    describe(alarm, row);
    note_outages(alarm, row);
  }

  void describe(Alarm& alarm, const Constraint& row) const {
    const grid::Grid& model = constraints_.model();
    alarm.set_element(grid::number_at(model, row.row.table, row.row.position));
    alarm.set_title(title_of(model, row.row));
    alarm.set_kv(kv_of(model, row.row));
    if (row.level == Level::now && is_past_peak(alarm.peak_now(), row.base)) {
      set_peak(*alarm.mutable_peak_now(), row.base);
    }
    if (!row.outages.empty() && is_past_peak(alarm.peak_after_outage(), row.worst->stress)) {
      Alarm::Peak& peak = *alarm.mutable_peak_after_outage();
      set_peak(peak, row.worst->stress);
      peak.set_outage(raw(row.worst->outage));
      peak.set_center(raw(constraints_.owner_of(row.worst->outage)));
      peak.set_outage_title(constraints_.outage_title(row.worst->outage));
    }
  }

  void note_outages(Alarm& alarm, const Constraint& row) const {
    if (row.outages.empty()) {
      return;
    }
    alarm.set_worst_outage(raw(*stored_key(row.worst->outage, row.worst->stage, constraints_.solution()->assessment)));
    const std::vector<std::uint32_t> present = halves_of(row.outages);
    std::vector<std::uint32_t> all;
    std::ranges::set_union(alarm.outages(), present, std::back_inserter(all));
    if (all.size() > present.size() + most_former_outages && !source_.has_study()) {
      all.clear();
      std::ranges::set_union(unsolved_among(alarm, unsolved_), present, std::back_inserter(all));
    }
    alarm.mutable_outages()->Assign(all.begin(), all.end());
    std::vector<std::uint64_t> darkenings;
    std::ranges::copy_if(alarm.darkenings(), std::back_inserter(darkenings), [&](std::uint64_t each) {
      return std::ranges::binary_search(all, each >> 32) &&
             (source_.has_study() || !std::ranges::binary_search(present, each >> 32));
    });
    for (const OutageKey key : row.outages) {
      if (const auto dark = constraints_.dark_buses().find(key); dark != constraints_.dark_buses().end()) {
        darkenings.push_back(darkening_of(key, dark->second));
      }
    }
    std::ranges::sort(darkenings);
    alarm.mutable_darkenings()->Assign(darkenings.begin(), std::ranges::unique(darkenings).begin());
  }

  AlarmBook& book_;
  AlarmSource& source_;
  const Constraints& constraints_;
  std::vector<std::uint32_t> unsolved_;
};

bool may_end(const Alarm& alarm) {
  return alarm.has_acknowledged() && alarm.is_clear() && !alarm.is_estimated() && !alarm.is_near_after_worst();
}

/// False if the alarm has it already.
bool record(Alarm& alarm, const Acknowledgement& given) {
  auto& all = *alarm.mutable_acknowledgements();
  const auto is_same = [&](const Acknowledgement& each) {
    return each.at_us() == given.at_us() && each.by() == given.by() && each.note() == given.note();
  };
  if (std::ranges::any_of(all, is_same) || (all.size() == most_acknowledgements && given.at_us() < all[0].at_us())) {
    return false;
  }
  if (all.size() == most_acknowledgements) {
    all.erase(all.begin());
  }
  *all.Add() = given;
  return true;
}

bool acknowledge(const AlarmBook& book, Alarm& alarm, const Acknowledgement& given) {
  const std::uint64_t turn = turn_of(book, seen_for(given));
  const int count = alarm.acknowledgements_size();
  // A proxy may deliver a call after a later one.
  const bool is_overtaken =
      alarm.has_acknowledged() && turn_of(book, seen_for(alarm.acknowledgements(count - 1))) > turn;
  if (!record(alarm, given)) {
    return false;
  }
  if (const int last = alarm.acknowledgements_size() - 1; is_overtaken) {
    alarm.mutable_acknowledgements()->SwapElements(last - 1, last);
  } else if (turn >= alarm.covered_from_turn()) {
    const std::uint64_t age = book.shown().turn() - turn;
    *alarm.mutable_acknowledged() = age == 0 ? alarm.latest() : (age == 1 ? alarm.previous() : alarm.least());
  }
  return true;
}

}  // namespace

Latch latch_of(const Alarm& alarm) {
  if (alarm.has_acknowledged()) {
    return Latch::acknowledged;
  }
  return alarm.is_violated() || is_held(alarm) ? Latch::unacknowledged : Latch::returned;
}

const Alarm* find_alarm(const AlarmBook& book, ConstraintId id) {
  const auto found = std::ranges::lower_bound(book.alarms(), raw(id), {}, &Alarm::id);
  return found != book.alarms().end() && found->id() == raw(id) ? &*found : nullptr;
}

bool is_older(const AlarmSource& first, const AlarmSource& second) {
  return std::pair(first.measured_at_us(), first.snapshot()) < std::pair(second.measured_at_us(), second.snapshot());
}

bool has_taken(const AlarmBook& book, const AlarmSource& estimate) {
  return !is_older(book.forgotten(), estimate) || std::ranges::any_of(book.recent(), [&](const AlarmSource& each) {
    return each.has_study() && each.study() == estimate.study();
  });
}

void take(AlarmBook& book, AlarmSource source, const Constraints& constraints) {
  if (replaces_shown(book, source)) {
    source.set_turn(book.shown().turn() + 1);
    *book.mutable_shown() = source;
  }
  // A second estimate of a past snapshot would raise anew what has been dealt with since the first.
  if (source.turn() > 0 || !source.has_study() ||
      std::ranges::count(book.recent(), source.snapshot(), &AlarmSource::snapshot) == 0) {
    Taking taking(book, source, constraints);
    taking.add_new_alarms();
    for (Alarm& alarm : *book.mutable_alarms()) {
      taking.update(alarm);
      alarm.set_is_near_after_worst(alarm.is_near_after_worst() && source.has_study());
    }
  }
  book.set_raised(book.raised() + source.raised());
  if (!source.has_study()) {
    *book.mutable_solution() = source;
  }
  source.clear_digest();
  *book.add_recent() = std::move(source);
  if (book.recent_size() > most_recent) {
    *book.mutable_forgotten() = std::max(book.forgotten(), book.recent(0), is_older);
    book.mutable_recent()->DeleteSubrange(0, 1);
  }
}

void judge(AlarmBook& book, const Constraints& solution) {
  const Doubts doubts(solution);
  for (Alarm& alarm : *book.mutable_alarms()) {
    const std::optional<Constraint> row = solution.find(ConstraintId{alarm.id()});
    if (alarm.is_estimated() || (row && row->is_violated())) {
      continue;
    }
    // Switching may have joined a node to a bus whose violation is listed under another.
    constexpr double unlisted_excess = 1e-5;
    alarm.set_is_violated(row && row->base.excess() > unlisted_excess);
    alarm.set_doubt(doubts.about(alarm, row));
    alarm.set_is_clear(!is_held(alarm) && (!row || is_clear(alarm, *row)));
    if (alarm.is_violated() || is_held(alarm)) {
      alarm.clear_returned_at_us();
    } else if (alarm.returned_at_us() == 0) {
      alarm.set_returned_at_us(book.solution().measured_at_us());
    }
  }
}

std::vector<OutageKey> outages_to_rebuild(const AlarmBook& book, std::size_t most) {
  std::vector<OutageKey> keys;
  for (const Alarm& alarm : book.alarms()) {
    const OutageKey key{alarm.worst_outage()};
    if (may_end(alarm) && alarm.has_worst_outage() && keys.size() < most && std::ranges::count(keys, key) == 0) {
      keys.push_back(key);
    }
  }
  return keys;
}

void take_rebuilt(AlarmBook& book, const Constraints& solution, OutageKey outage, const solver::AreaReport& report) {
  for (Alarm& alarm : *book.mutable_alarms()) {
    if (alarm.has_worst_outage() && OutageKey{alarm.worst_outage()} == outage) {
      const std::optional<Constraint> row = solution.find(ConstraintId{alarm.id()});
      alarm.set_is_near_after_worst(row && !is_clear(alarm, solution.stress_in(report, row->row)));
    }
  }
}

void end_cleared(AlarmBook& book) {
  auto& alarms = *book.mutable_alarms();
  const auto first_ended = std::stable_partition(alarms.pointer_begin(), alarms.pointer_end(),
                                                 [](const Alarm* each) { return !may_end(*each); });
  const auto kept = static_cast<int>(first_ended - alarms.pointer_begin());
  for (int place = kept; place < alarms.size(); ++place) {
    Alarm& alarm = *book.add_ended() = std::move(alarms[place]);
    alarm.clear_outages();
    alarm.clear_darkenings();
    alarm.set_ended_at_us(std::max(book.solution().measured_at_us(), alarm.acknowledgements().rbegin()->at_us()));
  }
  alarms.DeleteSubrange(kept, alarms.size() - kept);
}

bool has_shown(const AlarmBook& book, const Seen& seen) {
  return turn_of(book, seen) > 0;
}

bool is_covered(const AlarmBook& book, const Alarm& alarm, const Seen& seen) {
  return turn_of(book, seen) >= alarm.covered_from_turn();
}

bool acknowledge(AlarmBook& book, const center::AcknowledgementInbox::Entry& entry) {
  absl::flat_hash_map<std::uint64_t, std::uint64_t> first_snapshots;
  for (int place = 0; place < std::min(entry.ids_size(), entry.first_snapshots_size()); ++place) {
    first_snapshots[entry.ids(place)] = entry.first_snapshots(place);
  }
  bool is_new = false;
  for (auto* alarms : {book.mutable_alarms(), book.mutable_ended()}) {
    for (Alarm& alarm : *alarms) {
      if (const auto found = first_snapshots.find(alarm.id());
          found != first_snapshots.end() && found->second == alarm.first_snapshot()) {
        is_new = acknowledge(book, alarm, entry.acknowledgement()) || is_new;
      }
    }
  }
  return is_new;
}

}  // namespace tieline::api
