#include "node/transport/peer_channel.hpp"

#include <algorithm>
#include <utility>

namespace tieline::node {
namespace {

using std::chrono::microseconds;

// A starting replica speaks before its peers have redialled. Keeping its words this long saves it a round of retries.
constexpr Duration keep_while_down = std::chrono::seconds(1);
/// A living peer sends something at least every second tick. Ticks, unlike a clock, stop while this replica is paused.
constexpr int most_quiet_ticks = 4;
constexpr Duration far_round_trip = std::chrono::milliseconds(5);
/// What one peer may have read before the others and the timers have their turn.
constexpr std::size_t bytes_per_turn = piece_bytes;
constexpr std::size_t least_frame_weight = 256;
/// An early alarm may be false. It then costs a handshake, so it is not raised again for so long.
constexpr Duration unhurried_after_a_stall = std::chrono::seconds(30);
/// These two are for each crowd, squared.
constexpr Duration carriers_sounded_every = std::chrono::milliseconds(100);
constexpr Duration longest_silence_of_a_carrier = std::chrono::milliseconds(250);

}  // namespace

PeerChannel::~PeerChannel() {
  if (session_) {
    session_->connection->close();
  }
}

void PeerChannel::open(std::shared_ptr<Connection> connection, Task ended, PeerChannel* carrier) {
  // The protocol would find the loss too, but only after a probe and its reply.
  const bool may_have_swallowed = tcp_state().unacknowledged_for.has_value();
  close();
  drop_stale();
  if (may_have_swallowed) {
    outbox_.repeat_kept();
  }
  session_ = std::make_shared<Session>(
      Session{.connection = std::move(connection), .ended = std::move(ended), .carrier = carrier});
  session_->far = tcp_state().least_round_trip >= far_round_trip;
  session_->connection->set_keepalive(std::chrono::seconds(crowd_));
  plan_ping();
  connected_ = true;
  refused_ = false;
  events_.changed(true);
  read(session_);
  flush();
}

void PeerChannel::close() {
  if (const auto session = std::exchange(session_, nullptr)) {
    session->connection->close();
    outbox_.rewind();
    drop_stale();
    connected_ = false;
    events_.changed(false);
    if (closed_) {
      std::exchange(closed_, nullptr)();
    }
  }
}

void PeerChannel::queue(Outbox::Envelope envelope, CancellationLevel cancellation, SnapshotId serves) {
  if (!session_) {
    drop_stale();
  }
  if (!outbox_.push(std::move(envelope), std::chrono::steady_clock::now(), cancellation, serves)) {
    events_.dropped(1);
  }
}

void PeerChannel::drop_stale() {
  events_.dropped(outbox_.drop_older(std::chrono::steady_clock::now() - keep_while_down));
}

void PeerChannel::notify(const wire::Notice& notice) {
  if (session_) {
    (session_->notice ? *session_->notice : session_->notice.emplace()).MergeFrom(notice);
    flush();
  }
}

void PeerChannel::flush() {
  if (session_ && !session_->writing && session_->notice) {
    wire::Frame frame;
    *frame.mutable_notice() = *std::exchange(session_->notice, std::nullopt);
    transmit(frame);
  }
  if (can_send()) {
    session_->far ? events_.waiting(*this) : write(outbox_.next_frame());
  }
}

std::size_t PeerChannel::send(std::size_t bytes, double bytes_per_s) {
  const wire::Frame frame = outbox_.next_frame(bytes);
  if (session_->far) {  // It may have become near while it waited, and would keep that pace.
    session_->connection->set_pace(bytes_per_s);
  }
  write(frame);
  return frame.ByteSizeLong();
}

TcpState PeerChannel::tcp_state() const {
  if (!session_) {
    return {};
  }
  TcpState state = session_->connection->tcp_state();
  state.least_round_trip = session_->route.round_trip(state.least_round_trip);
  return state;
}

bool PeerChannel::ping_due() const {
  return std::chrono::steady_clock::now() >= next_ping_at_ && session_ && !session_->writing;
}

void PeerChannel::plan_ping() {
  next_ping_at_ = session_->pinged_at + session_->route.ping_gap(crowd_);
}

void PeerChannel::ping() {
  session_->pinged_at = std::chrono::steady_clock::now();
  plan_ping();
  transmit_ping();
}

void PeerChannel::sound() {
  if (session_ && !session_->writing) {
    session_->sounded_at = std::chrono::steady_clock::now();
    session_->unanswered_since = session_->unanswered_since.value_or(session_->sounded_at);
    transmit_ping();
  }
}

void PeerChannel::transmit_ping() {
  wire::Frame frame;
  frame.set_ping_us((std::chrono::steady_clock::now() - session_->began_at) / microseconds(1));
  transmit(frame);
}

// Both ends leave out the time that a frame lay unread, or a busy process would pass for a distant one. The
// kernel knows that time only of the last frame.
void PeerChannel::echo(Duration ping) {
  if (!session_->writing && !session_->connection->has_more()) {
    wire::Frame frame;
    frame.set_echo_us((ping + tcp_state().since_arrival) / microseconds(1));
    transmit(frame);
  }
}

void PeerChannel::take_echo(Duration echo) {
  // The echo of a sounding may have waited in this replica's own queue.
  if (session_->connection->has_more() || session_->sounded_at > session_->pinged_at) {
    return;
  }
  const Instant now = std::chrono::steady_clock::now();
  const TcpState kernels = session_->connection->tcp_state();
  session_->route.note_echo(now, now - kernels.since_arrival - session_->began_at - echo, kernels.least_round_trip);
  plan_ping();
  const Duration round_trip = session_->route.round_trip(kernels.least_round_trip);
  if (const bool far = round_trip >= far_round_trip; std::exchange(session_->far, far) != far) {
    session_->connection->lift_pace();
    events_.moved(far, round_trip);
  }
}

void PeerChannel::spare_stalled_peer() {
  may_be_sending_ = may_be_sending_ && session_ && !session_->connection->spare_stalled_peer();
}

bool PeerChannel::is_stalled() const {
  return session_ && (session_->stall.lasts(tcp_state()) || (session_->carrier && session_->carrier->is_silent()));
}

bool PeerChannel::is_silent() const {
  if (!session_ || !session_->unanswered_since) {
    return false;
  }
  const TcpState state = tcp_state();
  return std::min<Duration>(std::chrono::steady_clock::now() - *session_->unanswered_since, state.since_arrival) >
         crowd_ * crowd_ * (longest_silence_of_a_carrier + 3 * state.least_round_trip);
}

// A paused carrier's machine acknowledges all that its tunnels are sent. And silence in a tunnel may be the peer's.
void PeerChannel::watch_carrier() {
  PeerChannel& carrier = *session_->carrier;
  const Duration gap = crowd_ * crowd_ * carriers_sounded_every;
  if (carrier.session_ && std::chrono::steady_clock::now() - carrier.session_->sounded_at >= gap &&
      carrier.tcp_state().since_arrival >= gap) {
    carrier.sound();
  }
  if (const bool is_silent = carrier.is_silent();
      !std::exchange(session_->has_silent_carrier, is_silent) && is_silent) {
    stalled_();
  }
}

void PeerChannel::look_for_stall() {
  if (session_ && session_->carrier != nullptr) {
    watch_carrier();
  }
  if (!stalled_ || !session_ || !session_->may_be_owed) {
    return;
  }
  const TcpState state = tcp_state();
  session_->may_be_owed = state.unacknowledged_for || state.unsent_bytes > 0;
  if (!session_->may_be_owed) {
    outbox_.keep_from_now();
  }
  const Instant now = std::chrono::steady_clock::now();
  if (session_->stall.begins(now, state, crowd_, now >= unhurried_until_)) {
    unhurried_until_ = now + unhurried_after_a_stall;
    sound();
    stalled_();
  }
}

// The ping gives a sound route the chance to end it.
void PeerChannel::presume_stall() {
  if (!stalled_ || !session_ || is_stalled()) {
    return;
  }
  session_->stall.presume(tcp_state());
  sound();
  stalled_();
}

void PeerChannel::tick() {
  ticks_ = (ticks_ + 1) % crowd_;
  if (ticks_ != 0 || !session_) {
    return;
  }
  if (session_->connection->tick() >= most_quiet_ticks) {
    close();
  } else if (!std::exchange(session_->wrote_since_tick, false) && !session_->writing) {
    transmit({});
  }
}

void PeerChannel::write(const wire::Frame& frame) {
  events_.sent(frame);
  transmit(frame);
}

void PeerChannel::transmit(const wire::Frame& frame) {
  may_be_sending_ = session_->may_be_owed = session_->writing = session_->wrote_since_tick = true;
  session_->connection->write(frame, [this, session = session_](bool ok) {
    session->writing = !ok;  // After a failure the read fails too, and ends the session.
    flush();
  });
}

void PeerChannel::read(const std::shared_ptr<Session>& session) {
  session->connection->read([this, session](auto frame) { take_frames(session, std::move(frame)); });
}

// A busy loop takes long over each turn. At one frame a turn, it would fall ever further behind a peer that is less
// busy.
void PeerChannel::take_frames(const std::shared_ptr<Session>& session, std::optional<wire::Frame> first) {
  std::size_t bytes = 0;
  for (auto frame = std::move(first);; frame = session->connection->take_frame()) {
    bytes += frame ? std::max(least_frame_weight, frame->ByteSizeLong()) : 0;
    if (!take_frame(session, std::move(frame))) {
      return;
    }
    if (bytes >= bytes_per_turn || !session->connection->has_frame()) {
      read(session);
      return;
    }
  }
}

bool PeerChannel::take_frame(const std::shared_ptr<Session>& session, std::optional<wire::Frame> frame) {
  const bool current = frame && session == session_;
  session->unanswered_since.reset();
  if (current && frame->ping_us() != 0) {
    echo(microseconds(frame->ping_us()));
  } else if (current && frame->echo_us() != 0) {
    take_echo(microseconds(frame->echo_us()));
  }
  if (current && frame->has_notice()) {
    events_.noticed(frame->notice());
  }
  auto envelopes = current ? session->inbox.take(std::move(*frame)) : std::nullopt;
  if (!envelopes) {
    if (session == session_) {
      close();
    }
    session->ended();
    return false;
  }
  for (std::string& envelope : *envelopes) {
    events_.received(std::move(envelope));
  }
  return true;
}

}  // namespace tieline::node
