#pragma once

// The two files that configure a replica. Readers throw InputError, naming the file, the line and the cause.

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/federation.hpp"
#include "store/vault.hpp"

namespace tieline::node {

struct Address {
  std::string host;
  std::uint16_t port = 0;

  /// `host:port`, with brackets round an IPv6 address.
  [[nodiscard]] std::string text() const;
  [[nodiscard]] bool is_loopback() const;
};

/// True for a host name or a numeric address, with no port.
bool is_host(const std::string& text);

/// A center's public card.
struct Card {
  std::string authority_pem;      ///< The certificate of the center's own authority.
  std::vector<Address> replicas;  ///< Where each replica listens for peers.
};

/// `federation.toml`, which is public and the same at every center.
struct FederationConfig {
  Membership membership;
  Settings settings;
  std::map<CenterId, Card> cards;

  /// For people: `area-3/0`.
  [[nodiscard]] std::string name_of(ReplicaId replica) const {
    return membership.at(replica.center).name + "/" + std::to_string(replica.index);
  }
};

/// Of both files.
inline constexpr int config_format = 1;

enum class Role { read, submit, admin };  ///< Each may do what the ones before it may.

/// One replica's private settings, with the secrets that its file points to.
struct NodeConfig {
  FederationConfig federation;
  ReplicaId self;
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

FederationConfig read_federation(const std::filesystem::path& file);
NodeConfig read_node_config(const std::filesystem::path& file);

}  // namespace tieline::node
