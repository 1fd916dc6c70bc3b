#include <fmt/format.h>

#include "base/check.hpp"
#include "cli/commands.hpp"
#include "cli/processes.hpp"
#include "node/settings/layout.hpp"

namespace tieline::cli {

void add_down(CLI::App& app) {
  auto federation = std::make_shared<std::filesystem::path>();
  CLI::App& command = *app.add_subcommand("down", "Stop this machine's replicas of a federation. Their data stays");
  command.add_option("federation", *federation, "The federation's folder")->required();
  command.callback([federation] {
    const std::size_t stopped = stop_replicas(*federation);
    if (stopped == 0 && !std::filesystem::exists(node::federation_file(*federation))) {
      throw InputError(fmt::format("{} is not a federation's folder: it has no federation.toml", federation->string()));
    }
    fmt::print("Replicas stopped: {}.\n", stopped);
  });
}

}  // namespace tieline::cli
