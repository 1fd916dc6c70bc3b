#pragma once

// The ledger, the store and the rounds change their state as they read a message, so they cannot refuse it half way.
// What they take for granted is tested here first. What only the solver reads, it tests itself, on a worker.

#include "base/federation.hpp"
#include "proto/envelope.pb.h"

namespace tieline::node {

/// These throw Malformed. They give false for a message about other members than these, which a sound peer sends while
/// one of the two has yet to learn of an amendment.
[[nodiscard]] bool screen(const wire::PeerEnvelope& envelope, const Membership& membership);
[[nodiscard]] bool screen(const wire::CenterEnvelope& envelope, const Membership& membership);

}  // namespace tieline::node
