// The commands that a center runs alone, on its own folder: init, card, place and renew.

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <set>

#include "base/check.hpp"
#include "base/files.hpp"
#include "cli/cards.hpp"
#include "cli/commands.hpp"
#include "cli/options.hpp"
#include "cli/ownership.hpp"
#include "cli/user_tables.hpp"
#include "grid/study.hpp"
#include "node/certificates.hpp"
#include "node/config.hpp"
#include "node/provision.hpp"
#include "node/toml_table.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

struct InitOptions {
  fs::path federation;
  Center center;
  fs::path model;
  std::optional<fs::path> outages;
  std::vector<std::string> replicas;
};

node::Place read_place(const std::string& text) {
  const std::optional<node::Address> address = node::Address::parse(text);
  if (!address || address->port == UINT16_MAX) {
    throw InputError(fmt::format("'{}' is not HOST:PORT, with a port from 1 to 65534", text));
  }
  return {address->host, address->port, static_cast<std::uint16_t>(address->port + 1)};
}

void require_apart(const std::vector<node::Address>& replicas) {
  std::set<std::pair<std::string, int>> taken;
  for (const node::Address& address : replicas) {
    if (!taken.emplace(address.host, address.port).second || !taken.emplace(address.host, address.port + 1).second) {
      throw InputError(
          fmt::format("{} is too close to another replica: each takes its port and the next", address.text()));
    }
  }
}

std::vector<TieEnd> declare_ties(const grid::Grid& grid, CenterId own) {
  if (const auto tie = std::ranges::find(grid.ties, own, &grid::HalfTie::peer); tie != grid.ties.end()) {
    throw InputError(fmt::format("tie {} has PEER {}, which is this center's own ID", raw(tie->id), raw(own)));
  }
  return tie_ends(grid);
}

void publish_card(const fs::path& folder, const PublicCard& card) {
  write_card(card_file(folder), card);
  fmt::print("{} is center {}, with {} replicas, {} ties and the fingerprint {}.\nSend {} to the other centers.\n",
             card.center.name, raw(card.center.id), card.card.replicas.size(), card.ties.size(),
             card.card.fingerprint(), card_file(folder).string());
}

void run_init(InitOptions options) {
  Center& center = options.center;
  if (!node::is_plain_name(center.name)) {
    throw InputError("--name must be made of letters, digits, dots, dashes and underscores");
  }
  std::vector<node::Place> places;
  std::vector<node::Address> addresses;
  for (const std::string& replica : options.replicas) {
    const node::Place& place = places.emplace_back(read_place(replica));
    addresses.push_back({place.host, place.peer_port});
  }
  require_apart(addresses);
  center.replicas = places.size();
  const grid::Grid grid = grid::read_case_file(options.model);
  const std::vector<TieEnd> ties = declare_ties(grid, center.id);
  if (options.outages) {
    read_outage_list(options.outages, grid);
  }
  const fs::path folder = node::center_folder(options.federation, center.name);
  const node::Card card = node::provision_center(folder, center, places, node::federation_file("../.."));
  write_file(folder / "model.m", read_file(options.model));
  if (options.outages) {
    write_file(folder / "contingencies.csv", read_file(*options.outages));
  }
  publish_card(folder, {center, card, ties});
}

/// A folder that `split` wrote has no card, but the federation knows the center.
PublicCard own_card(const fs::path& folder) {
  if (fs::exists(card_file(folder))) {
    return read_card(card_file(folder));
  }
  const node::TomlTable settings = node::read_replica_settings(node::replica_file(folder, 0));
  const node::FederationConfig federation = node::read_federation(settings.path("federation"));
  const Center& center = node::center_named_in(settings, federation.membership);
  return {.center = center, .card = federation.cards.at(center.id)};
}

PublicCard fresh_card(const fs::path& folder) {
  PublicCard card = own_card(folder);
  card.ties = declare_ties(grid::read_case_file(folder / "model.m"), card.center.id);
  return card;
}

void run_place(const fs::path& folder, std::uint32_t index, const std::string& address) {
  require_owner(folder);
  PublicCard card = fresh_card(folder);
  std::vector<node::Address>& replicas = card.card.replicas;
  if (index > replicas.size()) {
    throw InputError(fmt::format("replicas count from 0 without gaps, so the next is {}", replicas.size()));
  }
  const node::Place place = read_place(address);
  replicas.resize(std::max<std::size_t>(replicas.size(), index + 1));
  replicas[index] = {place.host, place.peer_port};
  require_apart(replicas);
  node::provision_replica(folder, card.center, index, place, node::federation_file("../.."));
  fmt::print("Wrote {} and its certificate.\n", node::replica_file(folder, index).string());
  publish_card(folder, card);
}

void run_renew(const fs::path& folder, bool tokens) {
  require_owner(folder);
  if (tokens) {
    own_card(folder);
    node::renew_tokens(folder);
    fmt::print("Wrote three new tokens in {}.\n", (folder / "keys").string());
  } else {
    const PublicCard card = own_card(folder);
    for (std::uint32_t index = 0; index < card.center.replicas; ++index) {
      node::renew_certificate(folder, {card.center.id, index}, card.card.replicas[index].host);
    }
    fmt::print("Wrote {} new certificates in {}, good until {:%F}.\n", card.center.replicas, (folder / "keys").string(),
               *node::expiry(read_file(folder / "keys" / (node::replica_name(0) + ".pem"))));
  }
  fmt::print("A replica reads them when it starts. Restart one at a time.\n");
}

struct CenterOptions {
  fs::path folder;
  std::uint32_t index = 0;
  std::string address;
  bool tokens = false;
};

CLI::App& add_center_command(CLI::App& app, const char* name, const char* purpose, CenterOptions& options) {
  CLI::App& command = *app.add_subcommand(name, purpose);
  command.add_option("CENTER", options.folder, "The center's folder, FED/centers/NAME")->required();
  return command;
}

}  // namespace

void add_init(CLI::App& app) {
  const auto options = std::make_shared<InitOptions>();
  CLI::App& command = *app.add_subcommand("init", "Make one center's keys, settings and public card");
  command.add_option("FED", options->federation, "This center's own folder for the federation")->required();
  command.add_option("--name", options->center.name, "The name that people see")->required();
  command
      .add_option_function<std::uint32_t>(
          "--id", [options](std::uint32_t id) { options->center.id = CenterId{id}; },
          "The number that neighbours give as PEER in their ties")
      ->check(positive_id())
      ->required();
  command.add_option("--model", options->model, "The center's MATPOWER file, with its ties")->required();
  command.add_option("--contingencies", options->outages, "Its outage list. Default: every single outage");
  command.add_option("--replica", options->replicas, "HOST:PORT for peers, once for each replica. HTTP takes PORT+1")
      ->allow_extra_args(false)
      ->required();
  command.callback([options] { run_init(*options); });
}

void add_card(CLI::App& app) {
  const auto options = std::make_shared<CenterOptions>();
  add_center_command(app, "card", "Write a center's public card anew, with the ties of its model.m", *options)
      .callback([options] { publish_card(options->folder, fresh_card(options->folder)); });
}

void add_place(CLI::App& app) {
  const auto options = std::make_shared<CenterOptions>();
  CLI::App& command = add_center_command(app, "place", "Prepare a further replica, or a new address for one", *options);
  command.add_option("REPLICA", options->index, "The replica's number, from 0")->required();
  command.add_option("ADDRESS", options->address, "HOST:PORT for peers. HTTP takes PORT+1")->required();
  command.callback([options] { run_place(options->folder, options->index, options->address); });
}

void add_renew(CLI::App& app) {
  const auto options = std::make_shared<CenterOptions>();
  CLI::App& command = add_center_command(app, "renew", "Make new certificates for a center's replicas", *options);
  command.add_flag("--tokens", options->tokens, "Make new tokens instead");
  command.callback([options] { run_renew(options->folder, options->tokens); });
}

}  // namespace tieline::cli
