#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "store/calls.hpp"
#include "store/catalog.hpp"
#include "store/finder.hpp"

namespace tieline::store {

/// Follows what the center had given up for lost, until a majority hold it again.
///
/// All else was written to a majority, and each start keeps it there. But an archive, a backup or a disk that was
/// passed over brings these blobs back to one replica, while the others run. The Repair copies them, and this only
/// counts.
class Regained {
 public:
  Regained(const Context& context, const Catalog& catalog, const BlobIndex& blob_index, Calls& calls, Finder& finder)
      : context_(context), catalog_(catalog), blob_index_(blob_index), calls_(calls), finder_(finder) {}

  void changed(const Record& before, const Record& after);
  void watch(const Want& want, bool has_come_back);
  /// Its lost blobs may turn up at any replica.
  void watch_lost_blobs(const Record& record);
  /// Some have come back, and are not known to be on a majority. What nobody can give does not count.
  [[nodiscard]] bool rests_on_too_few() const { return !scarce_.empty(); }

 private:
  void count_after(const std::string& key);
  [[nodiscard]] std::size_t holders(const std::vector<Want>& wants, int place, const Replies& replies) const;
  void judge(const std::vector<Want>& wants, const Replies& replies);

  const Context& context_;
  const Catalog& catalog_;
  const BlobIndex& blob_index_;
  Calls& calls_;
  Finder& finder_;
  std::map<std::string, Want> watched_;  ///< By their keys.
  std::set<std::string> scarce_;         ///< Some of those keys.
  bool counting_ = false;
};

}  // namespace tieline::store
