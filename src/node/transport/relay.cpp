#include "node/transport/relay.hpp"

namespace tieline::node {
namespace {

/// No field has the number 0, so no envelope begins so.
constexpr char relayed_mark = '\0';
constexpr int center_bits = 32;

}  // namespace

Outbox::Envelope serialise(const wire::Relayed& relayed) {
  std::string bytes(1, relayed_mark);
  relayed.AppendToString(&bytes);
  return std::make_shared<const std::string>(std::move(bytes));
}

bool is_relayed(std::string_view bytes) {
  return bytes.starts_with(relayed_mark);
}

std::optional<wire::Relayed> parse_relayed(std::string_view bytes) {
  std::optional<wire::Relayed> relayed(std::in_place);
  if (!is_relayed(bytes) || !relayed->ParseFromArray(bytes.data() + 1, static_cast<int>(bytes.size() - 1))) {
    relayed.reset();
  }
  return relayed;
}

std::uint64_t wire_name(ReplicaId replica) {
  return std::uint64_t{replica.index} << center_bits | raw(replica.center);
}

ReplicaId replica_named(std::uint64_t name) {
  return {static_cast<CenterId>(static_cast<std::uint32_t>(name)), static_cast<std::uint32_t>(name >> center_bits)};
}

}  // namespace tieline::node
