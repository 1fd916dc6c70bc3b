#include "ledger/cluster.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"

namespace tieline::ledger {

peer::Record published(std::uint64_t snapshot, std::string pin) {
  peer::Record record;
  record.mutable_published()->set_snapshot(snapshot);
  record.mutable_published()->set_pin(std::move(pin));
  return record;
}

peer::Record incomplete(std::uint64_t snapshot) {
  peer::Record record;
  record.mutable_incomplete()->set_snapshot(snapshot);
  record.mutable_incomplete()->set_reason(peer::REASON_LATE);
  return record;
}

peer::Record model_registered(std::uint32_t center, std::string model) {
  peer::Record record;
  record.mutable_model_registered()->set_center(center);
  record.mutable_model_registered()->set_model(std::move(model));
  return record;
}

Cluster::Cluster(std::uint64_t seed, const std::vector<std::uint32_t>& replicas) : world_(seed), network_(world_) {
  for (const std::uint32_t count : replicas) {
    const auto number = static_cast<std::uint32_t>(membership_.centers.size() + 1);
    membership_.centers.push_back({CenterId{number}, fmt::format("center{}", number), count});
  }
  everyone_ = membership_.replicas();
  for (const ReplicaId id : everyone_) {
    amnesiacs_.insert(id);
    machine(id).install([this, id] { return boot(id); });
  }
}

std::shared_ptr<Ledger> Cluster::boot(ReplicaId id) {
  if (reuses_boot_ids_) {
    machine(id).rig_next_random(1);
  }
  Ledger::Events events{.enrolled = [this, id] { enrolled(id); },
                        .decided = [this, id](const Entry& entry) { decided(id, entry); },
                        .counted = [this](std::string_view what) { world_.count(what); }};
  std::shared_ptr<Ledger> ledger =
      Ledger::create(id, membership_, grace, machine(id), machine(id).disk(), network_.link(id), std::move(events));
  network_.listen(id, [raw = ledger.get()](ReplicaId from, const auto& message) { raw->receive(from, message); });
  lives_[id] = {.ledger = ledger, .position = ledger->position(), .decided_before_start = history_.size()};
  return ledger;
}

Ledger& Cluster::ledger(ReplicaId id) {
  check(machine(id).up(), "the replica is running");
  return *lives_.at(id).ledger.lock();
}

void Cluster::start_all() {
  for (const ReplicaId id : everyone_) {
    machine(id).start();
  }
}

void Cluster::crash_all() {
  for (const ReplicaId id : everyone_) {
    machine(id).crash();
  }
}

void Cluster::swap_disk(ReplicaId id, simulation::SimulatedDisk::Image image) {
  machine(id).crash();
  machine(id).disk().restore(std::move(image));
  amnesiacs_.insert(id);
}

bool Cluster::settled() {
  return std::ranges::all_of(everyone_, [this](ReplicaId id) {
    return !machine(id).up() || (lives_.at(id).enrolled && lives_.at(id).position == history_.size());
  });
}

bool Cluster::settle(Duration limit) {
  return world_.run_until([this] { return settled(); }, limit);
}

bool Cluster::publish(ReplicaId id, std::uint64_t snapshot, Duration limit) {
  ledger(id).propose(published(snapshot));
  return world_.run_until([&] { return outcomes_.contains(snapshot) && lives_.at(id).position >= outcomes_[snapshot]; },
                          limit);
}

void Cluster::fail(std::string what) {
  if (violation_.empty()) {
    violation_ = std::move(what);
  }
}

void Cluster::enrolled(ReplicaId id) {
  Life& life = lives_.at(id);
  if (std::exchange(life.enrolled, true) || !ledger(id).enrolled()) {
    fail("enrolled is reported wrongly");
  }
  if (life.position <= life.decided_before_start) {
    fail("a replica is enrolled before it has caught up");
  }
  amnesiacs_.erase(id);
}

void Cluster::decided(ReplicaId id, const Entry& entry) {
  if (entry.slot != ++lives_.at(id).position || entry.slot > history_.size() + 1) {
    fail(fmt::format("slot {} is reported out of order", entry.slot));
  } else if (entry.slot > history_.size()) {
    check_rules(entry);
    history_.push_back(entry);
  } else if (const Entry& first = history_[entry.slot - 1]; first.chain != entry.chain) {
    fail(fmt::format("slot {} is decided twice: as {} and as {}", entry.slot, first.record.ShortDebugString(),
                     entry.record.ShortDebugString()));
  }
}

void Cluster::check_rules(const Entry& entry) {
  const peer::Record& record = entry.record;
  const Digest before = history_.empty() ? Digest{} : history_.back().chain;
  bool lawful = entry.chain == Digest::of(before.bytes() + record.SerializeAsString());
  if (record.has_published()) {
    const std::uint64_t snapshot = record.published().snapshot();
    lawful &= snapshot > std::exchange(latest_published_, snapshot) && outcomes_.emplace(snapshot, entry.slot).second;
  } else if (record.has_incomplete()) {
    lawful &= outcomes_.emplace(record.incomplete().snapshot(), entry.slot).second;
  } else if (record.has_model_registered()) {
    lawful &= models_.insert(record.SerializeAsString()).second;
  } else {
    lawful &= record.joined().boots_size() > 0;
  }
  if (!lawful) {
    fail(fmt::format("slot {} breaks the rules: {}", entry.slot, record.ShortDebugString()));
  }
}

void Cluster::audit(ReplicaId id) {
  const Ledger& held = ledger(id);
  const auto same = [](const Entry& one, const Entry& other) {
    return one.slot == other.slot && one.chain == other.chain &&
           one.record.SerializeAsString() == other.record.SerializeAsString();
  };
  bool right = std::ranges::equal(held.entries(0, SIZE_MAX), history_, same);
  for (const auto& [snapshot, slot] : outcomes_) {
    const std::optional<Entry> outcome = held.outcome(SnapshotId{snapshot});
    right = right && outcome && same(*outcome, history_[slot - 1]);
  }
  const std::optional<Entry> latest = held.latest_published();
  if (!right || (latest ? latest->record.published().snapshot() : 0) != latest_published_) {
    fail(fmt::format("replica {} of center {} does not read back the history", id.index, raw(id.center)));
  }
}

}  // namespace tieline::ledger
