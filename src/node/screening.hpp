#pragma once

// The ledger, the vault and the rounds change their state as they read a message, so they cannot refuse it half way.
// What they take for granted is tested here first. What only the solver reads, it tests itself, on a worker.

#include "base/federation.hpp"
#include "proto/envelope.pb.h"

namespace tieline::node {

/// These throw Malformed.
void screen(const wire::PeerEnvelope& envelope, const Membership& membership);
void screen(const wire::CenterEnvelope& envelope, const Membership& membership);

}  // namespace tieline::node
