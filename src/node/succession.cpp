#include "node/succession.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/check.hpp"
#include "node/folder_owner.hpp"
#include "node/identity/named_tokens.hpp"
#include "node/settings/layout.hpp"

namespace tieline::node {
namespace {

void require_own_place(const NodeConfig& config) {
  const std::string agreed = config.card().replicas.at(config.self.index).text();
  if (config.address && config.address->text() != agreed) {
    throw InputError(fmt::format("revision {} of the federation has {} at {}, and these settings are for {}",
                                 config.federation.membership.revision, config.federation.name_of(config.self), agreed,
                                 config.address->text()));
  }
}

}  // namespace

void require_fit_to_run(const NodeConfig& config) {
  require_own_place(config);
  require_own_folder(config);
  NamedTokens::require_private_list(named_tokens_file(config.keys_dir, config.self.index));
}

std::optional<FederationConfig> take_charter(Node& node) {
  const peer::Amendment amendment = node.replica().ledger().amendment().value();
  FederationConfig charter = parse_federation(amendment.charter(), "the ledger's charter");
  node.metrics().ready.Set(0);
  if (charter.membership.find(node.config().self.center) == nullptr) {
    spdlog::warn("event=left_federation revision={}", amendment.revision());
    return std::nullopt;
  }
  spdlog::info("event=amended revision={}", amendment.revision());
  node.charter_file().save(amendment);
  return charter;
}

}  // namespace tieline::node
