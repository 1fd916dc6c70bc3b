#include "node/service/held_solutions.hpp"

#include <algorithm>
#include <ranges>

namespace tieline::node {
namespace {

constexpr ledger::Slot slots_per_read = 128;
/// Over a day of snapshots. It bounds how long a search holds the protocol thread.
constexpr ledger::Slot recent_slots = 4096;

ledger::Slot before(ledger::Slot slot, ledger::Slot count) {
  return slot - std::min(slot, count);
}

}  // namespace

std::optional<bool> HeldSolutions::holds(const ledger::Entry& entry) const {
  const peer::Published& solution = entry.record.published();
  const auto own = std::ranges::find(solution.areas(), raw(context_.self.center), &peer::SealedArea::center);
  if (own == solution.areas().end()) {
    return std::nullopt;
  }
  return context_.store.holds(SnapshotId{solution.snapshot()}, Digest::from_bytes(own->seal()).value());
}

// The last few that were searched may have been arriving then.
std::optional<ledger::Entry> HeldSolutions::newest() {
  const ledger::Slot position = context_.ledger.position();
  const ledger::Slot first = before(std::exchange(searched_up_to_, position), slots_per_read);
  for (ledger::Slot last = position; last > first; last = before(last, slots_per_read)) {
    const ledger::Slot after = before(last, slots_per_read);
    const std::vector<ledger::Entry> entries = context_.ledger.entries(after, last - after);
    for (const ledger::Entry& entry : entries | std::views::reverse) {
      if (holds(entry).value_or(false)) {
        return newest_ = entry;
      }
    }
  }
  return newest_;
}

std::vector<SnapshotId> HeldSolutions::lacking(const std::set<Digest>& absent_models) const {
  std::vector<SnapshotId> snapshots;
  for (const ledger::Entry& entry :
       context_.ledger.entries(before(context_.ledger.position(), recent_slots), recent_slots)) {
    const SnapshotId snapshot{entry.record.published().snapshot()};
    const bool lacks_model = std::ranges::any_of(entry.record.published().areas(), [&](const peer::SealedArea& area) {
      return absent_models.contains(Digest::from_bytes(area.model()).value());
    });
    if ((lacks_model || !holds(entry).value_or(true)) && !context_.store.has_lost(snapshot) &&
        !context_.store.has_expired(snapshot)) {
      snapshots.push_back(snapshot);
    }
  }
  return snapshots;
}

}  // namespace tieline::node
