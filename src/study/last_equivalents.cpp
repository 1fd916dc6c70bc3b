#include "study/last_equivalents.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace tieline::study {
namespace {

constexpr std::string_view first_row = "study/equivalent/";
constexpr std::string_view end_of_rows = "study/equivalent0";
constexpr std::size_t most_rows = 10'000;
constexpr std::size_t most_keepers = 3;
/// By then the solution has been read, and its readers no longer wait for the disk.
constexpr Duration saved_after = std::chrono::milliseconds(250);

std::string row_of(CenterId center) {
  return fmt::format("{}{}", first_row, raw(center));
}

}  // namespace

std::vector<CenterId> keepers_of(CenterId center, const Membership& membership) {
  const auto& centers = membership.centers;
  const auto place = static_cast<std::size_t>(std::ranges::find(centers, center, &Center::id) - centers.begin());
  std::vector<CenterId> keepers;
  for (std::size_t step = 1; step <= most_keepers && step < centers.size(); ++step) {
    keepers.push_back(centers[(place + step) % centers.size()].id);
  }
  return keepers;
}

LastEquivalents::LastEquivalents(const Context& context, Disk& disk) : context_(context), disk_(disk) {
  for (const auto& [key, value] : disk.scan(first_row, end_of_rows, most_rows)) {
    std::uint32_t center = 0;
    std::from_chars(key.data() + first_row.size(), key.data() + key.size(), center);
    if (peer::LastEquivalent last; last.ParseFromString(value)) {
      saved_[CenterId{center}] = std::move(last);
    }
  }
}

std::optional<peer::LastEquivalent> LastEquivalents::of(CenterId center) const {
  const auto solved = last_solve_.equivalents.find(center);
  if (solved == last_solve_.equivalents.end()) {
    const auto saved = saved_.find(center);
    const bool holds = saved != saved_.end() && saved->second.snapshot() >= context_.last_published().snapshot();
    return holds ? std::optional(saved->second) : std::nullopt;
  }
  peer::LastEquivalent last;
  last.set_snapshot(last_solve_.base->stamp().snapshot());
  last.set_measured_at_us(last_solve_.measured_at_us.at(center));
  *last.mutable_equivalent() = *solved->second;
  *last.mutable_base() = last_solve_.base->result();
  return last;
}

std::uint64_t LastEquivalents::newest_snapshot() const {
  std::uint64_t newest = last_solve_.base ? last_solve_.base->stamp().snapshot() : 0;
  for (const auto& [center, last] : saved_) {
    newest = std::max(newest, last.snapshot());
  }
  return newest;
}

void LastEquivalents::stage(CenterId center, std::vector<Disk::Write>& writes) {
  std::optional<peer::LastEquivalent> last = of(center);
  if (last && (!saved_.contains(center) || saved_.at(center).snapshot() != last->snapshot()) &&
      disk_.has_room(last->ByteSizeLong())) {
    writes.push_back({row_of(center), last->SerializeAsString()});
    saved_[center] = std::move(*last);
  }
}

// Others have them too, so a write that fails is not tried again.
void LastEquivalents::commit(std::vector<Disk::Write> writes) {
  if (!writes.empty()) {
    disk_.commit(std::move(writes), [](bool /*synced*/) {});
  }
}

void LastEquivalents::save(CenterId absent) {
  std::vector<Disk::Write> writes;
  stage(absent, writes);
  commit(std::move(writes));
}

void LastEquivalents::published() {
  if (!std::exchange(renews_soon_, true)) {
    scope_.after(saved_after, [this] { renew(); });
  }
}

void LastEquivalents::renew() {
  renews_soon_ = false;
  const std::uint64_t latest = context_.last_published().snapshot();
  const Membership& membership = context_.host.membership;
  std::vector<Disk::Write> writes;
  for (const Center& center : membership.centers) {
    if (std::ranges::count(keepers_of(center.id, membership), context_.host.self.center) > 0 &&
        newest_snapshot() >= latest) {
      stage(center.id, writes);
    }
  }
  std::erase_if(saved_, [&](const auto& each) {
    const bool is_outdated = each.second.snapshot() < latest;
    if (is_outdated) {
      writes.push_back({row_of(each.first), std::nullopt});
    }
    return is_outdated;
  });
  commit(std::move(writes));
}

}  // namespace tieline::study
