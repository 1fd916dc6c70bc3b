#pragma once

#include <optional>
#include <string>

#include "cli/replica_client.hpp"

namespace tieline::cli {

/// What the user has said of the constraint. The snapshot's list of constraints gives the rest.
struct ReliefChoice {
  std::optional<std::string> id;
  std::optional<std::string> branch;
  std::optional<std::string> bus;
  std::optional<std::string> outage;
  bool is_now = false;
  bool is_settled = false;
  bool wants_no_plan = false;
};

/// The member `relieve` of a study's request. Throws InputError.
Json what_to_relieve(ReplicaClient& replica_client, const ReliefChoice& choice, std::uint64_t snapshot);

}  // namespace tieline::cli
