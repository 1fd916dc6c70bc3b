#pragma once

// What both ends of a connection agree on.

#include <grpc/grpc.h>
#include <grpcpp/support/string_ref.h>

#include <array>
#include <map>
#include <string>
#include <utility>

#include "node/transport/framing.hpp"

namespace tieline::node {

enum class Service { peer, center };

/// Raise it with any change to the messages that an older replica would misread.
inline constexpr const char* protocol_version = "1";
inline constexpr const char* protocol_header = "tieline-protocol";

/// The version in a stream's metadata, cut to a length that is safe to log, or "none".
std::string stated_version(const std::multimap<grpc::string_ref, grpc::string_ref>& metadata);

inline constexpr auto connection_options = std::to_array<std::pair<const char*, int>>({
    // A stream has no deadline. Pings stand in for one: they find a paused or vanished peer, whose socket stays open.
    {GRPC_ARG_KEEPALIVE_TIME_MS, 10000},
    {GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 10000},
    {GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1},
    {GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0},
    {GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0},
    // A fixed window covers a long link from the first byte, and saves the pings that would probe for its size.
    {GRPC_ARG_HTTP2_BDP_PROBE, 0},
    {GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, 4 << 20},
    {GRPC_ARG_MAX_RECEIVE_MESSAGE_LENGTH, 4 * piece_bytes},
    {GRPC_ARG_ENABLE_CHANNELZ, 0},
});

}  // namespace tieline::node
