#include "node/identity/provision.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <random>
#include <sstream>
#include <thread>

#include "base/check.hpp"
#include "base/file.hpp"
#include "base/in_parallel.hpp"
#include "node/identity/certificates.hpp"
#include "node/replace_file.hpp"
#include "node/settings/charter.hpp"
#include "node/settings/toml_table.hpp"

namespace tieline::node {
namespace {

namespace fs = std::filesystem;

bool ports_are_free(unsigned first, unsigned count) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  for (unsigned port = first; port < first + count; ++port) {
    if (boost::system::error_code taken;
        tcp::acceptor(context, tcp::v4()).bind({tcp::v4(), static_cast<std::uint16_t>(port)}, taken)) {
      return false;
    }
  }
  return true;
}

// At random, so that federations split before either runs are unlikely to meet.
unsigned find_free_ports(unsigned count) {
  constexpr int attempts = 200;
  const PortRange range = default_ports(std::stoul(read_file("/proc/sys/net/ipv4/ip_local_port_range")));
  const unsigned runs = (range.end - range.first) / count;
  std::random_device random;
  for (int attempt = 0; runs > 0 && attempt < attempts; ++attempt) {
    const unsigned first = range.first + random() % runs * count;
    if (ports_are_free(first, count)) {
      return first;
    }
  }
  throw InputError(fmt::format("found no {} free ports in a row; choose some with --base-port", count));
}

void write_credential(const fs::path& stem, const Credential& credential) {
  replace_files({{stem.string() + ".pem", credential.certificate_pem},
                 {stem.string() + ".key", credential.private_key_pem, FileMode::owner_only}});
}

/// Waits for the `turn`, or an extension could write back the certificate that `retire` has just replaced.
Credential take_authority(const fs::path& folder, const File& turn, const std::string& former = "") {
  while (turn.is_open() && !turn.lock() && errno == EWOULDBLOCK) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  const fs::path key_file = (former.empty() ? authority_key_file : former_authority_key_file)(keys_folder(folder));
  Credential authority{former.empty() ? read_file(authority_file(folder)) : former, read_private_file(key_file)};
  if (!key_matches(authority)) {
    throw InputError(fmt::format("{} is not the key of this center's authority", key_file.string()));
  }
  return authority;
}

std::string replica_settings(const Center& center, std::uint32_t index, const Place& place, const fs::path& federation,
                             const std::string& shared) {
  return fmt::format(R"(# One replica's private settings. Paths are relative to this file.
format = {format}
federation = {federation}
center = {center}
replica = {index}
data_dir = "data/{name}"
http = {http}
certificate = "keys/{name}.pem"
private_key = "keys/{name}.key"
center_key = "keys/center.key"
address = {address}
{shared}
[tokens]
read = "keys/read.token"
submit = "keys/submit.token"
admin = "keys/admin.token"
)",
                     fmt::arg("format", config_format), fmt::arg("federation", in_quotes(federation.string())),
                     fmt::arg("center", in_quotes(center.name)), fmt::arg("index", index),
                     fmt::arg("name", replica_name(index)), fmt::arg("shared", shared),
                     fmt::arg("address", in_quotes(Address{place.host, place.peer_port}.text())),
                     fmt::arg("http", in_quotes(Address{place.host, place.http_port}.text())));
}

/// Keeps what the operator has set, such as the data folder and the retention.
std::string moved_settings(const fs::path& file, const Place& place) {
  TomlTable::read(file);  // Names the line of a mistake.
  toml::table settings = toml::parse(read_file(file));
  settings.insert_or_assign("address", Address{place.host, place.peer_port}.text());
  settings.insert_or_assign("http", Address{place.host, place.http_port}.text());
  return (std::ostringstream() << settings << '\n').str();
}

}  // namespace

std::vector<std::string> read_hosts(const fs::path& file) {
  std::string text = read_file(file);
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  std::istringstream lines(text.starts_with(byte_order_mark) ? text.substr(byte_order_mark.size()) : text);
  std::vector<std::string> hosts;
  int number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    const std::string host = boost::trim_copy(line.substr(0, line.find('#')));
    if (host.empty()) {
      continue;
    }
    if (!is_host(host)) {
      throw InputError(fmt::format("{}:{}: '{}' is not one host name or address", file.string(), number, host));
    }
    hosts.push_back(host);
  }
  if (hosts.empty()) {
    throw InputError(fmt::format("{}: names no host", file.string()));
  }
  return hosts;
}

PortRange default_ports(unsigned first_ephemeral) {
  constexpr PortRange usual{20000, 32768};
  constexpr unsigned first_unprivileged = 1024;
  // Where outgoing connections may take nearly any port, none is safer than the usual ones.
  if (first_ephemeral >= usual.end || first_ephemeral < 2 * first_unprivileged) {
    return usual;
  }
  return {first_ephemeral / 2, first_ephemeral};
}

std::vector<Place> place_replicas(std::size_t count, const Placement& placement) {
  const auto ports = static_cast<unsigned>(2 * count);
  unsigned port = placement.base_port ? *placement.base_port : find_free_ports(std::max(ports, 1U));
  if (port == 0 || port + ports - 1 > UINT16_MAX) {
    throw InputError(fmt::format("{} ports from {} up do not lie between 1 and 65535", ports, port));
  }
  std::vector<Place> places(count);
  for (std::size_t index = 0; index < count; ++index) {
    places[index].host = placement.hosts.empty() ? "127.0.0.1" : placement.hosts[index % placement.hosts.size()];
    places[index].peer_port = port++;
    places[index].http_port = port++;
  }
  return places;
}

Card provision_center(const fs::path& folder, const Center& center, std::span<const Place> places,
                      const fs::path& federation) {
  check(places.size() == center.replicas, "each replica has a place");
  const fs::path keys = keys_folder(folder);
  if (fs::exists(keys)) {
    throw InputError(fmt::format("{}: this center has keys already, and they are not replaced", keys.string()));
  }
  create_synced_folders(keys);
  fs::permissions(folder, fs::perms::owner_all);
  replace_file(keys / "center.key", make_secret() + "\n", FileMode::owner_only);
  renew_tokens(folder);
  const Credential authority = make_authority(center.id);
  write_credential(keys / "authority", authority);

  Card card{.authority_pem = authority.certificate_pem};
  for (std::uint32_t index = 0; index < center.replicas; ++index) {
    provision_replica(folder, center, index, places[index], federation);
    card.replicas.push_back({places[index].host, places[index].peer_port});
  }
  return card;
}

void provision_replica(const fs::path& folder, const Center& center, std::uint32_t index, const Place& place,
                       const fs::path& federation, const std::string& shared) {
  const fs::path file = replica_file(folder, index);
  const std::string settings =
      fs::exists(file) ? moved_settings(file, place) : replica_settings(center, index, place, federation, shared);
  renew_certificate(folder, {center.id, index}, place.host);
  replace_file(file, settings);
}

void renew_certificate(const fs::path& folder, ReplicaId replica, const std::string& host,
                       std::optional<std::chrono::seconds> lifetime, const std::string& former) {
  const fs::path keys = keys_folder(folder);
  const File turn(keys, O_RDONLY);
  const Credential authority = take_authority(folder, turn, former);
  const std::string replaced = read_file_if_there(certificate_file(keys, replica.index));
  const ShortLifetime chosen = !lifetime               ? short_lifetime(read_file_if_there(certificate_file(keys, 0)))
                               : lifetime->count() > 0 ? lifetime
                                                       : std::nullopt;
  write_credential(keys / replica_name(replica.index), issue_certificate(authority, replica, host, replaced, chosen));
}

std::string extend_in_folder(const fs::path& folder, std::uint32_t index) {
  const fs::path keys = keys_folder(folder);
  const File turn(keys, O_RDONLY);
  const Credential authority = take_authority(folder, turn);
  const std::string present = read_file(certificate_file(keys, index));
  if (!short_lifetime(present)) {
    throw InputError(fmt::format("{} is not short-lived; `tieline renew --hours` makes such certificates",
                                 certificate_file(keys, index).string()));
  }
  std::string extended = extend_certificate(authority, present);
  replace_file(certificate_file(keys, index), extended);
  return extended;
}

std::string add_authority(const fs::path& folder, CenterId center, const std::string& trusted_pem) {
  Credential authority = make_authority(center, read_file_if_there(authority_file(folder)));
  authority.certificate_pem += trusted_pem;
  if (const std::string key = read_file_if_there(authority_key_file(keys_folder(folder)));
      key_matches({trusted_pem, key})) {
    replace_file(former_authority_key_file(keys_folder(folder)), key, FileMode::owner_only);
  }
  write_credential(keys_folder(folder) / "authority", authority);
  return authority.certificate_pem;
}

std::string drop_old_authorities(const fs::path& folder) {
  const std::vector<std::string> authorities = certificates_in(read_file(authority_file(folder)));
  if (authorities.size() < 2) {
    throw InputError(fmt::format("{} holds no old authority", authority_file(folder).string()));
  }
  replace_file(authority_file(folder), authorities.front());
  fs::remove(former_authority_key_file(keys_folder(folder)));
  return authorities.front();
}

void note_retirement(const fs::path& folder, std::uint32_t index) {
  const fs::path keys = keys_folder(folder);
  const std::string present = read_file(certificate_file(keys, index));
  std::vector<std::string> noted = certificates_in(read_file_if_there(retirements_file(keys)));
  std::erase_if(noted, [&](const std::string& pem) { return pem == present || is_outdated(pem, present); });
  replace_file(retirements_file(keys), fmt::format("{}{}", fmt::join(noted, ""), present));
}

void renew_tokens(const fs::path& folder) {
  const fs::path keys = keys_folder(folder);
  const std::array files{keys / "read.token", keys / "submit.token", keys / "admin.token"};
  // Programs may still have the tokens of any renewal since the last drop.
  std::string outgoing = read_file_if_there(outgoing_tokens_file(keys));
  for (const fs::path& file : files) {
    if (const std::string token = boost::trim_copy(read_file_if_there(file)); !token.empty()) {
      outgoing += Digest::of(token).hex() + "\n";
    }
  }
  if (!outgoing.empty()) {
    replace_file(outgoing_tokens_file(keys), outgoing, FileMode::owner_only);
  }
  for (const fs::path& file : files) {
    replace_file(file, make_secret() + "\n", FileMode::owner_only);
  }
}

void drop_old_tokens(const fs::path& folder) {
  // Emptied, since a copy of the folder would not pass on a removal.
  replace_file(outgoing_tokens_file(keys_folder(folder)), "", FileMode::owner_only);
}

void write_federation(const fs::path& file, const FederationConfig& federation) {
  replace_file(file, charter_text(federation));
}

FederationConfig provision_federation(const fs::path& folder, const Membership& membership, const Settings& settings,
                                      const Placement& placement, std::vector<CenterId> hubs) {
  const std::vector<ReplicaId> replicas = membership.replicas();
  const std::vector<Place> places = place_replicas(replicas.size(), placement);
  create_synced_folders(center_folder(folder, "").parent_path());
  const std::vector<Card> cards = in_parallel(membership.centers.size(), [&](std::size_t index) {
    const Center& center = membership.centers[index];
    const auto first = std::ranges::lower_bound(replicas, ReplicaId{center.id, 0}) - replicas.begin();
    return provision_center(center_folder(folder, center.name), center,
                            std::span(places).subspan(first, center.replicas), federation_file("../.."));
  });
  FederationConfig federation{.membership = membership, .settings = settings, .hubs = std::move(hubs)};
  for (std::size_t index = 0; index < cards.size(); ++index) {
    federation.cards[membership.centers[index].id] = cards[index];
  }
  write_federation(federation_file(folder), federation);
  return federation;
}

}  // namespace tieline::node
