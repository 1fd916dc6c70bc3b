#include "api/render_disk.hpp"

#include <fmt/format.h>

namespace tieline::api {
namespace {

constexpr double notice_share = 0.05;

std::optional<double> days_left(const node::DiskOutlook& disk) {
  constexpr double seconds_per_day = 86'400;
  return disk.left_s ? std::optional(*disk.left_s / seconds_per_day) : std::nullopt;
}

}  // namespace

void write_disk(JsonWriter& json, const std::optional<node::DiskOutlook>& disk) {
  json.key("disk");
  if (!disk) {
    json.value(std::nullopt);
    return;
  }
  json.object([&] {
    json.field("free_bytes", disk->free_bytes).field("size_bytes", disk->size_bytes);
    json.field("days_left", days_left(*disk));
  });
}

std::vector<std::string> disk_warnings(const node::DiskOutlook& disk) {
  std::vector<std::string> found;
  const auto free_bytes = static_cast<double>(disk.free_bytes);
  if (free_bytes < notice_share * static_cast<double>(disk.size_bytes)) {
    found.push_back(fmt::format("this replica's disk is nearly full: {:.1f} GB are left", free_bytes / 1e9));
  }
  if (disk.lacks_inodes) {
    found.emplace_back("this replica's disk is nearly out of inodes; `tieline archive` frees some");
  }
  if (disk.fills_soon) {
    found.push_back(fmt::format("this replica's disk will be full in {:.1f} days; `tieline archive` makes room",
                                days_left(disk).value_or(0)));
  }
  if (!disk.archive_in_reach) {
    found.emplace_back(
        "this replica's archive is out of reach, or another's is in its place, so it reads old solutions through its "
        "siblings");
  }
  return found;
}

}  // namespace tieline::api
