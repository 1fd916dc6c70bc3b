#include "node/backup.hpp"

#include <fmt/format.h>

#include "cli/commands.hpp"
#include "cli/ownership.hpp"

namespace tieline::cli {
namespace {

struct BackupOptions {
  std::string config;
  std::string folder;
};

void report(const store::Copied& copied, const std::filesystem::path& to) {
  for (const std::filesystem::path& file : copied.left_out) {
    fmt::print(stderr, "Left out {}: it is damaged, or was being written\n", file.string());
  }
  fmt::print("Copied the records and {} blobs to {}\n", copied.blobs, to.string());
}

CLI::App& declare(CLI::App& command, BackupOptions& options, const std::string& folder_help) {
  command.add_option("--config", options.config, "The replica's settings, replica-I.toml")->required();
  command.add_option("backup", options.folder, folder_help)->required();
  return command;
}

}  // namespace

void add_backup(CLI::App& app) {
  auto options = std::make_shared<BackupOptions>();
  declare(*app.add_subcommand("backup", "Copy a replica's data, also while it runs"), *options, "A new or empty folder")
      .callback([options] {
        const node::DataConfig config = node::read_data_config(options->config);
        report(node::back_up(config, options->folder), options->folder);
      });
  declare(*app.add_subcommand("restore", "Fill a replica's empty data folder from its backup"), *options,
          "A folder that backup made")
      .callback([options] {
        const node::DataConfig config = node::read_data_config(options->config);
        require_owner(std::filesystem::absolute(options->config).parent_path());
        report(node::restore(config, options->folder), config.data_dir);
      });
}

}  // namespace tieline::cli
