#include "node/transport/envelopes.hpp"

#include "store/compression.hpp"

namespace tieline::node {

// A repeated write and a page of the vault's log name blobs without carrying them. If they passed the blobs, the
// receiver would ask for those again, and on a slow link the copies would pile up.
bool is_patient(const wire::CenterEnvelope& envelope) {
  return envelope.vault().request().has_write() || envelope.vault().reply().records_size() > 0;
}

bool is_patient(const wire::PeerEnvelope& /*envelope*/) {
  return false;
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
