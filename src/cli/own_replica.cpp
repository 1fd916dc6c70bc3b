#include "cli/own_replica.hpp"

#include <thread>

#include "cli/replica_client.hpp"
#include "node/maintenance/backup.hpp"
#include "node/settings/toml_table.hpp"

namespace tieline::cli {

Endpoint own_replica(const std::filesystem::path& settings_file, const node::DataConfig& config) {
  const node::TomlTable settings = node::read_replica_settings(settings_file);
  const node::Address http = node::parse_address(settings, "http", settings.text("http"));
  return {.url = http.url_for(config.card().replicas.at(config.self.index)),
          .authority_pem = config.card().authority_pem};
}

bool await_stored(const node::DataConfig& config, std::uint64_t position) {
  for (const auto patient = for_seconds(10); node::stored_position(config) < position;
       std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    if (!patient()) {
      return false;
    }
  }
  return true;
}

}  // namespace tieline::cli
