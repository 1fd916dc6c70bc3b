// Files that somebody else takes from a running replica's folders of blobs.

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "store/real_disk.hpp"

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

class RealRemovals : public RealDisk {
 protected:
  bool changes_pass(std::uint64_t known) const {
    const auto give_up = std::chrono::steady_clock::now() + 60s;
    while (disk->outside_changes() == known && std::chrono::steady_clock::now() < give_up) {
      std::this_thread::sleep_for(10ms);
    }
    return disk->outside_changes() > known;
  }

  /// They share a folder.
  static std::vector<Blob> neighbours(std::size_t count) {
    std::vector<Blob> blobs;
    for (int number = 0; blobs.size() < count; ++number) {
      if (Blob blob = Blob::of(std::to_string(number)); blob.digest.hex().starts_with('0')) {
        blobs.push_back(std::move(blob));
      }
    }
    return blobs;
  }

  const std::vector<Blob> blobs = neighbours(8);
};

TEST_F(RealRemovals, AFileIsMissedThatGoesJustAfterTheStart) {
  ASSERT_TRUE(put(blobs[0]));
  reopen();
  fs::remove(file_of(blobs[0]));
  EXPECT_TRUE(changes_pass(0));
}

TEST_F(RealRemovals, SoIsOneThatNoListingHasSeenAndWhosePlaceAnotherTakes) {
  ASSERT_TRUE(put(blobs[0]));
  fs::remove(file_of(blobs[0]));
  ASSERT_TRUE(put(blobs[1]));
  EXPECT_TRUE(changes_pass(0));
}

TEST_F(RealRemovals, SoIsEachFurtherOneThoughTheFoldersTimeIsPutBack) {
  ASSERT_TRUE(put(blobs[0]) && put(blobs[1]));
  const fs::path group = file_of(blobs[0]).parent_path();
  const fs::file_time_type time = fs::last_write_time(group);
  for (std::uint64_t gone = 0; gone < 2; ++gone) {
    std::this_thread::sleep_for(2s);
    fs::remove(file_of(blobs[gone]));
    fs::last_write_time(group, time);
    EXPECT_TRUE(changes_pass(gone));
  }
}

// Each alarm costs a pass over the rows of the whole history.
TEST_F(RealRemovals, TheReplicasOwnWritesAndErasuresRaiseNoAlarm) {
  for (const auto end = std::chrono::steady_clock::now() + 2s; std::chrono::steady_clock::now() < end;) {
    for (const Blob& blob : blobs) {
      disk->erase_blob(blob.digest);
      disk->erase_blob(blob.digest);
      ASSERT_TRUE(put(blob) && put(blob));
    }
  }
  std::this_thread::sleep_for(2s);
  EXPECT_EQ(disk->outside_changes(), 0);
}

}  // namespace
}  // namespace tieline::store
