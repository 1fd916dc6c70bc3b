#include "node/transport/connection.hpp"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <array>
#include <boost/asio/post.hpp>
#include <boost/endian/buffers.hpp>
#include <cstring>
#include <string_view>
#include <utility>

#include "node/identity/certificates.hpp"
#include "node/transport/framing.hpp"
#include "node/transport/handshake_log.hpp"

namespace tieline::node {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Length = boost::endian::little_uint32_buf_t;

constexpr std::size_t longest_frame_bytes = 4 * piece_bytes;
/// Room for the longest message that a snapshot waits for. It takes no memory until it is used.
constexpr int first_window_bytes = 1 << 20;
/// TCP doubles its pauses while a cut lasts, and would stay silent long after it has healed. Dialling again is sooner.
/// So a connection ends once this many of the kernel's probes, a second apart, would have gone unanswered.
constexpr int lost_keepalives = 4;
/// TCP_RTO_MAX_MS, which caps those pauses. Linux before 6.15 refuses it, and pauses for up to 2 s within that limit.
constexpr int longest_pause_option = 44;
constexpr int longest_pause_ms = 1000;
/// TCP_RTO_MIN_US, of the same version: what a lost last segment waits beyond a round trip. Less than this would not
/// outlast a delayed acknowledgement.
constexpr int shortest_pause_option = 45;
constexpr int lossy_shortest_pause_us = 50'000;
constexpr int usual_shortest_pause_us = 200'000;

}  // namespace

asio::ssl::context peer_tls(const NodeConfig& config) {
  asio::ssl::context tls(asio::ssl::context::tlsv13);
  tls.use_certificate_chain(asio::buffer(config.certificate_pem));
  tls.use_private_key(asio::buffer(config.private_key_pem), asio::ssl::context::pem);
  tls.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  // The peer has the authority already. Checking it here and parsing it there would take a third of a handshake.
  SSL_CTX_set_mode(tls.native_handle(), SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(tls.native_handle(), 0);  // Every connection proves its certificate anew.
  return tls;
}

std::string encode(const wire::Frame& frame) {
  const Length length(static_cast<std::uint32_t>(frame.ByteSizeLong()));
  std::string bytes(length.data(), length.data() + sizeof length);
  frame.AppendToString(&bytes);
  return bytes;
}

std::size_t wire_bytes(const wire::Frame& frame) {
  constexpr std::size_t record_overhead = 22;
  const std::size_t bytes = sizeof(Length) + frame.ByteSizeLong();
  return bytes + (bytes + record_bytes - 1) / record_bytes * record_overhead;
}

wire::Frame greeting(wire::Service service) {
  wire::Frame frame;
  frame.mutable_greeting()->set_protocol(ledger::own_protocol());
  frame.mutable_greeting()->set_service(service);
  return frame;
}

void close_on_exec(int descriptor) {
  fcntl(descriptor, F_SETFD, FD_CLOEXEC);
}

void Connection::set_tcp_option(int option, int value) {
  setsockopt(socket().native_handle(), IPPROTO_TCP, option, &value, sizeof value);
}

void Connection::set_pace(double bytes_per_s) {
  const auto rate = static_cast<std::uint64_t>(bytes_per_s);
  setsockopt(socket().native_handle(), SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
}

// The uplink sets the pace, and Reno gets least in its way. But random losses hold Reno's window at a few segments.
// Where Linux does not let this user choose BBR, Reno stays.
void Connection::choose_congestion_control() {
  const std::string_view name = is_lossy_ ? "bbr" : "reno";
  setsockopt(socket().native_handle(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
  set_tcp_option(shortest_pause_option, is_lossy_ ? lossy_shortest_pause_us : usual_shortest_pause_us);
}

// Linux applies the limit to a closed window too, although that is acknowledged. The ticks bound such a wait.
bool Connection::spare_stalled_peer() {
  const TcpState state = tcp_state();
  if (std::exchange(peer_stalled_, state.receiver_full) != state.receiver_full) {
    set_tcp_option(TCP_USER_TIMEOUT, peer_stalled_ ? 0 : unacknowledged_limit_ms_);
  }
  if (const bool is_lossy = loss_.is_lossy(state); std::exchange(is_lossy_, is_lossy) != is_lossy) {
    choose_congestion_control();
  }
  return state.unsent_bytes + state.flying_bytes + state.lost_bytes == 0;
}

void Connection::set_keepalive(std::chrono::seconds idle) {
  unacknowledged_limit_ms_ = 1000 * (static_cast<int>(idle.count()) + lost_keepalives);
  set_tcp_option(TCP_KEEPIDLE, static_cast<int>(idle.count()));
  set_tcp_option(TCP_USER_TIMEOUT, unacknowledged_limit_ms_);
}

void Connection::handshake(asio::ssl::stream_base::handshake_type side, Done done) {
  close_on_exec(socket().native_handle());
  set_tcp_option(TCP_NODELAY, 1);
  choose_congestion_control();
  // On a slow link, what waits stays in the outbox, where short envelopes can still pass it.
  set_tcp_option(TCP_NOTSENT_LOWAT, 2 * piece_bytes);
  // The kernel widens a receive window only after it has held a message up for a round trip. Raising the low-water mark
  // for a moment widens it now, and unlike SO_RCVBUF leaves it free to grow.
  for (const int mark : {first_window_bytes, 1}) {
    setsockopt(socket().native_handle(), SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark);
  }
  set_keepalive(std::chrono::seconds(1));
  set_tcp_option(longest_pause_option, longest_pause_ms);
  if (side == asio::ssl::stream_base::client) {
    // The end that dials must notice too, even if it has nothing to say.
    error_code closed;
    std::ignore = socket().set_option(asio::socket_base::keep_alive(true), closed);
    set_tcp_option(TCP_KEEPINTVL, 1);
  }
  error_code gone;
  peer_address_ = socket().remote_endpoint(gone).address().to_string();
  stream_.begin(side);
  go_on_shaking_hands(std::move(done));
}

void Connection::go_on_shaking_hands(Done done) {
  const TlsStream::Progress progress = stream_.handshake();
  if (progress.awaits) {
    socket().async_wait(*progress.awaits, [self = shared_from_this(), done = std::move(done)](error_code) mutable {
      self->go_on_shaking_hands(std::move(done));
    });
    return;
  }
  if (progress.failed) {
    fail(progress.failed);
  } else if (const X509* certificate = SSL_get0_peer_certificate(&stream_.session())) {
    peer_certificate_ = to_pem(*certificate);
  }
  finish(std::move(done), !progress.failed);
}

void Connection::finish(Done done, bool ok) {
  asio::post(socket().get_executor(), [self = shared_from_this(), done = std::move(done), ok] { done(ok); });
}

void Connection::fail(const error_code& error) {
  if (!std::exchange(has_failed_, true)) {
    failure_ = tls_failure(stream_.session(), error);
  }
  close();
}

void Connection::close() {
  error_code ignored;
  std::ignore = socket().close(ignored);
}

std::size_t Connection::first_frame_bytes() const {
  Length length(0);
  if (unread_.size() >= sizeof length) {
    std::memcpy(length.data(), unread_.data(), sizeof length);
  }
  return length.value();
}

// Bytes that end with a frame are most likely all that has come, and the wait for more would show if they are not.
bool Connection::has_frame() {
  return (!unread_.empty() || stream_.has_read_ahead()) && read_until_frame();
}

bool Connection::has_more() {
  error_code closed;
  return !unread_.empty() || stream_.has_read_ahead() || socket().available(closed) > 0;
}

bool Connection::read_until_frame() {
  read_awaits_ = Socket::wait_read;
  while (first_frame_bytes() <= longest_frame_bytes && unread_.size() < sizeof(Length) + first_frame_bytes()) {
    unread_.reserve(sizeof(Length) + first_frame_bytes());
    std::array<char, record_bytes> record;
    const TlsStream::Progress progress = stream_.read(record);
    if (progress.failed) {
      fail(progress.failed);
      return false;
    }
    if (progress.awaits) {
      read_awaits_ = *progress.awaits;
      return false;
    }
    quiet_ticks_ = 0;
    unread_.append(record.data(), progress.bytes);
  }
  return true;
}

std::optional<wire::Frame> Connection::take_frame() {
  const std::size_t bytes = first_frame_bytes();
  std::optional<wire::Frame> frame(std::in_place);
  if (bytes > longest_frame_bytes || !frame->ParseFromArray(unread_.data() + sizeof(Length), static_cast<int>(bytes))) {
    frame.reset();
    close();
  }
  unread_.erase(0, sizeof(Length) + bytes).shrink_to_fit();
  return frame;
}

void Connection::read(Read done) {
  if (!has_frame()) {
    read_more(std::move(done));
    return;
  }
  asio::post(socket().get_executor(),
             [done = std::move(done), frame = take_frame()]() mutable { done(std::move(frame)); });
}

void Connection::read_more(Read done) {
  socket().async_wait(read_awaits_, [self = shared_from_this(), done = std::move(done)](error_code failed) mutable {
    if (failed) {
      self->fail(failed);
      done(std::nullopt);
    } else if (self->read_until_frame()) {
      done(self->take_frame());
    } else {
      self->read_more(std::move(done));
    }
  });
}

// Each TLS record is a write of its own. The cork makes one packet train of a frame's records, and so one wake-up.
void Connection::write(const wire::Frame& frame, Done done) {
  std::string bytes = encode(frame);
  if (bytes.size() > record_bytes) {
    set_tcp_option(TCP_CORK, 1);
  }
  write_bytes(std::move(bytes), std::move(done));
}

void Connection::write_bytes(std::string bytes, Done done) {
  const TlsStream::Progress progress = stream_.write(bytes);
  if (progress.awaits) {
    socket().async_wait(*progress.awaits,
                        [self = shared_from_this(), bytes = std::move(bytes), done = std::move(done)](
                            error_code) mutable { self->write_bytes(std::move(bytes), std::move(done)); });
    return;
  }
  if (progress.failed) {
    close();
  } else if (bytes.size() > record_bytes) {
    set_tcp_option(TCP_CORK, 0);
  }
  finish(std::move(done), !progress.failed);
}

}  // namespace tieline::node
