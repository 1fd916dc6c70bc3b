#include "round/federation.hpp"

#include "solver/results/packed_results.hpp"
#include "solver/results/results.hpp"

#include <algorithm>
#include <ranges>

#include "base/check.hpp"
#include "base/malformed.hpp"
#include "proto/packed.pb.h"
#include "proto/stored.pb.h"

namespace tieline::round::testing {
namespace {

SnapshotId id_of(int snapshot) {
  return SnapshotId{static_cast<std::uint64_t>(snapshot)};
}

}  // namespace

Federation::Federation(std::uint64_t seed, Shape shape)
    : inputs_(Inputs::of(shape.centers, shape.buses, shape.outages, shape.ties_per_center, shape.settles)),
      settings_{.physics = {.settles = shape.settles}, .deadline = shape.deadline},
      hubs_(shape.hubs),
      backups_(shape.backups),
      world_(seed) {
  for (const auto& [center, model] : inputs_.models()) {
    const std::size_t index = membership_.centers.size();
    membership_.centers.push_back({center, "area-" + std::to_string(raw(center)),
                                   index < shape.sizes.size() ? shape.sizes[index] : shape.replicas});
    if (shape.is_on_one_machine) {
      on_one_machine_.insert(center);
    }
  }
  founding_ = membership_;
  peers_.tap(std::bind_front(&Federation::sent, this));
  siblings_.tap([this](ReplicaId from, ReplicaId to, const wire::CenterEnvelope& envelope) {
    messages_sent_ += envelope.has_intra_center() ? 1 : 0;
    EXPECT_EQ(from.center, to.center) << "P5: a center's own traffic left it";
  });
  for (const ReplicaId id : membership_.replicas()) {
    install(id);
    machine(id).start();
  }
  check(await_ready(60s), "the federation starts");
  for (const auto& [center, model] : inputs_.models()) {
    add_model(center, model);
  }
  world_.run_for(1s);
}

void Federation::sent(ReplicaId from, ReplicaId to, const wire::PeerEnvelope& envelope) {
  messages_sent_ += envelope.has_round() ? 1 : 0;
  std::erase_if(triggers_, [&](const auto& trigger) {
    const bool fires = envelope.has_round() && trigger.first(from, to, envelope.round());
    if (fires) {
      world_.after({}, [action = trigger.second, from, to, message = envelope.round()] { action(from, to, message); });
    }
    return fires;
  });
}

void Federation::install(ReplicaId id) {
  machine(id).install([this, id] {
    const auto connections =
        hubs_ ? std::make_shared<Connections>(world_, connections_, id, founding_, *hubs_) : nullptr;
    std::vector<CenterId> hubs(hubs_.value_or(0));
    std::ranges::transform(std::span(founding_.centers).first(hubs.size()), hubs.begin(), &Center::id);
    auto replica = std::make_shared<node::Replica>(
        node::Replica::Setup{.self = id,
                             .membership = amended_.contains(id) ? membership_ : founding_,
                             .settings = settings_,
                             .center_key = center_key(id.center),
                             .host = hosts_[id],
                             .on_one_machine = on_one_machine_,
                             .hubs = std::move(hubs),
                             .protocols = programs_[id],
                             .place = {backups_, seat_files_[id]}},
        connections ? node::Replica::Ports{*connections, machine(id).disk(), *connections, siblings_.link(id)}
                    : node::Replica::Ports{machine(id), machine(id).disk(), peers_.link(id), siblings_.link(id)});
    const auto receive = [this, id, raw = replica.get()](ReplicaId from, const auto& envelope) {
      if (connects(from, id)) {
        raw->receive(from, envelope);
      }
    };
    if (connections) {
      connections_[id] = connections;
      connections->start(receive, std::bind_front(&Federation::sent, this, id));
    }
    peers_.listen(id, receive);
    siblings_.listen(id, receive);
    replica->subscribe(
        {.ready =
             [this, id, &ledger = replica->ledger()] {
               seat_files_[id] = ledger.seat_claim().seated_at;
               amnesiacs_.erase(id);
               expect_caught_up(id);
             },
         .decided = [this, latest = SnapshotId{}](const ledger::Entry& entry) mutable { decided(entry, latest); },
         .refused =
             [this, id](SnapshotId snapshot) {
               refused_.emplace(snapshot, id.center);
               EXPECT_FALSE(outcomes_.contains(snapshot) && outcomes_.at(snapshot).has_published())
                   << "P4: a center refused a published snapshot";
             },
         .counted =
             [this](std::string_view what) {
               world_.count(what);
               EXPECT_TRUE(allows_malformed_ || what != malformed_event) << "a sound message was refused";
             },
         .superseded =
             [this, id] {
               this->replica(id)->ledger().protocol() > programs_[id].spoken ? hand_back(id) : take_new_charter(id);
             }});
    replicas_[id] = replica;
    return std::make_shared<std::pair<std::shared_ptr<void>, std::shared_ptr<void>>>(connections, replica);
  });
}

void Federation::grow(CenterId center) {
  peer::Amendment amendment;
  amendment.set_revision(++membership_.revision);
  amendment.set_charter("two more replicas");
  membership_.charter = Digest::of(amendment.charter());
  for (const Center& each : membership_.centers) {
    amendment.add_approvers(raw(each.id));
  }
  for (std::uint32_t& size = std::ranges::find(membership_.centers, center, &Center::id)->replicas; size < 5; ++size) {
    const ReplicaId newcomer{center, size};
    amended_.insert(newcomer);
    amnesiacs_.insert(newcomer);
    install(newcomer);
  }
  std::ranges::for_each(amended_, [this](ReplicaId newcomer) { machine(newcomer).start(); });
  for (const Center& each : membership_.centers) {
    approve(each.id, amendment);
  }
}

// As an operator would, at one replica after another.
void Federation::approve(CenterId center, const peer::Amendment& amendment) {
  if (const ReplicaId at = world_.random().pick(founding_.replicas_of(center)); serves(at)) {
    peer::Record record;
    record.mutable_approval()->set_center(raw(center));
    *record.mutable_approval()->mutable_amendment() = amendment;
    replica(at)->ledger().propose(std::move(record));
  }
  if (approvals_.size() < founding_.centers.size()) {
    world_.after(200ms, [this, center, amendment] { approve(center, amendment); });
  }
}

void Federation::take_new_charter(ReplicaId id) {
  world_.count("charter replaced");
  world_.after(world_.random().between(0ms, 100ms), [this, id, life = machine(id).life()] {
    if (machine(id).life() == life) {
      amended_.insert(id);
      const bool inherits = replica(id)->ledger().bequeaths_seat();
      ledger::Lineage lineage = replica(id)->ledger().lineage();
      machine(id).restart();
      replica(id)->ledger().descend_from(std::move(lineage));
      if (inherits) {
        replica(id)->ledger().inherit_seat({});
      }
    }
  });
}

void Federation::decided(const ledger::Entry& entry, SnapshotId& latest) {
  const peer::Record& record = entry.record;
  if (record.has_approval()) {
    approvals_.insert(entry.slot);
  }
  if (!record.has_published() && !record.has_incomplete()) {
    return;
  }
  const SnapshotId snapshot{record.has_published() ? record.published().snapshot() : record.incomplete().snapshot()};
  const auto [first, fresh] = outcomes_.emplace(snapshot, record);
  EXPECT_EQ(first->second.SerializeAsString(), record.SerializeAsString()) << "P2: two outcomes of one snapshot";
  if (fresh && at_outcome_) {
    world_.after({}, std::exchange(at_outcome_, nullptr));
  }
  if (fresh) {
    world_.count(record.has_published() ? "published" : peer::Reason_Name(record.incomplete().reason()));
  }
  if (!record.has_published()) {
    return;
  }
  const bool amended = approvals_.size() == founding_.centers.size() && entry.slot > *approvals_.rbegin();
  expect_saved(record.published(), amended ? membership_ : founding_);
  EXPECT_GT(snapshot, latest) << "P3: solutions out of order";
  latest = snapshot;
  for (const Center& center : membership_.centers) {
    EXPECT_FALSE(refused_.contains({snapshot, center.id})) << "P4: a refused snapshot was published";
  }
}

// A disk that was lost since the snapshot began may have held the seal.
void Federation::expect_saved(const peer::Published& published, const Membership& membership) {
  if (allows_losses_) {
    return;
  }
  const auto began = first_submitted_at_.find(SnapshotId{published.snapshot()});
  for (const peer::SealedArea& area : published.areas()) {
    ASSERT_NE(membership.find(CenterId{area.center()}), nullptr) << "P1: an area of no member";
    const Center& center = membership.at(CenterId{area.center()});
    const auto holders = std::ranges::count_if(membership.replicas_of(center.id), [&](ReplicaId id) {
      return machine(id).disk().holds(*Digest::from_bytes(area.seal())) ||
             (disk_lost_at_.contains(id) &&
              (began == first_submitted_at_.end() || disk_lost_at_.at(id) >= began->second));
    });
    EXPECT_GE(holders, center.majority()) << "P2: published before it was saved";
  }
}

/// A replica that is ready has made up for what it lost, so its center can again spare any minority.
void Federation::expect_caught_up(ReplicaId ready) {
  if (allows_losses_) {
    return;
  }
  const Membership& membership = replica(ready)->setup().membership;
  // A standby serves before it has copied the old solutions, and counts as a lost disk until it has.
  const auto owes_history = [this](ReplicaId id) {
    return replica(id) != nullptr && replica(id)->ledger().ousted_slot(id) > 0 && !replica(id)->store().healthy();
  };
  const auto expect_kept = [&](const Digest& blob) {
    const auto holders = std::ranges::count_if(membership.replicas_of(ready.center), [&](ReplicaId id) {
      return has_amnesia(id) || owes_history(id) || machine(id).disk().holds(blob);
    });
    EXPECT_GE(holders, membership.at(ready.center).majority()) << "P6: a replica is ready without what was saved";
  };
  for (const auto& [subject, drafts] : submitted_) {
    for (const auto& [digest, submission] : drafts) {
      if (subject.second == ready.center && submission.confirmed) {
        expect_kept(digest);
      }
    }
  }
  for (const auto& [snapshot, outcome] : outcomes_) {
    for (const peer::SealedArea& area : outcome.published().areas()) {
      if (CenterId{area.center()} == ready.center) {
        expect_kept(*Digest::from_bytes(area.seal()));
      }
    }
  }
}

bool Federation::serves(ReplicaId id) {
  return replica(id) != nullptr && replica(id)->ready() && replica(id)->ledger().enrolled() && !machine(id).paused();
}

node::Replica* Federation::replica(ReplicaId id) {
  return replicas_.at(id).lock().get();
}

bool Federation::await_ready(Duration limit) {
  const std::vector<ReplicaId> all = membership_.replicas();
  const auto ready = [this](ReplicaId id) {
    const node::Replica* running = replica(id);
    return running == nullptr || (running->ready() && running->setup().membership.revision == membership_.revision);
  };
  return world_.run_until([&] { return std::ranges::all_of(all, ready); }, limit);
}

void Federation::add_model(CenterId center, const grid::Model& model) {
  models_.erase(center);
  offer_model({center, 0}, model);
  check(world_.run_until([&] { return models_.contains(center); }, 60s), "the model is saved");
}

void Federation::offer_model(ReplicaId at, const grid::Model& model) {
  const Blob blob = model_blob(center_key(at.center), model);
  const Model offered{blob.digest, std::make_shared<const grid::Model>(model)};
  replica(at)->store().add_model(blob, [this, at, offered](store::Saved saved) {
    if (saved == store::Saved::yes) {
      world_.count("model saved");
      models_[at.center] = offered;
    }
  });
}

void Federation::submit(int snapshot, CenterId center, Duration measured_ago) {
  send({center, snapshot % membership_.at(center).replicas}, snapshot, measured_ago,
       inputs_.readings(center, snapshot));
}

void Federation::submit_rival(int snapshot, CenterId center, grid::Snapshot readings) {
  send({center, (snapshot + 1) % membership_.at(center).replicas}, snapshot, {}, std::move(readings));
}

void Federation::send(ReplicaId first, int snapshot, Duration measured_ago, grid::Snapshot readings) {
  const Model& model = models_.at(first.center);
  const Blob submission = submission_blob(center_key(first.center), id_of(snapshot), model.digest,
                                          WallTime(snapshot * 30s) - measured_ago, false, readings);
  submitted_[{id_of(snapshot), first.center}].emplace(submission.digest,
                                                      Submission{model.digest, {model.model, std::move(readings)}});
  first_submitted_at_.emplace(id_of(snapshot), world_.elapsed());
  offer(first, id_of(snapshot), submission);
}

void Federation::offer(ReplicaId at, SnapshotId snapshot, const Blob& submission) {
  const auto answered = std::make_shared<bool>(false);
  const bool listening = serves(at);
  if (listening) {
    Drafts& drafts = submitted_.at({snapshot, at.center});
    replica(at)->store().submit(
        snapshot, submission, [this, answered, &drafts, &own = drafts.at(submission.digest)](store::Saved saved) {
          *answered = saved == store::Saved::yes || saved == store::Saved::conflict;
          own.confirmed |= saved == store::Saved::yes;
          if (saved == store::Saved::conflict) {
            world_.count("submission in conflict");
            EXPECT_TRUE(drafts.size() > 1 && !own.confirmed) << "P1: a false conflict";
          }
          EXPECT_LE(std::ranges::count(drafts | std::views::values, true, &Submission::confirmed), 1)
              << "P1: two contents were confirmed for one ID";
        });
  }
  world_.after(listening ? 500ms : 20ms, [=, this] {
    if (!*answered && !outcomes_.contains(snapshot)) {
      offer({at.center, (at.index + 1) % membership_.at(at.center).replicas}, snapshot, submission);
    }
  });
}

void Federation::submit_everywhere(int snapshot) {
  for (const Center& center : membership_.centers) {
    submit(snapshot, center.id);
  }
}

void Federation::each_replica_of(CenterId center, void (simulation::Machine::*action)()) {
  for (const ReplicaId id : membership_.replicas_of(center)) {
    (machine(id).*action)();
  }
}

void Federation::lose_disk(ReplicaId id, simulation::SimulatedDisk::Image image) {
  machine(id).crash();
  machine(id).disk().restore(std::move(image));
  disk_lost_at_[id] = world_.elapsed();
  amnesiacs_.insert(id);
  world_.count("disk lost");
}

void Federation::replace_machine(ReplicaId id) {
  lose_disk(id);
  ++hosts_[id];
  seat_files_.erase(id);
}

void Federation::cut_off(CenterId center) {
  std::vector<ReplicaId> others = membership_.replicas();
  std::erase_if(others, [&](ReplicaId id) { return id.center == center; });
  world_.partition(membership_.replicas_of(center), others);
}

void Federation::part(CenterId center) {
  for (std::vector<ReplicaId> rest = membership_.replicas_of(center); !rest.empty(); rest.pop_back()) {
    world_.partition(std::span(rest).last(1), std::span(rest).first(rest.size() - 1));
  }
}

void Federation::on_first(Match match, std::function<void(ReplicaId, ReplicaId, const peer::RoundMessage&)> action) {
  triggers_.emplace_back(std::move(match), std::move(action));
}

peer::Record Federation::outcome(int snapshot, Duration limit) {
  return world_.run_until([&] { return outcomes_.contains(id_of(snapshot)); }, limit) ? outcomes_.at(id_of(snapshot))
                                                                                      : peer::Record();
}

bool Federation::refused_alone(int snapshot, CenterId center) const {
  return refused_.contains({id_of(snapshot), center});
}

Duration Federation::publish(int snapshot) {
  const Duration began = world_.elapsed();
  submit_everywhere(snapshot);
  outcome(snapshot);
  const Duration took = world_.elapsed() - began;
  audit(snapshot);
  return took;
}

std::string Federation::fetch_bytes(ReplicaId at, const std::string& digest) {
  const auto fetched = std::make_shared<std::optional<store::ReplicatedStore::Fetched>>();
  replica(at)->store().fetch(*Digest::from_bytes(digest), [fetched](auto result) { *fetched = std::move(result); });
  world_.run_until([&] { return fetched->has_value(); }, 60s);
  const bool is_there = *fetched && (*fetched)->blob;
  EXPECT_TRUE(is_there) << "P2: a blob cannot be read at " << raw(at.center) << "/" << at.index;
  return is_there ? *(*fetched)->blob->content : "";
}

template <typename Message>
Message Federation::fetch(ReplicaId at, const std::string& digest) {
  Message message;
  EXPECT_TRUE(message.ParseFromString(fetch_bytes(at, digest))) << "P2: a malformed " << message.GetTypeName();
  return message;
}

void Federation::audit(int snapshot) {
  const peer::Record record = outcome(snapshot);
  ASSERT_TRUE(record.has_published()) << "snapshot " << snapshot << ": " << record.ShortDebugString();
  ASSERT_EQ(record.published().areas_size(), membership_.centers.size());
  std::map<CenterId, Inputs::Sent> sent;
  for (const peer::SealedArea& area : record.published().areas()) {
    const Drafts& drafts = submitted_.at({id_of(snapshot), CenterId{area.center()}});
    const auto named = drafts.find(*Digest::from_bytes(area.submission()));
    ASSERT_NE(named, drafts.end()) << "P1: another submission";
    EXPECT_TRUE(named->second.confirmed || std::ranges::none_of(drafts | std::views::values, &Submission::confirmed))
        << "P1: not the confirmed submission";
    EXPECT_EQ(area.model(), named->second.model.bytes()) << "P1: another model";
    sent[CenterId{area.center()}] = named->second.sent;
  }
  const peer::BaseResult reference = Inputs::reference(sent);
  for (const peer::SealedArea& area : record.published().areas()) {
    for (const ReplicaId id : membership_.replicas_of(CenterId{area.center()})) {
      if (serves(id)) {
        audit_area(id, record.published(), area, reference);
      }
    }
  }
}

peer::Assessment Federation::assessment_at(ReplicaId id, const peer::Published& published) {
  const std::string packed = fetch_bytes(id, published.assessment());
  peer::Assessment assessment;
  solver::unpack(packed, fetch_bytes(id, solver::roster_of(packed).value()), assessment);
  return assessment;
}

void Federation::audit_area(ReplicaId id, const peer::Published& published, const peer::SealedArea& area,
                            const peer::BaseResult& reference) {
  const auto seal = fetch<center::Seal>(id, area.seal());
  ASSERT_EQ(seal.pin(), published.pin()) << "P1: sealed under another pin";
  ASSERT_EQ(seal.assessment(), published.assessment()) << "P2: centers hold different solutions";

  const peer::Assessment assessment = assessment_at(id, published);
  ASSERT_EQ(assessment.ties_size(), reference.ties_size());
  for (int tie = 0; tie < reference.ties_size(); ++tie) {
    EXPECT_NEAR(assessment.ties(tie).p_from_mw(), reference.ties(tie).p_from_mw(), 0.02) << "P1: a torn snapshot";
    EXPECT_LT(assessment.ties(tie).mismatch_pu(), 1e-3);
  }

  std::size_t listed = inputs_.outages();
  for (const peer::SealedArea& each : published.areas()) {
    const CenterId center{each.center()};
    const Drafts& drafts = submitted_.at({SnapshotId{published.snapshot()}, center});
    listed += drafts.at(*Digest::from_bytes(each.submission())).sent.model->outages.size();
    listed -= inputs_.models().at(center).outages.size();
  }
  EXPECT_EQ(assessment.outages_size(), listed);
  std::multiset<std::uint64_t> solved;
  std::vector<peer::OutageResult> stages(assessment.outages().begin(), assessment.outages().end());
  for (const peer::OutageResult& outage : assessment.outages()) {
    stages.insert(stages.end(), outage.has_settled() ? 1 : 0, outage.settled());
  }
  for (const peer::OutageResult& outage : stages) {
    if (outage.no_solution() == peer::REASON_NONE) {
      EXPECT_LT(outage.max_tie_mismatch_pu(), 1e-3);
      solved.insert(outage.key());
    } else if (outage.no_solution() == peer::REASON_COLLAPSE) {
      solved.insert(outage.key());  // As far as the last state that held.
    }
  }
  std::multiset<std::uint64_t> saved;
  const solver::StateIndex states(std::make_shared<const std::string>(fetch_bytes(id, seal.outage_states())),
                                  assessment.outages());
  for (const peer::OutageResult& outage : stages) {
    const std::vector<center::OutageState> found = states.find(solver::OutageKey{outage.key()}).value();
    for (const center::OutageState& state : found) {
      saved.insert(state.key());
    }
  }
  EXPECT_EQ(saved, solved) << "P2: an outage's state was not saved";
  std::size_t stored = fetch<center::OutageStates>(id, seal.outage_states()).states_size();
  const auto packed = fetch<center::PackedStates>(id, seal.outage_states());
  for (const center::PackedStateGroup& group : packed.groups()) {
    stored += group.rank_steps().count();
  }
  EXPECT_EQ(stored, saved.size()) << "P2: a state was saved under a key that the solution lacks";
  center::AreaResults results;
  solver::unpack(fetch_bytes(id, seal.results()), assessment, results);
  EXPECT_TRUE(results.islands_size() > 0 && results.islands(0).has_state());
}

}  // namespace tieline::round::testing
