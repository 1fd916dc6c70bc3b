#include "store/inheritance.hpp"

#include <map>
#include <ranges>
#include <utility>

namespace tieline::store {
namespace {

constexpr std::string_view archived_note = "archived";
/// These leave the protocol thread to other work for most of the time.
constexpr std::size_t solutions_per_step = 256;
constexpr Duration step_interval = std::chrono::milliseconds(10);

/// A third of what is free, and on a disk of any usual size `most_room_for_new_solutions`.
std::uint64_t room_for_new_solutions(const Rows& rows) {
  constexpr std::uint64_t least = 4096;
  std::uint64_t bytes = most_room_for_new_solutions;
  while (bytes > least && !rows.has_room(3 * bytes / 2)) {  // Rows take twice their size.
    bytes -= bytes / 8;
  }
  return bytes;
}

}  // namespace

Record archived_up_to(SnapshotId solution) {
  Record facts;
  facts.set_name(name_of_note(archived_note));
  facts.mutable_note()->set_version(raw(solution));
  return facts;
}

Inheritance::Inheritance(const Context& context, Rows& rows, Catalog& catalog, const BlobIndex& blob_index, Disk& disk)
    : context_(context), rows_(rows), catalog_(catalog), blob_index_(blob_index), disk_(disk) {
  if (const std::optional<std::string> row = rows.get(Table::position, inheritance_key)) {
    constexpr std::size_t size = sizeof(std::uint64_t);
    const auto number = [&](std::size_t place) { return from_sortable(row->substr(place * size, size)); };
    bounds_ = {SnapshotId{number(0)}, SnapshotId{number(1)}};
    room_to_leave_ = number(2);
  } else {
    room_to_leave_ = room_for_new_solutions(rows);
  }
}

void Inheritance::settle() {
  if (!bounds_) {
    bounds_ = {SnapshotId{catalog_.head().latest_published()}, noted()};
    rows_.put(Table::position, inheritance_key,
              sortable(raw(bounds_->latest)) + sortable(raw(bounds_->archived)) + sortable(room_to_leave_));
  }
}

std::optional<std::uint64_t> Inheritance::room_to_leave(const Record& record) const {
  const bool is_inherited = record.decided() && (!bounds_ || snapshot_of(record) <= bounds_->latest);
  return is_inherited ? std::optional(room_to_leave_) : std::nullopt;
}

SnapshotId Inheritance::noted() const {
  return SnapshotId{catalog_.get(name_of_note(archived_note)).note().version()};
}

void Inheritance::look_at_archive() {
  if (!is_looking_ && looked_at_change_ != disk_.outside_changes() && disk_.has_archive() && !rows_.overflowing()) {
    is_looking_ = true;
    looked_at_change_ = disk_.outside_changes();
    look_after(noted());
  }
}

void Inheritance::look_after(SnapshotId last) {
  const std::vector<Disk::Row> page = rows_.scan(Table::solution, sortable(raw(last)), solutions_per_step);
  std::map<Digest, SnapshotId> seals;
  for (const auto& [key, value] : page) {
    last = SnapshotId{from_sortable(key)};
    if (const auto seal = Digest::from_bytes(catalog_.get(name_of(last)).named_seal());
        seal && blob_index_.at_hand(*seal)) {
      seals.emplace(*seal, last);
    }
  }
  const auto go_on = [this, seals, last, is_end = page.size() < solutions_per_step](const std::vector<Digest>& found) {
    if (!found.empty()) {
      const auto solutions = found | std::views::transform([&](const Digest& seal) { return seals.at(seal); });
      catalog_.learn(archived_up_to(std::ranges::max(solutions)));
    }
    is_looking_ = !is_end && (!found.empty() || seals.empty());
    if (is_looking_) {
      context_.runtime.after(step_interval, [this, last] { look_after(last); });
    }
  };
  const auto digests = seals | std::views::keys;
  disk_.find_archived({digests.begin(), digests.end()}, go_on);
}

}  // namespace tieline::store
