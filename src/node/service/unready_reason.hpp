#pragma once

// Why a replica does not serve, in words for its operator, and what an override of its wait would risk.

#include "node/service/client_service.hpp"

namespace tieline::node {

/// All that a center confirms, for the lists of what may be lost. It follows "any".
inline constexpr std::string_view kinds_of_writes =
    "model, submission, forecast, advisory setting, acknowledgement, held approval, end of a study, entry of the audit "
    "log, new token or withdrawal";

/// For a replica that is not healthy.
UnreadyReason unready_reason_of(const ClientService::Context& context);
/// For a healthy one whose siblings have not answered.
UnreadyReason without_majority(const ClientService::Context& context, std::string message);

/// A refusal if an override could not help.
Answer<Override> override_wait(const ClientService::Context& context, bool dry_run,
                               const std::vector<ReplicaId>& unvouched = {});

/// Such as "area-1/0, area-2/1".
std::string names_of(const std::vector<ReplicaId>& replicas, const Membership& membership);

}  // namespace tieline::node
