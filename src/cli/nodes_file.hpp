#pragma once

// `nodes.json`, in which `up` lists this machine's replicas for other programs.

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace tieline::cli {

/// Paths are absolute.
struct NodeEntry {
  std::string center;
  std::uint32_t replica = 0;
  int pid = 0;
  std::string url;
  std::string token;  ///< May read and submit.
  std::string data_dir;
  std::vector<std::string> command;  ///< Starts the replica again, in the foreground.
  std::string authority;             ///< The certificate file to trust when the URL is HTTPS.
  std::string log;
  std::string model_version;  ///< Of the files that `up` loaded from the center's folder.
};

std::filesystem::path nodes_file(const std::filesystem::path& federation);

/// Empty if `up` has not run in this folder. Throws InputError if the file is damaged.
std::vector<NodeEntry> read_nodes(const std::filesystem::path& federation);
void write_nodes(const std::filesystem::path& federation, const std::vector<NodeEntry>& nodes);

}  // namespace tieline::cli
