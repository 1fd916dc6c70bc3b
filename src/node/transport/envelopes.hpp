#pragma once

// Envelopes to bytes and back.

#include <string>

#include "proto/envelope.pb.h"

namespace tieline::node {

/// Whether it must wait behind long envelopes that were sent before it.
bool is_patient(const wire::CenterEnvelope& envelope);
bool is_patient(const wire::PeerEnvelope& envelope);

/// `remote` is false on loopback, where saving bytes saves no time.
std::string serialise(const wire::CenterEnvelope& envelope, bool remote);
std::string serialise(const wire::PeerEnvelope& envelope, bool remote);

bool parse(const std::string& bytes, wire::CenterEnvelope& envelope);
bool parse(const std::string& bytes, wire::PeerEnvelope& envelope);

}  // namespace tieline::node
