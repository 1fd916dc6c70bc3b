#include "node/transport/peer_channel.hpp"

#include <utility>

namespace tieline::node {
namespace {

// A starting replica speaks before its peers have redialled. Keeping its words this long saves it a round of retries.
constexpr Duration keep_while_down = std::chrono::seconds(1);
constexpr Duration pause_when_behind = std::chrono::milliseconds(20);

}  // namespace

void Conduit::open(std::shared_ptr<Stream> stream, Task ended) {
  close();
  drop_stale();
  session_ = std::make_shared<Session>(Session{.stream = std::move(stream), .ended = std::move(ended)});
  connected_ = true;
  events_.changed(true);
  read(session_);
  flush();
}

void Conduit::close() {
  if (const auto session = std::exchange(session_, nullptr)) {
    session->stream->cancel();
    outbox_.rewind();
    drop_stale();
    connected_ = false;
    events_.changed(false);
  }
}

void Conduit::send(Outbox::Envelope envelope) {
  if (!session_) {
    drop_stale();
  }
  if (!outbox_.push(std::move(envelope), std::chrono::steady_clock::now())) {
    events_.dropped(1);
  }
  flush();
}

void Conduit::drop_stale() {
  events_.dropped(outbox_.drop_older(std::chrono::steady_clock::now() - keep_while_down));
}

void Conduit::flush() {
  if (!session_ || session_->writing || outbox_.empty()) {
    return;
  }
  const wire::Frame frame = outbox_.next_frame();
  session_->writing = true;
  session_->stream->write(frame, loop_.tag([this, session = session_](bool ok) {
    session->writing = !ok;  // After a failure the read fails too, and ends the session.
    flush();
  }));
  events_.sent(frame);
}

void Conduit::read(const std::shared_ptr<Session>& session) {
  session->stream->read(session->incoming, loop_.tag([this, session](bool ok) { take_frame(session, ok); }));
}

void Conduit::take_frame(const std::shared_ptr<Session>& session, bool ok) {
  auto envelopes = ok && session == session_ ? session->inbox.take(std::move(session->incoming)) : std::nullopt;
  if (!envelopes) {
    if (session == session_) {
      close();
    }
    session->ended();
  } else if (envelopes->empty() || events_.received(std::move(*envelopes))) {
    read(session);
  } else {
    loop_.after(pause_when_behind, [this, session] { read(session); });
  }
}

}  // namespace tieline::node
