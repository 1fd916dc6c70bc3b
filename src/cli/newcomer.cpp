#include "cli/newcomer.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "cli/present_charter.hpp"
#include "cli/stop_signals.hpp"
#include "node/settings/toml_table.hpp"
#include "node/transport/listener.hpp"

namespace tieline::cli {

void require_writable(const std::filesystem::path& data_dir) {
  std::filesystem::path nearest = absolute(data_dir);
  std::error_code unreadable;
  while (!exists(symlink_status(nearest, unreadable)) && nearest.has_relative_path()) {
    nearest = nearest.parent_path();
  }
  if (!is_directory(nearest, unreadable) || access(nearest.c_str(), W_OK | X_OK) != 0) {
    throw InputError(fmt::format("cannot use the data folder {}: {} is no folder that this user can write to",
                                 data_dir.string(), nearest.string()));
  }
}

namespace {

void require_free(boost::asio::io_context& loop, const node::Address& http) {
  boost::system::error_code unresolved;
  for (const auto& each : node::Tcp::resolver(loop).resolve(http.host, std::to_string(http.port), unresolved)) {
    try {
      const node::Tcp::acceptor probe(loop, each.endpoint());
    } catch (const boost::system::system_error& error) {
      if (error.code() == boost::asio::error::address_in_use) {
        throw std::runtime_error(fmt::format("cannot listen for clients on {}: the port is in use", http.text()));
      }
    }
  }
}

}  // namespace

bool await_own_charter(const node::SettingsText& text,
                       const std::function<void(const node::NodeConfig&)>& require_fit) {
  constexpr auto poll_gap = std::chrono::milliseconds(200);
  const node::TomlTable settings = node::read_replica_settings(text);
  node::FederationConfig charter = node::read_federation(settings.path("federation"));
  const Center center = node::center_named_in(settings, charter.membership);
  const std::int64_t index = settings.integer("replica", 0, std::numeric_limits<std::int32_t>::max());
  // No amendment can more than double a center.
  if (index < center.replicas || index / 2 >= center.replicas || !settings.has("address")) {
    return true;
  }
  // It must not draw the approval and then fail over its own settings, keys, folder or port.
  const node::Address address = node::parse_address(settings, "address", settings.text("address"));
  std::ranges::find(charter.membership.centers, center.id, &Center::id)->replicas = index + 1;
  charter.cards.at(center.id).replicas.resize(index + 1, address);
  const node::NodeConfig config = node::read_node_config(text, charter);
  require_fit(config);
  require_writable(config.data_dir);
  boost::asio::io_context loop;
  require_free(loop, config.http);

  const StopSignals signals(loop, [&] { loop.stop(); });
  std::optional<node::Tcp::acceptor> present;
  bool has_warned = false;
  fmt::print(stderr, "tieline: {} does not list {}/{}, which waits for the amendment that adds it\n",
             settings.path("federation").string(), center.name, index);
  while (!loop.stopped() &&
         index >=
             node::center_named_in(settings, node::read_federation(settings.path("federation")).membership).replicas) {
    loop.run_for(poll_gap);
    // Once they have adopted it, the siblings have no majority without this replica.
    // So it shows itself only while one of them could tell it of that.
    if (!update_charter(std::filesystem::absolute(text.file).parent_path(), index, true)) {
      present.reset();
      if (!std::exchange(has_warned, true)) {
        fmt::print(stderr,
                   "tieline: no sibling answers at its HTTP port; if none can be reached from here, start this replica "
                   "with the amendment as its federation.toml\n");
      }
    } else if (!present) {
      present = node::listen_for_peers(loop, address);
    }
  }
  return !StopSignals::release();
}

}  // namespace tieline::cli
