#include "node/backup.hpp"

#include <fmt/format.h>

#include <array>

#include "ledger/ledger.hpp"
#include "store/vault.hpp"

namespace tieline::node {
namespace {

/// The center's key tells apart federations whose centers have the same names.
std::string owner_of(const DataConfig& config) {
  return fmt::format("{} (center key {:.8})", config.federation.name_of(config.self),
                     Digest::keyed(config.center_key, "backup").hex());
}

}  // namespace

store::Copied back_up(const DataConfig& config, const std::filesystem::path& backup) {
  return store::back_up(config.data_dir, backup, owner_of(config));
}

store::Copied restore(const DataConfig& config, const std::filesystem::path& backup) {
  return store::restore(backup, config.data_dir, owner_of(config),
                        std::array{ledger::mark_as_old(), store::mark_as_old()});
}

}  // namespace tieline::node
