#include "study/last_equivalents.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace tieline::study {
namespace {

constexpr std::string_view first_row = "study/equivalent/";
constexpr std::string_view end_of_rows = "study/equivalent0";
constexpr std::size_t most_rows = 10'000;

std::string row_of(CenterId center) {
  return fmt::format("{}{}", first_row, raw(center));
}

}  // namespace

LastEquivalents::LastEquivalents(const round::LastSolve& last_solve, Disk& disk)
    : last_solve_(last_solve), disk_(disk) {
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
    return saved == saved_.end() ? std::nullopt : std::optional(saved->second);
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

// Others have it too, so a write that fails is not tried again.
void LastEquivalents::save(CenterId absent) {
  if (std::optional<peer::LastEquivalent> last = of(absent); last && saved_[absent].snapshot() != last->snapshot()) {
    disk_.commit({{row_of(absent), last->SerializeAsString()}}, [](bool /*synced*/) {});
    saved_[absent] = std::move(*last);
  }
}

void LastEquivalents::published(SnapshotId snapshot) {
  std::erase_if(saved_, [&](const auto& each) {
    const bool is_outdated = each.second.snapshot() < raw(snapshot);
    if (is_outdated) {
      disk_.commit({{row_of(each.first), std::nullopt}}, [](bool /*synced*/) {});
    }
    return is_outdated;
  });
}

}  // namespace tieline::study
