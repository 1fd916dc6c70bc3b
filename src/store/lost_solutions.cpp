#include "store/lost_solutions.hpp"

#include <algorithm>
#include <utility>
#include <vector>

namespace tieline::store {
namespace {

constexpr Duration review_interval = std::chrono::seconds(1);
constexpr std::size_t solutions_per_review = 64;

}  // namespace

void LostSolutions::review(std::span<const Witness::Solution> solutions, const Task& done) {
  std::vector<Witness::Solution> unrecorded;
  std::vector<Digest> seals;
  for (const Witness::Solution& solution : solutions) {
    if (const Record record = catalog_.get(name_of(solution.snapshot));
        record.lost() && lacks_seal(record, solution.seal)) {
      unrecorded.push_back(solution);
      seals.push_back(solution.seal);
    } else {
      list(solution, lacks_a_lost_blob(record));
    }
  }
  if (seals.empty()) {
    done();
    return;
  }
  // A solution that has lost its record is still read from its files, as from an archive that outlived the disks.
  disk_.look_for_blobs(std::move(seals), [this, unrecorded, done](const std::vector<Disk::Presence>& found) {
    const auto judged = after_all(found.size(), [done](bool) { done(); });
    for (std::size_t place = 0; place < found.size(); ++place) {
      const auto judge = [this, solution = unrecorded[place], judged](bool is_lost) {
        list(solution, is_lost);
        judged(true);
      };
      if (found[place] == Disk::Presence::present) {
        judge(false);
      } else {
        finder_.find(unrecorded[place].seal, Finder::Purpose::upkeep,
                     [judge](const Finder::Found& elsewhere) { judge(!elsewhere.blob); });
      }
    }
  });
}

void LostSolutions::changed(const Record& record) {
  if (!record.named_seal().empty() && lacks_a_lost_blob(record)) {
    list({.snapshot = *snapshot_of(record), .seal = to_digest(record.named_seal())}, true);
  }
}

Loss LostSolutions::summary() const {
  return seals_.empty() ? Loss() : Loss{seals_.size(), seals_.begin()->first, seals_.rbegin()->first};
}

bool LostSolutions::lacks_a_lost_blob(const Record& record) const {
  return std::ranges::any_of(record.lost_blobs(), [&](const std::string& blob) {
    return references_of(record).live.contains(to_digest(blob)) && !blob_index_.at_hand(to_digest(blob));
  });
}

void LostSolutions::list(const Witness::Solution& solution, bool is_lost) {
  if (!is_lost) {
    seals_.erase(solution.snapshot);
    return;
  }
  seals_.emplace(solution.snapshot, solution.seal);
  if (!std::exchange(reviewing_, true)) {
    review_again_from({});
  }
}

void LostSolutions::review_again_from(SnapshotId first) {
  context_.runtime.after(review_interval, [this, first] {
    std::vector<Witness::Solution> some;
    auto next = seals_.lower_bound(first);
    for (; next != seals_.end() && some.size() < solutions_per_review; ++next) {
      some.push_back({.snapshot = next->first, .seal = next->second});
    }
    review(some, [this, rest = next == seals_.end() ? SnapshotId{} : next->first] { review_again_from(rest); });
  });
}

}  // namespace tieline::store
