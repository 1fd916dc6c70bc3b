#include "store/lost_solutions.hpp"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace tieline::store {
namespace {

constexpr Duration review_interval = std::chrono::seconds(1);
constexpr Duration hurried_interval = std::chrono::milliseconds(50);
constexpr std::size_t solutions_per_review = 64;

}  // namespace

void LostSolutions::review(std::span<const Witness::Solution> solutions, const Task& done) {
  std::map<std::string, Digest> seals;
  for (const Witness::Solution& solution : solutions) {
    if (lacks_record(solution)) {
      seals.emplace(name_of(solution.snapshot), solution.seal);
    }
  }
  take_from_archive(seals, [this, all = std::vector(solutions.begin(), solutions.end()), done](const Files& present) {
    for (const Witness::Solution& solution : all) {
      if (present.contains(solution.seal) && lacks_record(solution)) {
        salvage_.add(solution);
      }
    }
    judge(all, done);
  });
}

void LostSolutions::review_models(std::span<const Digest> models, std::uint64_t slot, Task done) {
  if (!models.empty() && (!last_model_ || last_model_->first < slot)) {
    last_model_ = {slot, models.back()};
  }
  std::map<std::string, Digest> lost;
  for (const Digest& model : models) {
    if (lacks_model(model) && lost_models_.emplace(name_of(model), model).second) {
      lost.emplace(name_of(model), model);
      keep_reviewing();
    }
  }
  take_models(lost, std::move(done));
}

void LostSolutions::take_models(const std::map<std::string, Digest>& models, Task done) {
  take_from_archive(models, [this, done = std::move(done)](const Files& present) {
    for (const Digest& model : present) {
      if (lacks_model(model)) {
        salvage_.add_model(model);
      }
    }
    done();
  });
}

bool LostSolutions::lacks_model(const Digest& model) const {
  const Record record = catalog_.get(name_of(model));
  return record.lost() && !record.has_content();
}

void LostSolutions::take_from_archive(const std::map<std::string, Digest>& blobs,
                                      std::function<void(const Files&)> done) {
  if (blobs.empty()) {
    done({});
    return;
  }
  const auto learn = [this, done = std::move(done)](const Files& present, const std::vector<Disk::Row>& rows) {
    for (const auto& [key, value] : rows) {
      auto record = parse_row<Record>(value);
      record.clear_submitted_at_ms();
      if (const std::uint64_t known = catalog_.get(record.name()).change(); catalog_.learn(record).change() != known) {
        took_in_this_lap_ = true;
        keep_reviewing();
      }
    }
    done(present);
  };
  const auto digests = blobs | std::views::values;
  disk_.look_for_blobs({digests.begin(), digests.end()},
                       [this, blobs, learn](const std::vector<Disk::Presence>& found) {
                         std::vector<std::string> keys;
                         Files present;
                         for (auto presence = found.begin(); const auto& [name, digest] : blobs) {
                           if (*presence++ == Disk::Presence::present) {
                             keys.push_back(full_key(Table::record, name));
                             present.insert(digest);
                           }
                         }
                         disk_.get_archived(keys, std::bind_front(learn, present));
                       });
}

bool LostSolutions::lacks_record(const Witness::Solution& solution) const {
  const Record record = catalog_.get(name_of(solution.snapshot));
  return record.lost() && lacks_seal(record, solution.seal);
}

void LostSolutions::judge(const std::vector<Witness::Solution>& solutions, const Task& done) {
  std::vector<Witness::Solution> unrecorded;
  std::vector<Digest> seals;
  for (const Witness::Solution& solution : solutions) {
    if (lacks_record(solution)) {
      unrecorded.push_back(solution);
      seals.push_back(solution.seal);
    } else {
      const Record record = catalog_.get(name_of(solution.snapshot));
      regained_.watch_lost_blobs(record);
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
  if (!record.lost_blobs().empty() && !snapshot_of(record)) {
    models_once_lost_.insert(to_digest(record.lost_blobs(0)));
  }
  if (record.named_seal().empty() || (!record.lost() && record.lost_blobs().empty())) {
    return;
  }
  const Witness::Solution solution{.snapshot = *snapshot_of(record), .seal = to_digest(record.named_seal())};
  if (lacks_a_lost_blob(record)) {
    list(solution, true);
  } else if (context_.healthy && record.lost() && lacks_seal(record, solution.seal)) {
    watched_.emplace(solution.snapshot, solution);
    keep_reviewing();
  }
}

Loss LostSolutions::summary() const {
  Loss loss = lost_.empty() ? Loss() : Loss{lost_.size(), *lost_.begin(), *lost_.rbegin()};
  if (last_model_ && lacks_model(last_model_->second)) {
    loss.model = {last_model_->second, {.rank = catalog_.get(name_of(last_model_->second)).lost_at_rank()}};
  }
  std::ranges::copy_if(models_once_lost_, std::back_inserter(loss.model_files),
                       [this](const Digest& model) { return !blob_index_.at_hand(model); });
  return loss;
}

bool LostSolutions::lacks_a_lost_blob(const Record& record) const {
  return std::ranges::any_of(record.lost_blobs(), [&](const std::string& blob) {
    return references_of(record).live.contains(to_digest(blob)) && !blob_index_.at_hand(to_digest(blob));
  });
}

void LostSolutions::list(const Witness::Solution& solution, bool is_lost) {
  if (is_lost) {
    lost_.insert(solution.snapshot);
  } else {
    lost_.erase(solution.snapshot);
  }
  // Nothing else looks after files that no record names.
  if (!is_lost && !lacks_record(solution)) {
    watched_.erase(solution.snapshot);
    return;
  }
  watched_.emplace(solution.snapshot, solution);
  keep_reviewing();
}

void LostSolutions::keep_reviewing() {
  if (!std::exchange(reviewing_, true)) {
    review_again_from({});
  }
}

void LostSolutions::review_again_from(SnapshotId first) {
  context_.runtime.after(hurrying_ || is_taking_from_archive() ? hurried_interval : review_interval, [this, first] {
    const bool begins_anew = !hurrying_ && disk_.has_archive() && outside_changes_ != disk_.outside_changes();
    if (begins_anew) {
      outside_changes_ = disk_.outside_changes();
      hurrying_ = true;
    }
    std::vector<Witness::Solution> some;
    auto next = watched_.lower_bound(begins_anew ? SnapshotId{} : first);
    for (; next != watched_.end() && some.size() < solutions_per_review; ++next) {
      some.push_back(next->second);
    }
    review(some, [this, rest = next == watched_.end() ? SnapshotId{} : next->first] {
      std::erase_if(lost_models_, [this](const auto& each) { return !lacks_model(each.second); });
      take_models(lost_models_, [this, rest] {
        if (rest == SnapshotId{}) {
          hurrying_ = false;
          took_in_last_lap_ = std::exchange(took_in_this_lap_, false);
        }
        review_again_from(rest);
      });
    });
  });
}

}  // namespace tieline::store
