#include "node/settings/config.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <limits>

#include "base/check.hpp"
#include "base/files.hpp"
#include "node/identity/certificates.hpp"
#include "node/runtime/limits.hpp"
#include "node/settings/layout.hpp"
#include "node/settings/shared_settings.hpp"
#include "node/settings/toml_table.hpp"

namespace tieline::node {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t shortest_secret = 16;

std::string read_secret(const TomlTable& table, std::string_view key) {
  std::string secret = boost::trim_copy(read_private_file(table.path(key)));
  if (secret.size() < shortest_secret) {
    table.refuse(key, fmt::format("names a file with fewer than {} characters", shortest_secret));
  }
  return secret;
}

/// A replica that was down while its center changed its authority has newer keys than its charter knows. It goes by
/// those until the ledger gives it the amendment. Older ones never stand in: that would bring a dropped authority back.
bool trust_own_certificate(NodeConfig& config) {
  if (short_lifetime(config.certificate_pem)) {
    config.certificate_pem = longest_extension({config.certificate_pem, config.private_key_pem},
                                               read_file_if_there(peers_file(config.keys_dir, config.self.index)));
  }
  if (!identify(config.federation, config.certificate_pem)) {
    Card& card = config.federation.cards.at(config.self.center);
    card.chartered_pem = card.authority_pem;
    card.authority_pem = later_authorities(card.authority_pem, config.authority_pem);
  }
  const std::optional<Certified> own = identify(config.federation, config.certificate_pem);
  return own && own->replica == config.self;
}

void check_certificate(const TomlTable& table, NodeConfig& config) {
  if (!trust_own_certificate(config)) {
    table.refuse("certificate",
                 fmt::format("was not issued to replica {} by the authority of {} in {}", config.self.index,
                             config.center().name, table.path("federation").string()));
  }
  if (!key_matches({config.certificate_pem, config.private_key_pem})) {
    table.refuse("private_key", "is not the key of the certificate");
  }
  const WallTime now = std::chrono::system_clock::now();
  if (const WallTime end = *expiry(config.certificate_pem); end < now) {
    // No InputError, at which a service manager gives up: a clock that is wrong at boot is soon set.
    throw std::runtime_error(fmt::format(
        "{}: 'certificate' expired on {:%F}, and this machine's clock says {:%F}; if that is right, "
        "{}",
        table.path("certificate").string(), end, now,
        short_lifetime(config.certificate_pem) ? "run `tieline renew --extend`, and copy the certificate here"
                                               : "`tieline renew` makes a new one"));
  }
}

store::Retention read_retention(const TomlTable& table) {
  table.allow_only({"detail_hours", "detail_gb", "solution_hours", "solution_gb"});
  const auto age = [&](std::string_view key) {
    return std::chrono::round<Duration>(std::chrono::duration<double, std::ratio<3600>>(table.number(key, 1e-4, 1e6)));
  };
  const auto bytes = [&](std::string_view key) {
    return static_cast<std::uint64_t>(table.number(key, 1e-6, 1e9) * 1e9);
  };
  store::Retention retention;
  if (table.has("detail_hours")) {
    retention.detail_age = age("detail_hours");
  }
  if (table.has("detail_gb")) {
    retention.detail_bytes = bytes("detail_gb");
  }
  if (table.has("solution_hours")) {
    retention.solution_age = age("solution_hours");
  }
  if (table.has("solution_gb")) {
    retention.solution_bytes = bytes("solution_gb");
  }
  return retention;
}

unsigned replicas_on_host(const DataConfig& config) {
  const std::string& host = config.card().replicas[config.self.index].host;
  unsigned count = 0;
  for (const auto& [center, card] : config.federation.cards) {
    count += std::ranges::count(card.replicas, host, &Address::host);
  }
  return count;
}

// Replicas on one machine share its cores, but areas differ tenfold in size and the largest sets the latency, and one
// replica answers for its center in a base case. So each gets twice its share, and no less than a sixth of the cores.
// A batch's hard outages stay at its replica, which must therefore be able to fill a small machine alone.
unsigned default_threads(const DataConfig& config) {
  constexpr unsigned most_shares = 6;
  const unsigned shares = std::min((config.replicas_on_host + 1) / 2, most_shares);
  const unsigned cores = usable_cores();
  const unsigned own = std::max(std::clamp(cores, 2U, 4U), (cores + shares - 1) / shares);
  // With no peer far away, one replica of such a center does the work of all.
  const bool works_for_all = config.card().is_on_one_machine() && config.card().replicas.front().is_loopback();
  return works_for_all ? std::max(own, std::min(cores, own * config.center().replicas)) : own;
}

DataConfig data_config(const fs::path& file, const TomlTable& table, std::optional<FederationConfig> charter) {
  DataConfig config{.federation_file = table.path("federation")};
  config.federation = charter ? std::move(*charter) : read_federation(config.federation_file);
  const Center& center = center_named_in(table, config.federation.membership);
  const std::int64_t index = table.integer("replica", 0, std::numeric_limits<std::int32_t>::max());
  if (index >= center.replicas) {
    table.refuse("replica", fmt::format("must be from 0 to {}; if the center has grown, {} is out of date",
                                        center.replicas - 1, config.federation_file.string()));
  }
  config.self = {center.id, static_cast<std::uint32_t>(index)};
  config.data_dir = table.path("data_dir");
  config.named_data_dir = fs::canonical(fs::absolute(file).parent_path()) / table.text("data_dir");
  config.settings_file = fs::canonical(file);
  config.archive_link = fs::path(config.settings_file).replace_extension(".archive");
  config.center_key = read_secret(table, "center_key");
  config.replicas_on_host = replicas_on_host(config);
  config.threads = table.has("threads") ? table.integer("threads", 1, 1024) : default_threads(config);
  config.further_threads = table.has("threads") ? 0 : std::max(usable_cores(), config.threads) - config.threads;
  return config;
}

void read_site(const TomlTable& table, NodeConfig& config) {
  if (table.has("backup_replicas")) {
    const std::vector<std::int64_t> listed = table.integers("backup_replicas");
    const std::set<std::int64_t> backups(listed.begin(), listed.end());
    if (*backups.begin() < 0 || *backups.rbegin() >= config.center().replicas ||
        2 * backups.size() >= config.center().replicas) {
      table.refuse("backup_replicas", "must be the numbers of a minority of this center's replicas");
    }
    config.backup_replicas.assign(backups.begin(), backups.end());
  }
  config.is_standby = table.has("standby") && table.flag("standby");
  if (config.is_standby &&
      (config.backup_replicas.empty() || std::ranges::count(config.backup_replicas, config.self.index) > 0)) {
    table.refuse("standby", "needs backup_replicas, and is for a replica that is not among them");
  }
}

}  // namespace

SettingsText SettingsText::read(const fs::path& file) {
  return {file, read_file(file)};
}

TomlTable read_replica_settings(const fs::path& file) {
  return read_replica_settings(SettingsText::read(file));
}

TomlTable read_replica_settings(const SettingsText& settings) {
  TomlTable table = versioned(TomlTable::parse(settings.text, settings.file));
  if (settings.is_of_later_release) {
    table.pass_over_unknown_keys();
  }
  table.allow_only({"format", "federation", "center", "replica", "address", "data_dir", "http", "certificate",
                    "private_key", "center_key", "tokens", "threads", "grace_s", "retention", "newest_protocol",
                    "studies_per_minute", "warning_percent", "backup_replicas", "standby"});
  return table;
}

const Center& center_named_in(const TomlTable& settings, const Membership& membership) {
  const auto center = std::ranges::find(membership.centers, settings.text("center"), &Center::name);
  if (center == membership.centers.end()) {
    settings.refuse("center", fmt::format("names no center in {}", settings.path("federation").string()));
  }
  return *center;
}

std::string read_token(const TomlTable& settings, Role role) {
  const TomlTable tokens = settings.table("tokens");
  tokens.allow_only({role_names[0], role_names[1], role_names[2]});
  return read_secret(tokens, role_names.at(raw(role)));
}

std::string read_secret_file(const fs::path& file) {
  std::string secret = boost::trim_copy(read_private_file(file));
  if (secret.size() < shortest_secret) {
    throw InputError(fmt::format("{} has fewer than {} characters", file.string(), shortest_secret));
  }
  return secret;
}

std::vector<fs::path> misplaced_keys(const NodeConfig& config) {
  const std::vector<Address>& replicas = config.card().replicas;
  std::vector<fs::path> files;
  for (std::uint32_t index = 0; index < replicas.size(); ++index) {
    if (replicas[index].host != replicas.at(config.self.index).host && !replicas[index].is_loopback()) {
      files.push_back(private_key_file(config.keys_dir, index));
    }
  }
  if (!files.empty()) {
    files.push_back(authority_key_file(config.keys_dir));
    files.push_back(former_authority_key_file(config.keys_dir));
  }
  std::erase_if(files, [](const fs::path& file) {
    std::error_code unreadable;
    return !fs::exists(file, unreadable);
  });
  return files;
}

NodeConfig under_charter(NodeConfig config, FederationConfig charter) {
  const std::string name = config.federation.name_of(config.self);
  config.federation = std::move(charter);
  if (!trust_own_certificate(config)) {
    throw InputError(fmt::format("revision {} of the federation does not accept the certificate of {}",
                                 config.federation.membership.revision, name));
  }
  return config;
}

DataConfig read_data_config(const fs::path& file) {
  DataConfig config = data_config(file, read_replica_settings(file), std::nullopt);
  // Given a copy of the settings, a command must still use the link where the replica looks.
  std::error_code absent;
  const fs::path in_use = read_file_if_there(started_with_file(config.data_dir));
  if (fs::exists(in_use, absent) && in_use != config.settings_file &&
      fs::equivalent(TomlTable::read(in_use).path("data_dir"), config.data_dir, absent)) {
    config.archive_link = fs::path(in_use).replace_extension(".archive");
  }
  return config;
}

NodeConfig read_node_config(const SettingsText& settings, std::optional<FederationConfig> charter) {
  const TomlTable table = read_replica_settings(settings);
  NodeConfig config{data_config(settings.file, table, std::move(charter))};
  if (table.has("address")) {
    config.address = parse_address(table, "address", table.text("address"));
  }
  config.http = parse_address(table, "http", table.text("http"));
  config.certificate_pem = read_file(table.path("certificate"));
  config.private_key_pem = read_secret(table, "private_key") + "\n";
  config.keys_dir = table.path("certificate").parent_path();
  config.authority_pem = read_file_if_there(config.keys_dir / authority_file("").filename());
  check_certificate(table, config);
  for (std::uint32_t index = 0; index < config.center().replicas; ++index) {
    config.center_certificates[index] = read_file_if_there(certificate_file(config.keys_dir, index));
  }
  for (const Role role : {Role::read, Role::submit, Role::admin}) {
    config.tokens[role] = read_token(table, role);
    config.token_files[role] = table.table("tokens").unresolved_path(role_names.at(raw(role)));
  }
  if (table.has("grace_s")) {
    config.grace = read_seconds(table, "grace_s");
  }
  if (table.has("studies_per_minute")) {
    config.studies_per_minute = static_cast<int>(table.integer("studies_per_minute", 0, 10'000));
  }
  if (table.has("warning_percent")) {
    config.warning_percent = table.integer("warning_percent", 50, 100);
  }
  read_site(table, config);
  if (table.has("newest_protocol")) {
    config.newest_protocol =
        table.integer("newest_protocol", ledger::first_protocol, std::numeric_limits<ledger::Protocol>::max());
  }
  if (table.has("retention")) {
    config.retention = read_retention(table.table("retention"));
  }
  config.shared_settings = shared_settings_of(settings.text);
  config.passed_over = table.passed_over();
  return config;
}

}  // namespace tieline::node
