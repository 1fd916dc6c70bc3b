#include "cli/present_charter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "cli/center_folder.hpp"
#include "cli/replica_discovery.hpp"
#include "node/replace_file.hpp"
#include "node/settings/charter.hpp"
#include "node/settings/layout.hpp"
#include "node/settings/toml_table.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

/// The folder's charter, and how many replicas it gives the center.
struct Filed {
  node::FederationConfig federation;
  std::uint32_t replicas = 0;
};

/// Nothing until the center is a member.
std::optional<Filed> filed_charter(const fs::path& center) {
  const node::TomlTable settings = node::read_replica_settings(node::replica_file(center, 0));
  if (!fs::exists(settings.path("federation"))) {
    return std::nullopt;
  }
  const node::FederationConfig federation = node::read_federation(settings.path("federation"));
  const std::vector<Center>& centers = federation.membership.centers;
  const auto own = std::ranges::find(centers, settings.text("center"), &Center::name);
  return own == centers.end() ? std::nullopt : std::optional(Filed{federation, own->replicas});
}

/// By replica, of those that answer.
std::map<std::uint32_t, Json> ask_for_charters(const fs::path& center, const Filed& filed,
                                               std::optional<std::uint32_t> passed_over, bool allow_stale = false) {
  const std::vector<Endpoint> replicas = center_endpoints(center, node::Role::read, filed.federation);
  std::map<std::uint32_t, std::future<Response>> calls;
  for (std::uint32_t index = 0; index < replicas.size(); ++index) {
    if (index != passed_over) {
      calls[index] = std::async(std::launch::async, [&replica = replicas[index], allow_stale] {
        return Client(replica).get(allow_stale ? "/v1/charter?allow_stale=true" : "/v1/charter",
                                   std::chrono::seconds(3));
      });
    }
  }
  std::map<std::uint32_t, Json> answers;
  for (auto& [index, call] : calls) {
    if (const Response response = call.get(); response.ok()) {
      answers[index] = expect(response);
    }
  }
  return answers;
}

}  // namespace

std::map<std::uint32_t, std::string> running_settings(const fs::path& center, std::uint32_t passed_over) {
  std::map<std::uint32_t, std::string> settings;
  if (const std::optional<Filed> filed = filed_charter(center)) {
    for (const auto& [index, answer] : ask_for_charters(center, *filed, passed_over)) {
      settings[index] = answer.at("settings");
    }
  }
  return settings;
}

bool update_charter(const fs::path& center, std::optional<std::uint32_t> passed_over, bool allow_stale) {
  const std::optional<Filed> filed = filed_charter(center);
  if (!filed) {
    return false;
  }
  const std::map<std::uint32_t, Json> answers = ask_for_charters(center, *filed, passed_over, allow_stale);
  std::uint64_t revision = filed->federation.membership.revision;
  for (const auto& [index, answer] : answers) {
    const std::string text = answer.at("charter");
    if (const auto theirs = node::parse_federation(text, "a replica's charter").membership.revision;
        theirs > revision) {
      revision = theirs;
      node::replace_file(federation_file_of(center), text);
      fmt::print(stderr, "Brought {} up to revision {}.\n", federation_file_of(center).string(), revision);
    }
  }
  return !answers.empty();
}

void require_movable(const fs::path& center, ReplicaId replica, const node::Address& address) {
  if (const std::optional<Filed> filed = filed_charter(center); filed && replica.index < filed->replicas) {
    const node::FederationConfig& present = filed->federation;
    const auto card = present.cards.find(replica.center);
    if (card != present.cards.end() && card->second.replicas.at(replica.index).text() != address.text()) {
      node::require_quorum_without(present.membership, [&](ReplicaId each) { return each == replica; });
    }
  }
}

bool awaits_growth(const fs::path& center) {
  const std::optional<Filed> filed = fs::exists(card_file(center)) ? filed_charter(center) : std::nullopt;
  return filed && fs::exists(node::replica_file(center, filed->replicas));
}

std::optional<node::FederationConfig> held_charter(const fs::path& center) {
  if (const std::optional<Filed> filed = filed_charter(center)) {
    for (const auto& [index, answer] : ask_for_charters(center, *filed, std::nullopt)) {
      if (answer.contains("held")) {
        return node::parse_federation(answer.at("held").get<std::string>(), "a replica's held amendment");
      }
    }
  }
  return std::nullopt;
}

std::vector<fs::path> centers_in(const fs::path& federation) {
  std::vector<fs::path> folders;
  std::error_code absent;
  for (const fs::path& folder : fs::directory_iterator(node::center_folder(federation, ""), absent)) {
    if (fs::exists(node::replica_file(folder, 0), absent)) {
      folders.push_back(folder);
    }
  }
  std::ranges::sort(folders);
  return folders;
}

}  // namespace tieline::cli
