#include "node/desk/recent_outcomes.hpp"

#include <algorithm>
#include <ranges>

namespace tieline::node {
namespace {

std::int64_t newest_measurement_us(const google::protobuf::RepeatedPtrField<peer::SealedArea>& areas) {
  std::int64_t newest_us = 0;
  for (const peer::SealedArea& area : areas) {
    newest_us = std::max(newest_us, area.measured_at_us());
  }
  return newest_us;
}

/// A refusal can overtake the solution of an earlier snapshot. Its ID alone does not show that, since a mistyped one is
/// ahead of all that follow.
bool stands(const ledger::Entry& entry, const std::optional<ledger::Entry>& latest) {
  const peer::Incomplete& refusal = entry.record.incomplete();
  if (!entry.record.has_incomplete() || refusal.reason() == peer::REASON_SUPERSEDED) {
    return false;
  }
  if (!latest) {
    return true;
  }
  const peer::Published& solution = latest->record.published();
  return refusal.snapshot() > solution.snapshot() &&
         (entry.slot > latest->slot ||
          newest_measurement_us(refusal.areas()) >= newest_measurement_us(solution.areas()));
}

}  // namespace

const std::deque<ledger::Entry>& RecentOutcomes::outcomes() {
  catch_up();
  return outcomes_;
}

std::optional<ledger::Entry> RecentOutcomes::standing_refusal() {
  catch_up();
  const std::optional<ledger::Entry> latest = ledger_.latest_published();
  const auto found = std::ranges::find_if(outcomes_, [&](const ledger::Entry& each) { return stands(each, latest); });
  if (found != outcomes_.end()) {
    return *found;
  }
  return refusal_ && stands(*refusal_, latest) ? refusal_ : std::nullopt;
}

void RecentOutcomes::catch_up() {
  const std::optional<ledger::Entry> latest = ledger_.latest_published();
  std::vector<ledger::Entry> fresh;
  bool has_refusal = false;
  ledger::Slot end = ledger_.position();
  while (end > read_to_ && (fresh.size() < most || (!has_refusal && (!latest || end >= latest->slot)))) {
    const ledger::Slot count = std::min(entries_per_read, end - read_to_);
    end -= count;
    std::vector<ledger::Entry> entries = ledger_.entries(end, count);
    for (ledger::Entry& entry : entries | std::views::reverse) {
      if (!has_refusal && stands(entry, latest)) {
        has_refusal = true;
        refusal_ = entry;
      }
      if (fresh.size() < most && (entry.record.has_published() || entry.record.has_incomplete())) {
        fresh.push_back(std::move(entry));
      }
    }
  }
  read_to_ = ledger_.position();
  outcomes_.insert(outcomes_.begin(), fresh.begin(), fresh.end());
  outcomes_.resize(std::min(outcomes_.size(), most));
}

}  // namespace tieline::node
