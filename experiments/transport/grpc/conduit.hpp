#pragma once

#include <grpcpp/support/async_stream.h>

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "node/transport/framing.hpp"
#include "node/transport/network_loop.hpp"

namespace tieline::node {

/// Either end of one gRPC stream.
class Stream {
 public:
  virtual ~Stream() = default;
  virtual void read(wire::Frame& frame, void* tag) = 0;
  virtual void write(const wire::Frame& frame, void* tag) = 0;
  virtual void cancel() = 0;
};

/// One service's traffic with one peer, over whichever stream is open at the time. Only `connected` may be called
/// off the network thread.
class Conduit {
 public:
  struct Events {
    std::function<void(bool connected)> changed;
    /// Answers false while the protocol thread is behind, which slows the reading.
    std::function<bool(std::vector<std::string> envelopes)> received;
    std::function<void(const wire::Frame&)> sent;
    std::function<void(std::size_t envelopes)> dropped;
  };

  Conduit(NetworkLoop& loop, Events events) : loop_(loop), events_(std::move(events)) {}

  /// Replaces any earlier stream. `ended` is called once this one has ended.
  void open(std::shared_ptr<Stream> stream, Task ended);
  void close();
  [[nodiscard]] bool connected() const { return connected_; }

  /// Envelopes that come while a frame is being written share the next one.
  void send(Outbox::Envelope envelope);

 private:
  struct Session {
    std::shared_ptr<Stream> stream;
    Task ended;
    Inbox inbox;
    wire::Frame incoming;
    bool writing = false;
  };

  void read(const std::shared_ptr<Session>& session);
  void take_frame(const std::shared_ptr<Session>& session, bool ok);
  void flush();
  void drop_stale();

  NetworkLoop& loop_;
  Events events_;
  Outbox outbox_;
  std::shared_ptr<Session> session_;
  std::atomic<bool> connected_ = false;
};

}  // namespace tieline::node
