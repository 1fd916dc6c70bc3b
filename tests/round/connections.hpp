#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "node/transport/clock_exchange.hpp"
#include "node/transport/hub.hpp"
#include "node/transport/router.hpp"
#include "proto/envelope.pb.h"
#include "simulation/world.hpp"

namespace tieline::round::testing {

/// One life's transport between centers: the production router, hub and agreed clock, over simulated connections.
///
/// Like TCP's, these keep their order and lose nothing until they close. A lost packet or a cut holds up all that
/// follows. A crash closes them at once, and a long silence in the end. If the conditions say so, one that is stalled
/// or cannot be dialled is replaced by a detour through a third center, and what was under way in it is lost.
class Connections final : public Link<wire::PeerEnvelope>,
                          public Runtime,
                          public std::enable_shared_from_this<Connections> {
 public:
  using Directory = std::map<ReplicaId, std::weak_ptr<Connections>>;
  using Handler = std::function<void(ReplicaId, const wire::PeerEnvelope&)>;

  /// The first `hubs` centers are hubs. With none, all connect with all.
  Connections(simulation::World& world, const Directory& directory, ReplicaId self, Membership membership, int hubs);

  /// `sent` sees each message once for each addressee.
  void start(Handler received, Handler sent);
  [[nodiscard]] std::size_t open_count() const;

  void send(std::span<const ReplicaId> to, wire::PeerEnvelope envelope) override;
  [[nodiscard]] bool connected(ReplicaId replica) const override;
  [[nodiscard]] bool untried(ReplicaId replica) const override;
  [[nodiscard]] Duration backlog() const override { return router_ ? router_->backlog() : Duration(); }
  [[nodiscard]] bool reaches_far() const override;

  [[nodiscard]] Instant now() const override { return machine_.now(); }
  [[nodiscard]] WallTime wall_time() const override { return clock_.now(local()); }
  [[nodiscard]] WallTime surely_past() const override { return clock_.surely_past(local()); }
  std::uint64_t random() override { return machine_.random(); }
  [[nodiscard]] double load() const override { return machine_.load(); }
  void after(Duration delay, Task task) override { machine_.after(delay, std::move(task)); }
  void compute(Urgency urgency, Task work, Task done) override {
    machine_.compute(urgency, std::move(work), std::move(done));
  }

 private:
  /// What arrives, as that which the receiver does with it.
  using Frame = std::function<void(Connections&)>;
  class Stream;

  /// Of a detour.
  struct Carrier {
    ReplicaId id;
    std::weak_ptr<Connections> life;
  };

  struct Channel {
    std::shared_ptr<Stream> outgoing;  ///< Null while it is closed.
    std::uint64_t connection = 0;
    std::optional<Carrier> carrier;
    std::deque<std::pair<Instant, node::Dispatch>> waiting;
    int quiet_ticks = 0;
    bool is_dialling = false;
    bool is_going_round = false;

    Channel() = default;
    Channel(const Channel&) = delete;
    Channel& operator=(const Channel&) = delete;
    ~Channel();
  };

  [[nodiscard]] node::AgreedClock::Local local() const { return {machine_.now(), machine_.wall_time()}; }
  [[nodiscard]] bool is_open(ReplicaId peer) const { return channels_.at(peer).outgoing != nullptr; }
  [[nodiscard]] bool is_always_connected(ReplicaId peer) const;
  [[nodiscard]] bool is_needless(ReplicaId peer) const;
  [[nodiscard]] bool answers(ReplicaId peer) const;
  /// On the open connection.
  [[nodiscard]] bool is_heard(ReplicaId peer) const;
  void dial(ReplicaId peer);
  void try_to_connect(ReplicaId peer);
  [[nodiscard]] bool is_stalled(ReplicaId peer) const;
  void go_round(ReplicaId peer);
  void open(ReplicaId peer, std::uint64_t connection, const std::weak_ptr<Connections>& other,
            const std::optional<Carrier>& carrier = {});
  void close(ReplicaId peer);
  void note_change(ReplicaId peer);
  void queue(ReplicaId peer, const node::Dispatch& dispatch);
  void take(ReplicaId from, const std::string& bytes);
  void deliver(ReplicaId from, const std::string& bytes);
  void ask_for_clocks(ReplicaId peer, const wire::Notice& question);
  void every_second();

  simulation::World& world_;
  const Directory& directory_;
  ReplicaId self_;
  simulation::Machine& machine_ = world_.machine(self_);
  Membership membership_;
  int crowd_;
  std::vector<ReplicaId> hubs_;
  std::map<ReplicaId, Channel> channels_;
  node::AgreedClock clock_;
  node::ClockExchange clocks_;
  std::optional<node::Hub> hub_;
  std::optional<node::Router> router_;
  Handler received_;
  Handler sent_;
  int seconds_ = 0;
};

}  // namespace tieline::round::testing
