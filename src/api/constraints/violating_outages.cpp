#include "api/constraints/violating_outages.hpp"

#include <algorithm>
#include <iterator>

namespace tieline::api {
namespace {

using center::Alarm;
using solver::OutageKey;

/// Beyond so many, an alarm forgets the outages that it has been solved and sound after.
constexpr std::size_t most_former_outages = 256;
constexpr std::uint32_t split_bit = 1U << 31;

void add_darkening(std::vector<std::uint64_t>& darkenings, std::uint32_t half, Darkening darkening) {
  if (darkening.exceeds({})) {
    darkenings.push_back(std::uint64_t{half} << 32 | (darkening.splits ? split_bit : 0) | darkening.buses);
  }
}

Darkening known_darkening(const Alarm& alarm, std::uint32_t half) {
  Darkening known;
  for (const std::uint64_t stored :
       std::ranges::equal_range(alarm.darkenings(), half, {}, [](std::uint64_t each) { return each >> 32; })) {
    known = known.with({(stored & split_bit) != 0, static_cast<std::uint32_t>(stored) & ~split_bit});
  }
  return known;
}

template <typename Value>
void assign_in_order(google::protobuf::RepeatedField<Value>& field, std::vector<Value> values) {
  std::ranges::sort(values);
  field.Assign(values.begin(), std::ranges::unique(values).begin());
}

}  // namespace

void add_solved_outages(Alarm& alarm, const Constraint& row, const Constraints& solution) {
  std::vector<std::uint32_t> outages;
  std::vector<std::uint64_t> darkenings;
  for (const OutageKey key : row.outages) {
    outages.push_back(half_of(key));
    add_darkening(darkenings, half_of(key), solution.judge().darkening(key));
  }
  std::ranges::sort(outages);
  std::vector<std::uint32_t> former;
  std::ranges::set_difference(alarm.outages(), outages, std::back_inserter(former));
  // A violation in the base case hides those after most outages.
  const bool keeps_all = former.size() <= most_former_outages || row.outages.empty();
  for (const std::uint32_t half : former) {
    if (!solution.outages_with(half).empty() && (keeps_all || doubt_about(alarm, half, solution))) {
      outages.push_back(half);
      add_darkening(darkenings, half, known_darkening(alarm, half));
    }
  }
  assign_in_order(*alarm.mutable_outages(), std::move(outages));
  assign_in_order(*alarm.mutable_darkenings(), std::move(darkenings));
  if (!row.outages.empty()) {
    alarm.set_first_outage(half_of(row.worst->outage));
  }
}

void add_estimated_outages(Alarm& alarm, const Constraint& row, const Constraints& estimate,
                           const Constraints* solution) {
  if (row.outages.empty()) {
    return;
  }
  std::vector<std::uint32_t> outages(alarm.outages().begin(), alarm.outages().end());
  std::vector<std::uint64_t> darkenings(alarm.darkenings().begin(), alarm.darkenings().end());
  for (const OutageKey studied : row.outages) {
    const OutageKey key = estimate.owners_key(studied);
    outages.push_back(half_of(key));
    add_darkening(darkenings, half_of(key),
                  estimate.judge().darkening(studied).with(solution ? solution->judge().darkening(key) : Darkening()));
  }
  assign_in_order(*alarm.mutable_outages(), std::move(outages));
  assign_in_order(*alarm.mutable_darkenings(), std::move(darkenings));
  alarm.set_first_outage(half_of(estimate.owners_key(row.worst->outage)));
}

// Nor did it store all the buses that were dark in an estimate.
void add_splits(Alarm& alarm, const Constraints& solution) {
  std::vector<std::uint64_t> darkenings(alarm.darkenings().begin(), alarm.darkenings().end());
  for (const std::uint32_t half : alarm.outages()) {
    for (const OutageKey key : solution.outages_with(half)) {
      const Darkening found = solution.judge().darkening(key);
      add_darkening(darkenings, half, {found.splits, alarm.was_ever_solved() ? 0 : found.buses});
    }
  }
  assign_in_order(*alarm.mutable_darkenings(), std::move(darkenings));
  alarm.clear_lacks_splits();
}

std::optional<Doubt> doubt_about(const Alarm& alarm, std::uint32_t outage, const Constraints& solution) {
  const std::span<const OutageKey> keys = solution.outages_with(outage);
  const Darkening known = known_darkening(alarm, outage);
  for (const OutageKey key : keys) {
    for (const Stage stage : {Stage::instant, Stage::settled}) {
      if (const auto doubt = solution.judge().about_outage(key, stage, known)) {
        return doubt;
      }
    }
  }
  return keys.empty() ? std::optional(Doubt::outage_removed) : std::nullopt;
}

}  // namespace tieline::api
