#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <set>

#include "store/blob_index.hpp"
#include "store/calls.hpp"
#include "store/replicated_store.hpp"

namespace tieline::store {

/// Looks for a blob on this disk, and then at one sibling after another.
class Finder {
 public:
  struct Found : ReplicatedStore::Fetched {
    std::set<std::uint32_t> lacking;       ///< The siblings that said they do not have it.
    std::set<std::uint32_t> out_of_reach;  ///< Those that have a file, or an archive, which they cannot read now.
    std::size_t archived_at = 0;           ///< How many of those have it in an archive.
    bool refused = false;                  ///< It was found, but this disk did not take the copy.
    bool waits_for_room = false;           ///< No sibling was asked. Other blobs may still fit.
  };
  using Done = std::function<void(const Found&)>;
  /// Upkeep asks the siblings that are connected, and is patient. A read will not be tried again here, so it also asks
  /// those that are being dialled, but it waits long only for one that gives a sign of life.
  enum class Purpose { read, upkeep };

  Finder(const Context& context, BlobIndex& blob_index, Calls& calls)
      : context_(context), blob_index_(blob_index), calls_(calls), order_(context.siblings) {}

  void find(const Digest& digest, Purpose purpose, Done done);
  /// Finds the blob and syncs it here, unless the want is met or void already. If it is found but the disk refuses
  /// it, nothing is reported of the siblings, and it is kept in memory for the next try.
  void copy(const Want& want, std::function<void(bool met, const Found&)> done);
  /// For when no want is left.
  void forget_refused() { refused_.clear(); }

 private:
  struct Search;
  using Step = std::function<void(const std::shared_ptr<Search>&)>;

  void store(const Want& want, const Blob& blob, std::function<void(bool met, const Found&)> done);
  void keep_refused(const Blob& blob);
  void pass_own_disk(const std::shared_ptr<Search>& search);
  void ask_siblings(const std::shared_ptr<Search>& search, Purpose purpose);
  void ask_next(const std::shared_ptr<Search>& search);
  void expect_signs_of_life(const std::shared_ptr<Search>& search);
  void unless_finished(const std::shared_ptr<Search>& search, Duration delay, Step step);
  void review_expiry(Search& search) const;
  void take(Search& search, std::uint32_t sibling, Reply& reply);

  const Context& context_;
  BlobIndex& blob_index_;
  Calls& calls_;
  /// The sibling that last gave a blob is first, so a paused one delays only one search.
  std::vector<std::uint32_t> order_;
  /// While there are any, the next read waits only briefly for this disk.
  std::size_t overdue_reads_ = 0;
  std::list<Blob> refused_;  ///< By this disk, the latest first.
};

}  // namespace tieline::store
