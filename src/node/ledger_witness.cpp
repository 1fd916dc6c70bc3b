#include "node/ledger_witness.hpp"

#include <algorithm>
#include <utility>

namespace tieline::node {
namespace {

/// Bounds how long one step holds the protocol thread.
constexpr std::size_t entries_per_step = 128;

store::Witness::Declaration declaration_of(const peer::Absence& absence) {
  return {{absence.excused().begin(), absence.excused().end()}, absence.recovers()};
}

Digest digest_in(const std::string& bytes) {
  return Digest::from_bytes(bytes).value();
}

}  // namespace

std::uint64_t LedgerWitness::published_slot() const {
  const std::optional<ledger::Entry> latest = ledger_.latest_published();
  return latest ? latest->slot : 0;
}

store::Witness::Declaration LedgerWitness::declared(std::uint32_t replica) const {
  return declaration_of(ledger_.declared({center_, replica}));
}

std::optional<store::Witness::Declaration> LedgerWitness::declaring() const {
  const peer::Absence* absence = ledger_.declaring();
  return absence == nullptr ? std::nullopt : std::optional(declaration_of(*absence));
}

bool LedgerWitness::published_without(SnapshotId snapshot, const Digest& submission) const {
  const std::optional<ledger::Entry> outcome = ledger_.outcome(snapshot);
  return outcome && outcome->record.has_published() &&
         std::ranges::none_of(outcome->record.published().areas(), [&](const peer::SealedArea& area) {
           return CenterId{area.center()} == center_ && area.submission() == submission.bytes();
         });
}

bool LedgerWitness::has_decided(SnapshotId snapshot) const {
  return ledger_.outcome(snapshot).has_value();
}

store::Witness::Holdings LedgerWitness::holdings(std::uint64_t after) const {
  Holdings holdings{.last_slot = after};
  for (const ledger::Entry& entry : ledger_.entries(after, entries_per_step)) {
    holdings.last_slot = entry.slot;
    if (entry.record.has_model_registered() && CenterId{entry.record.model_registered().center()} == center_) {
      holdings.models.push_back(digest_in(entry.record.model_registered().model()));
    }
    for (const peer::SealedArea& area : entry.record.published().areas()) {
      if (CenterId{area.center()} == center_) {
        holdings.solutions.push_back(
            {SnapshotId{entry.record.published().snapshot()}, digest_in(area.submission()), digest_in(area.seal())});
      }
    }
  }
  return holdings;
}

void LedgerWitness::declare(const Declaration& declaration) {
  peer::Absence absence;
  absence.mutable_excused()->Add(declaration.excused.begin(), declaration.excused.end());
  absence.set_recovers(declaration.recovers);
  ledger_.declare(std::move(absence));
}

}  // namespace tieline::node
