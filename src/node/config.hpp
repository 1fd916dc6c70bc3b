#pragma once

// One replica's own settings. The reader throws InputError, naming the file, the line and the cause.

#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "node/federation_config.hpp"
#include "store/vault.hpp"

namespace tieline::node {

enum class Role { read, submit, admin };  ///< Each may do what the ones before it may.

/// One replica's private settings, with the secrets that its file points to.
struct NodeConfig {
  FederationConfig federation;
  std::filesystem::path federation_file;
  ReplicaId self;
  /// Where this machine was set up to listen for peers. If the federation says otherwise, another has taken its place.
  std::optional<Address> address;
  std::filesystem::path data_dir;
  Address http;  ///< Plain on loopback, HTTPS elsewhere.
  std::string certificate_pem;
  std::string private_key_pem;
  std::string center_key;
  std::map<Role, std::string> tokens;
  unsigned threads = 1;
  std::chrono::milliseconds grace = std::chrono::seconds(60);
  store::Retention retention;

  [[nodiscard]] const Center& center() const { return federation.membership.at(self.center); }
  [[nodiscard]] const Card& card() const { return federation.cards.at(self.center); }
  /// Where clients reach this replica.
  [[nodiscard]] std::string url() const { return (http.is_loopback() ? "http://" : "https://") + http.text(); }
};

/// `charter`, if given, stands in for the `federation.toml` that the file names.
NodeConfig read_node_config(const std::filesystem::path& file, std::optional<FederationConfig> charter = {});

}  // namespace tieline::node
