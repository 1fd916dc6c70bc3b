#include "cli/replica_discovery.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "base/check.hpp"
#include "base/files.hpp"
#include "cli/cards.hpp"
#include "cli/present_charter.hpp"
#include "node/identity/certificates.hpp"
#include "node/settings/layout.hpp"
#include "node/settings/toml_table.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

/// Refuses a URL that would send the token and the center's data across a network in the clear.
void require_private(const std::string& url) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  char* host = nullptr;
  if (curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0) != CURLUE_OK ||
      curl_url_get(parsed.get(), CURLUPART_HOST, &host, 0) != CURLUE_OK) {
    throw InputError(fmt::format("\"{}\" is not a URL", url));
  }
  node::Address address{.host = host};
  curl_free(host);
  std::erase_if(address.host, [](char letter) { return letter == '[' || letter == ']'; });
  if (!url.starts_with("https://") && !address.is_loopback()) {
    throw InputError(fmt::format("{}: plain HTTP is for loopback only; use https://", url));
  }
}

}  // namespace

std::vector<Endpoint> center_endpoints(const fs::path& center, node::Role role,
                                       std::optional<node::FederationConfig> federation) {
  if (!fs::exists(node::replica_file(center, 0))) {
    throw InputError(fmt::format("{} does not exist", node::replica_file(center, 0).string()));
  }
  // Not all of the settings: this machine's copy of a sibling's key may be absent, and its certificate out of date.
  const node::TomlTable first = node::read_replica_settings(node::replica_file(center, 0));
  if (!federation) {
    federation = node::read_federation(first.path("federation"));
  }
  const node::Card& card = federation->cards.at(node::center_named_in(first, federation->membership).id);
  const std::string authority =
      node::later_authorities(card.authority_pem, read_file_if_there(node::authority_file(center)));
  // Where `place` is run, the settings are ahead of the charter. On a replica's machine they fall behind it.
  const bool is_operators = fs::exists(card_file(center));
  std::vector<Endpoint> endpoints;
  for (std::uint32_t index = 0; index < card.replicas.size(); ++index) {
    const fs::path file = node::replica_file(center, index);
    const bool has_settings = fs::exists(file);
    const node::TomlTable& settings = has_settings && index > 0 ? node::read_replica_settings(file) : first;
    node::Address http{card.replicas[index].host, static_cast<std::uint16_t>(card.replicas[index].port + 1)};
    if (has_settings &&
        (is_operators || !settings.has("address") || settings.text("address") == card.replicas[index].text())) {
      http = node::parse_address(settings, "http", settings.text("http"));
    }
    endpoints.push_back(
        {http.url_for(card.replicas[index]), node::read_token(settings, role), authority, node::keys_folder(center)});
  }
  return endpoints;
}

void ReplicaDiscovery::declare(CLI::App& command) {
  command
      .add_option("where", where_,
                  "A federation's folder, a center's folder, or the URLs of a center's replicas, separated by commas")
      ->required();
  command.add_option("--center", center_, "In a federation's folder: the center to talk to");
  command.add_option("--token-file", token_file_, "With URLs: a file with the token. Default: $TIELINE_TOKEN");
  command.add_option("--authority", authority_file_, "With HTTPS URLs: the center's keys/authority.pem");
}

std::vector<Endpoint> ReplicaDiscovery::by_url() const {
  const char* from_environment = std::getenv("TIELINE_TOKEN");
  std::string token = !token_file_.empty()          ? read_private_file(token_file_)
                      : from_environment != nullptr ? from_environment
                                                    : "";
  absl::StripAsciiWhitespace(&token);
  if (token.empty() || !std::ranges::all_of(token, absl::ascii_isgraph)) {
    throw InputError("a URL needs a token, one word: give --token-file FILE, or set TIELINE_TOKEN");
  }
  const std::string authority = authority_file_.empty() ? "" : read_file(authority_file_);
  const fs::path keys = authority_file_.empty() ? "" : fs::absolute(authority_file_).parent_path();
  std::vector<Endpoint> endpoints;
  for (const absl::string_view url : absl::StrSplit(where_, ',', absl::SkipEmpty())) {
    endpoints.push_back({std::string(url), token, authority, keys});
    require_private(endpoints.back().url);
  }
  return endpoints;
}

std::vector<Endpoint> ReplicaDiscovery::by_federation(node::Role role, Default unnamed) const {
  if (!fs::exists(node::federation_file(where_))) {
    throw InputError(fmt::format(
        "{} is no federation's or center's folder, and no URL that starts with http:// or https://", where_));
  }
  std::vector<std::string> names;
  std::vector<fs::path> folders;
  const node::FederationConfig federation = node::read_federation(node::federation_file(where_));
  for (const Center& center : federation.membership.centers) {
    if (const fs::path folder = node::center_folder(where_, center.name); fs::exists(folder)) {
      names.push_back(center.name);
      if (center_.empty() || center_ == center.name) {
        folders.push_back(folder);
      }
    }
  }
  if (folders.empty() || (folders.size() > 1 && unnamed == Default::only_center)) {
    throw InputError(fmt::format("choose a center with --center; {} holds {}", where_,
                                 names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "))));
  }
  folders.resize(unnamed == Default::any_center ? folders.size() : 1);
  std::vector<Endpoint> endpoints;
  for (const fs::path& folder : folders) {
    std::ranges::move(center_endpoints(folder, role, federation), std::back_inserter(endpoints));
  }
  return endpoints;
}

std::optional<fs::path> ReplicaDiscovery::center_folder() const {
  if (is_url()) {
    return std::nullopt;
  }
  if (fs::exists(node::replica_file(where_, 0))) {
    return where_;
  }
  const std::vector<fs::path> held =
      center_.empty() ? centers_in(where_) : std::vector{node::center_folder(where_, center_)};
  return held.size() == 1 ? std::optional(held.front()) : std::nullopt;
}

ReplicaClient ReplicaDiscovery::replica_client(node::Role role, Default unnamed) const {
  const bool is_center = !is_url() && fs::exists(node::replica_file(where_, 0));
  if ((is_url() || is_center) && !center_.empty()) {
    throw InputError(fmt::format("--center goes with a federation's folder, and {} is one center already", where_));
  }
  if (is_url()) {
    return ReplicaClient(by_url());
  }
  if (!token_file_.empty() || !authority_file_.empty()) {
    throw InputError("--token-file and --authority go with URLs; a folder holds its own");
  }
  for (const fs::path& folder : is_center ? std::vector<fs::path>{where_} : centers_in(where_)) {
    if (awaits_growth(folder)) {
      update_charter(folder);
    }
  }
  return ReplicaClient(is_center ? center_endpoints(where_, role) : by_federation(role, unnamed));
}

}  // namespace tieline::cli
