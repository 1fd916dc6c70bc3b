#include "round/federation.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "proto/stored.pb.h"

namespace tieline::round::testing {
namespace {

SnapshotId id_of(int snapshot) {
  return SnapshotId{static_cast<std::uint64_t>(snapshot)};
}

}  // namespace

Federation::Federation(std::uint64_t seed, Shape shape)
    : inputs_(Inputs::of(shape.centers, shape.buses, shape.outages)),
      settings_{.deadline = shape.deadline},
      world_(seed) {
  for (const auto& [center, model] : inputs_.models()) {
    membership_.centers.push_back({center, "area-" + std::to_string(raw(center)), shape.replicas});
  }
  peers_.tap([this](ReplicaId from, ReplicaId to, const wire::PeerEnvelope& envelope) {
    messages_sent_ += envelope.has_round() ? 1 : 0;
    std::erase_if(triggers_, [&](const auto& trigger) {
      const bool fires = envelope.has_round() && trigger.first(from, to, envelope.round());
      if (fires) {
        world_.after({},
                     [action = trigger.second, from, to, message = envelope.round()] { action(from, to, message); });
      }
      return fires;
    });
  });
  siblings_.tap([this](ReplicaId from, ReplicaId to, const wire::CenterEnvelope& envelope) {
    messages_sent_ += envelope.has_crew() ? 1 : 0;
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

void Federation::install(ReplicaId id) {
  machine(id).install([this, id] {
    auto replica = std::make_shared<node::Replica>(
        node::Replica::Setup{
            .self = id, .membership = membership_, .settings = settings_, .center_key = center_key(id.center)},
        node::Replica::Ports{machine(id), machine(id).disk(), peers_.link(id), siblings_.link(id)});
    const auto receive = [raw = replica.get()](ReplicaId from, const auto& envelope) { raw->receive(from, envelope); };
    peers_.listen(id, receive);
    siblings_.listen(id, receive);
    replica->subscribe(
        {.decided = [this, latest = SnapshotId{}](const ledger::Entry& entry) mutable { decided(entry, latest); },
         .refused =
             [this, id](SnapshotId snapshot) {
               refused_.emplace(snapshot, id.center);
               EXPECT_FALSE(outcomes_.contains(snapshot) && outcomes_.at(snapshot).has_published())
                   << "P4: a center refused a published snapshot";
             },
         .counted = [this](std::string_view what) { world_.count(what); }});
    replicas_[id] = replica;
    return replica;
  });
}

void Federation::decided(const ledger::Entry& entry, SnapshotId& latest) {
  const peer::Record& record = entry.record;
  if (!record.has_published() && !record.has_incomplete()) {
    return;
  }
  const SnapshotId snapshot{record.has_published() ? record.published().snapshot() : record.incomplete().snapshot()};
  const auto [first, fresh] = outcomes_.emplace(snapshot, record);
  EXPECT_EQ(first->second.SerializeAsString(), record.SerializeAsString()) << "P2: two outcomes of one snapshot";
  if (fresh) {
    world_.count(record.has_published() ? "published" : peer::Reason_Name(record.incomplete().reason()));
  }
  if (!record.has_published()) {
    return;
  }
  for (const peer::SealedArea& area : record.published().areas()) {
    const Center& center = membership_.at(CenterId{area.center()});
    const auto holders = std::ranges::count_if(membership_.replicas_of(center.id), [&](ReplicaId id) {
      return machine(id).disk().holds(*Digest::from_bytes(area.seal())) || emptied_.contains(id);
    });
    EXPECT_GE(holders, center.majority()) << "P2: published before it was saved";
  }
  EXPECT_GT(snapshot, latest) << "P3: solutions out of order";
  latest = snapshot;
  for (const Center& center : membership_.centers) {
    EXPECT_FALSE(refused_.contains({snapshot, center.id})) << "P4: a refused snapshot was published";
  }
}

node::Replica* Federation::replica(ReplicaId id) {
  return replicas_.at(id).lock().get();
}

bool Federation::await_ready(Duration limit) {
  const std::vector<ReplicaId> all = membership_.replicas();
  return world_.run_until(
      [&] { return std::ranges::all_of(all, [&](ReplicaId id) { return !replica(id) || replica(id)->ready(); }); },
      limit);
}

void Federation::add_model(CenterId center, const grid::Model& model) {
  const Blob blob = model_blob(center_key(center), model);
  std::optional<store::Saved> saved;
  replica({center, 0})->vault().add_model(blob, [&](store::Saved result) { saved = result; });
  check(world_.run_until([&] { return saved.has_value(); }, 60s) && saved == store::Saved::yes, "the model is saved");
  models_[center] = blob.digest;
}

void Federation::submit(int snapshot, CenterId center, Duration measured_ago) {
  const WallTime measured_at = WallTime(snapshot * 30s) - measured_ago;
  const Blob submission = submission_blob(center_key(center), id_of(snapshot), models_.at(center), measured_at, false,
                                          inputs_.readings(center, snapshot));
  submitted_[{id_of(snapshot), center}] = {models_.at(center), submission.digest};
  offer({center, snapshot % membership_.at(center).replicas}, id_of(snapshot), submission);
}

void Federation::offer(ReplicaId at, SnapshotId snapshot, const Blob& submission) {
  const auto confirmed = std::make_shared<bool>(false);
  const bool listening = replica(at) != nullptr && replica(at)->ready() && !machine(at).paused();
  if (listening) {
    replica(at)->vault().submit(snapshot, submission, [confirmed](store::Saved saved) {
      EXPECT_NE(saved, store::Saved::conflict);
      *confirmed = saved == store::Saved::yes;
    });
  }
  world_.after(listening ? 500ms : 20ms, [=, this] {
    if (!*confirmed && !outcomes_.contains(snapshot)) {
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

void Federation::lose_disk(ReplicaId id) {
  machine(id).crash();
  machine(id).disk().restore({});
  emptied_.insert(id);
  world_.count("disk lost");
}

void Federation::cut_off(CenterId center) {
  std::vector<ReplicaId> others = membership_.replicas();
  std::erase_if(others, [&](ReplicaId id) { return id.center == center; });
  world_.partition(membership_.replicas_of(center), others);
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

template <typename Message>
Message Federation::fetch(ReplicaId at, const std::string& digest) {
  const auto fetched = std::make_shared<std::optional<store::Vault::Fetched>>();
  replica(at)->vault().fetch(*Digest::from_bytes(digest), [fetched](auto result) { *fetched = std::move(result); });
  world_.run_until([&] { return fetched->has_value(); }, 60s);
  Message message;
  EXPECT_TRUE(*fetched && (*fetched)->blob && message.ParseFromString(*(*fetched)->blob->content))
      << "P2: a " << message.GetTypeName() << " cannot be read at " << raw(at.center) << "/" << at.index;
  return message;
}

void Federation::audit(int snapshot) {
  const peer::Record record = outcome(snapshot);
  ASSERT_TRUE(record.has_published()) << "snapshot " << snapshot << ": " << record.ShortDebugString();
  ASSERT_EQ(record.published().areas_size(), membership_.centers.size());
  for (const peer::SealedArea& area : record.published().areas()) {
    const auto& [model, submission] = submitted_.at({id_of(snapshot), CenterId{area.center()}});
    EXPECT_EQ(area.model(), model.bytes()) << "P1: another model";
    EXPECT_EQ(area.submission(), submission.bytes()) << "P1: another submission";
    for (const ReplicaId id : membership_.replicas_of(CenterId{area.center()})) {
      if (replica(id) != nullptr && replica(id)->ready() && !machine(id).paused()) {
        audit_area(id, record.published(), area);
      }
    }
  }
}

void Federation::audit_area(ReplicaId id, const peer::Published& published, const peer::SealedArea& area) {
  const auto seal = fetch<center::Seal>(id, area.seal());
  ASSERT_EQ(seal.pin(), published.pin()) << "P1: sealed under another pin";
  ASSERT_EQ(seal.assessment(), published.assessment()) << "P2: centers hold different solutions";

  const auto assessment = fetch<peer::Assessment>(id, seal.assessment());
  const peer::BaseResult& reference = inputs_.reference(static_cast<int>(published.snapshot()));
  ASSERT_EQ(assessment.ties_size(), reference.ties_size());
  for (int tie = 0; tie < reference.ties_size(); ++tie) {
    EXPECT_NEAR(assessment.ties(tie).p_from_mw(), reference.ties(tie).p_from_mw(), 0.02) << "P1: a torn snapshot";
    EXPECT_LT(assessment.ties(tie).mismatch_pu(), 1e-3);
  }

  EXPECT_EQ(assessment.outages_size(), inputs_.outages());
  std::multiset<std::uint64_t> solved;
  for (const peer::OutageResult& outage : assessment.outages()) {
    if (outage.no_solution() == peer::REASON_NONE) {
      EXPECT_LT(outage.max_tie_mismatch_pu(), 1e-3);
      solved.insert(outage.key());
    }
  }
  std::multiset<std::uint64_t> saved;
  const auto states = fetch<center::OutageStates>(id, seal.outage_states());
  for (const center::OutageState& state : states.states()) {
    saved.insert(state.key());
  }
  EXPECT_EQ(saved, solved) << "P2: an outage's state was not saved";
  EXPECT_TRUE(fetch<center::AreaResults>(id, seal.results()).has_base());
}

}  // namespace tieline::round::testing
