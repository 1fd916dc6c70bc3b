#include "ledger/cluster.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"

#include "ledger/context.hpp"

namespace tieline::ledger {
namespace {

/// As in `cli::HandOver`.
constexpr Duration patience = std::chrono::seconds(10);

}  // namespace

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

void Cluster::succeed(ReplicaId id, Succession succession) {
  successions_[id] = succession;
  Lineage lineage = ledger(id).lineage();
  machine(id).restart();
  if (lives_.at(id).objection.empty()) {
    ledger(id).descend_from(std::move(lineage));
  }
}

void Cluster::hand_over(ReplicaId id) {
  const auto [spoken, offered] = lives_.at(id).protocols;
  if (release(id) == Release{spoken} && offered == spoken && ledger(id).protocol() < spoken) {
    world_.count("handed over");
    succeed(id, {{spoken - 1, spoken}});
  }
}

void Cluster::hand_back(ReplicaId id) {
  const BootId boot{ledger(id).seat_claim().boot};
  const Protocol offered = lives_.at(id).protocols.offered;
  succeed(id, {{offered}, ledger(id).bequeaths_seat() ? std::optional(boot) : std::nullopt, true});
}

void Cluster::watch_protocol(ReplicaId id, Slot position) {
  world_.after(patience, [this, id, position, life = machine(id).life()] {
    if (machine(id).life() != life || !machine(id).up() || ledger(id).protocol() >= spoken(id)) {
      return;
    }
    watch_protocol(id, ledger(id).position());
    if (!machine(id).paused() && ledger(id).protocol() > 0 && ledger(id).position() == position) {
      hand_over(id);
    }
  });
}

/// A message between two versions stands for the greetings with which they refuse each other.
void Cluster::greet(ReplicaId from, ReplicaId to) {
  const auto runs = [this](ReplicaId id) {
    return machine(id).up() && !machine(id).paused() && !lives_.at(id).ledger.expired();
  };
  if (!runs(from) || !runs(to) || spoken(from) == spoken(to)) {
    return;
  }
  const Life& life = lives_.at(to);
  const Protocol active = ledger(from).protocol();
  const auto is_alike = [&](ReplicaId each) { return runs(each) && spoken(each) == spoken(to); };
  const bool is_stranded = ledger(to).enrolled() ? !is_quorum(files_.at(to), is_alike)
                                                 : world_.elapsed() - life.began_at > std::chrono::seconds(3);
  if (ledger(from).enrolled()) {
    ledger(to).hear_of_protocol(from, active);
  }
  if (life.protocols.offered > spoken(to)) {
    if (active == life.protocols.offered && (ledger(from).enrolled() || is_stranded)) {
      world_.count("handed back on a hint");
      hand_back(to);
    }
  } else if (std::max(spoken(from), active) < spoken(to) &&
             (!life.is_handed_back || world_.elapsed() - life.began_at > patience)) {
    hand_over(to);
  }
}

void Cluster::superseded(ReplicaId id) {
  if (ledger(id).enrolled()) {
    fail("a superseded replica is enrolled");
  }
  const auto after_parting = [this, id](const Task& task) {
    world_.after(world_.random().between({}, std::chrono::milliseconds(100)),
                 [this, id, task, life = machine(id).life()] {
                   if (machine(id).life() == life) {
                     task();
                   }
                 });
  };
  if (ledger(id).protocol() > spoken(id)) {
    world_.count("handed back");
    after_parting([this, id] { hand_back(id); });
    return;
  }
  const Membership& next = drafts_.at(ledger(id).amendment().value().charter());
  if (std::ranges::count(next.replicas(), id) == 0) {
    world_.count("replica left");
    return;
  }
  world_.count(next.revision == files_.at(id).revision ? "rival charter replaced" : "charter replaced");
  after_parting([this, id, &next] {
    if (ledger(id).protocol() > spoken(id)) {
      hand_back(id);
      return;
    }
    files_.at(id) = next;
    succeed(id, {lives_.at(id).protocols, ledger(id).bequeaths_seat() ? std::optional(BootId{}) : std::nullopt});
  });
}

void Cluster::stop(ReplicaId id, const std::string& objection) {
  world_.count("program too old");
  lives_.at(id).objection = objection;
  world_.after({}, [this, id, life = machine(id).life()] {
    if (machine(id).life() == life) {
      machine(id).crash();
    }
  });
}

/// Every seat offers a version that replaces another, and every boot that is seated speaks the one that it will vote
/// in.
bool Cluster::count_protocols(const peer::Record& record) {
  const Protocol before = std::exchange(protocol_, std::max(protocol_, record.activates()));
  bool lawful = record.activates() == 0 || record.activates() > before;
  for (const peer::Boot& boot : record.joined().boots()) {
    const Protocols seated = protocols_by_boot_.try_emplace(boot.id(), Protocols{first_protocol}).first->second;
    offers_[replica_of(boot)] = seated.offered;
    lawful &= seated.spoken == protocol_;
  }
  if (before > 0 && protocol_ > before) {
    world_.count(record.has_published() ? "protocol activated" : "protocol activated at a start");
    lawful &= std::ranges::all_of(membership().replicas(), [this](ReplicaId id) { return offers_[id] >= protocol_; });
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
  auto left = successions_.extract(id);
  const Succession succession = left ? left.mapped() : Succession{{release(id).speaks}};
  std::shared_ptr<Ledger> ledger;
  try {
    ledger = Ledger::create(id, charter, grace, machine(id), machine(id).disk(), network_.link(id), std::move(events),
                            Provenance::own, succession.protocols);
  } catch (const UnsupportedProtocol& error) {
    lives_[id] = {};
    world_.count("disk refused for its protocol");
    stop(id, error.what());
    return nullptr;
  }
  protocols_by_boot_[ledger->seat_claim().boot] = succession.protocols;
  if (succession.seat) {
    world_.count("seat inherited");
    ledger->inherit_seat(*succession.seat);
  }
  network_.listen(id, [this, id, raw = ledger.get()](ReplicaId from, const peer::LedgerMessage& message) {
    if (message.protocol() == spoken(id)) {
      raw->receive(from, message);
    } else {
      world_.after({}, [=, this] {
        greet(from, id);
        greet(id, from);
      });
    }
  });
  lives_[id] = {.ledger = ledger,
                .position = ledger->position(),
                .decided_before_start = history_.size(),
                .charter = charter.charter,
                .protocols = succession.protocols,
                .began_at = world_.elapsed(),
                .is_handed_back = succession.is_handed_back};
  if (release(id).has_previous) {
    watch_protocol(id, ledger->position());
  }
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
