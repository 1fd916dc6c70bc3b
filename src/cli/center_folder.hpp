#pragma once

// What the commands share that a center runs on its own folder.

#include <CLI/CLI.hpp>
#include <filesystem>
#include <optional>
#include <vector>

#include "cli/cards.hpp"

namespace tieline::cli {

/// A subcommand whose first argument is the folder.
CLI::App& add_center_command(CLI::App& app, const char* name, const char* purpose, std::filesystem::path& folder);

std::vector<TieEnd> declare_ties(const grid::Grid& grid, CenterId own);
/// A folder that `split` wrote has no card, but the federation knows the center.
PublicCard own_card(const std::filesystem::path& folder);
/// With the ties of the folder's model.
PublicCard fresh_card(const std::filesystem::path& folder);
void publish_card(const std::filesystem::path& folder, const PublicCard& card);

std::filesystem::path federation_file_of(const std::filesystem::path& folder);
/// Nothing until the center is a member.
std::optional<node::FederationConfig> federation_of(const std::filesystem::path& folder, CenterId center);
/// Whether the other members would accept a certificate that the folder's authority signs.
bool is_authority_adopted(const std::filesystem::path& folder, CenterId center);
/// Throws InputError if they would not.
void require_adopted_authority(const std::filesystem::path& folder, CenterId center);

}  // namespace tieline::cli
