#include "round/connections.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "ledger/quorum.hpp"
#include "node/settings/federation_config.hpp"
#include "node/transport/envelopes.hpp"

namespace tieline::round::testing {
namespace {

using namespace std::chrono_literals;

// These are as in the real transport.
constexpr Duration retransmission = 200ms;
constexpr Duration redial_gap = 200ms;
constexpr Duration stalled_after = 300ms;
constexpr int hops_in_a_detour = 16;
constexpr Duration keep_while_down = 1s;
constexpr int seconds_per_tick = 5;
constexpr int most_quiet_ticks = 4;
constexpr int seconds_between_readings = 60;
/// At each end.
constexpr Duration handshake_cost = 1ms;

bool is_cut_either_way(const simulation::World& world, ReplicaId one, ReplicaId other) {
  return world.is_cut(one, other) || world.is_cut(other, one);
}

bool is_held_on_the_way(simulation::World& world, ReplicaId one, ReplicaId other, const auto& carrier) {
  return carrier ? is_cut_either_way(world, one, carrier->id) || is_cut_either_way(world, carrier->id, other) ||
                       world.machine(carrier->id).paused()
                 : is_cut_either_way(world, one, other);
}

std::vector<ReplicaId> strangers_to(ReplicaId self, const Membership& membership) {
  std::vector<ReplicaId> found = membership.replicas();
  std::erase_if(found, [self](ReplicaId each) { return each.center == self.center; });
  return found;
}

}  // namespace

/// One direction of a connection.
class Connections::Stream : public std::enable_shared_from_this<Stream> {
 public:
  Stream(simulation::World& world, ReplicaId from, ReplicaId to, std::uint64_t connection,
         std::weak_ptr<Connections> receiver, std::optional<Carrier> carrier = {})
      : world_(world),
        from_(from),
        to_(to),
        connection_(connection),
        receiver_(std::move(receiver)),
        carrier_(std::move(carrier)) {}

  /// The receiver ignores it if it has closed this connection.
  void write(Frame frame, Duration written_in = {}) {
    carry(
        [from = from_, connection = connection_, frame = std::move(frame)](Connections& receiver) {
          if (receiver.channels_.at(from).connection == connection) {
            frame(receiver);
          }
        },
        written_in);
  }

  [[nodiscard]] bool is_orphaned() const { return receiver_.expired(); }

  void hang_up() {
    write([from = from_](Connections& receiver) { receiver.close(from); });
  }

  /// `stalled` is called whenever a cut has held a frame up for long.
  void when_stalled(Task stalled) { stalled_ = std::move(stalled); }

  void carry(Frame frame, Duration written_in = {}) {
    const simulation::Conditions& conditions = world_.conditions();
    const Duration delay =
        (carrier_ ? conditions.between_centers.most : Duration()) +
        (from_.center == to_.center ? conditions.within_center : conditions.between_centers).draw(world_.random()) +
        (world_.random().chance(conditions.loss) ? retransmission : Duration());
    frames_.emplace_back(world_.elapsed() + written_in + delay, std::move(frame));
    if (frames_.size() == 1) {
      arrive_after(written_in + delay);
    }
  }

 private:
  void arrive_after(Duration delay) {
    world_.after(delay, [self = shared_from_this()] { self->arrive(); });
  }

  void arrive() {
    if (!receiver_.expired() && is_held_on_the_way(world_, from_, to_, carrier_)) {
      if (stalled_ && world_.elapsed() - frames_.front().first >= stalled_after) {
        stalled_();
      }
      arrive_after(retransmission);
      return;
    }
    Frame frame = std::move(frames_.front().second);
    if (carrier_ && carrier_->life.expired()) {
      frame = [from = from_, connection = connection_](Connections& receiver) {
        if (receiver.channels_.at(from).connection == connection) {
          receiver.close(from);
        }
      };
    }
    frames_.pop_front();
    if (!frames_.empty()) {
      arrive_after(frames_.front().first - world_.elapsed());
    }
    if (Connections* receiver = receiver_.lock().get()) {
      world_.machine(to_).run([receiver, frame = std::move(frame)] { frame(*receiver); });
    }
  }

  simulation::World& world_;
  ReplicaId from_;
  ReplicaId to_;
  std::uint64_t connection_;
  std::weak_ptr<Connections> receiver_;
  std::optional<Carrier> carrier_;
  Task stalled_;
  std::deque<std::pair<Duration, Frame>> frames_;
};

Connections::Channel::~Channel() {  // NOLINT(bugprone-exception-escape): a shared pointer holds the stream.
  if (outgoing) {
    outgoing->hang_up();
  }
}

Connections::Connections(simulation::World& world, const Directory& directory, ReplicaId self, Membership membership,
                         int hubs)
    : world_(world),
      directory_(directory),
      self_(self),
      membership_(std::move(membership)),
      crowd_(ledger::crowd_of(membership_.replicas().size())),
      clocks_(
          clock_, strangers_to(self, membership_), [this](ReplicaId peer) { return is_open(peer); }, machine_.now()) {
  std::vector<ReplicaId> peers = membership_.replicas();
  clock_.set_center(membership_.at(self.center), peers.size());
  std::erase(peers, self);
  for (const ReplicaId peer : peers) {
    channels_[peer];
  }
  node::FederationConfig charter{.membership = membership_};
  std::ranges::transform(membership_.centers | std::views::take(hubs), std::back_inserter(charter.hubs), &Center::id);
  hubs_ = charter.hub_replicas();
  if (hubs_.empty()) {
    return;
  }
  const node::RelayPorts ports{.send = std::bind_front(&Connections::queue, this),
                               .after = std::bind_front(&Connections::after, this),
                               .count = std::bind_front(&simulation::World::count, &world)};
  if (std::erase(hubs_, self) > 0) {
    hub_.emplace(ports, peers, crowd_);
  }
  const auto reach_changed = [this](ReplicaId peer) {
    if (!connected(peer)) {
      clock_.note_disconnected(peer);
    }
  };
  router_.emplace(ports,
                  node::Router::Events{.received = std::bind_front(&Connections::deliver, this),
                                       .reach_changed = reach_changed,
                                       .connection_wanted = std::bind_front(&Connections::dial, this)},
                  self, membership_, hubs_);
}

void Connections::start(Handler received, Handler sent) {
  received_ = std::move(received);
  sent_ = std::move(sent);
  for (const ReplicaId peer : channels_ | std::views::keys) {
    if (is_always_connected(peer)) {
      dial(peer);
    }
  }
  after(1s, [this] { every_second(); });
}

std::size_t Connections::open_count() const {
  return std::ranges::count_if(channels_ | std::views::keys, std::bind_front(&Connections::is_open, this));
}

void Connections::send(std::span<const ReplicaId> to, wire::PeerEnvelope envelope) {
  const node::Dispatch dispatch{std::make_shared<const std::string>(node::serialise(envelope, false))};
  std::vector<ReplicaId> others;
  for (const ReplicaId peer : to) {
    sent_(peer, envelope);
    if (peer == self_) {
      after({}, [this, dispatch] { deliver(self_, *dispatch.bytes); });
    } else if (router_) {
      others.push_back(peer);
    } else {
      queue(peer, dispatch);
    }
  }
  if (router_) {
    router_->send(others, dispatch);
  }
}

bool Connections::connected(ReplicaId replica) const {
  return replica == self_ || is_open(replica) || (router_ && router_->reaches(replica));
}

bool Connections::untried(ReplicaId replica) const {
  return router_ && replica != self_ && router_->is_untried(replica);
}

bool Connections::reaches_far() const {
  return world_.conditions().between_centers.most >= 10ms;
}

bool Connections::is_always_connected(ReplicaId peer) const {
  return !router_ || hub_ || peer.center == self_.center || std::ranges::count(hubs_, peer) > 0;
}

bool Connections::is_needless(ReplicaId peer) const {
  return !is_always_connected(peer) && !router_->wants_connection(peer);
}

bool Connections::answers(ReplicaId peer) const {
  return world_.machine(peer).up() && !world_.machine(peer).paused() && !is_cut_either_way(world_, self_, peer);
}

bool Connections::is_heard(ReplicaId peer) const {
  const std::optional<Carrier>& carrier = channels_.at(peer).carrier;
  return carrier
             ? world_.machine(peer).up() && !world_.machine(peer).paused() && answers(carrier->id) && !is_stalled(peer)
             : answers(peer);
}

void Connections::dial(ReplicaId peer) {
  if ((self_ < peer || !is_always_connected(peer)) && !std::exchange(channels_.at(peer).is_dialling, true)) {
    constexpr int hops_in_a_handshake = 5;
    after(
        self_ < peer ? hops_in_a_handshake * world_.conditions().between_centers.draw(world_.random()) : 2 * redial_gap,
        [this, peer] { try_to_connect(peer); });
  }
}

// Only the lower of two replicas opens a connection. The higher knocks.
void Connections::try_to_connect(ReplicaId peer) {
  if ((is_open(peer) && !(channels_.at(peer).carrier && self_ < peer)) || is_needless(peer)) {
    channels_.at(peer).is_dialling = false;
    return;
  }
  if (answers(peer) && self_ < peer) {
    open(peer, random() | 1, directory_.at(peer));
  } else if (self_ < peer) {
    go_round(peer);
  } else if (answers(peer) && !connected(peer)) {
    std::make_shared<Stream>(world_, self_, peer, 0, directory_.at(peer))->carry([from = self_](Connections& lower) {
      if (lower.router_) {
        lower.router_->knocked(from);
      }
    });
  }
  const Duration gap = (self_ < peer ? redial_gap : 1s) * (peer.center == self_.center ? 1 : crowd_);
  after(world_.random().between(gap * 3 / 4, gap), [this, peer] { try_to_connect(peer); });
}

bool Connections::is_stalled(ReplicaId peer) const {
  return is_held_on_the_way(world_, self_, peer, channels_.at(peer).carrier);
}

void Connections::go_round(ReplicaId peer) {
  if (!world_.conditions().detours || peer.center == self_.center || !is_stalled(peer) ||
      std::exchange(channels_.at(peer).is_going_round, true)) {
    return;
  }
  after(hops_in_a_detour * world_.conditions().between_centers.most, [this, peer] {
    channels_.at(peer).is_going_round = false;
    std::vector<ReplicaId> thirds;
    std::ranges::copy_if(channels_ | std::views::keys, std::back_inserter(thirds), [&](ReplicaId third) {
      return third.center != self_.center && third.center != peer.center && is_open(third) && answers(third) &&
             directory_.at(third).lock()->is_open(peer) && directory_.at(third).lock()->answers(peer);
    });
    if (is_stalled(peer) && !thirds.empty()) {
      const ReplicaId third = world_.random().pick(thirds);
      world_.count(is_open(peer) ? "detour round a stall" : "detour");
      open(peer, random() | 1, directory_.at(peer), Carrier{third, directory_.at(third)});
    }
  });
}

void Connections::open(ReplicaId peer, std::uint64_t connection, const std::weak_ptr<Connections>& other,
                       const std::optional<Carrier>& carrier) {
  close(peer);
  machine_.spend(handshake_cost);
  if (!is_always_connected(peer)) {
    world_.count("connection past the hubs");
  }
  Channel& channel = channels_.at(peer);
  channel.outgoing = std::make_shared<Stream>(world_, self_, peer, connection, other, carrier);
  channel.outgoing->when_stalled([own = weak_from_this(), peer, connection,
                                  dialler = self_ < peer ? weak_from_this() : other, to = std::max(self_, peer)] {
    if (const auto sender = own.lock();
        sender && sender->channels_.at(peer).connection == connection && sender->is_needless(peer)) {
      sender->close(peer);
      return;
    }
    if (const auto lower = dialler.lock(); lower && lower->is_open(to)) {
      lower->go_round(to);
    }
  });
  channel.connection = connection;
  channel.carrier = carrier;
  channel.quiet_ticks = 0;
  if (self_ < peer) {
    channel.outgoing->carry([from = self_, connection, carrier, caller = weak_from_this()](Connections& listener) {
      listener.open(from, connection, caller, carrier);
    });
  }
  note_change(peer);
  ask_for_clocks(peer, clocks_.question(local()));
  for (const auto& [queued_at, dispatch] : std::exchange(channel.waiting, {})) {
    if (now() - queued_at <= keep_while_down) {
      queue(peer, dispatch);
    }
  }
}

void Connections::close(ReplicaId peer) {
  Channel& channel = channels_.at(peer);
  if (const auto stream = std::exchange(channel.outgoing, nullptr)) {
    stream->hang_up();
    channel.connection = 0;
    channel.carrier.reset();
    clock_.note_disconnected(peer);
    note_change(peer);
    dial(peer);
  }
}

void Connections::note_change(ReplicaId peer) {
  const node::Reach while_open = reaches_far() && peer.center != self_.center ? node::Reach::far : node::Reach::near;
  const node::Reach reach = is_open(peer) ? while_open : node::Reach::none;
  if (hub_) {
    hub_->reach_changed(peer, reach);
  }
  if (router_) {
    router_->reach_changed(peer, reach);
  }
}

void Connections::queue(ReplicaId peer, const node::Dispatch& dispatch) {
  Channel& channel = channels_.at(peer);
  if (!channel.outgoing) {
    channel.waiting.emplace_back(now(), dispatch);
    return;
  }
  const Duration cost = simulation::message_cost(std::ssize(*dispatch.bytes));
  channel.outgoing->write(
      [from = self_, bytes = dispatch.bytes, cost](Connections& receiver) {
        receiver.machine_.spend(cost);
        receiver.take(from, *bytes);
      },
      machine_.spend(cost));
}

void Connections::take(ReplicaId from, const std::string& bytes) {
  std::optional<wire::Relayed> relayed = node::parse_relayed(bytes);
  if (!relayed) {
    deliver(from, bytes);
  } else if (relayed->has_parcel() && hub_) {
    for (int each = 0; each < relayed->parcel().to_size(); ++each) {
      world_.count("message relayed");
    }
    hub_->forward(from, std::move(*relayed->mutable_parcel()));
  } else {
    EXPECT_TRUE(router_ && router_->receive(from, std::move(*relayed))) << "a hub's message was refused";
  }
}

void Connections::deliver(ReplicaId from, const std::string& bytes) {
  wire::PeerEnvelope envelope;
  ASSERT_TRUE(node::parse(bytes, envelope));
  received_(from, envelope);
}

void Connections::ask_for_clocks(ReplicaId peer, const wire::Notice& question) {
  channels_.at(peer).outgoing->write([asker = self_, peer, question](Connections& asked) {
    asked.channels_.at(asker).outgoing->write(
        [peer, answer = asked.clocks_.answer(question, asked.local())](Connections& reader) {
          reader.clocks_.read(peer, answer, reader.local());
        });
  });
}

void Connections::every_second() {
  ++seconds_;
  const bool reads_all = seconds_ % seconds_between_readings == 0;
  for (auto& [peer, channel] : channels_) {
    const bool is_sibling = peer.center == self_.center;
    const bool ticks = seconds_ % (seconds_per_tick * (is_sibling ? 1 : crowd_)) == 0;
    channel.quiet_ticks = !channel.outgoing || is_heard(peer) ? 0 : channel.quiet_ticks + (ticks ? 1 : 0);
    if (channel.quiet_ticks >= most_quiet_ticks) {
      world_.count("silent connection closed");
      close(peer);
    } else if (channel.outgoing &&
               (channel.outgoing->is_orphaned() || (channel.carrier && channel.carrier->life.expired()))) {
      close(peer);
    } else if (channel.outgoing && (reads_all || (ticks && is_sibling))) {
      ask_for_clocks(peer, clocks_.question(local()));
    }
  }
  if (const auto hub = router_ && !hub_ ? router_->first_hub() : std::nullopt) {
    const wire::Notice question =
        clocks_.question_for_a_hub(std::bind_front(&Connections::connected, this), reads_all, local());
    if (!question.clocks_wanted().empty()) {
      ask_for_clocks(*hub, question);
    }
  }
  after(1s, [this] { every_second(); });
}

}  // namespace tieline::round::testing
