#include "ledger/rows.hpp"

#include <fmt/core.h>

#include "proto/ledger_rows.pb.h"

namespace tieline::ledger {
namespace {

constexpr std::size_t checksum_bytes = 8;

/// Their byte order is the order of the numbers in them.
std::string ordered_key(std::string_view prefix, std::uint64_t number) {
  return fmt::format("{}{:016x}", prefix, number);
}

std::string checksum(std::string_view content) {
  return Digest::of(content).bytes().substr(0, checksum_bytes);
}

}  // namespace

std::string entry_key(Slot slot) {
  return ordered_key("ledger/entry/", slot);
}

std::string outcome_key(SnapshotId snapshot) {
  return ordered_key("ledger/outcome/", raw(snapshot));
}

std::string first_approval_key(CenterId center) {
  return ordered_key("ledger/approval/", raw(center));
}

std::string approval_key(const peer::Amendment& amendment, CenterId center) {
  return first_approval_key(center) + Digest::of(amendment.SerializeAsString()).hex();
}

std::optional<std::string> subject_key(const peer::Record& record) {
  switch (record.kind_case()) {
    case peer::Record::kPublished:
      return outcome_key(SnapshotId{record.published().snapshot()});
    case peer::Record::kIncomplete:
      return outcome_key(SnapshotId{record.incomplete().snapshot()});
    case peer::Record::kModelRegistered:
      return ordered_key("ledger/model/", record.model_registered().center()) +
             Digest::of(record.model_registered().model()).hex();
    case peer::Record::kApproval:
      return approval_key(record.approval().amendment(), CenterId{record.approval().center()});
    case peer::Record::kTakeover:
      return ordered_key(ordered_key("ledger/takeover/", record.takeover().center()), record.takeover().after_slot());
    default:
      return std::nullopt;
  }
}

std::string encode_row(const google::protobuf::MessageLite& message) {
  const std::string content = message.SerializeAsString();
  return checksum(content) + content;
}

bool decode_row(std::string_view row, google::protobuf::MessageLite& message) {
  if (row.size() < checksum_bytes) {
    return false;
  }
  const std::string_view content = row.substr(checksum_bytes);
  return row.starts_with(checksum(content)) && message.ParseFromArray(content.data(), static_cast<int>(content.size()));
}

std::string unsupported(Protocol active, Protocol spoken) {
  return fmt::format(
      "the federation uses protocol version {}, and this replica supports only protocol version {}. Install a release "
      "that supports it, remove any `newest_protocol` from its settings, and start it again with the same data folder",
      active, spoken);
}

Protocol activated_in(const std::optional<std::string>& activated_row) {
  rows::Activated activated;
  return activated_row && decode_row(*activated_row, activated) ? activated.protocol() : 0;
}

void require_readable(const std::optional<std::string>& activated_row, Protocol spoken) {
  if (const Protocol activated = activated_in(activated_row); activated > spoken) {
    throw UnsupportedProtocol(unsupported(activated, spoken));
  }
}

}  // namespace tieline::ledger
