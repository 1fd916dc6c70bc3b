#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "base/ports.hpp"
#include "simulation/world.hpp"

namespace tieline::simulation {

/// Carries one kind of message between the machines of a world, under its conditions and cuts.
/// A message that is under way when its receiver restarts reaches the new life.
template <typename Message>
class Network {
 public:
  using Receiver = std::function<void(ReplicaId from, const Message&)>;
  using Tap = std::function<void(ReplicaId from, ReplicaId to, const Message&)>;
  using Filter = std::function<bool(ReplicaId from, ReplicaId to, const Message&)>;

  explicit Network(World& world) : world_(world) {}

  Link<Message>& link(ReplicaId self) { return endpoint(self); }
  /// Holds until the machine, which must be up, next crashes.
  void listen(ReplicaId self, Receiver receiver) {
    endpoint(self).receiver = std::move(receiver);
    endpoint(self).life = world_.machine(self).life();
  }
  /// Sees every message as it is sent, once for each addressee, lost ones too.
  void tap(Tap tap) { tap_ = std::move(tap); }
  /// Loses the messages for which `filter` is true, to script a race. An empty filter loses none.
  void drop_if(Filter filter) { filter_ = std::move(filter); }
  /// Has the links to and from `replica` look closed, as after a long cut. They still carry what is not dropped.
  void hang_up(ReplicaId replica) { hung_up_ = replica; }
  /// From now on the long messages of `sender` leave one after the other at this rate. Short ones pass them.
  void throttle(ReplicaId sender, std::int64_t bytes_per_s) { endpoint(sender).bytes_per_s = bytes_per_s; }
  /// Hands over a message now, whatever the conditions: one that a tap recorded earlier, say.
  void inject(ReplicaId from, ReplicaId to, Message message) {
    deliver(from, to, std::make_shared<const Message>(std::move(message)), 0);
  }

 private:
  struct Endpoint final : Link<Message> {
    Endpoint(Network& network, ReplicaId self) : network(network), self(self) {}

    void send(std::span<const ReplicaId> to, Message message) override {
      const auto shared = std::make_shared<const Message>(std::move(message));
      const Conditions& conditions = network.world_.conditions();
      const bool size_matters = bytes_per_s > 0 || conditions.cores || conditions.link_bytes_per_s;
      const auto bytes = size_matters ? static_cast<std::int64_t>(shared->ByteSizeLong()) : 0;
      for (const ReplicaId addressee : to) {
        network.carry(self, addressee, shared, bytes);
      }
    }
    [[nodiscard]] bool connected(ReplicaId replica) const override {
      return !stopped(replica) && (replica == self || (network.hung_up_ != replica && network.hung_up_ != self));
    }
    [[nodiscard]] bool stopped(ReplicaId sibling) const override { return !network.world_.machine(sibling).up(); }
    [[nodiscard]] bool still_sending(ReplicaId replica) const override {
      return busy_until.contains(replica) && busy_until.at(replica) > network.world_.elapsed();
    }
    [[nodiscard]] Duration backlog() const override { return network.world_.link_backlog(self.center); }
    [[nodiscard]] bool reaches_far() const override {
      return network.world_.conditions().between_centers.most >= std::chrono::milliseconds(10);
    }

    Network& network;
    ReplicaId self;
    Receiver receiver;
    std::uint64_t life = 0;
    std::int64_t bytes_per_s = 0;
    Duration free_at{};
    std::map<ReplicaId, Duration> busy_until;
  };

  Endpoint& endpoint(ReplicaId self) { return endpoints_.try_emplace(self, *this, self).first->second; }

  Duration time_to_leave(Endpoint& sender, ReplicaId to, std::int64_t bytes) {
    constexpr std::int64_t short_bytes = 8 << 10;
    const Duration written = world_.machine(sender.self).spend(message_cost(bytes));
    if (sender.bytes_per_s == 0 || bytes <= short_bytes) {
      if (to.center == sender.self.center || !world_.conditions().link_bytes_per_s) {
        return written;
      }
      const Duration left = world_.queue_on_link(sender.self.center, written, bytes);
      sender.busy_until[to] = world_.elapsed() + left;
      return left;
    }
    const Duration crossing = std::chrono::microseconds(1'000'000 * bytes / sender.bytes_per_s);
    sender.busy_until[to] = sender.free_at = std::max(sender.free_at, world_.elapsed()) + crossing;
    return sender.free_at - world_.elapsed();
  }

  void carry(ReplicaId from, ReplicaId to, const std::shared_ptr<const Message>& message, std::int64_t bytes) {
    if (tap_) {
      tap_(from, to, *message);
    }
    if (filter_ && filter_(from, to, *message)) {
      return;
    }
    const Duration queued = time_to_leave(endpoint(from), to, bytes);
    for (const Duration delay : world_.route(from, to)) {
      world_.after(queued + delay, [this, from, to, message, bytes] { deliver(from, to, message, bytes); });
    }
  }

  void deliver(ReplicaId from, ReplicaId to, const std::shared_ptr<const Message>& message, std::int64_t bytes) {
    Machine& machine = world_.machine(to);
    Endpoint& target = endpoint(to);
    if (target.receiver && target.life == machine.life()) {
      machine.run([&machine, &target, from, message, bytes] {
        machine.spend(message_cost(bytes));
        target.receiver(from, *message);
      });
    }
  }

  World& world_;
  std::map<ReplicaId, Endpoint> endpoints_;
  Tap tap_;
  Filter filter_;
  std::optional<ReplicaId> hung_up_;
};

}  // namespace tieline::simulation
