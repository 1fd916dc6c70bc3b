#pragma once

// One replica's own settings. Readers throw InputError, naming the file, the line and the cause.

#include <array>
#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "ledger/protocol.hpp"
#include "node/settings/federation_config.hpp"
#include "store/replicated_store.hpp"

namespace tieline::node {

enum class Role { read, submit, admin };  ///< Each may do what the ones before it may.
inline constexpr std::array<std::string_view, 3> role_names = {"read", "submit", "admin"};

/// All that it takes to read a replica's data, or a copy of it.
struct DataConfig {
  FederationConfig federation;
  std::filesystem::path federation_file;
  std::filesystem::path settings_file;
  ReplicaId self;
  std::filesystem::path data_dir;
  /// Before the links in its setting are followed, which may lead to another disk tomorrow.
  std::filesystem::path named_data_dir;
  /// Beside the settings file, so that it outlasts the data folder. `tieline archive` makes it.
  std::filesystem::path archive_link;
  std::string center_key;
  unsigned threads = 1;
  unsigned further_threads = 0;  ///< They solve only while the machine has idle cores.
  unsigned replicas_on_host = 1;

  [[nodiscard]] const Center& center() const { return federation.membership.at(self.center); }
  [[nodiscard]] const Card& card() const { return federation.cards.at(self.center); }
};

/// One replica's private settings, with the secrets that its file points to.
struct NodeConfig : DataConfig {
  /// Where this machine was set up to listen for peers. If the federation says otherwise, another has taken its place.
  std::optional<Address> address;
  Address http;
  std::string certificate_pem;
  std::string private_key_pem;
  std::filesystem::path keys_dir;                            ///< The certificate's folder.
  std::map<std::uint32_t, std::string> center_certificates;  ///< Those that lay in it at the start, by replica.
  std::string authority_pem;                                 ///< Likewise.
  std::map<Role, std::string> tokens;                        ///< As they were at the start. See Tokens.
  std::map<Role, std::filesystem::path> token_files;
  int studies_per_minute = 120;  ///< Of each other center.
  std::uint32_t warning_percent = Physics().warning_percent;
  std::vector<std::uint32_t> backup_replicas;
  bool is_standby = false;  ///< It first starts after a takeover.
  std::chrono::milliseconds grace = std::chrono::seconds(10);
  store::Retention retention;
  std::string shared_settings;  ///< See shared_settings.hpp.
  ledger::Protocols protocols;
  std::optional<ledger::Protocol> newest_protocol;
  std::vector<std::string> passed_over;  ///< Keys of a later release. See SettingsText.
  bool has_checked_rows = false;         ///< By the last run in this process, which has ended in order.

  [[nodiscard]] std::string url() const { return http.url_for(card().replicas.at(self.index)); }
};

/// A replica's settings file, as it was at one moment.
struct SettingsText {
  std::filesystem::path file;
  std::string text;
  /// The next release's program has accepted them, so a key that this one does not know is no slip.
  bool is_of_later_release = false;

  static SettingsText read(const std::filesystem::path& file);
};

/// `charter`, if given, stands in for the `federation.toml` that the settings name.
NodeConfig read_node_config(const SettingsText& settings, std::optional<FederationConfig> charter = {});
/// For the next run in the same process. Nothing else is read anew: what has changed on the disk waits for a restart,
/// which the operator gives to one replica at a time.
NodeConfig under_charter(NodeConfig config, FederationConfig charter);
/// From the same file. The certificate, its key and the tokens may be out of date or gone, as on an old disk.
DataConfig read_data_config(const std::filesystem::path& file);

/// Private keys in the replica's keys folder that belong on another machine.
std::vector<std::filesystem::path> misplaced_keys(const NodeConfig& config);

// For a client, which needs only part of a replica's settings.
TomlTable read_replica_settings(const SettingsText& settings);
TomlTable read_replica_settings(const std::filesystem::path& file);
const Center& center_named_in(const TomlTable& settings, const Membership& membership);
std::string read_token(const TomlTable& settings, Role role);
std::string read_secret_file(const std::filesystem::path& file);

}  // namespace tieline::node
