#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "store/disk/stored.hpp"

namespace tieline::store {

/// This center's part in a solution, as the ledger names it.
struct PublishedPart {
  SnapshotId snapshot{};
  Digest model;
  Digest submission;
  Digest seal;
};
using ReadLedger = std::function<std::vector<PublishedPart>(Database& rows)>;

struct Copied {
  std::uint64_t solutions = 0;  ///< In the ledger, with those that have expired.
  std::uint64_t blobs = 0;
  /// Such as "snapshot 7": what is confirmed or published and has not expired, but lacks its record or a sound blob.
  std::vector<std::string> incomplete;
};

/// A clause that counts them, and names the first few.
std::string describe_incomplete(const Copied& copied);

/// What restoring this backup would lack. It reads every row and every blob.
Copied check_whole(const std::filesystem::path& backup, const ReadLedger& read_ledger);
/// Whether the store's records name every blob of this part, as they must for it to be copied.
bool has_records_of(Database& rows, const PublishedPart& part);

struct CopyPlan {
  Folders from;
  /// An archive whose old snapshots need no copy. May be empty.
  std::filesystem::path already_archived;
  ReadLedger read_ledger;
  /// How long to wait for a blob that a running replica may be writing, or copying from a sibling.
  Duration patience{};
};

/// Makes this process's copies throw at their next step, so that their drafts are removed. A signal handler may call
/// it.
void interrupt_copies();
void require_uninterrupted();

/// Copies the rows as of one moment into the empty folder `to`, and then the blobs that they name. All of it
/// is synced and read back.
Copied copy_rows_and_blobs(const CopyPlan& plan, const std::filesystem::path& to);

}  // namespace tieline::store
