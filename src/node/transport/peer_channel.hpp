#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "node/transport/connection.hpp"
#include "node/transport/framing.hpp"
#include "node/transport/route.hpp"

namespace tieline::node {

/// One service's traffic with one peer, over whichever connection is open at the time. Only `connected` may be called
/// off the protocol thread.
class PeerChannel {
 public:
  static constexpr Duration tick_period = std::chrono::seconds(5);

  struct Events {
    std::function<void(bool connected)> changed;
    /// The peer of an open connection has become far, or near.
    std::function<void(bool far, Duration round_trip)> moved;
    std::function<void(std::string envelope)> received;
    std::function<void(const wire::Notice&)> noticed;
    std::function<void(const wire::Frame&)> sent;
    std::function<void(std::size_t envelopes)> dropped;
    /// Towards a far peer, frames wait for `send`.
    std::function<void(PeerChannel&)> waiting;
  };

  /// Its upkeep is `crowd` times rarer, so that a replica's does not grow with the number of its peers.
  PeerChannel(Events events, int crowd) : crowd_(crowd), events_(std::move(events)) {}
  PeerChannel(const PeerChannel&) = delete;
  PeerChannel& operator=(const PeerChannel&) = delete;
  ~PeerChannel();

  /// Replaces any earlier connection. `ended` is called once this one has ended. A detour is opened with the channel
  /// to its `carrier`.
  void open(std::shared_ptr<Connection> connection, Task ended, PeerChannel* carrier = nullptr);
  void close();
  /// Called once, when the open connection closes.
  void when_closed(Task closed) { closed_ = std::move(closed); }
  /// Called whenever a stall begins. See StallWatch. A detour also stalls while its carrier's program is silent.
  void when_stalled(Task stalled) { stalled_ = std::move(stalled); }
  [[nodiscard]] bool is_stalled() const;
  void look_for_stall();
  /// The peer is said to have seen one, which this end cannot while it sends nothing.
  void presume_stall();
  /// Of the open connection.
  [[nodiscard]] const std::string& peer_certificate() const { return session_->connection->peer_certificate(); }
  [[nodiscard]] bool connected() const { return connected_; }
  /// Whether the peer's machine refused the latest attempt to reach it.
  [[nodiscard]] bool refused() const { return refused_; }
  void set_refused(bool refused) { refused_ = refused; }
  [[nodiscard]] bool far() const { return session_ && session_->far; }

  /// Envelopes that come before `flush`, or while a frame is being written, share the next one.
  void queue(Outbox::Envelope envelope, CancellationLevel cancellation, SnapshotId serves);
  void drop_serving(SnapshotId decided) { outbox_.drop_serving(decided); }
  void flush();
  /// Goes ahead of the envelopes, or nowhere if no connection is open. It merges with a notice that still waits.
  void notify(const wire::Notice& notice);

  [[nodiscard]] const Outbox& outbox() const { return outbox_; }
  /// With the round trip of the route as it is now.
  [[nodiscard]] TcpState tcp_state() const;
  [[nodiscard]] bool can_send() const { return session_ && !session_->writing && !outbox_.empty(); }
  /// Writes a frame of about `bytes`, at that pace, and gives its size.
  std::size_t send(std::size_t bytes, double bytes_per_s);

  [[nodiscard]] bool ping_due() const;
  void ping();
  /// A ping that only asks for a sign of life, and so need not wait until this replica's link is idle.
  void sound();
  /// False if all that it has written is known to have arrived.
  [[nodiscard]] bool may_be_sending() const { return may_be_sending_; }

  /// A paused or vanished peer's socket stays open. Empty frames show a peer that this end lives, and their absence
  /// ends the connection.
  void tick();
  void spare_stalled_peer();

 private:
  struct Session {
    std::shared_ptr<Connection> connection;
    Task ended;
    PeerChannel* carrier = nullptr;
    bool has_silent_carrier = false;
    Inbox inbox;
    Route route;
    StallWatch stall;
    std::optional<wire::Notice> notice;
    Instant began_at = std::chrono::steady_clock::now();
    Instant pinged_at = began_at;
    Instant sounded_at;
    std::optional<Instant> unanswered_since;  ///< It has been sounded, and no frame has come.
    bool far = false;
    bool writing = false;
    bool may_be_owed = false;  ///< An acknowledgement.
    bool wrote_since_tick = true;
  };

  void read(const std::shared_ptr<Session>& session);
  void take_frames(const std::shared_ptr<Session>& session, std::optional<wire::Frame> first);
  /// Whether the session goes on.
  bool take_frame(const std::shared_ptr<Session>& session, std::optional<wire::Frame> frame);
  void echo(Duration ping);
  void take_echo(Duration echo);
  void write(const wire::Frame& frame);
  void transmit(const wire::Frame& frame);
  void drop_stale();
  void plan_ping();
  void transmit_ping();
  void watch_carrier();
  [[nodiscard]] bool is_silent() const;

  int crowd_;
  int ticks_ = 0;
  bool may_be_sending_ = false;
  Instant next_ping_at_;
  Instant unhurried_until_;
  Task closed_;
  Task stalled_;
  Events events_;
  Outbox outbox_;
  std::shared_ptr<Session> session_;
  std::atomic<bool> connected_ = false;
  bool refused_ = false;
};

}  // namespace tieline::node
