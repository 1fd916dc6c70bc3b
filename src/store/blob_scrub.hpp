#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "store/blob_index.hpp"
#include "store/catalog.hpp"

namespace tieline::store {

/// Reads held blobs back, so that damage is repaired before the other copies are needed. It reads the models and
/// the newest snapshots at the start, all of them slowly every day, and all of them at once after any damage.
/// It also looks that each has a file: at the start, and whenever somebody else has changed the files.
class BlobScrub {
 public:
  BlobScrub(const Context& context, Rows& rows, BlobIndex& blob_index)
      : context_(context), rows_(rows), blob_index_(blob_index) {}

  /// `checked` is called once every file is found and the newest are sound, or else once all blobs have been read.
  void start(Task checked);
  void on_damage();
  /// Until it has taken stock since then.
  [[nodiscard]] bool may_have_lost_its_archive() const { return blob_index_.archives_given_up() != given_up_; }

 private:
  /// `held` has been gathered up to `after`, and not yet sought.
  void take_stock(const std::string& after, const std::shared_ptr<std::vector<Digest>>& held, const Task& done);
  void watch_files(std::uint64_t changes);
  /// For what has expired there while the archive was out of reach, or under an earlier release.
  void review_archive();
  void spare_archived(const std::string& after);
  [[nodiscard]] std::vector<Digest> digests_after(const std::string& after, std::size_t limit) const;
  void check_newest(const std::string& after, std::size_t records_left, std::int64_t bytes_left);
  void check_all(const std::string& after, bool hurried);
  void end_pass(bool hurried);
  void check(const std::vector<Digest>& digests, const std::function<void(std::size_t bytes)>& done);

  const Context& context_;
  Rows& rows_;
  BlobIndex& blob_index_;
  Task checked_;
  std::uint64_t given_up_ = 0;
  bool hurrying_ = false;
  bool reviewing_archive_ = false;
  bool archive_has_changed_ = false;  ///< Since that review began.
};

}  // namespace tieline::store
