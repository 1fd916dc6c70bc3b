#include "api/constraints/book.hpp"

#include <algorithm>

#include "api/constraints/excess.hpp"
#include "api/constraints/listing.hpp"
#include "api/constraints/violating_outages.hpp"

namespace tieline::api {
namespace {

using center::Alarm;

/// An hour or two. An acknowledgement of an older list is refused.
constexpr int most_recent = 240;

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
    return source.lack() == AlarmSource::NOTHING && source.absent_size() <= shown.absent_size();
  }
  return source.snapshot() > book.solution().snapshot() && is_older(shown, source);
}

/// What one source does to the alarms.
class Taking {
 public:
  Taking(AlarmBook& book, AlarmSource& source, const Constraints& constraints, const Constraints* solution)
      : book_(book), source_(source), constraints_(constraints), solution_(solution) {}

  void add_new_alarms() {
    absl::flat_hash_map<ConstraintId, const Alarm*> ended;
    for (const Alarm& alarm : book_.ended()) {
      if (is_overtaken_ && alarm.since_us() <= source_.measured_at_us()) {
        ended[ConstraintId{alarm.id()}] = &alarm;
      }
    }
    std::vector<ConstraintId> fresh;
    for (const Constraint& row : constraints_.rows()) {
      const auto earlier = ended.find(row.id);
      if (row.is_violated() && find_alarm(book_, row.id) == nullptr &&
          (earlier == ended.end() || is_news(*earlier->second, row))) {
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
    if (row && row->is_violated()) {
      note_violation(alarm, *row);
    }
    if (row && source_.has_study() && !is_overtaken_ && (!is_clear(alarm, *row) || std::isnan(row->base.value))) {
      AlarmSource& newest = *alarm.mutable_estimated();
      newest.set_snapshot(std::max(newest.snapshot(), source_.snapshot()));
      newest.set_measured_at_us(std::max(newest.measured_at_us(), source_.measured_at_us()));
      newest.set_turn(source_.turn());
      alarm.set_is_clear(false);
    }
    if (!source_.was_newest()) {
      return;
    }
    *alarm.mutable_previous() = std::exchange(*alarm.mutable_latest(), row ? excess_of(*row) : AlarmExcess());
    lower(*alarm.mutable_least(), alarm.latest());
    // One that comes back from the dark past its limit is news too.
    if (row && alarm.has_been_now() && is_clear(alarm, row->base)) {
      alarm.set_has_been_now(false);
      alarm.set_now_until_us(source_.measured_at_us() - 1);
    }
  }

 private:
  /// An outage that cuts off more than it did may have held it for long, and is another event than was acknowledged.
  [[nodiscard]] bool comes_back(const Alarm& alarm, const Constraint& row) const {
    const auto cuts_off_more = [&](solver::OutageKey key) {
      return doubt_about(alarm, half_of(key), constraints_) == Doubt::darkens_buses;
    };
    return alarm.has_been_clear() ||
           (alarm.doubt() == Alarm::DARKENS_BUSES && std::ranges::any_of(row.outages, cuts_off_more));
  }

  [[nodiscard]] bool is_news(const Alarm& alarm, const Constraint& row) const {
    const bool is_late = !source_.was_newest();
    const bool becomes_now = row.level == Level::now && !alarm.has_been_now() &&
                             (!is_late || source_.measured_at_us() > alarm.now_until_us());
    if (alarm.times_raised() == 0 || becomes_now || (!is_overtaken_ && comes_back(alarm, row))) {
      return true;
    }
    const auto is_worse_than = [&, excess = excess_of(row)](const AlarmExcess& before) {
      return is_much_worse(alarm, excess, before);
    };
    if (!alarm.has_acknowledged()) {
      return is_worse_than(is_late ? alarm.raised_excess() : alarm.least());
    }
    // Whoever has acknowledged a later state has also seen what the alarm was raised for.
    const bool is_history = is_late && !is_older(acknowledgement_of(book_, alarm).shown(), source_);
    return is_worse_than(alarm.acknowledged()) && (!is_history || is_worse_than(alarm.raised_excess()));
  }

  void raise(Alarm& alarm, const Constraint& row) {
    alarm.clear_acknowledged();
    alarm.clear_acknowledgement();
    alarm.set_raised_snapshot(source_.snapshot());
    alarm.set_raised_study(source_.study());
    alarm.set_raised_at_us(source_.measured_at_us());
    alarm.set_raised_in_turn(source_.turn());
    *alarm.mutable_raised_excess() = excess_of(row);
    *alarm.mutable_least() = source_.was_newest() ? alarm.raised_excess() : alarm.latest();
    alarm.set_times_raised(alarm.times_raised() + 1);
    source_.set_raised(source_.raised() + 1);
  }

  void note_violation(Alarm& alarm, const Constraint& row) {
    alarm.set_is_flow(row.is_flow());
    const bool is_raised = is_news(alarm, row);
    if (is_raised) {
      raise(alarm, row);
    }
    if (row.level == Level::now) {
      source_.was_newest() ? alarm.set_has_been_now(true)
                           : alarm.set_now_until_us(std::max(alarm.now_until_us(), source_.measured_at_us()));
    }
    describe(alarm, row);
    if (is_overtaken_ && !is_raised) {
      return;
    }
    alarm.set_was_ever_solved(alarm.was_ever_solved() || !source_.has_study());
    alarm.set_is_violated(true);
    alarm.set_is_clear(false);
    alarm.set_has_been_clear(false);
    alarm.clear_doubt();
    alarm.clear_returned_at_us();
    // An estimate lacks the absent centers' outages, so it only adds to what is known.
    alarm.set_limits_now(row.limits_now | (source_.has_study() ? alarm.limits_now() : 0));
    alarm.set_limits_after_outage(row.limits_after_outage | (source_.has_study() ? alarm.limits_after_outage() : 0));
    source_.has_study() ? add_estimated_outages(alarm, row, constraints_, solution_)
                        : add_solved_outages(alarm, row, constraints_);
    alarm.clear_checked();
    alarm.set_may_be_dark(!alarm.outages().empty());
  }

  void describe(Alarm& alarm, const Constraint& row) const {
    if (source_.was_newest() || alarm.title().empty()) {
      const grid::Grid& model = constraints_.model();
      alarm.set_element(grid::number_at(model, row.row.table, row.row.position));
      alarm.set_title(title_of(model, row.row));
      alarm.set_kv(kv_of(model, row.row));
    }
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

  AlarmBook& book_;
  AlarmSource& source_;
  const Constraints& constraints_;
  const Constraints* solution_;
  /// An estimate that the book's solution has outdated.
  bool is_overtaken_ = source_.has_study() && !source_.was_newest() && is_as_new(book_.solution(), source_);
};

void record(AlarmBook& book, AlarmSource source) {
  book.set_turn(source.turn());
  book.set_raised(book.raised() + source.raised());
  book.set_clock_us(std::max(book.clock_us(), source.measured_at_us()));
  if (!source.has_study()) {
    const AlarmSource& earlier = book.solution();
    if (source.follows_a_gap() || (earlier.lack() != AlarmSource::NOTHING && earlier.snapshot() != source.snapshot())) {
      book.set_whole_since_us(source.measured_at_us());
    }
    source.clear_cautions();  // No event needs them.
    *book.mutable_solution() = source;
  }
  source.clear_digest();
  source.clear_model();
  *book.add_recent() = std::move(source);
  if (book.recent_size() > most_recent) {
    *book.mutable_forgotten() = mark_of(std::max(book.forgotten(), book.recent(0), is_older));
    book.mutable_recent()->DeleteSubrange(0, 1);
  }
}

}  // namespace

bool holds_an_alarm(Alarm::Doubt doubt) {
  return doubt == Alarm::NO_SOLUTION || doubt == Alarm::NOT_SOLVED_HERE || doubt == Alarm::DARKENS_BUSES ||
         doubt == Alarm::IN_BASE_CASE;
}

bool is_held(const Alarm& alarm) {
  return !alarm.is_violated() && (holds_an_alarm(alarm.doubt()) || alarm.may_be_dark());
}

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

const center::Acknowledgement& acknowledgement_of(const AlarmBook& book, const Alarm& alarm) {
  const auto& all = book.acknowledgements();
  const auto found = std::ranges::lower_bound(all, alarm.acknowledgement(), {}, &center::Acknowledgement::id);
  return found != all.end() && found->id() == alarm.acknowledgement() ? *found
                                                                      : center::Acknowledgement::default_instance();
}

AlarmSource mark_of(const AlarmSource& source) {
  AlarmSource mark;
  mark.set_snapshot(source.snapshot());
  mark.set_measured_at_us(source.measured_at_us());
  if (source.has_study()) {
    mark.set_study(source.study());
  }
  return mark;
}

bool is_older(const AlarmSource& first, const AlarmSource& second) {
  return std::pair(first.measured_at_us(), first.snapshot()) < std::pair(second.measured_at_us(), second.snapshot());
}

bool is_as_new(const AlarmSource& source, const AlarmSource& other) {
  return source.snapshot() >= other.snapshot() ||
         (source.measured_at_us() > other.measured_at_us() && source.turn() > other.turn());
}

bool has_taken(const AlarmBook& book, const AlarmSource& source) {
  return std::ranges::any_of(book.recent(), [&](const AlarmSource& each) {
    return each.snapshot() == source.snapshot() && each.study() == source.study() &&
           each.lack() != AlarmSource::UNREADABLE;
  });
}

bool was_shown(const AlarmSource& source) {
  return source.was_newest() && source.lack() == AlarmSource::NOTHING;
}

void take(AlarmBook& book, AlarmSource source, const Constraints& constraints, const Constraints* solution) {
  source.set_turn(book.turn() + 1);
  source.set_was_newest(replaces_shown(book, source));
  summarise(source, constraints);
  // A second estimate of a snapshot that is not shown does without more centers, or is of a state long past.
  const auto is_of_its_snapshot = [&](const AlarmSource& each) {
    return each.snapshot() == source.snapshot() && each.lack() == AlarmSource::NOTHING;
  };
  if (source.was_newest() || !source.has_study() || std::ranges::none_of(book.recent(), is_of_its_snapshot)) {
    Taking taking(book, source, constraints, solution);
    taking.add_new_alarms();
    for (Alarm& alarm : *book.mutable_alarms()) {
      taking.update(alarm);
    }
  }
  if (source.was_newest()) {
    *book.mutable_shown() = source;
    if (is_as_new(source, book.unassessed())) {
      book.clear_unassessed();
    }
  }
  record(book, std::move(source));
}

void take_unassessed(AlarmBook& book, AlarmSource source) {
  source.set_turn(book.turn() + 1);
  source.set_was_newest(replaces_shown(book, source) &&
                        (!is_older(source, book.unassessed()) || source.snapshot() > book.unassessed().snapshot()));
  if (source.was_newest()) {
    *book.mutable_unassessed() = source;
  }
  if (!book.has_shown()) {
    source.set_was_newest(true);
    source.set_oldest_measured_at_us(source.measured_at_us());
    (*book.mutable_shown() = source).clear_cautions();
    *book.mutable_unassessed() = source;
  }
  record(book, std::move(source));
}

}  // namespace tieline::api
