#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/federation.hpp"
#include "base/ports.hpp"
#include "ledger/ledger.hpp"
#include "messaging/stamped.hpp"
#include "proto/intra_center.pb.h"
#include "proto/round.pb.h"
#include "round/model_cache.hpp"
#include "store/replicated_store.hpp"

namespace tieline::round {

struct SolveHost;

/// What a replica knows of a snapshot that the ledger has not decided.
struct Pending {
  SnapshotId snapshot{};
  bool overdue = false;
  /// A majority of this center has marked it refused, so it can never be published.
  bool refused = false;
  /// It is overdue and not refused, and the ledger is out of reach, so the others may have decided it either way.
  bool in_doubt = false;
  /// A higher one has been published in its place, so its refusal names nobody.
  bool superseded = false;
  /// Centers that have not announced it, or do not answer.
  std::vector<CenterId> missing;
  /// Those of them that have announced it and are still connected. A full link is enough for that.
  std::vector<CenterId> merely_silent;

  /// Of its refusal. A center refuses alone only when most others are out of reach, though it may not know which.
  [[nodiscard]] peer::Reason reason() const { return superseded ? peer::REASON_SUPERSEDED : peer::REASON_UNREACHABLE; }
};

/// When this replica saw each phase of a snapshot end, counted from when it first heard of the snapshot.
struct Timeline {
  struct Phase {
    std::string_view name;
    Duration at{};
  };
  SnapshotId snapshot{};
  std::vector<Phase> phases;
};

/// The life of every snapshot at one replica, from its confirmed submission to the ledger's decision.
class Rounds {
 public:
  struct Context {
    ReplicaId self;
    Membership membership;
    Settings settings;
    std::string center_key;
    Runtime& runtime;
    Link<peer::RoundMessage>& peers;
    Link<center::IntraCenterMessage>& intra_center;
    ledger::Ledger& ledger;
    store::ReplicatedStore& store;
    ModelCache& model_cache;
    std::set<CenterId> on_one_machine;  ///< As in messaging::Context.
    std::vector<CenterId> hubs;         ///< Those of the charter. They are the first to combine.
  };

  struct Events {
    /// This center has refused a snapshot by itself; see Pending::refused.
    std::function<void(SnapshotId)> refused;
    /// A snapshot has been decided.
    std::function<void(const Timeline&)> finished;
    /// Something happened that operators count, such as a hedge or a message dropped for its pin.
    std::function<void(std::string_view what)> counted;
  };

  /// Work that shares the host, and whose stamps name no snapshot. The three are as in Messenger::Handlers.
  struct OtherJobs {
    std::function<void(const messaging::Asked&)> serve = [](const messaging::Asked&) {};
    std::function<bool()> has_work = [] { return false; };
    Task review = [] {};
  };

  static std::unique_ptr<Rounds> create(Context context, Events events);

  virtual ~Rounds() = default;

  [[nodiscard]] virtual SolveHost& host() = 0;
  virtual void attach(OtherJobs jobs) = 0;
  /// Some snapshot needs this replica's threads, or is about to. One that waits for a center does not.
  [[nodiscard]] virtual bool is_solving() const = 0;

  /// Called once the ledger is enrolled and the store is healthy. Until then this replica takes no part, but it
  /// remembers what the store tells it.
  virtual void start() = 0;
  virtual void receive(ReplicaId from, peer::RoundMessage message) = 0;
  virtual void receive(ReplicaId from, center::IntraCenterMessage message) = 0;
  /// From ReplicatedStore::Events::confirmed.
  virtual void confirmed(SnapshotId snapshot, const Digest& submission) = 0;
  /// From ReplicatedStore::Events::unconfirmed. It starts the deadline, so that the ID has an outcome even if no center
  /// confirms.
  virtual void unconfirmed(SnapshotId snapshot) = 0;
  /// From ReplicatedStore::Events::model. The model is made ready to solve, and registered in the ledger.
  virtual void model(const Digest& model) = 0;
  /// From ReplicatedStore::Events::rebuild.
  virtual void rebuild(SnapshotId snapshot, store::Rebuilt done) = 0;
  /// From Ledger::Events::decided. It settles the snapshot in the store.
  virtual void decided(const ledger::Entry& entry) = 0;

  /// Nothing for a snapshot that is decided or not yet heard of.
  [[nodiscard]] virtual std::optional<Pending> pending(SnapshotId snapshot) const = 0;
  [[nodiscard]] virtual std::vector<Pending> all_pending() const = 0;
  /// A hint: it has left a probe unanswered, or says that it is starting.
  [[nodiscard]] virtual bool seems_silent(ReplicaId replica) const = 0;
};

}  // namespace tieline::round
