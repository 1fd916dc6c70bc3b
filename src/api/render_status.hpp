#pragma once

#include <optional>
#include <string>

#include "node/disk_forecast.hpp"
#include "node/service/client_service.hpp"
#include "node/settings/config.hpp"

namespace tieline::api {

/// The part of a replica's settings that its answers show. It has no secret.
struct Identity {
  ReplicaId self;
  Membership membership;
  Settings settings;
  std::optional<WallTime> certificate_ends;
  std::optional<WallTime> certificate_due;
  std::vector<std::string> consoles;
};

/// Where each replica of this center serves its console. A sibling is taken to use the port after its chartered one.
std::vector<std::string> consoles_of(const node::NodeConfig& config);

Identity identity_of(const node::NodeConfig& config);

std::string render_state(const node::SnapshotState& state, const Membership& membership);
std::string render_approval(std::uint64_t revision, const std::vector<std::string>& changes,
                            const std::vector<CenterId>& awaited, const Membership& membership,
                            const std::vector<node::Address>& held_for = {});
std::string render_health(const std::optional<node::UnreadyReason>& unready_reason, ledger::Slot position,
                          const Membership& membership);
std::string render_takeover(const node::SiteTakeover& takeover, const Identity& identity);
std::string render_override(const node::Override& result, bool accepted, const Identity& identity);
std::string render_status(const node::Overview& overview, const Identity& identity, WallTime now,
                          const std::vector<std::string>& machine_warnings,
                          const std::optional<node::DiskOutlook>& disk);

std::string render_ranks(const store::RankedModels& models);
std::string render_registration(const node::Registration& saved);

}  // namespace tieline::api
