#pragma once

// How the ledger lies on a disk. Every row but the format is a checksum followed by a protobuf message.

#include <google/protobuf/message_lite.h>

#include <optional>
#include <string>
#include <string_view>

#include "ledger/ledger.hpp"

namespace tieline::ledger {

inline constexpr std::string_view format_key = "ledger/format";
inline constexpr std::string_view disk_format = "1";
inline constexpr std::string_view head_key = "ledger/head";
inline constexpr std::string_view activated_key = "ledger/activated";

std::string entry_key(Slot slot);
std::string outcome_key(SnapshotId snapshot);
/// All of one center's approvals lie between its own and the next center's.
std::string first_approval_key(CenterId center);
std::string approval_key(const peer::Amendment& amendment, CenterId center);
/// The index row of what a record is about. No two entries share one. Nothing for `joined` and `absences`.
std::optional<std::string> subject_key(const peer::Record& record);

std::string encode_row(const google::protobuf::MessageLite& message);
/// False if the row is damaged.
[[nodiscard]] bool decode_row(std::string_view row, google::protobuf::MessageLite& message);

/// What to tell the operator of a program that lacks the active version.
std::string unsupported(Protocol active, Protocol spoken);
/// What the row at `activated_key` names, or 0. It is synced before the log's head, so a crash can leave it ahead.
Protocol activated_in(const std::optional<std::string>& activated_row);
/// Throws if the row at `activated_key` says that the disk may hold what this program would misread.
void require_readable(const std::optional<std::string>& activated_row, Protocol spoken);

}  // namespace tieline::ledger
