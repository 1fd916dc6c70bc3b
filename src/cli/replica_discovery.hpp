#pragma once

// How the commands find a center's replicas.

#include <CLI/CLI.hpp>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/replica_client.hpp"
#include "node/settings/config.hpp"

namespace tieline::cli {

/// The replicas that the charter of a center's folder lists, with the token for `role`. Pass the `federation` if it
/// is at hand: reading it checks every center's certificate.
std::vector<Endpoint> center_endpoints(const std::filesystem::path& center, node::Role role,
                                       std::optional<node::FederationConfig> federation = std::nullopt);

/// The options that say which replicas a command talks to.
class ReplicaDiscovery {
 public:
  enum class Default { first_center, any_center, only_center };

  void declare(CLI::App& command);
  /// `unnamed` says what to do in a federation's folder without --center. Throws InputError.
  [[nodiscard]] ReplicaClient replica_client(node::Role role, Default unnamed) const;
  /// That of the one center which `replica_client` has found for `Default::only_center`. None for URLs.
  [[nodiscard]] std::optional<std::filesystem::path> center_folder() const;

 private:
  [[nodiscard]] bool is_url() const { return where_.starts_with("http://") || where_.starts_with("https://"); }
  [[nodiscard]] std::vector<Endpoint> by_url() const;
  [[nodiscard]] std::vector<Endpoint> by_federation(node::Role role, Default unnamed) const;

  std::string where_;
  std::string center_;
  std::string token_file_;
  std::string authority_file_;
};

}  // namespace tieline::cli
