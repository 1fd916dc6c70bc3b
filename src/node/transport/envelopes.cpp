#include "node/transport/envelopes.hpp"

#include "store/compression.hpp"

namespace tieline::node {
namespace {

/// The longest chains of exchanges are made of messages below this size.
constexpr std::size_t most_hasty_bytes = 8 << 10;
/// A longer blob most likely goes to a replica that fills the gaps on its disk, which no snapshot waits for.
constexpr std::size_t most_awaited_blob_bytes = 128 << 10;

// A probe that passed a request, or a reply that passed a response, would have it sent again.
CancellationLevel cancellation_of(const peer::RoundMessage& message, std::size_t bytes) {
  const bool names_calls = message.probe().nonces_size() + message.probe_reply().nonces_size() > 0;
  return bytes <= most_hasty_bytes && !names_calls ? CancellationLevel::hasty : CancellationLevel::in_turn;
}

}  // namespace

// A repeated write and a page of the store's log name blobs without carrying them. If they passed the blobs, the
// receiver would ask for those again, and on a slow link the copies would pile up. So it is with a response that has no
// details. Nobody waits for an outage's detail before the seal.
CancellationLevel cancellation_of(const wire::CenterEnvelope& envelope, std::size_t bytes) {
  if (envelope.store().reply().content().size() > most_awaited_blob_bytes) {
    return CancellationLevel::background;
  }
  const bool patient = envelope.store().request().has_write() || envelope.store().reply().records_size() > 0 ||
                       envelope.intra_center().response().has_details() ||
                       (envelope.intra_center().details().of_outages() && bytes > most_hasty_bytes);
  return patient ? CancellationLevel::patient : cancellation_of(envelope.intra_center().common(), bytes);
}

CancellationLevel cancellation_of(const wire::PeerEnvelope& envelope, std::size_t bytes) {
  return cancellation_of(envelope.round(), bytes);
}

// A receiver that still waits for one of these asks again, and is told of the decision.
SnapshotId snapshot_served_by(const wire::PeerEnvelope& envelope) {
  const peer::RoundMessage& message = envelope.round();
  const bool is_work = message.has_request() || message.has_response() || message.has_base() || message.has_opened();
  return SnapshotId{is_work ? message.snapshot() : 0};
}

// A sibling that is behind may still build the seal from them, which spares the link its bytes.
SnapshotId snapshot_served_by(const wire::CenterEnvelope& /*envelope*/) {
  return {};
}

// Details and seals repeat themselves. What goes to other centers is packed to the bit already.
std::string serialise(const wire::CenterEnvelope& envelope, bool remote) {
  constexpr std::size_t least_bytes = 2048;
  std::string bytes = envelope.SerializeAsString();
  if (bytes.size() < least_bytes || !remote) {
    return bytes;
  }
  wire::CenterEnvelope outer;
  outer.set_compressed(store::compress(bytes));
  return outer.SerializeAsString();
}

std::string serialise(const wire::PeerEnvelope& envelope, bool /*remote*/) {
  return envelope.SerializeAsString();
}

bool parse(const std::string& bytes, wire::CenterEnvelope& envelope) {
  if (!envelope.ParseFromString(bytes)) {
    return false;
  }
  if (!envelope.has_compressed()) {
    return true;
  }
  const auto inner = store::decompress(envelope.compressed());
  return inner && envelope.ParseFromString(*inner);
}

bool parse(const std::string& bytes, wire::PeerEnvelope& envelope) {
  return envelope.ParseFromString(bytes);
}

}  // namespace tieline::node
