#include "node/service/recent_outcomes.hpp"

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

/// By how much the ID rose from one solution to the last. It may count cycles, or seconds.
std::uint64_t stride_of(const std::deque<ledger::Entry>& outcomes) {
  std::vector<std::uint64_t> published;
  for (const ledger::Entry& entry : outcomes) {
    if (entry.record.has_published()) {
      published.push_back(entry.record.published().snapshot());
    }
  }
  return published.size() < 2 ? 1 : published[0] - published[1];
}

bool is_just_after(std::uint64_t snapshot, std::uint64_t other, std::uint64_t stride) {
  constexpr std::uint64_t most_strides = 3;
  return snapshot > other && (snapshot - other - 1) / most_strides < stride;
}

/// A refusal can overtake the solution of an earlier snapshot. A higher ID alone does not show that, since a mistyped
/// one is ahead of all that follow. One at the deadline names no measurements.
bool stands(const ledger::Entry& entry, const std::optional<ledger::Entry>& latest, std::uint64_t stride) {
  const peer::Incomplete& refusal = entry.record.incomplete();
  if (!entry.record.has_incomplete() || refusal.reason() == peer::REASON_SUPERSEDED) {
    return false;
  }
  if (!latest) {
    return true;
  }
  const peer::Published& solution = latest->record.published();
  const bool is_newer = refusal.areas().empty()
                            ? is_just_after(refusal.snapshot(), solution.snapshot(), stride)
                            : newest_measurement_us(refusal.areas()) >= newest_measurement_us(solution.areas());
  return refusal.snapshot() > solution.snapshot() && (entry.slot > latest->slot || is_newer);
}

}  // namespace

const std::deque<ledger::Entry>& RecentOutcomes::outcomes() {
  catch_up();
  return outcomes_;
}

std::optional<ledger::Entry> RecentOutcomes::standing_refusal() {
  catch_up();
  const std::optional<ledger::Entry> latest = ledger_.latest_published();
  const std::uint64_t stride = stride_of(outcomes_);
  const auto id_of = [](const ledger::Entry& entry) { return entry.record.incomplete().snapshot(); };
  const ledger::Entry* newest = nullptr;
  for (const ledger::Entry& entry : outcomes_) {
    if (stands(entry, latest, stride) && (newest == nullptr || is_just_after(id_of(entry), id_of(*newest), stride))) {
      newest = &entry;
    }
  }
  if (newest != nullptr) {
    return *newest;
  }
  return refusal_ && stands(*refusal_, latest, stride) ? refusal_ : std::nullopt;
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
      if (!has_refusal && stands(entry, latest, 1)) {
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
