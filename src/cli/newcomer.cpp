#include "cli/newcomer.hpp"

#include <fmt/format.h>

#include "cli/present_charter.hpp"
#include "cli/stop_signals.hpp"
#include "node/settings/toml_table.hpp"
#include "node/transport/listener.hpp"

namespace tieline::cli {

bool await_own_charter(const std::filesystem::path& settings_file) {
  constexpr auto poll_gap = std::chrono::milliseconds(200);
  const node::TomlTable settings = node::read_replica_settings(settings_file);
  node::FederationConfig charter = node::read_federation(settings.path("federation"));
  const Center center = node::center_named_in(settings, charter.membership);
  const std::int64_t index = settings.integer("replica", 0, std::numeric_limits<std::int32_t>::max());
  // No amendment can more than double a center.
  if (index < center.replicas || index / 2 >= center.replicas || !settings.has("address")) {
    return true;
  }
  // It must not draw the approval and then fail over its own settings or keys.
  const node::Address address = node::parse_address(settings, "address", settings.text("address"));
  std::ranges::find(charter.membership.centers, center.id, &Center::id)->replicas = index + 1;
  charter.cards.at(center.id).replicas.resize(index + 1, address);
  node::read_node_config(settings_file, charter);

  boost::asio::io_context loop;
  const StopSignals signals(loop, [&] { loop.stop(); });
  const node::Tcp::acceptor present = node::listen_for_peers(loop, address);
  fmt::print(stderr, "tieline: {} does not list {}/{}, which waits for the amendment that adds it\n",
             settings.path("federation").string(), center.name, index);
  while (!loop.stopped() &&
         index >=
             node::center_named_in(settings, node::read_federation(settings.path("federation")).membership).replicas) {
    loop.run_for(poll_gap);
    // Once they have adopted it, the siblings have no majority without this replica.
    update_charter(std::filesystem::absolute(settings_file).parent_path(), index, true);
  }
  return !StopSignals::release();
}

}  // namespace tieline::cli
