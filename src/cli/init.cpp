// The commands that a center runs alone, on its own folder: init, card and place.

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <set>

#include "base/check.hpp"
#include "base/files.hpp"
#include "cli/center_folder.hpp"
#include "cli/commands.hpp"
#include "cli/inherited_settings.hpp"
#include "cli/options.hpp"
#include "cli/ownership.hpp"
#include "cli/present_charter.hpp"
#include "cli/user_tables.hpp"
#include "grid/formats/matpower/change_table.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/outages.hpp"
#include "grid/model/unit_limits.hpp"
#include "node/identity/provision.hpp"
#include "node/settings/config.hpp"
#include "node/settings/layout.hpp"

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
  const std::string model_text = read_model_text(options.model);
  const grid::CaseFile read = grid::read_case_text(model_text, options.model.string(), grid::physics_without_limits);
  print_remarks(options.model, read.remarks);
  const grid::Grid& grid = read.grid;
  const std::vector<TieEnd> ties = declare_ties(grid, center.id);
  const std::vector<grid::Outage> outages = read_outage_list(options.outages, grid);
  const fs::path folder = node::center_folder(options.federation, center.name);
  const node::Card card = node::provision_center(folder, center, places, node::federation_file("../.."));
  write_file(folder / (grid.equipment ? "model.csv" : "model.m"), model_text);
  if (options.outages) {
    const std::string text = read_file(*options.outages);
    write_file(folder / "contingencies.csv",
               grid::is_change_table(text, options.outages->string()) ? grid::write_outages(outages, grid) : text);
  }
  publish_card(folder, {center, card, ties, dc_line_ends(grid), boundary_ends(grid)});
}

void run_place(const fs::path& folder, std::uint32_t index, const std::string& address) {
  require_owner(folder);
  update_charter(folder, index);
  PublicCard card = fresh_card(folder);
  std::vector<node::Address>& replicas = card.card.replicas;
  if (index > replicas.size()) {
    throw InputError(fmt::format("replicas count from 0 without gaps, so the next is {}", replicas.size()));
  }
  const node::Place place = read_place(address);
  replicas.resize(std::max<std::size_t>(replicas.size(), index + 1));
  replicas[index] = {place.host, place.peer_port};
  require_apart(replicas);
  require_movable(folder, {card.center.id, index}, replicas[index]);
  require_adopted_authority(folder, card.center.id);
  const bool is_new = !fs::exists(node::replica_file(folder, index));
  node::provision_replica(folder, card.center, index, place, node::federation_file("../.."),
                          is_new ? inherited_settings(folder, index) : "");
  node::note_retirement(folder, index);
  fmt::print("Wrote {} and its certificate.\n", node::replica_file(folder, index).string());
  publish_card(folder, card);
}

struct CenterOptions {
  fs::path folder;
  std::uint32_t index = 0;
  std::string address;
};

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
  command.add_option("--model", options->model, "The center's model file, with its ties")->required();
  command.add_option("--contingencies", options->outages, "Its outage list. Default: every single outage");
  command.add_option("--replica", options->replicas, "HOST:PORT for peers, once for each replica. HTTP takes PORT+1")
      ->allow_extra_args(false)
      ->required();
  command.callback([options] { run_init(*options); });
}

void add_card(CLI::App& app) {
  const auto options = std::make_shared<CenterOptions>();
  add_center_command(app, "card", "Write a center's public card anew, with the ties of its model", options->folder)
      .callback([options] {
        require_owner(options->folder);
        publish_card(options->folder, fresh_card(options->folder));
      });
}

void add_place(CLI::App& app) {
  const auto options = std::make_shared<CenterOptions>();
  CLI::App& command =
      add_center_command(app, "place", "Prepare a further replica, or a new address for one", options->folder);
  command.add_option("REPLICA", options->index, "The replica's number, from 0")->required();
  command.add_option("ADDRESS", options->address, "HOST:PORT for peers. HTTP takes PORT+1")->required();
  command.callback([options] { run_place(options->folder, options->index, options->address); });
}

}  // namespace tieline::cli
