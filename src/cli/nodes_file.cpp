#include "cli/nodes_file.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/check.hpp"
#include "base/files.hpp"
#include "node/replace_file.hpp"

namespace tieline::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeEntry, center, replica, pid, url, token, data_dir, command,
                                                authority, log, model_version)

std::filesystem::path nodes_file(const std::filesystem::path& federation) {
  return federation / "nodes.json";
}

std::vector<NodeEntry> read_nodes(const std::filesystem::path& federation) {
  const std::filesystem::path file = nodes_file(federation);
  if (!std::filesystem::exists(file)) {
    return {};
  }
  try {
    return nlohmann::json::parse(read_file(file)).get<std::vector<NodeEntry>>();
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

void write_nodes(const std::filesystem::path& federation, const std::vector<NodeEntry>& nodes) {
  node::replace_file(nodes_file(federation), nlohmann::json(nodes).dump(2) + "\n", FileMode::owner_only);
}

}  // namespace tieline::cli
