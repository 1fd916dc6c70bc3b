#include "cli/center_folder.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/files.hpp"
#include "grid/formats/study.hpp"
#include "grid/model/boundaries.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/unit_limits.hpp"
#include "node/identity/certificates.hpp"
#include "node/settings/federation_config.hpp"
#include "node/settings/layout.hpp"
#include "node/settings/toml_table.hpp"

namespace tieline::cli {

namespace fs = std::filesystem;

CLI::App& add_center_command(CLI::App& app, const char* name, const char* purpose, fs::path& folder) {
  CLI::App& command = *app.add_subcommand(name, purpose);
  command.add_option("CENTER", folder, "The center's folder, FED/centers/NAME")->required();
  return command;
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
             card.center.name, raw(card.center.id), card.card.replicas.size(),
             card.ties.size() + card.boundaries.size(), card.card.fingerprint(), card_file(folder).string());
}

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
  const grid::Grid grid = grid::read_case_file(grid::model_file(folder), grid::physics_without_limits);
  card.ties = declare_ties(grid, card.center.id);
  card.dc_lines = dc_line_ends(grid);
  std::vector<Boundary> agreed;
  if (grid.equipment &&
      std::ranges::any_of(grid.equipment->ties, [](const auto& tie) { return !tie.former_boundary.empty(); }) &&
      fs::exists(federation_file_of(folder))) {
    agreed = node::read_federation(federation_file_of(folder)).membership.boundaries;
  }
  card.boundaries = boundary_ends(grid::with_boundaries(grid, card.center.id, agreed));
  return card;
}

fs::path federation_file_of(const fs::path& folder) {
  return node::read_replica_settings(node::replica_file(folder, 0)).path("federation");
}

std::optional<node::FederationConfig> federation_of(const fs::path& folder, CenterId center) {
  const fs::path file = federation_file_of(folder);
  if (!fs::exists(file)) {
    return std::nullopt;
  }
  node::FederationConfig federation = node::read_federation(file);
  return federation.cards.contains(center) ? std::optional(std::move(federation)) : std::nullopt;
}

bool is_authority_adopted(const fs::path& folder, CenterId center) {
  const std::optional<node::FederationConfig> federation = federation_of(folder, center);
  const std::vector<std::string> own = node::certificates_in(read_file(node::authority_file(folder)));
  return !federation || own.empty() ||
         std::ranges::count(node::certificates_in(federation->cards.at(center).authority_pem), own.front()) > 0;
}

void require_adopted_authority(const fs::path& folder, CenterId center) {
  if (!is_authority_adopted(folder, center)) {
    throw InputError(
        fmt::format("{} does not list this center's newest authority; have the amendment adopted first, and run this "
                    "where a healthy replica answers",
                    federation_file_of(folder).string()));
  }
}

}  // namespace tieline::cli
