#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "node/settings/config.hpp"
#include "node/transport/tcp_state.hpp"
#include "node/transport/tls_stream.hpp"
#include "proto/frame.pb.h"

namespace tieline::node {

/// The most that one TLS record holds.
inline constexpr std::size_t record_bytes = 16384;

using Tcp = boost::asio::ip::tcp;

/// TLS 1.3 that shows this replica's certificate, and requires one. It has no authorities yet.
boost::asio::ssl::context peer_tls(const NodeConfig& config);

/// A frame as it goes into the TLS stream.
std::string encode(const wire::Frame& frame);
/// Its size in the TCP stream, with the overhead of TLS 1.3.
std::size_t wire_bytes(const wire::Frame& frame);
wire::Frame greeting(wire::Service service);

/// Frames over one TLS connection. It lives while an operation is under way, and after any failure it is closed and
/// every operation fails. One read and one write may be under way at a time.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using Socket = TlsStream::Socket;
  using Done = std::function<void(bool ok)>;
  using Read = std::function<void(std::optional<wire::Frame>)>;

  Connection(boost::asio::io_context& loop, boost::asio::ssl::context& tls) : stream_(loop, tls) {}

  [[nodiscard]] Socket& socket() { return stream_.socket(); }
  /// Once the socket is connected.
  void handshake(boost::asio::ssl::stream_base::handshake_type side, Done done);
  /// What the other end showed in the handshake.
  [[nodiscard]] const std::string& peer_certificate() const { return peer_certificate_; }
  /// Why the handshake or a read failed, as `tls_failure` gives it.
  [[nodiscard]] const std::optional<std::string>& failure() const { return failure_; }
  /// The other end's IP address, also once the connection is closed.
  [[nodiscard]] const std::string& peer_address() const { return peer_address_; }

  void read(Read done);
  /// Whether a whole frame has arrived, and `take_frame` may be called. It never waits. Not while a read is under way.
  [[nodiscard]] bool has_frame();
  /// Whether any byte has come after the frames that were taken.
  [[nodiscard]] bool has_more();
  /// Nothing if the frame is malformed.
  std::optional<wire::Frame> take_frame();
  void write(const wire::Frame& frame, Done done);
  void close();

  [[nodiscard]] TcpState tcp_state() { return TcpState::of(socket().native_handle()); }
  /// Has the kernel spread a frame's packets.
  void set_pace(double bytes_per_s);
  void lift_pace() { set_pace(1e15); }

  /// Keeps the connection to a peer that is there but does not read. To be called about every second, until it says
  /// that all that was written has arrived.
  bool spare_stalled_peer();
  /// The kernel probes an idle connection after so long, at the end that dials.
  void set_keepalive(std::chrono::seconds idle);
  /// Counts a tick of its owner's clock, and gives the number since anything last arrived.
  int tick() { return ++quiet_ticks_; }

 private:
  [[nodiscard]] std::size_t first_frame_bytes() const;
  void go_on_shaking_hands(Done done);
  bool read_until_frame();
  void read_more(Read done);
  void write_bytes(std::string bytes, Done done);
  void finish(Done done, bool ok);
  void fail(const boost::system::error_code& error);
  void choose_congestion_control();
  void set_tcp_option(int option, int value);

  TlsStream stream_;
  Socket::wait_type read_awaits_ = Socket::wait_read;
  int unacknowledged_limit_ms_ = 0;
  std::string unread_;
  std::string peer_certificate_;
  std::string peer_address_;
  std::optional<std::string> failure_;
  int quiet_ticks_ = 0;
  bool has_failed_ = false;
  bool peer_stalled_ = false;
  LossWatch loss_;
  bool is_lossy_ = false;
};

/// Keeps a socket from a program that this process starts or becomes.
void close_on_exec(int descriptor);

}  // namespace tieline::node
