#include "ledger/cluster.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"

#include "ledger/context.hpp"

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

peer::Record approval(CenterId center, const peer::Amendment& amendment) {
  peer::Record record;
  record.mutable_approval()->set_center(raw(center));
  *record.mutable_approval()->mutable_amendment() = amendment;
  return record;
}

Cluster::Cluster(std::uint64_t seed, const std::vector<std::uint32_t>& replicas)
    : world_(seed), network_(world_), adopted_(1) {
  for (const std::uint32_t count : replicas) {
    const auto number = static_cast<std::uint32_t>(membership().centers.size() + 1);
    adopted_.back().centers.push_back({CenterId{number}, fmt::format("center{}", number), count});
  }
  for (const ReplicaId id : membership().replicas()) {
    install(id, membership());
  }
}

void Cluster::install(ReplicaId id, const Membership& charter) {
  if (files_.insert_or_assign(id, charter).second) {
    everyone_.push_back(id);
    amnesiacs_.insert(id);
    machine(id).install([this, id] { return boot(id); });
  } else {
    machine(id).crash();
  }
}

bool Cluster::is_member(ReplicaId id) const {
  return std::ranges::count(membership().replicas(), id) > 0;
}

peer::Amendment Cluster::draft(std::vector<Center> centers) {
  const std::string text = fmt::format("charter {}", drafts_.size());
  const Membership& next = drafts_[text] = {
      .centers = std::move(centers), .revision = membership().revision + 1, .charter = Digest::of(text)};
  peer::Amendment amendment;
  amendment.set_revision(next.revision);
  amendment.set_charter(text);
  for (const Center& center : membership().centers) {
    if (next.find(center.id) != nullptr || 2 * next.centers.size() <= membership().centers.size()) {
      amendment.add_approvers(raw(center.id));
    }
  }
  for (const ReplicaId id : next.replicas()) {
    if (!is_member(id)) {
      install(id, next);
    }
  }
  return amendment;
}

void Cluster::seat_replacement(ReplicaId id, std::uint64_t boot, ReplicaId joiner) {
  machine(joiner).restart();
  peer::LedgerMessage greeting;
  greeting.set_format(wire_format);
  greeting.set_protocol(first_protocol);
  greeting.set_newest_protocol(first_protocol);
  greeting.set_boot(boot);
  greeting.set_position(history_.size());
  greeting.set_chain(history_.back().chain.bytes());
  network_.inject(id, joiner, greeting);
  world_.run_for(std::chrono::seconds(3));
}

void Cluster::superseded(ReplicaId id) {
  const Membership& next = drafts_.at(ledger(id).amendment().value().charter());
  if (ledger(id).enrolled()) {
    fail("a superseded replica is enrolled");
  }
  if (std::ranges::count(next.replicas(), id) == 0) {
    world_.count("replica left");
    return;
  }
  world_.count(next.revision == files_.at(id).revision ? "rival charter replaced" : "charter replaced");
  world_.after(world_.random().between({}, std::chrono::milliseconds(100)),
               [this, id, &next, life = machine(id).life()] {
                 if (machine(id).life() == life) {
                   files_.at(id) = next;
                   if (ledger(id).bequeaths_seat()) {
                     heirs_.insert(id);
                   }
                   Lineage lineage = ledger(id).lineage();
                   machine(id).restart();
                   ledger(id).descend_from(std::move(lineage));
                 }
               });
}

void Cluster::stop(ReplicaId id, const std::string& objection) {
  world_.count(program(id).newest < protocol_ ? "program too old" : "program too new");
  lives_.at(id).objection = objection;
  world_.after({}, [this, id, life = machine(id).life()] {
    if (machine(id).life() == life) {
      machine(id).crash();
    }
  });
}

/// Every seat's program supports a version that replaces another, and so does every one that is seated later.
bool Cluster::count_protocols(const peer::Record& record) {
  const Protocol before = std::exchange(protocol_, std::max(protocol_, record.activates()));
  bool lawful = record.activates() == 0 || record.activates() > before;
  for (const peer::Boot& boot : record.joined().boots()) {
    const ProtocolRange seated = programs_by_boot_.try_emplace(boot.id(), todays_program).first->second;
    seated_programs_[replica_of(boot)] = seated;
    lawful &= seated.contains(protocol_);
  }
  if (before > 0 && protocol_ > before) {
    world_.count("protocol activated");
    lawful &= std::ranges::all_of(membership().replicas(),
                                  [this](ReplicaId id) { return seated_programs_[id].contains(protocol_); });
  }
  return lawful;
}

bool Cluster::count_approval(const peer::Approval& approval) {
  const peer::Amendment& amendment = approval.amendment();
  std::set<std::uint32_t>& given = approvals_[amendment.charter()];
  const bool lawful = amendment.revision() == membership().revision + 1 &&
                      std::ranges::count(amendment.approvers(), approval.center()) == 1 &&
                      given.insert(approval.center()).second;
  if (lawful && std::ssize(given) == amendment.approvers_size()) {
    amended_slots_.push_back(history_.size() + 1);
    adopted_.push_back(drafts_.at(amendment.charter()));
  }
  return lawful;
}

std::shared_ptr<Ledger> Cluster::boot(ReplicaId id) {
  if (reuses_boot_ids_) {
    machine(id).rig_next_random(1);
  }
  Ledger::Events events{.enrolled = [this, id] { enrolled(id); },
                        .decided = [this, id](const Entry& entry) { decided(id, entry); },
                        .counted = [this](std::string_view what) { world_.count(what); },
                        .superseded = [this, id] { superseded(id); },
                        .unsupported = [this, id](const std::string& objection) { stop(id, objection); }};
  Membership charter = files_.at(id);
  if (stuck_indices_.contains(id.index) && adopted_.front().find(id.center) != nullptr) {
    charter.centers = adopted_.front().centers;
  }
  std::shared_ptr<Ledger> ledger;
  try {
    ledger = Ledger::create(id, charter, grace, machine(id), machine(id).disk(), network_.link(id), std::move(events),
                            Provenance::own, program(id));
  } catch (const UnsupportedProtocol& error) {
    lives_[id] = {};
    world_.count("disk refused for its protocol");
    stop(id, error.what());
    return nullptr;
  }
  programs_by_boot_[ledger->seat_claim().boot] = program(id);
  if (heirs_.erase(id) > 0) {
    world_.count("seat inherited");
    ledger->inherit_seat();
  }
  network_.listen(id, [raw = ledger.get()](ReplicaId from, const auto& message) { raw->receive(from, message); });
  lives_[id] = {.ledger = ledger,
                .position = ledger->position(),
                .decided_before_start = history_.size(),
                .charter = charter.charter};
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
  return std::ranges::all_of(membership().replicas(), [this](ReplicaId id) {
    return !machine(id).up() ||
           (lives_.at(id).enrolled && ledger(id).enrolled() && lives_.at(id).position == history_.size());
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

void Cluster::check_proposer(ReplicaId from, const peer::LedgerMessage& message) {
  const auto revision = std::ranges::upper_bound(amended_slots_, message.position()) - amended_slots_.begin();
  if ((message.has_prepare() || message.has_accept()) && lives_.at(from).charter != adopted_[revision].charter) {
    fail(fmt::format("a ballot in slot {} counts the quorums of another charter", message.position() + 1));
  }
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
  lawful &= count_protocols(record);
  if (record.has_published()) {
    const std::uint64_t snapshot = record.published().snapshot();
    lawful &= snapshot > std::exchange(latest_published_, snapshot) && outcomes_.emplace(snapshot, entry.slot).second;
  } else if (record.has_incomplete()) {
    lawful &= outcomes_.emplace(record.incomplete().snapshot(), entry.slot).second;
  } else if (record.has_model_registered()) {
    lawful &= models_.insert(record.SerializeAsString()).second;
  } else if (record.has_approval()) {
    lawful &= count_approval(record.approval());
  } else if (record.has_absences()) {
    lawful &= record.absences().declared_size() > 0;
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
