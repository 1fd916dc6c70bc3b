#include "node/settings/federation_config.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/ip/address.hpp>
#include <charconv>
#include <ranges>
#include <set>

#include "base/files.hpp"
#include "node/identity/certificates.hpp"
#include "node/settings/toml_table.hpp"

namespace tieline::node {
namespace {

namespace fs = std::filesystem;

std::optional<boost::asio::ip::address> numeric(const std::string& host) {
  boost::system::error_code failed;
  const auto address = boost::asio::ip::make_address(host, failed);
  return failed ? std::nullopt : std::optional(address);
}

Settings read_settings(const TomlTable& table) {
  table.allow_only({"slack", "q_limits", "settle", "deadline_s", "cycle_s", "precedence", "hubs"});
  const std::string slack = table.text("slack");
  if (slack != "shared" && slack != "reference") {
    table.refuse("slack", "must be 'shared' or 'reference'");
  }
  return {.physics = {.slack = slack == "shared" ? SlackRule::shared : SlackRule::reference,
                      .q_limits = table.flag("q_limits"),
                      .settles = table.has("settle") && table.flag("settle")},
          .deadline = read_seconds(table, "deadline_s"),
          .cycle = read_seconds(table, "cycle_s")};
}

/// It may name centers that have left, so that leaving needs no change of settings.
std::vector<CenterId> read_centers(const TomlTable& table, std::string_view key, const Membership& membership) {
  std::vector<Center> known = membership.centers;
  known.insert(known.end(), membership.former.begin(), membership.former.end());
  std::vector<CenterId> order;
  for (const std::string& name : table.has(key) ? table.texts(key) : std::vector<std::string>()) {
    const auto center = std::ranges::find(known, name, &Center::name);
    if (center == known.end()) {
      table.refuse(key, fmt::format("has '{}', which is no center or is named twice", name));
    }
    order.push_back(center->id);
    known.erase(center);
  }
  return order;
}

Center read_center(const TomlTable& table) {
  Center center{.id = static_cast<CenterId>(table.integer("id", 1, UINT32_MAX)), .name = table.text("name")};
  if (!is_plain_name(center.name)) {
    table.refuse("name", "must be made of letters, digits, dots, dashes and underscores");
  }
  return center;
}

std::vector<Boundary> read_boundaries(const TomlTable& table, const Membership& membership) {
  std::vector<Boundary> boundaries;
  std::set<TieId> ties;
  for (const TomlTable& entry : table.has("boundaries") ? table.tables("boundaries") : std::vector<TomlTable>()) {
    entry.allow_only({"name", "tie", "from", "to", "base_kv"});
    const auto member = [&](std::string_view key) {
      const auto center = std::ranges::find(membership.centers, entry.text(key), &Center::name);
      if (center == membership.centers.end()) {
        entry.refuse(key, "is no member");
      }
      return center->id;
    };
    const Boundary boundary{entry.text("name"), static_cast<TieId>(entry.integer("tie", 1, INT32_MAX)), member("from"),
                            member("to"), entry.number("base_kv", 0.001, 10'000)};
    if (!boundaries.empty() && boundary.name <= boundaries.back().name) {
      entry.refuse("name", "must follow the one before it in byte order");
    }
    if (!ties.insert(boundary.tie).second || boundary.from == boundary.to) {
      entry.refuse("tie", "must have a number of its own, and two owners");
    }
    boundaries.push_back(boundary);
  }
  return boundaries;
}

/// What the centers read so far have taken for themselves.
class Claims {
 public:
  void add(const TomlTable& table, const Center& center, const Card& card) {
    claim(table, "id", std::to_string(raw(center.id)));
    claim(table, "name", center.name);
    claim(table, "authority", card.authority_pem);
    for (const Address& address : card.replicas) {
      claim(table, "replicas", address.text());
    }
  }

  /// Its name is free, so that it can return under it.
  void add_former(const TomlTable& table, const Center& center) { claim(table, "id", std::to_string(raw(center.id))); }

 private:
  void claim(const TomlTable& table, std::string_view key, const std::string& value) {
    if (!taken_.emplace(key, value).second) {
      table.refuse(key, key == "authority" ? "repeats an earlier entry" : "repeats an earlier entry: " + value);
    }
  }

  std::set<std::pair<std::string, std::string>> taken_;
};

}  // namespace

Address parse_address(const TomlTable& table, std::string_view key, const std::string& text) {
  const std::optional<Address> address = Address::parse(text);
  if (!address) {
    table.refuse(key, fmt::format("has '{}', which is not HOST:PORT", text));
  }
  return *address;
}

std::chrono::milliseconds read_seconds(const TomlTable& table, std::string_view key) {
  return std::chrono::round<std::chrono::milliseconds>(std::chrono::duration<double>(table.number(key, 0.001, 86400)));
}

std::optional<Address> Address::parse(const std::string& text) {
  const std::size_t colon = text.rfind(':');
  Address address{.host =
                      boost::trim_copy_if(text.substr(0, colon), [](char end) { return end == '[' || end == ']'; })};
  std::from_chars(text.data() + (colon + 1), text.data() + text.size(), address.port);
  return address.port != 0 && is_host(address.host) && address.text() == text ? std::optional(address) : std::nullopt;
}

std::string Address::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

bool Address::is_loopback() const {
  const auto address = numeric(host);
  return address ? address->is_loopback() : host == "localhost";
}

std::string Address::url_for(const Address& chartered) const {
  const auto address = numeric(host);
  return address && address->is_unspecified() ? "https://" + Address{chartered.host, port}.text() : url();
}

bool Card::is_on_one_machine() const {
  return std::ranges::adjacent_find(replicas, std::not_equal_to(), &Address::host) == replicas.end();
}

std::string Card::fingerprint() const {
  constexpr std::size_t digits = 32;
  std::string letters = chartered_pem.value_or(authority_pem);
  std::erase_if(letters, [](unsigned char letter) { return std::isspace(letter) != 0; });
  return Digest::of(letters).hex().substr(0, digits);
}

std::vector<ReplicaId> FederationConfig::hub_replicas() const {
  constexpr std::size_t most = 64;
  std::vector<ReplicaId> replicas;
  for (std::uint32_t turn = 0; turn < most; ++turn) {
    for (std::uint32_t place = 0; place < hubs.size() && replicas.size() < most; ++place) {
      // A center's last replica has the fewest batches.
      if (const Center* center = membership.find(hubs[place]); center != nullptr && turn < center->replicas) {
        replicas.push_back({center->id, center->replicas - 1 - (turn + place) % center->replicas});
      }
    }
  }
  return replicas;
}

std::vector<CenterId> default_hubs(const std::map<CenterId, std::size_t>& ties) {
  constexpr std::size_t most_centers_without = 64;
  constexpr std::size_t count = 3;
  if (ties.size() <= most_centers_without) {
    return {};
  }
  const auto centers = ties | std::views::keys;
  std::vector<CenterId> hubs(centers.begin(), centers.end());
  std::ranges::stable_sort(hubs, std::greater(), [&](CenterId center) { return ties.at(center); });
  hubs.resize(count);
  std::ranges::reverse(hubs);  // The first does nearly all the work, so it should have the least of its own.
  return hubs;
}

bool is_plain_name(std::string_view text) {
  return !text.empty() && text.front() != '.' && std::ranges::all_of(text, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '.' || letter == '_';
  });
}

bool is_host(const std::string& text) {
  return is_plain_name(text) || numeric(text);
}

TomlTable versioned(TomlTable table) {
  if (const auto format = table.integer("format", 0, INT32_MAX); format != config_format) {
    table.refuse("format", fmt::format("is {}, and this program reads format {}", format, config_format));
  }
  return table;
}

std::pair<Center, Card> read_member(const TomlTable& table) {
  table.allow_only({"id", "name", "replicas", "authority"});
  Center center = read_center(table);
  Card card{.authority_pem = table.text("authority")};
  if (!expiry(card.authority_pem) || card.authority_pem.find('\'') != std::string::npos) {
    table.refuse("authority", "is not a PEM certificate");
  }
  for (const std::string& address : table.texts("replicas")) {
    card.replicas.push_back(parse_address(table, "replicas", address));
  }
  center.replicas = card.replicas.size();
  return {std::move(center), std::move(card)};
}

std::string member_text(const Center& center, const Card& card) {
  std::vector<std::string> addresses;
  addresses.reserve(card.replicas.size());
  for (const Address& address : card.replicas) {
    addresses.push_back(in_quotes(address.text()));
  }
  return fmt::format("id = {}\nname = {}\nreplicas = [{}]\nauthority = '''\n{}'''\n", raw(center.id),
                     in_quotes(center.name), fmt::join(addresses, ", "),
                     card.chartered_pem.value_or(card.authority_pem));
}

FederationConfig read_federation(const fs::path& file) {
  return parse_federation(read_file(file), file);
}

FederationConfig parse_federation(std::string_view text, const fs::path& name) {
  const TomlTable table = versioned(TomlTable::parse(text, name));
  table.allow_only({"format", "revision", "settings", "centers", "former", "boundaries"});
  FederationConfig federation{.settings = read_settings(table.table("settings"))};
  Membership& membership = federation.membership;
  membership.revision = table.has("revision") ? table.integer("revision", 0, INT32_MAX) : 0;
  membership.charter = Digest::of(text);
  Claims claims;
  for (const TomlTable& entry : table.tables("centers")) {
    auto [center, card] = read_member(entry);
    claims.add(entry, center, card);
    federation.cards[center.id] = std::move(card);
    membership.centers.push_back(std::move(center));
  }
  for (const TomlTable& entry : table.has("former") ? table.tables("former") : std::vector<TomlTable>()) {
    entry.allow_only({"id", "name"});
    claims.add_former(entry, membership.former.emplace_back(read_center(entry)));
  }
  std::ranges::sort(membership.centers, {}, &Center::id);
  std::ranges::sort(membership.former, {}, &Center::id);
  federation.settings.precedence = read_centers(table.table("settings"), "precedence", membership);
  federation.hubs = read_centers(table.table("settings"), "hubs", membership);
  membership.boundaries = read_boundaries(table, membership);
  return federation;
}

}  // namespace tieline::node
