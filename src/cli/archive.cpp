#include <fmt/format.h>
#include <sys/stat.h>

#include <tuple>

#include "cli/commands.hpp"
#include "cli/own_replica.hpp"
#include "cli/ownership.hpp"
#include "node/maintenance/backup.hpp"
#include "store/disk/data_folder.hpp"
#include "store/disk/file.hpp"

namespace tieline::cli {
namespace {

struct ArchiveOptions {
  std::string config;
  std::string folder;
  std::uint32_t keep = 2880;
};

dev_t device_of(const std::filesystem::path& path) {
  struct stat found{};
  store::require(stat(path.c_str(), &found) == 0, path);
  return found.st_dev;
}

void archive(const ArchiveOptions& options) {
  const node::DataConfig config = node::read_data_config(options.config);
  require_owner(config.data_dir);
  if (store::name_archive({config.data_dir, config.archive_link}, options.folder, node::owner_of(config))) {
    fmt::print("This replica has no data. Its archive is now {}, where `tieline restore` will put the old solutions.\n",
               options.folder);
    return;
  }
  const store::Archived moved = node::move_to_archive(config, options.folder, options.keep);
  if (store::is_in_use(config.data_dir)) {
    // Health looks at the link, so the replica will notice its removal however soon that follows.
    std::ignore = Client(own_replica(options.config, config)).get("/v1/health", std::chrono::seconds(3));
  }
  fmt::print(
      "Moved {} snapshots to {}: {} blobs, {:.1f} MB, each read back and checked. The newest {} solutions stay.\n",
      moved.snapshots, options.folder, moved.blobs, static_cast<double>(moved.bytes) / 1e6, options.keep);
  if (device_of(options.folder) == device_of(config.data_dir)) {
    fmt::print(stderr, "The archive is on the same file system as the data folder, so this has made no room.\n");
  }
}

}  // namespace

void add_archive(CLI::App& app) {
  auto options = std::make_shared<ArchiveOptions>();
  CLI::App& command =
      *app.add_subcommand("archive", "Move a replica's old solutions to another disk, from which it still serves them");
  command.add_option("--config", options->config, "The replica's settings, replica-I.toml")->required();
  command.add_option("archive", options->folder, "This replica's archive, or a new or empty folder")->required();
  command.add_option("--keep", options->keep, "The newest solutions that stay; the default is a day's, at 30 s")
      ->check(CLI::Range(1, 1'000'000'000))
      ->capture_default_str();
  command.callback([options] { archive(*options); });
}

}  // namespace tieline::cli
