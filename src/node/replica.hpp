#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/federation.hpp"
#include "base/ports.hpp"
#include "ledger/ledger.hpp"
#include "node/history_check.hpp"
#include "node/ledger_witness.hpp"
#include "proto/envelope.pb.h"
#include "round/model_cache.hpp"
#include "round/round.hpp"
#include "store/replicated_store.hpp"
#include "study/studies.hpp"

namespace tieline::node {

/// One replica's protocol state machines, wired together. It does no I/O, so the node and the simulator run the same
/// code. Use it on the protocol thread only, and let no port call back once it is destroyed.
class Replica {
 public:
  struct Setup {
    ReplicaId self;
    Membership membership;
    Settings settings;
    std::string center_key;
    /// How long a cold start waits for more replicas than it needs.
    Duration grace = std::chrono::seconds(10);
    store::Retention retention;
    ledger::Provenance provenance = ledger::Provenance::own;
    std::uint64_t host = 0;  ///< These two are as for ReplicatedStore::create.
    std::optional<std::uint64_t> former_host;
    std::set<CenterId> on_one_machine;  ///< As in messaging::Context.
    std::vector<CenterId> hubs;
    ledger::Protocols protocols;
    study::Limits study_limits;
    ledger::Place place;
  };

  struct Ports {
    Runtime& runtime;
    Disk& disk;
    Link<wire::PeerEnvelope>& peers;
    Link<wire::CenterEnvelope>& siblings;
  };

  /// Any of these may be left empty.
  struct Observer {
    /// The ledger is enrolled, the store is ready and the rounds have started. Called once.
    Task ready;
    /// As Ledger::Events::decided, after the rounds have been told.
    std::function<void(const ledger::Entry&)> decided;
    /// These three are those of Rounds::Events.
    std::function<void(SnapshotId)> refused;
    std::function<void(const round::Timeline&)> finished;
    std::function<void(std::string_view what)> counted;
    /// It is ready to solve snapshots.
    std::function<void(const grid::Model&)> model_prepared;
    /// As Ledger::Events::superseded.
    Task superseded;
    /// As Ledger::Events::histories_compared.
    Task histories_compared;
    /// As Ledger::Events::displaced.
    Task displaced;
    /// As Ledger::Events::unsupported.
    std::function<void(const std::string& message)> unsupported;
  };

  /// Starts at once. An observer that subscribes before the protocol thread's next task misses nothing.
  Replica(Setup setup, Ports ports);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  void subscribe(Observer observer) { observers_.push_back(std::move(observer)); }

  void receive(ReplicaId from, wire::PeerEnvelope envelope);
  void receive(ReplicaId from, wire::CenterEnvelope envelope);

  /// For all that a center's replicas tell each other beside the store's messages. The envelope then says where this
  /// replica's ledger stands.
  void send_to_siblings(std::span<const ReplicaId> to, wire::CenterEnvelope envelope);
  /// Whether the sender of such an envelope may be part of a majority with this replica.
  [[nodiscard]] bool counts(ReplicaId sibling, const wire::CenterEnvelope& envelope) const;

  [[nodiscard]] bool ready() const { return ready_; }
  [[nodiscard]] bool connected(ReplicaId replica) const { return ports_.peers.connected(replica); }
  [[nodiscard]] bool stopped(ReplicaId sibling) const { return ports_.siblings.stopped(sibling); }
  [[nodiscard]] Welcome welcome() const { return ports_.peers.welcome(); }
  [[nodiscard]] const Setup& setup() const { return setup_; }
  [[nodiscard]] Runtime& runtime() const { return ports_.runtime; }
  [[nodiscard]] ledger::Ledger& ledger() const { return *ledger_; }
  [[nodiscard]] store::ReplicatedStore& store() const { return *store_; }
  [[nodiscard]] round::ModelCache& model_cache() const { return *model_cache_; }
  [[nodiscard]] round::Rounds& rounds() const { return *rounds_; }
  [[nodiscard]] study::Studies& studies() const { return *studies_; }

 private:
  /// Carries one part's messages in their field of an envelope.
  template <typename Message, typename Envelope, Message* (Envelope::*Field)()>
  class Enclosing final : public Link<Message> {
   public:
    using Send = std::function<void(std::span<const ReplicaId>, Envelope)>;

    /// It sends through the carrier, unless it is given another way.
    explicit Enclosing(Link<Envelope>& carrier, Send send = {}) : carrier_(carrier), send_(std::move(send)) {}

    void send(std::span<const ReplicaId> to, Message message) override {
      Envelope envelope;
      *(envelope.*Field)() = std::move(message);
      send_ ? send_(to, std::move(envelope)) : carrier_.send(to, std::move(envelope));
    }
    [[nodiscard]] bool connected(ReplicaId replica) const override { return carrier_.connected(replica); }
    [[nodiscard]] bool stopped(ReplicaId sibling) const override { return carrier_.stopped(sibling); }
    [[nodiscard]] bool untried(ReplicaId replica) const override { return carrier_.untried(replica); }
    [[nodiscard]] bool still_sending(ReplicaId replica) const override { return carrier_.still_sending(replica); }
    [[nodiscard]] Duration backlog() const override { return carrier_.backlog(); }
    [[nodiscard]] bool reaches_far() const override { return carrier_.reaches_far(); }

   private:
    Link<Envelope>& carrier_;
    Send send_;
  };

  [[nodiscard]] ledger::Ledger::Events ledger_events();
  [[nodiscard]] store::ReplicatedStore::Events store_events();
  [[nodiscard]] round::Rounds::Events round_events();
  void start_when_caught_up();
  template <typename Envelope>
  [[nodiscard]] bool refuses(ReplicaId from, const Envelope& envelope) const;
  [[nodiscard]] bool hears_siblings() const;
  [[nodiscard]] bool is_stray(ReplicaId replica) const;

  template <typename Event, typename... Arguments>
  void tell(Event Observer::* event, const Arguments&... arguments) const {
    for (const Observer& observer : observers_) {
      if (observer.*event) {
        (observer.*event)(arguments...);
      }
    }
  }

  Setup setup_;
  Ports ports_;
  std::vector<Observer> observers_;
  bool ready_ = false;
  bool superseded_ = false;
  bool ended_ = false;

  Enclosing<peer::LedgerMessage, wire::PeerEnvelope, &wire::PeerEnvelope::mutable_ledger> ledger_link_;
  Enclosing<peer::RoundMessage, wire::PeerEnvelope, &wire::PeerEnvelope::mutable_round> round_link_;
  Enclosing<center::StoreMessage, wire::CenterEnvelope, &wire::CenterEnvelope::mutable_store> store_link_;
  Enclosing<center::IntraCenterMessage, wire::CenterEnvelope, &wire::CenterEnvelope::mutable_intra_center>
      intra_center_link_;

  std::unique_ptr<ledger::Ledger> ledger_;
  LedgerWitness witness_;
  HistoryCheck history_check_;
  std::unique_ptr<store::ReplicatedStore> store_;
  std::unique_ptr<round::ModelCache> model_cache_;
  std::unique_ptr<round::Rounds> rounds_;
  std::unique_ptr<study::Studies> studies_;
};

}  // namespace tieline::node
