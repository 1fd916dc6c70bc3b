#pragma once

// Envelopes to bytes and back.

#include <string>

#include "node/transport/framing.hpp"
#include "proto/envelope.pb.h"

namespace tieline::node {

/// `bytes` is its serialised size.
CancellationLevel cancellation_of(const wire::CenterEnvelope& envelope, std::size_t bytes);
CancellationLevel cancellation_of(const wire::PeerEnvelope& envelope, std::size_t bytes);

/// `remote` is false on loopback, where saving bytes saves no time.
std::string serialise(const wire::CenterEnvelope& envelope, bool remote);
std::string serialise(const wire::PeerEnvelope& envelope, bool remote);

bool parse(const std::string& bytes, wire::CenterEnvelope& envelope);
bool parse(const std::string& bytes, wire::PeerEnvelope& envelope);

/// The snapshot whose decision makes it useless, or zero.
SnapshotId snapshot_served_by(const wire::PeerEnvelope& envelope);
SnapshotId snapshot_served_by(const wire::CenterEnvelope& envelope);

}  // namespace tieline::node
