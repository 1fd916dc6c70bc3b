// The commands that look after a center's keys: renew, retire and pack.

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <map>
#include <memory>
#include <thread>

#include "base/check.hpp"
#include "base/file.hpp"
#include "base/files.hpp"
#include "cli/center_folder.hpp"
#include "cli/commands.hpp"
#include "cli/inherited_settings.hpp"
#include "cli/ownership.hpp"
#include "cli/present_charter.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/wording.hpp"
#include "grid/formats/study.hpp"
#include "node/identity/certificates.hpp"
#include "node/identity/provision.hpp"
#include "node/settings/toml_table.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

struct KeyOptions {
  fs::path folder;
  std::uint32_t index = 0;
  fs::path out;
  bool standby = false;
  bool tokens = false;
  bool drop_old_tokens = false;
  bool authority = false;
  bool drop_old_authority = false;
  std::optional<double> hours;
  bool extend = false;
  bool keep_extending = false;
};

std::string certificate_of(const fs::path& folder, std::uint32_t index) {
  return read_file(node::certificate_file(node::keys_folder(folder), index));
}

void require_replica(const PublicCard& card, std::uint32_t index) {
  if (index >= card.center.replicas) {
    throw InputError(fmt::format("{} has the replicas 0 to {}", card.center.name, card.center.replicas - 1));
  }
}

void renew_certificates(const fs::path& folder, std::optional<double> hours) {
  const auto lifetime =
      hours ? std::optional(std::chrono::ceil<std::chrono::seconds>(*hours * std::chrono::hours(1))) : std::nullopt;
  update_charter(folder);
  const PublicCard card = own_card(folder);
  require_adopted_authority(folder, card.center.id);
  for (std::uint32_t index = 0; index < card.center.replicas; ++index) {
    node::renew_certificate(folder, {card.center.id, index}, card.card.replicas[index].host, lifetime);
  }
  fmt::print("Wrote {} new certificates in {}, good until {:%F}.\n", card.center.replicas,
             node::keys_folder(folder).string(), *node::expiry(certificate_of(folder, 0)));
  fmt::print("A replica reads its own when it starts, which retires its older ones. Restart one at a time.\n");
  if (node::short_lifetime(certificate_of(folder, 0))) {
    fmt::print("They are short-lived: this center stops unless `tieline renew --keep-extending` runs here.\n");
  }
}

/// Gives whether every replica has taken its extension.
bool extend_certificates(const fs::path& folder) {
  try {
    update_charter(folder);
  } catch (const std::runtime_error& error) {  // The replicas that it knows of must not expire for that.
    fmt::print(stderr, "tieline: {}\n", error.what());
  }
  const std::vector<Endpoint> replicas = center_endpoints(folder, node::Role::admin);
  bool all_have_it = true;
  for (std::uint32_t index = 0; index < replicas.size(); ++index) {
    const std::string certificate = node::extend_in_folder(folder, index);
    const Response response =
        Client(replicas[index])
            .send("PUT", "/v1/certificates", "application/x-pem-file", certificate, std::chrono::seconds(5));
    if (response.ok()) {
      fmt::print("Replica {} is good until {}.\n", index, text_of(expect(response).at("valid_until")));
    } else {
      fmt::print(stderr, "tieline: replica {} did not take its extension: {}\n", index, printable(response.message()));
      all_have_it = false;
    }
  }
  // Those that `place` has prepared would expire while their amendment awaits approval.
  for (auto index = static_cast<std::uint32_t>(replicas.size());
       node::short_lifetime(read_file_if_there(node::certificate_file(node::keys_folder(folder), index))); ++index) {
    node::extend_in_folder(folder, index);
  }
  return all_have_it;
}

/// Once it has begun, no failure ends it: the center would stop.
void keep_extending(const fs::path& folder) {
  constexpr int rounds_per_lifetime = 16;
  extend_certificates(folder);
  for (Duration lifetime = node::short_lifetime(certificate_of(folder, 0)).value();;) {
    std::this_thread::sleep_for(lifetime / rounds_per_lifetime);
    try {
      extend_certificates(folder);
      lifetime = node::short_lifetime(certificate_of(folder, 0)).value();
    } catch (const std::exception& error) {
      fmt::print(stderr, "tieline: {}\n", error.what());
    }
  }
}

void renew_tokens(const KeyOptions& options) {
  const fs::path keys = node::keys_folder(options.folder);
  own_card(options.folder);
  if (options.tokens) {
    // A new token must never go to a key that was replaced before it was made.
    for (std::uint32_t index = 0; fs::exists(node::certificate_file(keys, index)); ++index) {
      node::note_retirement(options.folder, index);
    }
    node::renew_tokens(options.folder);
    fmt::print("Wrote three new tokens in {}. Hand out retirements.pem with them.\n", keys.string());
  }
  if (options.drop_old_tokens) {
    node::drop_old_tokens(options.folder);
    fmt::print("Named tokens stay. `tieline token` lists them.\n");
  }
  fmt::print("Copy {} to each machine. {}\n", (keys / "*.token").string(),
             options.drop_old_tokens
                 ? "Its replica then refuses the old tokens within a second."
                 : "Its replica then takes the new tokens beside the old.\nOnce all programs have them, end the old "
                   "ones with --drop-old-tokens. A restart ends them too.");
}

void add_authority(const fs::path& folder) {
  if (node::short_lifetime(read_file_if_there(node::certificate_file(node::keys_folder(folder), 0)))) {
    throw InputError(
        "short-lived certificates cannot be extended while a new authority awaits approval; first run `tieline renew "
        "--hours 0`, and restart the replicas");
  }
  const bool is_present = update_charter(folder);
  PublicCard card = fresh_card(folder);
  if (!is_present && !is_authority_adopted(folder, card.center.id)) {
    throw std::runtime_error("no healthy replica answers, to say whether the last new authority has been adopted");
  }
  const std::optional<node::FederationConfig> federation = federation_of(folder, card.center.id);
  const node::Card& trusted = federation ? federation->cards.at(card.center.id) : card.card;
  card.card.authority_pem = node::add_authority(folder, card.center.id, trusted.authority_pem);
  publish_card(folder, card);
  fmt::print("Once an amendment with this card is adopted, renew the certificates.\n");
}

void drop_old_authority(const fs::path& folder) {
  PublicCard card = fresh_card(folder);
  card.card.authority_pem = node::certificates_in(card.card.authority_pem).front();
  const node::FederationConfig alone{.membership = {.centers = {card.center}}, .cards = {{card.center.id, card.card}}};
  for (std::uint32_t index = 0; index < card.center.replicas; ++index) {
    if (!node::identify(alone, certificate_of(folder, index))) {
      throw InputError(fmt::format("replica {} has a certificate from the old authority; renew it first", index));
    }
  }
  card.card.authority_pem = node::drop_old_authorities(folder);
  publish_card(folder, card);
  fmt::print("The old authority ends once an amendment with this card is adopted.\n");
}

void run_renew(const KeyOptions& options) {
  require_owner(options.folder);
  if (options.tokens || options.drop_old_tokens) {
    renew_tokens(options);
  } else if (options.authority) {
    add_authority(options.folder);
  } else if (options.drop_old_authority) {
    drop_old_authority(options.folder);
  } else if (options.keep_extending) {
    keep_extending(options.folder);
  } else if (!options.extend) {
    renew_certificates(options.folder, options.hours);
  } else if (!extend_certificates(options.folder)) {
    throw Exit{ExitCode::failure};
  }
}

/// Empty for the folder's newest. A stolen key cannot wait for that one to be adopted.
std::string authority_in_force(const fs::path& folder, CenterId center) {
  if (!is_authority_adopted(folder, center) && fs::exists(node::former_authority_key_file(node::keys_folder(folder)))) {
    return node::certificates_in(federation_of(folder, center)->cards.at(center).authority_pem).front();
  }
  require_adopted_authority(folder, center);
  return "";
}

void run_retire(const fs::path& folder, std::uint32_t index) {
  require_owner(folder);
  update_charter(folder, index);
  const PublicCard card = own_card(folder);
  require_replica(card, index);
  const std::string adopted = authority_in_force(folder, card.center.id);
  const std::vector<Endpoint> replicas = center_endpoints(folder, node::Role::admin);
  if (replicas.size() == 1) {
    throw InputError("this center has no other replica to tell; use renew, and start the replica with its new key");
  }
  node::renew_certificate(folder, {card.center.id, index}, card.card.replicas[index].host, {}, adopted);
  node::note_retirement(folder, index);
  const std::string certificate = certificate_of(folder, index);
  std::size_t told = 0;
  for (std::uint32_t sibling = 0; sibling < replicas.size(); ++sibling) {
    if (sibling == index) {
      continue;  // Whoever answers there now must not see the token.
    }
    const Response response =
        Client(replicas[sibling])
            .send("POST", "/v1/certificates", "application/x-pem-file", certificate, std::chrono::seconds(5));
    if (response.ok()) {
      ++told;
    } else {
      fmt::print(stderr, "tieline: replica {} was not told: {}\n", sibling, printable(response.message()));
    }
  }
  if (told == 0) {
    throw std::runtime_error("no replica was told, so the old key still works; run this again");
  }
  fmt::print("The old keys of {}/{} are retired. The replicas that were told pass that on.\nIts new key is in {}.\n",
             card.center.name, index, node::keys_folder(folder).string());
}

void run_pack(const fs::path& folder, std::uint32_t index, const fs::path& out, bool is_standby) {
  update_charter(folder);
  const PublicCard card = own_card(folder);
  require_replica(card, index);
  if (fs::exists(out) && !fs::is_empty(out)) {
    throw InputError(fmt::format("{} is not empty", out.string()));
  }
  require_present_retention(folder, index);
  const fs::path keys = node::keys_folder("");
  std::map<fs::path, std::string> files;
  for (const fs::path& secret : {node::private_key_file(keys, index), keys / "center.key", keys / "read.token",
                                 keys / "submit.token", keys / "admin.token"}) {
    files[secret] = read_private_file(folder / secret);
  }
  std::vector<fs::path> others = {node::authority_file(""), grid::model_file(folder).filename()};
  if (const std::optional<fs::path> list = grid::outages_file(folder)) {
    others.push_back(list->filename());
  }
  for (const fs::path& file : {node::retirements_file(keys), node::outgoing_tokens_file(keys)}) {
    if (fs::exists(folder / file)) {
      others.push_back(file);
    }
  }
  for (std::uint32_t each = 0; each < card.center.replicas; ++each) {
    others.insert(others.end(), {node::replica_file("", each), node::certificate_file(keys, each)});
  }
  for (const fs::path& file : others) {
    files[file] = read_file(folder / file);
  }
  if (is_standby) {
    if (!node::read_replica_settings(node::replica_file(folder, index)).has("backup_replicas")) {
      throw InputError(fmt::format("{} needs backup_replicas first", node::replica_file(folder, index).string()));
    }
    files[node::replica_file("", index)].insert(0, "standby = true\n");
  }
  const std::string charter = read_file(federation_file_of(folder));

  const fs::path packed = node::center_folder(out, card.center.name);
  create_synced_folders(packed / keys);
  fs::permissions(packed, fs::perms::owner_all);
  for (const auto& [file, text] : files) {
    write_file(packed / file, text, FileMode::owner_only);
  }
  write_file(node::federation_file(out), charter);
  fmt::print("Wrote {}, with no other replica's key. Copy it to {}, keeping the permissions.\n", out.string(),
             card.card.replicas[index].host);
}

}  // namespace

void add_renew(CLI::App& app) {
  const auto options = std::make_shared<KeyOptions>();
  CLI::App& command =
      add_center_command(app, "renew", "Make new certificates for a center's replicas", options->folder);
  CLI::Option* tokens = command.add_flag("--tokens", options->tokens, "Make new tokens instead");
  CLI::Option* drop = command.add_flag("--drop-old-tokens", options->drop_old_tokens,
                                       "End the tokens that were replaced; with --tokens, the present ones too");
  CLI::Option* authority =
      command.add_flag("--authority", options->authority, "Instead, put a new authority on the card, beside the old")
          ->excludes(tokens, drop);
  CLI::Option* drop_authority =
      command.add_flag("--drop-old-authority", options->drop_old_authority, "Instead, take the old one off the card")
          ->excludes(tokens, drop, authority);
  CLI::Option* hours =
      command
          .add_option("--hours", options->hours, "Make short-lived ones, which must be extended; 0 for two years again")
          ->check(CLI::Range(0.0, 2160.0))
          ->excludes(tokens, drop, authority, drop_authority);
  CLI::Option* extend =
      command.add_flag("--extend", options->extend, "Instead, extend the running replicas' short-lived ones")
          ->excludes(tokens, drop, authority, drop_authority, hours);
  command.add_flag("--keep-extending", options->keep_extending, "The same, again and again, as a service")
      ->excludes(tokens, drop, authority, drop_authority, hours, extend);
  command.callback([options] { run_renew(*options); });
}

void add_retire(CLI::App& app) {
  const auto options = std::make_shared<KeyOptions>();
  CLI::App& command = add_center_command(
      app, "retire", "Cut off whoever holds a replica's key, at once, and make it a new one", options->folder);
  command.add_option("REPLICA", options->index, "The replica's number, from 0")->required();
  command.callback([options] { run_retire(options->folder, options->index); });
}

void add_pack(CLI::App& app) {
  const auto options = std::make_shared<KeyOptions>();
  CLI::App& command =
      add_center_command(app, "pack", "Write the folder for one replica's machine, with only its key", options->folder);
  command.add_option("REPLICA", options->index, "The replica's number, from 0")->required();
  command.add_option("OUT", options->out, "A new or empty folder, which becomes that machine's FED")->required();
  command.add_flag("--standby", options->standby, "For a machine at the backup site, which waits for a takeover");
  command.callback([options] { run_pack(options->folder, options->index, options->out, options->standby); });
}

}  // namespace tieline::cli
