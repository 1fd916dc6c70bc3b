#include "api/constraints/ending.hpp"

#include <algorithm>
#include <set>

#include "api/constraints/excess.hpp"
#include "api/constraints/violating_outages.hpp"

namespace tieline::api {
namespace {

using center::Alarm;
using solver::OutageKey;

Alarm::Doubt stored(std::optional<Doubt> doubt) {
  switch (doubt.value_or(Doubt::too_many)) {
    case Doubt::no_solution:
      return Alarm::NO_SOLUTION;
    case Doubt::outage_removed:
      return Alarm::OUTAGE_REMOVED;
    case Doubt::not_solved_here:
      return Alarm::NOT_SOLVED_HERE;
    case Doubt::in_base_case:
      return Alarm::IN_BASE_CASE;
    case Doubt::darkens_buses:
      return Alarm::DARKENS_BUSES;
    case Doubt::limit_removed:
      return Alarm::LIMIT_REMOVED;
    default:  // However many the violations, each element that has one has a row.
      return Alarm::NONE;
  }
}

/// The first that holds it, or else the first.
Alarm::Doubt doubt_about(const Alarm& alarm, const Constraint& row, const Constraints& solution) {
  const Judge& judge = solution.judge();
  if (judge.is_switched_out(row.row)) {
    return Alarm::SWITCHED_OUT;
  }
  Alarm::Doubt found = Alarm::NONE;
  const auto note = [&](std::optional<Doubt> doubt) {
    if (found == Alarm::NONE || (!holds_an_alarm(found) && holds_an_alarm(stored(doubt)))) {
      found = stored(doubt);
    }
  };
  if (alarm.limits_now() != 0 || alarm.outages().empty()) {
    note(judge.about_element(row.row, alarm.limits_now(), false));
  }
  if (!alarm.outages().empty()) {
    note(judge.about_element(row.row, alarm.limits_after_outage(), true));
  }
  for (const std::uint32_t outage : alarm.outages()) {
    note(doubt_about(alarm, outage, solution));
  }
  note(judge.about_base_case(row.row, alarm.limits_now() | alarm.limits_after_outage()));
  return found;
}

bool is_checked(const Alarm& alarm) {
  return alarm.outages().empty() || std::cmp_greater(alarm.checked(), alarm.outages_size());
}

bool is_judged(const Alarm& alarm) {
  return !alarm.is_violated() && !alarm.has_estimated();
}

bool is_shown_clear(const Alarm& alarm) {
  return alarm.is_clear() && !is_held(alarm) && is_checked(alarm);
}

/// Draws what follows from its doubts and checks.
void conclude(Alarm& alarm, const AlarmSource& solution) {
  if (is_held(alarm)) {
    alarm.clear_returned_at_us();
  } else if (alarm.returned_at_us() == 0) {
    alarm.set_returned_at_us(solution.measured_at_us());
  }
  alarm.set_has_been_clear(alarm.has_been_clear() || is_shown_clear(alarm));
}

/// One alarm's way through the states after its outages.
class Check {
 public:
  Check(Alarm& alarm, const Constraints& solution, std::uint64_t turn)
      : alarm_(alarm), solution_(solution), turn_(turn), row_(solution.find(ConstraintId{alarm.id()}).value()) {}

  static bool is_due(const Alarm& alarm, std::uint64_t turn) {
    const bool could_be_clear = alarm.is_clear() && (alarm.has_acknowledged() || !alarm.has_been_clear());
    const bool has_failed = alarm.has_failed_check() && alarm.checked_in_turn() == turn;
    return is_judged(alarm) && !holds_an_alarm(alarm.doubt()) && !is_checked(alarm) &&
           (alarm.may_be_dark() || could_be_clear) && !has_failed;
  }

  void go_on(const RebuiltStates& states) {
    while (is_due(alarm_, turn_)) {
      const std::vector<OutageKey> keys = states_at(alarm_.checked());
      if (!std::ranges::all_of(keys, [&](OutageKey key) { return states.contains(key); })) {
        return;
      }
      look_at(keys, states);
    }
  }

  /// Beyond the first outage only once that has passed, since it fails most often.
  void add_next(std::set<OutageKey>& keys, std::size_t most, bool only_one) const {
    const std::uint32_t last = only_one || alarm_.checked() == 0 ? alarm_.checked() : alarm_.outages_size();
    for (std::uint32_t place = alarm_.checked(); place <= last && keys.size() < most; ++place) {
      std::ranges::copy(states_at(place), std::inserter(keys, keys.end()));
    }
  }

  [[nodiscard]] std::uint64_t last_turn() const { return alarm_.checked_in_turn(); }

 private:
  [[nodiscard]] std::uint32_t outage_at(std::uint32_t place) const {
    return place == 0 ? alarm_.first_outage() : alarm_.outages(static_cast<int>(place) - 1);
  }

  /// A flow in the deadband has a warning, unless the base case is nearly as high.
  [[nodiscard]] bool would_be_listed() const {
    const double deadband = deadband_of(alarm_);
    return alarm_.is_flow() && solution_.warns_after_outages() && solution_.warning_percent() <= 100 * (1 - deadband) &&
           row_.base.excess() <= -2 * deadband;
  }

  [[nodiscard]] std::vector<OutageKey> states_at(std::uint32_t place) const {
    std::vector<OutageKey> keys;
    if (place > 0 && (outage_at(place) == alarm_.first_outage() || would_be_listed())) {
      return keys;
    }
    for (const OutageKey key : solution_.outages_with(outage_at(place))) {
      keys.push_back(key);
      if (const auto settled = solution_.settled_key(key)) {
        keys.push_back(*settled);
      }
    }
    return keys;
  }

  void look_at(const std::vector<OutageKey>& keys, const RebuiltStates& states) {
    bool has_passed = true;
    bool may_be_dark = false;
    for (const OutageKey key : keys) {
      if (const auto& state = states.at(key)) {
        may_be_dark = may_be_dark || !solution_.judge().is_energised(state->buses, row_.row);
        has_passed = has_passed && is_clear(alarm_, solution_.stress_in(*state, row_.row));
      } else {
        may_be_dark = may_be_dark || alarm_.may_be_dark();
        has_passed = false;
      }
    }
    has_passed = has_passed && !may_be_dark;
    alarm_.set_may_be_dark(may_be_dark);
    alarm_.set_has_failed_check(!has_passed);
    alarm_.set_checked_in_turn(turn_);
    alarm_.set_first_outage(has_passed ? alarm_.first_outage() : outage_at(alarm_.checked()));
    alarm_.set_checked(has_passed ? alarm_.checked() + 1 : 0);
  }

  Alarm& alarm_;
  const Constraints& solution_;
  std::uint64_t turn_;
  Constraint row_;
};

/// Decides which of its states this solution must show.
void prepare_check(Alarm& alarm, const Constraints& solution, std::uint64_t turn) {
  const auto darkens_buses = [&](OutageKey key) { return solution.judge().darkening(key).buses > 0; };
  const bool has_no_state = alarm.doubt() == Alarm::ELEMENT_REMOVED || alarm.doubt() == Alarm::SWITCHED_OUT;
  if (has_no_state || alarm.outages().empty() ||
      (!holds_an_alarm(alarm.doubt()) &&
       std::ranges::none_of(solution.outages_with(alarm.first_outage()), darkens_buses))) {
    alarm.clear_may_be_dark();
  }
  if (has_no_state) {
    alarm.set_checked(alarm.outages_size() + 1);
  } else if (!alarm.is_clear() || (is_checked(alarm) && alarm.checked_in_turn() != turn)) {
    alarm.clear_checked();
  }
}

}  // namespace

void judge(AlarmBook& book, const Constraints& solution) {
  for (Alarm& alarm : *book.mutable_alarms()) {
    if (alarm.lacks_splits()) {
      add_splits(alarm, solution);
    }
    if (is_as_new(book.solution(), alarm.estimated())) {
      alarm.clear_estimated();
    }
    const std::optional<Constraint> row = solution.find(ConstraintId{alarm.id()});
    if (alarm.has_estimated() || (row && row->is_violated())) {
      continue;
    }
    alarm.set_is_violated(false);
    alarm.set_doubt(row ? doubt_about(alarm, *row, solution) : Alarm::ELEMENT_REMOVED);
    alarm.set_is_clear(!holds_an_alarm(alarm.doubt()) && (!row || is_clear(alarm, *row)));
    prepare_check(alarm, solution, book.solution().turn());
    conclude(alarm, book.solution());
  }
}

std::vector<OutageKey> check_states(AlarmBook& book, const Constraints& solution, const RebuiltStates& states,
                                    std::size_t most) {
  const std::uint64_t turn = book.solution().turn();
  std::vector<Check> waiting;
  for (Alarm& alarm : *book.mutable_alarms()) {
    if (Check::is_due(alarm, turn)) {
      waiting.emplace_back(alarm, solution, turn).go_on(states);
      conclude(alarm, book.solution());
      if (!Check::is_due(alarm, turn)) {
        waiting.pop_back();
      }
    }
  }
  // Those that stay in the deadband must not use up every solution's share.
  std::vector<const Check*> in_order(waiting.size());
  std::ranges::transform(waiting, in_order.begin(), [](const Check& each) { return &each; });
  std::ranges::stable_sort(in_order, {}, &Check::last_turn);
  std::set<OutageKey> keys;
  for (const bool only_one : {true, false}) {
    for (const Check* each : in_order) {
      each->add_next(keys, most, only_one);
    }
  }
  return {keys.begin(), keys.end()};
}

void end_cleared(AlarmBook& book) {
  if (book.has_unassessed()) {
    return;
  }
  const auto stays = [](const Alarm* each) {
    return !each->has_acknowledged() || !is_judged(*each) || !is_shown_clear(*each);
  };
  auto& alarms = *book.mutable_alarms();
  const auto kept = static_cast<int>(std::stable_partition(alarms.pointer_begin(), alarms.pointer_end(), stays) -
                                     alarms.pointer_begin());
  for (int place = kept; place < alarms.size(); ++place) {
    Alarm& alarm = *book.add_ended() = std::move(alarms[place]);
    alarm.clear_outages();
    alarm.clear_darkenings();
    alarm.set_ended_at_us(std::max(book.solution().measured_at_us(), acknowledgement_of(book, alarm).at_us()));
  }
  alarms.DeleteSubrange(kept, alarms.size() - kept);
}

}  // namespace tieline::api
