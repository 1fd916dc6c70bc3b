#include "node/disk_forecast.hpp"

#include <sys/statvfs.h>

#include <algorithm>
#include <chrono>
#include <vector>

namespace tieline::node {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration window = std::chrono::hours(24);
/// Thins the samples of a fast cycle, to some ten thousand at most.
constexpr int gaps_per_window = 1000;
/// The median of so many spans is not moved by three one-off changes, such as an archiving or a copied file.
constexpr std::size_t most_spans = 7;
constexpr Seconds notice = std::chrono::days(14);
constexpr double few_inodes_share = 0.05;

}  // namespace

std::optional<Room> room_at(const std::filesystem::path& folder) {
  struct statvfs system{};
  if (::statvfs(folder.c_str(), &system) != 0) {
    return std::nullopt;
  }
  return Room{system.f_bavail * system.f_frsize, system.f_blocks * system.f_frsize, system.f_favail, system.f_files};
}

void DiskForecast::sample(Instant now, const Room& room) {
  const std::lock_guard guard(mutex_);
  if (samples_.empty() || now - samples_.back().at > (now - samples_.front().at) / gaps_per_window) {
    samples_.push_back({now, room});
  }
  while (now - samples_.front().at > window) {
    samples_.pop_front();
  }
}

DiskOutlook DiskForecast::outlook(Instant now, const Room& room) const {
  const std::lock_guard guard(mutex_);
  DiskOutlook outlook{.free_bytes = room.free_bytes, .size_bytes = room.size_bytes};
  for (const Measure free : {&Room::free_bytes, &Room::free_inodes}) {
    if (const double loss = loss_per_s(now, free); loss > 0) {
      const double left_s = static_cast<double>(room.*free) / loss;
      outlook.left_s = std::min(left_s, outlook.left_s.value_or(left_s));
    }
  }
  outlook.fills_soon = outlook.left_s && *outlook.left_s < notice.count();
  outlook.lacks_inodes = static_cast<double>(room.free_inodes) < few_inodes_share * static_cast<double>(room.inodes);
  return outlook;
}

double DiskForecast::loss_per_s(Instant now, Measure free) const {
  if (samples_.size() < 2) {
    return 0;
  }
  const std::size_t gaps = samples_.size() - 1;
  const std::size_t spans = std::min(gaps, most_spans);
  std::vector<double> losses;
  for (std::size_t span = 0; span < spans; ++span) {
    const Sample& first = samples_[span * gaps / spans];
    const Sample& last = samples_[(span + 1) * gaps / spans];
    const double lost = static_cast<double>(first.room.*free) - static_cast<double>(last.room.*free);
    losses.push_back(lost / Seconds(last.at - first.at).count());
  }
  std::ranges::sort(losses);
  // Once the next sample is overdue, the rest counts as time in which nothing was written.
  const Seconds sampled = samples_.back().at - samples_.front().at;
  const Seconds watched = now - samples_.front().at - sampled / static_cast<double>(gaps);
  return losses[spans / 2] * (sampled / std::max(sampled, watched));
}

}  // namespace tieline::node
