// Linked with the product's own objects, this makes the next release. It speaks a later protocol version, and sends
// each round's message in a new field, of which today's program can make nothing.

#include <google/protobuf/unknown_field_set.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <string>

#include "ledger/protocol.hpp"
#include "proto/envelope.pb.h"

namespace tieline::node {

// NOLINTBEGIN(misc-use-internal-linkage): the linker calls them.
ledger::Protocol real_protocol() asm("__real_" PROTOCOL_SYMBOL);
ledger::Protocol next_protocol() asm("__wrap_" PROTOCOL_SYMBOL);
std::string real_serialise(const wire::PeerEnvelope& envelope, bool remote) asm("__real_" SERIALISE_SYMBOL);
std::string next_serialise(const wire::PeerEnvelope& envelope, bool remote) asm("__wrap_" SERIALISE_SYMBOL);
bool real_parse(const std::string& bytes, wire::PeerEnvelope& envelope) asm("__real_" PARSE_SYMBOL);
bool next_parse(const std::string& bytes, wire::PeerEnvelope& envelope) asm("__wrap_" PARSE_SYMBOL);
// NOLINTEND(misc-use-internal-linkage)

ledger::Protocol next_protocol() {
  return real_protocol() + 1;
}

std::string next_serialise(const wire::PeerEnvelope& envelope, bool remote) {
  constexpr int new_field = 1000;
  if (!envelope.has_round()) {
    return real_serialise(envelope, remote);
  }
  wire::PeerEnvelope changed;
  wire::PeerEnvelope::GetReflection()->MutableUnknownFields(&changed)->AddLengthDelimited(new_field,
                                                                                          envelope.SerializeAsString());
  return real_serialise(changed, remote);
}

bool next_parse(const std::string& bytes, wire::PeerEnvelope& envelope) {
  static std::atomic<bool> has_come = false;
  if (!real_parse(bytes, envelope)) {
    return false;
  }
  const auto& unknown = wire::PeerEnvelope::GetReflection()->GetUnknownFields(envelope);
  if (unknown.empty()) {
    return true;
  }
  if (!has_come.exchange(true)) {
    spdlog::info("event=new_form_received");
  }
  return envelope.ParseFromString(std::string(unknown.field(0).length_delimited()));
}

}  // namespace tieline::node
