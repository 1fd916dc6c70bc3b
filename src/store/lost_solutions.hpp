#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "store/catalog.hpp"
#include "store/finder.hpp"
#include "store/regained.hpp"
#include "store/replicated_store.hpp"
#include "store/salvage.hpp"

namespace tieline::store {

/// The published solutions that this center cannot serve whole, since their record or a blob was lost at every replica.
/// Operators and readers are told of them. One leaves the list when a disk, a backup or an archive brings it back.
///
/// An archive may be newer than the backup that a replica was restored from. Its records are then taken in, so that the
/// siblings copy those blobs and all look after them.
class LostSolutions {
 public:
  LostSolutions(const Context& context, Catalog& catalog, BlobIndex& blob_index, Disk& disk, Finder& finder,
                Regained& regained, Salvage& salvage)
      : context_(context),
        catalog_(catalog),
        blob_index_(blob_index),
        disk_(disk),
        finder_(finder),
        regained_(regained),
        salvage_(salvage) {}

  /// Lists those of them that are lost, and no others.
  void review(std::span<const Witness::Solution> solutions, const Task& done);
  /// Of the models that the ledger names up to `slot`, in its order.
  void review_models(std::span<const Digest> models, std::uint64_t slot, Task done);
  /// A sibling may tell of a lost blob at any time.
  void changed(const Record& record);
  [[nodiscard]] bool contains(SnapshotId snapshot) const { return lost_.contains(snapshot); }
  [[nodiscard]] Loss summary() const;
  /// The archive has just given records, and may have more.
  [[nodiscard]] bool is_taking_from_archive() const { return took_in_this_lap_ || took_in_last_lap_; }

 private:
  using Files = std::set<Digest>;

  [[nodiscard]] bool lacks_a_lost_blob(const Record& record) const;
  /// `blobs` has, by the name of a record, the blob that must be there for the record to be of use. `done`
  /// learns which are.
  void take_from_archive(const std::map<std::string, Digest>& blobs, std::function<void(const Files&)> done);
  void take_models(const std::map<std::string, Digest>& models, Task done);
  void judge(const std::vector<Witness::Solution>& solutions, const Task& done);
  [[nodiscard]] bool lacks_record(const Witness::Solution& solution) const;
  void list(const Witness::Solution& solution, bool is_lost);
  [[nodiscard]] bool lacks_model(const Digest& model) const;
  void keep_reviewing();
  void review_again_from(SnapshotId first);

  const Context& context_;
  Catalog& catalog_;
  BlobIndex& blob_index_;
  Disk& disk_;
  Finder& finder_;
  Regained& regained_;
  Salvage& salvage_;
  std::map<SnapshotId, Witness::Solution> watched_;  ///< Those that are lost, or have no record.
  std::set<SnapshotId> lost_;
  std::map<std::string, Digest> lost_models_;                   ///< By the record's name.
  std::set<Digest> models_once_lost_;                           ///< Their files, and not their records.
  std::optional<std::pair<std::uint64_t, Digest>> last_model_;  ///< With its slot.
  bool reviewing_ = false;
  std::uint64_t outside_changes_ = 0;
  bool hurrying_ = false;  ///< This lap began with such a change, which may have been the archive's return.
  bool took_in_this_lap_ = false;
  bool took_in_last_lap_ = false;
};

}  // namespace tieline::store
