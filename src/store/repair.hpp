#pragma once

#include <string>

#include "store/blob_index.hpp"
#include "store/finder.hpp"
#include "store/lost_files.hpp"

namespace tieline::store {

/// Copies every wanted blob in the background, newest snapshot first, a few at a time.
class Repair {
 public:
  Repair(const Context& context, BlobIndex& blob_index, Finder& finder, LostFiles& lost_files)
      : context_(context), blob_index_(blob_index), finder_(finder), lost_files_(lost_files) {}

  /// There may be new wants. Does nothing until the replica has caught up.
  void wake();
  /// A blob that was held has been found damaged or missing.
  void note_loss() { lost_ = true; }
  /// Some of those have yet to be copied back, and a sibling may have them.
  [[nodiscard]] bool mending() const { return lost_ || mending_; }
  /// How many of those the last pass found at no replica.
  [[nodiscard]] std::uint64_t irreparable() const { return irreparable_; }

 private:
  void copy_after(const std::string& key);
  void end_pass();

  const Context& context_;
  BlobIndex& blob_index_;
  Finder& finder_;
  LostFiles& lost_files_;
  bool passing_ = false;
  bool woken_ = false;  ///< Since this pass began.
  bool unmet_ = false;  ///< In this pass.
  std::size_t refusals_in_a_row_ = 0;
  std::uint64_t irreparable_ = 0;
  std::uint64_t irreparable_so_far_ = 0;  ///< In this pass.
  bool retry_set_ = false;
  bool lost_ = false;     ///< Since this pass began, or left over by it.
  bool mending_ = false;  ///< This pass began after a loss.
};

}  // namespace tieline::store
