#include "node/host.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/netdevice.h>
#include <sys/stat.h>

#include <set>
#include <string>

#include "store/disk/file.hpp"
#include "store/rows.hpp"

namespace tieline::node {
namespace {

namespace fs = std::filesystem;

struct CardAddresses {
  std::set<std::string> all;
  std::set<std::string> lasting;  ///< Without those that the kernel draws anew at each boot.
};

/// A virtual machine that is restored from an image has the old one's files, and network cards of its own.
CardAddresses addresses_of_network_cards() {
  CardAddresses addresses;
  std::error_code none;
  for (const fs::path& interface : fs::directory_iterator("/sys/class/net", none)) {
    if (fs::exists(interface / "device", none)) {
      const std::string address = store::read_whole(interface / "address").bytes;
      addresses.all.insert(address);
      if (store::read_whole(interface / "addr_assign_type").bytes != fmt::format("{}\n", NET_ADDR_RANDOM)) {
        addresses.lasting.insert(address);
      }
    }
  }
  return addresses;
}

std::uint64_t fingerprint(const DataConfig& config, const std::set<std::string>& addresses) {
  const fs::path folder = config.archive_link.parent_path();
  struct statx status{};
  store::require(statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status) == 0, folder);
  const std::string description =
      fmt::format("host {} {} {} {} {} {}", store::read_whole("/etc/machine-id").bytes, addresses, status.stx_ino,
                  status.stx_btime.tv_sec, status.stx_btime.tv_nsec,
                  config.named_data_dir.lexically_normal().lexically_relative(folder).string());
  return store::from_sortable(Digest::keyed(config.center_key, description).bytes().substr(0, sizeof(std::uint64_t)));
}

}  // namespace

std::uint64_t host_of(const DataConfig& config) {
  const CardAddresses addresses = addresses_of_network_cards();
  // To take a reboot for a move costs a wait. To take a machine's clone for that machine could cost a wrong answer.
  return fingerprint(config, addresses.lasting.empty() ? addresses.all : addresses.lasting);
}

std::uint64_t former_host_of(const DataConfig& config) {
  return fingerprint(config, addresses_of_network_cards().all);
}

}  // namespace tieline::node
