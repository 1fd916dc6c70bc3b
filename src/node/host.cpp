#include "node/host.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <set>
#include <string>

#include "store/file.hpp"
#include "store/rows.hpp"

namespace tieline::node {
namespace {

namespace fs = std::filesystem;

/// A virtual machine that is restored from an image has the old one's files, and network cards of its own.
std::set<std::string> addresses_of_network_cards() {
  std::set<std::string> addresses;
  std::error_code none;
  for (const fs::path& interface : fs::directory_iterator("/sys/class/net", none)) {
    if (fs::exists(interface / "device", none)) {
      addresses.insert(store::read_whole(interface / "address").bytes);
    }
  }
  return addresses;
}

}  // namespace

std::uint64_t host_of(const DataConfig& config) {
  const fs::path folder = config.archive_link.parent_path();
  struct statx status{};
  store::require(statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status) == 0, folder);
  const std::string description =
      fmt::format("host {} {} {} {} {} {}", store::read_whole("/etc/machine-id").bytes, addresses_of_network_cards(),
                  status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec,
                  config.named_data_dir.lexically_normal().lexically_relative(folder).string());
  return store::from_sortable(Digest::keyed(config.center_key, description).bytes().substr(0, sizeof(std::uint64_t)));
}

}  // namespace tieline::node
