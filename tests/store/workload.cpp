#include "store/workload.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tieline::store {
namespace {

constexpr std::uint64_t open_snapshots = 3;

/// Neighbouring snapshots share a blob, as attempts at one snapshot do.
Bundle overlapping_bundle(std::uint64_t snapshot, std::uint64_t attempt) {
  Bundle bundle = bundle_of(snapshot, attempt);
  bundle.kept.push_back(blob_of("shared", (snapshot + attempt) / 3));
  return bundle;
}

}  // namespace

void Workload::step() {
  simulation::Random& random = center_.world.random();
  const auto at = static_cast<std::uint32_t>(random.below(center_.size()));
  if (!center_.machine(at).up() || center_.machine(at).paused()) {
    return;
  }
  newest_ += random.chance(0.08) ? 1 : 0;
  const std::uint64_t snapshot = newest_ + random.below(open_snapshots);
  const std::uint64_t draw = random.below(100);
  if (draw < 30) {
    submit(at, snapshot);
  } else if (draw < 50) {
    seal(at, snapshot);
  } else if (draw < 60) {
    refuse(at, snapshot);
  } else if (draw < 72) {
    settle(at, newest_ - random.below(std::min(newest_, open_snapshots)));
  } else if (draw < 74) {
    add_model(at);
  } else if (draw < 78) {
    list_models(at);
  } else if (draw < 95) {
    read_position(at);
  } else {
    fetch(at);
  }
}

void Workload::submit(std::uint32_t at, std::uint64_t snapshot) {
  const std::uint64_t variant = center_.world.random().below(2);
  const auto check = [this, snapshot, variant](Saved saved) {
    Snapshot& known = snapshots_[snapshot];
    if (saved == Saved::yes) {
      require(known.submitted.value_or(variant) == variant, "one submission is saved", snapshot);
      known.submitted = variant;
    } else if (saved == Saved::conflict) {
      known.in_conflict.insert(variant);
      require(known.in_conflict.size() < 2 || known.decided, "both rivals lose only once their ID is decided",
              snapshot);
    }
    require(!known.submitted || !known.in_conflict.contains(*known.submitted), "a conflict is never saved", snapshot);
  };
  center_.store(at).submit(SnapshotId{snapshot}, submission_of(snapshot, variant), once(at, check));
}

void Workload::seal(std::uint32_t at, std::uint64_t snapshot) {
  const std::uint64_t attempt = center_.world.random().below(3);
  const auto check = [this, snapshot, attempt, after = center_.replica(at).witness->position()](Saved saved) {
    if (saved == Saved::yes && after >= center_.ledger.recovered_slot()) {
      forget_void_seals();
      require(!snapshots_[snapshot].refused, "a refused ID is not sealed", snapshot);
      snapshots_[snapshot].sealed.insert(attempt);
    }
  };
  center_.store(at).seal(SnapshotId{snapshot}, overlapping_bundle(snapshot, attempt), once(at, check));
}

void Workload::refuse(std::uint32_t at, std::uint64_t snapshot) {
  const auto check = [this, snapshot](Saved saved) {
    forget_void_seals();
    if (saved == Saved::yes) {
      require(snapshots_[snapshot].sealed.empty(), "a sealed ID is not refused", snapshot);
      snapshots_[snapshot].refused = true;
    }
  };
  center_.store(at).refuse(SnapshotId{snapshot}, once(at, check));
}

void Workload::settle(std::uint32_t at, std::uint64_t snapshot) {
  Snapshot& known = snapshots_[snapshot];
  forget_void_seals();
  if (!std::exchange(known.decided, true) && known.submitted && !known.sealed.empty() &&
      center_.world.random().chance(0.8)) {
    known.named = center_.world.random().pick(known.sealed);
    center_.ledger.publish({SnapshotId{snapshot}, submission_of(snapshot, *known.submitted).digest,
                            bundle_of(snapshot, *known.named).seal.digest});
    latest_published_ = std::max(latest_published_, snapshot);
  }
  if (!known.named) {
    center_.ledger.refuse(SnapshotId{snapshot});
  }
  const auto seal = known.named ? std::optional(bundle_of(snapshot, *known.named).seal.digest) : std::nullopt;
  center_.store(at).settle(SnapshotId{snapshot}, seal);
}

/// The ledger publishes no seal from before a recovery.
void Workload::forget_void_seals() {
  if (std::exchange(recovered_slot_, center_.ledger.recovered_slot()) == center_.ledger.recovered_slot()) {
    return;
  }
  for (auto& [snapshot, known] : snapshots_) {
    std::erase_if(known.sealed, [named = known.named](std::uint64_t attempt) { return attempt != named; });
  }
}

void Workload::add_model(std::uint32_t at) {
  const Blob model = blob_of("model", calls_);
  center_.store(at).add_model(model, once(at, [this, model](Saved saved) {
                                if (saved == Saved::yes) {
                                  models_.push_back(model);
                                }
                              }));
}

void Workload::list_models(std::uint32_t at) {
  center_.store(at).list_models(once(at, [this, earlier = models_](const std::optional<std::vector<Digest>>& listed) {
    for (const Blob& model : earlier) {
      require(!listed || std::ranges::count(*listed, model.digest) == 1, "a saved model is listed once");
    }
  }));
}

void Workload::read_position(std::uint32_t at) {
  const std::uint64_t known = center_.world.random().chance(0.3) ? ++highest_offered_ : 0;
  center_.ledger.allow_read_position(known);
  const auto check = [this, least = std::max(known, position_)](std::optional<std::uint64_t> position) {
    if (position) {
      require(least <= *position && *position <= highest_offered_, "the read position never goes back", least);
      position_ = std::max(position_, *position);
    }
  };
  center_.store(at).read_position(known, once(at, check));
}

void Workload::fetch(std::uint32_t at) {
  forget_void_seals();
  if (const std::vector<Blob> blobs = needed(); !blobs.empty()) {
    const Blob blob = center_.world.random().pick(blobs);
    center_.store(at).fetch(blob.digest, once(at, [this, blob](const ReplicatedStore::Fetched& fetched) {
                              forget_void_seals();
                              require(!fetched.expired || std::ranges::count(needed(), blob.digest, &Blob::digest) == 0,
                                      "nothing expires early");
                              require(!fetched.blob || *fetched.blob->content == *blob.content, "a blob reads back");
                            }));
  }
}

std::vector<Blob> Workload::needed() const {
  std::vector<Blob> blobs = models_;
  for (const auto& [snapshot, known] : snapshots_) {
    if (known.submitted) {
      blobs.push_back(submission_of(snapshot, *known.submitted));
    }
    for (const std::uint64_t attempt : known.sealed) {
      if (!known.decided || known.named == attempt) {
        Bundle bundle = overlapping_bundle(snapshot, attempt);
        bundle.expiring.resize(may_expire(snapshot) ? 0 : 1);
        std::ranges::copy(blobs_in(bundle), std::back_inserter(blobs));
      }
    }
  }
  return blobs;
}

bool Workload::may_expire(std::uint64_t snapshot) const {
  return details_expire_ && snapshots_.at(snapshot).named && snapshot < latest_published_;
}

/// Tells one replica every decision, since a crash may have lost it, and expects all to drop the same details.
void Workload::check_expiry() {
  for (const auto& [snapshot, known] : snapshots_) {
    if (known.decided) {
      settle(0, snapshot);
    }
  }
  center_.world.run_for(10s);
  for (const auto& [snapshot, known] : snapshots_) {
    if (may_expire(snapshot)) {
      const Blob states = bundle_of(snapshot, *known.named).expiring.front();
      require(center_.fetch(snapshot % center_.size(), states).expired, "old details expire", snapshot);
    }
  }
}

void Workload::check_kept(std::uint32_t copies) {
  forget_void_seals();
  for (const Blob& blob : needed()) {
    if (center_.holders(blob) < copies) {
      require(false, "a saved blob is kept: " + *blob.content, center_.holders(blob));
    }
  }
}

void Workload::check_at_rest() {
  check_kept(center_.size());
  for (const auto& [call, caller] : unanswered_) {
    require(center_.machine(caller.first).life() != caller.second, "every call is answered", call);
  }
  for (const auto& [snapshot, contents] : center_.ever_confirmed) {
    require(contents.size() == 1, "one submission is confirmed", raw(snapshot));
  }
  for (const auto& [snapshot, known] : snapshots_) {
    const auto at = static_cast<std::uint32_t>(snapshot % center_.size());
    if (known.submitted) {
      const Blob saved = submission_of(snapshot, *known.submitted);
      require(known.decided || center_.replica(at).confirmed[SnapshotId{snapshot}] == saved.digest,
              "a saved submission is announced everywhere", snapshot);
      require(center_.submit(at, snapshot, submission_of(snapshot, 2)) == Saved::conflict, "its ID is taken", snapshot);
      require(center_.submit(at, snapshot, saved) == Saved::yes, "it may be sent again", snapshot);
    }
    if (known.refused) {
      require(center_.seal(at, snapshot, bundle_of(snapshot)) != Saved::yes, "a refusal lasts", snapshot);
    } else if (!known.sealed.empty()) {
      require(center_.refuse(at, snapshot) != Saved::yes, "a seal lasts", snapshot);
    }
  }
  require(center_.read_position(0, 0) >= position_, "the read position lasts", position_);
  check_expiry();
  for (const auto& [snapshot, known] : snapshots_) {
    require(!known.decided || center_.submit(0, snapshot, submission_of(snapshot)) != Saved::unavailable,
            "a decided ID gives a final answer", snapshot);
  }
  center_.world.run_for(1s);
  check_kept(center_.size());
}

void Workload::require(bool holds, std::string_view what, std::uint64_t number) {
  if (!holds) {
    violations_.push_back(fmt::format("at {} ms, not true: {} ({})", center_.world.elapsed() / 1ms, what, number));
  }
}

}  // namespace tieline::store
