#include "study/last_equivalents.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "round/keepers.hpp"

namespace tieline::study {
namespace {

constexpr std::string_view first_row = "study/equivalent/";
constexpr std::string_view end_of_rows = "study/equivalent0";
constexpr std::size_t most_rows = 10'000;

std::string row_of(CenterId center) {
  return fmt::format("{}{}", first_row, raw(center));
}

}  // namespace

std::optional<peer::LastEquivalent> sealed_equivalent(CenterId center, const LastSolution& solution) {
  std::optional<peer::Equivalent> kept = round::kept_equivalent(center, *solution.states);
  const auto area = std::ranges::find(solution.record.areas(), raw(center), &peer::SealedArea::center);
  if (!kept || area == solution.record.areas().end()) {
    return std::nullopt;
  }
  peer::LastEquivalent last;
  last.set_snapshot(solution.record.snapshot());
  last.set_measured_at_us(area->measured_at_us());
  *last.mutable_equivalent() = std::move(*kept);
  *last.mutable_base() = solution.base;
  last.mutable_base()->clear_ties();  // Every center has them.
  return last;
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

std::optional<peer::LastEquivalent> LastEquivalents::of(CenterId center, std::uint64_t solution) const {
  const std::uint64_t oldest = std::max(solution, context_.last_published().snapshot());
  const auto solved = last_solve_.equivalents.find(center);
  if (solved == last_solve_.equivalents.end() || last_solve_.base->stamp().snapshot() < oldest) {
    const auto saved = saved_.find(center);
    return saved != saved_.end() && saved->second.snapshot() >= oldest ? std::optional(saved->second) : std::nullopt;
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

// Others have them too, so a write that fails is not tried again.
void LastEquivalents::commit(std::vector<Disk::Write> writes) {
  if (!writes.empty()) {
    disk_.commit(std::move(writes), [](bool /*synced*/) {});
  }
}

void LastEquivalents::save(CenterId absent) {
  std::optional<peer::LastEquivalent> last = of(absent);
  if (last && (!saved_.contains(absent) || saved_.at(absent).snapshot() != last->snapshot()) &&
      disk_.has_room(last->ByteSizeLong())) {
    commit({{row_of(absent), last->SerializeAsString()}});
    saved_[absent] = std::move(*last);
  }
}

void LastEquivalents::published() {
  if (saved_.empty()) {
    return;
  }
  const std::uint64_t latest = context_.last_published().snapshot();
  std::vector<Disk::Write> writes;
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
