#pragma once

// The two files that configure a replica. Readers throw InputError, naming the file, the line and the cause.

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/federation.hpp"
#include "store/vault.hpp"

namespace tieline::node {

class TomlTable;

struct Address {
  std::string host;
  std::uint16_t port = 0;

  /// Nothing unless `text()` would give the same text back.
  static std::optional<Address> parse(const std::string& text);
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

  /// Of the authority, and short enough to compare by telephone.
  [[nodiscard]] std::string fingerprint() const;
};

/// `federation.toml`, which is public and the same at every center.
struct FederationConfig {
  Membership membership;
  Settings settings;
  std::map<CenterId, Card> cards;

  /// For people: `area-3/0`.
  [[nodiscard]] std::string name_of(ReplicaId replica) const {
    return membership.name_of(replica.center) + "/" + std::to_string(replica.index);
  }
};

/// Of both files.
inline constexpr int config_format = 1;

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

FederationConfig read_federation(const std::filesystem::path& file);
/// `name` serves for messages.
FederationConfig parse_federation(std::string_view text, const std::filesystem::path& name);
/// `charter`, if given, stands in for the `federation.toml` that the file names.
NodeConfig read_node_config(const std::filesystem::path& file, std::optional<FederationConfig> charter = {});

/// A name that is fit for a center, and so for its folder.
bool is_plain_name(std::string_view text);
/// Refuses a file of another format.
TomlTable versioned(TomlTable table);
/// One entry of `[[centers]]`, without that heading.
std::pair<Center, Card> read_member(const TomlTable& table);
std::string member_text(const Center& center, const Card& card);

}  // namespace tieline::node
