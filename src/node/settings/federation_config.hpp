#pragma once

// `federation.toml` and its cards. Readers throw InputError, naming the file, the line and the cause.

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/federation.hpp"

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
  /// Where clients reach a replica that serves HTTP here: plain on loopback, HTTPS elsewhere.
  [[nodiscard]] std::string url() const { return (is_loopback() ? "http://" : "https://") + text(); }
  /// Where clients call a replica that listens here. One that listens at all addresses has a certificate only for its
  /// host in the charter.
  [[nodiscard]] std::string url_for(const Address& chartered) const;
};

/// True for a host name or a numeric address, with no port.
bool is_host(const std::string& text);

/// A center's public card.
struct Card {
  std::string authority_pem;      ///< The center's own authority. While that changes, the new and then the old.
  std::vector<Address> replicas;  ///< Where each replica listens for peers.
  /// What the charter itself says, where a replica that has missed an amendment trusts later authorities.
  std::optional<std::string> chartered_pem;

  [[nodiscard]] bool is_on_one_machine() const;
  /// Of the authority, and short enough to compare by telephone.
  [[nodiscard]] std::string fingerprint() const;
};

/// `federation.toml`, which is public and the same at every center.
struct FederationConfig {
  Membership membership;
  Settings settings;
  std::map<CenterId, Card> cards;
  /// Their replicas connect with all, and pass messages on among the others. With none, all connect with all.
  std::vector<CenterId> hubs;

  /// In the order in which they are used. Neighbours differ in center and index, so that they seldom fail together.
  [[nodiscard]] std::vector<ReplicaId> hub_replicas() const;
  /// For people: `area-3/0`.
  [[nodiscard]] std::string name_of(ReplicaId replica) const { return membership.name_of(replica); }
};

/// None for a federation that can afford to connect all with all, and else the few centers with the most ties.
std::vector<CenterId> default_hubs(const std::map<CenterId, std::size_t>& ties);

/// Of this file, and of a replica's settings.
inline constexpr int config_format = 1;

FederationConfig read_federation(const std::filesystem::path& file);
/// `name` serves for messages.
FederationConfig parse_federation(std::string_view text, const std::filesystem::path& name);

/// A name that is fit for a center, and so for its folder.
bool is_plain_name(std::string_view text);
/// Refuses a file of another format.
TomlTable versioned(TomlTable table);
/// One entry of `[[centers]]`, without that heading.
std::pair<Center, Card> read_member(const TomlTable& table);
std::string member_text(const Center& center, const Card& card);
/// `text` stands under `key`, perhaps in a list.
Address parse_address(const TomlTable& table, std::string_view key, const std::string& text);
std::chrono::milliseconds read_seconds(const TomlTable& table, std::string_view key);

}  // namespace tieline::node
