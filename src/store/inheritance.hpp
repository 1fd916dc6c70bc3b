#pragma once

#include <optional>
#include <string_view>

#include "store/catalog.hpp"

namespace tieline::store {

/// Its row among the positions belongs to one disk, so a restore leaves it out.
constexpr std::string_view inheritance_key = "inherited";

/// The note that some replica has archived this solution. An archive has all that came before, too.
Record archived_up_to(SnapshotId solution);

/// The history that a disk found at its center when it first caught up.
///
/// New disks may be a majority, after a takeover, a restore or a change of machines, and they come without archives. So
/// each counts as archived whatever any replica had archived by then, which a note tells. And since that may be more
/// than fits, it copies its inheritance only while room stays for new solutions.
class Inheritance {
 public:
  Inheritance(const Context& context, Rows& rows, Catalog& catalog, const BlobIndex& blob_index, Disk& disk);

  /// Once this replica has caught up.
  void settle();
  /// Raises the note, if this replica's archive has gone further.
  void look_at_archive();

  /// The bytes that must stay free if a blob of this record is to be copied. Nothing unless that is inherited.
  [[nodiscard]] std::optional<std::uint64_t> room_to_leave(const Record& record) const;
  [[nodiscard]] bool was_archived(SnapshotId snapshot) const { return !bounds_ || snapshot <= bounds_->archived; }

 private:
  struct Bounds {
    SnapshotId latest{};
    SnapshotId archived{};
  };

  [[nodiscard]] SnapshotId noted() const;
  void look_after(SnapshotId last);

  const Context& context_;
  Rows& rows_;
  Catalog& catalog_;
  const BlobIndex& blob_index_;
  Disk& disk_;
  std::optional<Bounds> bounds_;
  std::uint64_t room_to_leave_ = 0;
  std::optional<std::uint64_t> looked_at_change_;  ///< See Disk::outside_changes.
  bool is_looking_ = false;
};

}  // namespace tieline::store
