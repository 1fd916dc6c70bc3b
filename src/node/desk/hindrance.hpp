#pragma once

// Why a replica does not serve, in words for its operator, and what an override of its wait would risk.

#include "node/desk/desk.hpp"

namespace tieline::node {

/// For a replica that is not healthy.
Hindrance hindrance_of(const Desk::Context& context);
/// For a healthy one whose siblings have not answered.
Hindrance without_majority(const Desk::Context& context, std::string message);

/// A refusal if an override could not help.
Answer<Override> override_wait(const Desk::Context& context, bool dry_run,
                               const std::vector<ReplicaId>& unvouched = {});

/// Such as "area-1/0, area-2/1".
std::string names_of(const std::vector<ReplicaId>& replicas, const Membership& membership);

}  // namespace tieline::node
