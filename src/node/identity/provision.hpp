#pragma once

// Makes the keys and settings that replicas start from. Paths in the files are relative, so a folder can move.
//
//   federation.toml
//   centers/NAME/            readable by its owner alone
//     replica-I.toml
//     keys/                  authority.{pem,key}, replica-I.{pem,key}, center.key, {read,submit,admin}.token
//     data/replica-I/        made by the replica

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/federation.hpp"
#include "node/settings/config.hpp"
#include "node/settings/layout.hpp"

namespace tieline::node {

/// Where one replica listens.
struct Place {
  std::string host;
  std::uint16_t peer_port = 0;
  std::uint16_t http_port = 0;
};

struct Placement {
  /// Each replica takes two ports, from here up. Without it, a run of ports that is free on this machine is chosen.
  std::optional<std::uint16_t> base_port;
  /// Replicas take these in turn, center by center, starting over at the end. Without any, all are on loopback.
  std::vector<std::string> hosts;
};

/// One host name or address per line; `#` starts a comment. Throws InputError.
std::vector<std::string> read_hosts(const std::filesystem::path& file);

struct PortRange {
  unsigned first;
  unsigned end;
};

/// Where to look for free ports: below those that the kernel gives to outgoing connections, since a replica's
/// connection could otherwise take another's port before that one starts.
PortRange default_ports(unsigned first_ephemeral);

/// Throws InputError if the ports do not fit.
std::vector<Place> place_replicas(std::size_t count, const Placement& placement);

/// A center's own step: writes its keys, tokens and one settings file per replica, and gives its public card.
/// `federation` is where `federation.toml` will be, seen from `folder`. Throws InputError rather than replace keys.
Card provision_center(const std::filesystem::path& folder, const Center& center, std::span<const Place> places,
                      const std::filesystem::path& federation);

/// Writes one replica's certificate and settings anew. Like the next, it needs the key of the center's authority.
/// New settings also get the `shared` ones, as shared_settings.hpp gives them.
void provision_replica(const std::filesystem::path& folder, const Center& center, std::uint32_t index,
                       const Place& place, const std::filesystem::path& federation, const std::string& shared = "");
/// Without a `lifetime`, it is as short-lived as the center's others. Zero makes an ordinary one. With its
/// certificate, the `former` authority signs.
void renew_certificate(const std::filesystem::path& folder, ReplicaId replica, const std::string& host,
                       std::optional<std::chrono::seconds> lifetime = {}, const std::string& former = "");
/// Gives the replica's short-lived certificate a new lifetime, and returns it. Throws InputError for an ordinary one.
std::string extend_in_folder(const std::filesystem::path& folder, std::uint32_t index);
/// Tells the folder's clients to refuse all but this replica's present certificate and later ones.
void note_retirement(const std::filesystem::path& folder, std::uint32_t index);
void renew_tokens(const std::filesystem::path& folder);
/// Until this, running replicas also take the tokens that renewals have replaced.
void drop_old_tokens(const std::filesystem::path& folder);
/// Makes the authority that signs from now on, and gives the card's text: the new one, and then `trusted_pem`.
std::string add_authority(const std::filesystem::path& folder, CenterId center, const std::string& trusted_pem);
/// Gives the card's text: the newest authority alone.
std::string drop_old_authorities(const std::filesystem::path& folder);

void write_federation(const std::filesystem::path& file, const FederationConfig& federation);

/// All of the above for a study, where one hand holds every center. See `center_folder` for where each one goes.
FederationConfig provision_federation(const std::filesystem::path& folder, const Membership& membership,
                                      const Settings& settings, const Placement& placement,
                                      std::vector<CenterId> hubs = {});

}  // namespace tieline::node
