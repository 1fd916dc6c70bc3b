#include "node/replica.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/malformed.hpp"
#include "node/screening.hpp"
#include "solver/results/packed_results.hpp"

namespace tieline::node {
namespace {

/// A successor may read a backup replica's log while it waits for the old leases, since that takes long. But it would
/// serve once it had reached the end. So the last page stops one change short. False if nothing is left of it.
bool stop_short_of_the_end(center::StoreReply& reply) {
  if (!reply.has_cursor() || reply.cursor().change() < reply.cursor().head_change()) {
    return true;
  }
  if (reply.records_size() < 2) {
    return false;
  }
  reply.mutable_records()->RemoveLast();
  reply.mutable_cursor()->set_change(reply.records().rbegin()->change());
  return true;
}

}  // namespace

Replica::Replica(Setup setup, Ports ports)
    : setup_(std::move(setup)),
      ports_(ports),
      ledger_link_(ports.peers),
      round_link_(ports.peers),
      store_link_(ports.siblings,
                  [this](std::span<const ReplicaId> to, wire::CenterEnvelope envelope) {
                    const bool is_early = envelope.store().has_reply() && witness_.is_vacant(to.front().index) &&
                                          !ledger_->counts(to.front(), ledger_->position());
                    if (!is_early || stop_short_of_the_end(*envelope.mutable_store()->mutable_reply())) {
                      ports_.siblings.send(to, std::move(envelope));
                    }
                  }),
      intra_center_link_(ports.siblings, std::bind_front(&Replica::send_to_siblings, this)),
      ledger_(ledger::Ledger::create(setup_.self, setup_.membership, setup_.grace, ports.runtime, ports.disk,
                                     ledger_link_, ledger_events(), setup_.provenance, setup_.protocols)),
      witness_(setup_.self.center, *ledger_),
      history_check_(
          setup_.center_key, ports.runtime, *ledger_, store_link_,
          {.deliver =
               [this](ReplicaId from, const auto& message) {
                 const bool may_read_early = message.request().pull().starting() && witness_.is_vacant(from.index) &&
                                             ledger_->holds_lease() &&
                                             message.ledger_position() >= ledger_->ousted_slot(from);
                 if (hears_siblings() && (ledger_->counts(from, message.ledger_position()) || may_read_early)) {
                   store_->receive(from, message);
                 }
               },
           .counted = [this](std::string_view what) { tell(&Observer::counted, what); }}),
      store_(store::ReplicatedStore::create(setup_.self, setup_.membership.at(setup_.self.center), setup_.retention,
                                            witness_, ports.runtime, ports.disk, history_check_, store_events(),
                                            setup_.host, setup_.former_host)),
      model_cache_(round::ModelCache::create(
          setup_.self.center, setup_.center_key, setup_.settings.physics, ports.runtime, *store_,
          [this](const auto& solver) { tell(&Observer::model_prepared, solver->model()); })),
      rounds_(round::Rounds::create({.self = setup_.self,
                                     .membership = setup_.membership,
                                     .settings = setup_.settings,
                                     .center_key = setup_.center_key,
                                     .runtime = ports.runtime,
                                     .peers = round_link_,
                                     .intra_center = intra_center_link_,
                                     .ledger = *ledger_,
                                     .store = *store_,
                                     .model_cache = *model_cache_,
                                     .on_one_machine = setup_.on_one_machine,
                                     .hubs = setup_.hubs},
                                    round_events())),
      studies_(study::Studies::create({.settings = setup_.settings,
                                       .limits = setup_.study_limits,
                                       .rounds = *rounds_,
                                       .ledger = *ledger_,
                                       .store = *store_,
                                       .model_cache = *model_cache_,
                                       .disk = ports.disk})) {
  ledger_->place_at(setup_.place);
}

template <typename Envelope>
bool Replica::refuses(ReplicaId from, const Envelope& envelope) const {
  bool fits_members = false;
  const std::optional<std::string> flaw = flaw_in([&] { fits_members = screen(envelope, setup_.membership); });
  if (flaw) {
    report_malformed(fmt::format("a message from {}/{}", setup_.membership.name_of(from.center), from.index), *flaw);
    tell(&Observer::counted, malformed_event);
  } else if (!fits_members) {
    tell(&Observer::counted, "dropped_for_members");
  }
  return !fits_members;
}

void Replica::receive(ReplicaId from, wire::PeerEnvelope envelope) {
  if (ended_ || refuses(from, envelope)) {
    return;
  }
  if (envelope.has_ledger()) {
    ledger_->receive(from, envelope.ledger());
  } else if (envelope.has_round() && !ledger_->forked() && !is_stray(from)) {
    rounds_->receive(from, std::move(*envelope.mutable_round()));
  }
}

void Replica::receive(ReplicaId from, wire::CenterEnvelope envelope) {
  check(from.center == setup_.self.center, "a center's own traffic comes from a sibling");
  if (!hears_siblings() || refuses(from, envelope)) {
    return;
  }
  if (envelope.has_store()) {
    history_check_.receive(from, std::move(*envelope.mutable_store()));
  } else if (envelope.has_intra_center() && !is_stray(from) && counts(from, envelope)) {
    rounds_->receive(from, std::move(*envelope.mutable_intra_center()));
  }
}

void Replica::send_to_siblings(std::span<const ReplicaId> to, wire::CenterEnvelope envelope) {
  if (!ledger_->is_ousted()) {  // At its position it would pass for its successor.
    envelope.set_ledger_position(ledger_->position());
    envelope.set_ousted_slot(ledger_->ousted_slot(setup_.self));
    ports_.siblings.send(to, std::move(envelope));
  }
}

// A backup replica that has yet to learn of a takeover would not wait for the old leases to run out.
bool Replica::counts(ReplicaId sibling, const wire::CenterEnvelope& envelope) const {
  return envelope.ousted_slot() <= ledger_->position() && ledger_->counts(sibling, envelope.ledger_position());
}

/// Once it is superseded the center may have grown, and its old majorities must confirm nothing more. Once it has
/// forked its records are of the other history, and the others take it for silent. Once it is displaced, it
/// would be a second voter under one name. Without the active protocol version it would misread them.
bool Replica::hears_siblings() const {
  return !superseded_ && !ledger_->forked() && !ended_;
}

bool Replica::is_stray(ReplicaId replica) const {
  return std::ranges::count(ledger_->other_histories(), replica) > 0;
}

ledger::Ledger::Events Replica::ledger_events() {
  return {.enrolled =
              [this] {
                store_->witnessed();
                start_when_caught_up();
              },
          .decided =
              [this](const ledger::Entry& entry) {
                if (ended_) {
                  return;
                }
                history_check_.ledger_advanced();
                if (entry.record.has_absences() || entry.record.has_takeover()) {
                  store_->witnessed();
                }
                rounds_->decided(entry);
                studies_->decided(entry);
                tell(&Observer::decided, entry);
              },
          .counted = [this](std::string_view what) { tell(&Observer::counted, what); },
          .superseded =
              [this] {
                superseded_ = true;
                tell(&Observer::superseded);
              },
          .histories_compared =
              [this] {
                start_when_caught_up();
                tell(&Observer::histories_compared);
              },
          .displaced =
              [this] {
                ended_ = true;
                tell(&Observer::displaced);
              },
          .unsupported =
              [this](const std::string& message) {
                ended_ = true;
                tell(&Observer::unsupported, message);
              }};
}

store::ReplicatedStore::Events Replica::store_events() {
  return {
      .ready = [this] { start_when_caught_up(); },
      .accepted =
          [this](SnapshotId snapshot, const Digest& submission) {
            rounds_->confirmed(snapshot, submission);
            studies_->submitted(snapshot);
          },
      .confirmed = [this](SnapshotId snapshot, const Digest& submission) { rounds_->confirmed(snapshot, submission); },
      .unconfirmed = [this](SnapshotId snapshot) { rounds_->unconfirmed(snapshot); },
      .model = [this](const Digest& model) { rounds_->model(model); },
      .counted = [this](std::string_view what) { tell(&Observer::counted, what); },
      .rebuild = [this](SnapshotId snapshot, store::Rebuilt done) { rounds_->rebuild(snapshot, std::move(done)); },
      .seems_silent = [this](std::uint32_t sibling) { return rounds_->seems_silent({setup_.self.center, sibling}); },
      .overdue =
          [this](SnapshotId snapshot) {
            const auto pending = rounds_->pending(snapshot);
            return pending ? pending->overdue : store_->age_of(snapshot) >= setup_.settings.deadline;
          },
      .roster_of =
          [](const Blob& assessment) {
            return Digest::from_bytes(solver::roster_of(*assessment.content).value_or(""));
          }};
}

round::Rounds::Events Replica::round_events() {
  return {.refused = [this](SnapshotId snapshot) { tell(&Observer::refused, snapshot); },
          .finished = [this](const round::Timeline& timeline) { tell(&Observer::finished, timeline); },
          .counted = [this](std::string_view what) { tell(&Observer::counted, what); }};
}

void Replica::start_when_caught_up() {
  if (ready_ || !ledger_->enrolled() || !store_->ready()) {
    return;
  }
  ready_ = true;
  rounds_->start();
  tell(&Observer::ready);
}

}  // namespace tieline::node
