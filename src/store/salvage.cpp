#include "store/salvage.hpp"

#include <algorithm>
#include <memory>

#include "proto/stored.pb.h"

namespace tieline::store {
namespace {

constexpr Duration retry_interval = std::chrono::seconds(1);

}  // namespace

void Salvage::add(const Witness::Solution& solution) {
  if (!events_.roster_of || !queued_.insert(solution.snapshot).second) {
    return;
  }
  retries_ += unreadable_.count(solution.snapshot);
  queue_.push_back(solution);
  if (queue_.size() == 1) {
    take_next();
  }
}

void Salvage::take_next() {
  blob_index_.read(queue_.front().seal,
                   [this](const Disk::Read& read) { read.blob ? describe(*read.blob) : finish(); });
}

void Salvage::describe(const Blob& seal) {
  center::Seal parts;
  if (!parts.ParseFromString(*seal.content) || !Digest::from_bytes(parts.assessment()) ||
      !Digest::from_bytes(parts.results()) || !Digest::from_bytes(parts.outage_states())) {
    finish();
    return;
  }
  const auto name_all = [this, seal, parts](const Finder::Found& assessment) {
    if (!assessment.blob) {
      finish();
      return;
    }
    center::StoredAttempt attempt;
    attempt.set_seal(seal.digest.bytes());
    attempt.set_kept_bytes(seal.content->size());
    attempt.add_kept(parts.assessment());
    if (const std::optional<Digest> roster = events_.roster_of(*assessment.blob)) {
      attempt.add_kept(roster->bytes());
    }
    attempt.add_kept(parts.results());
    attempt.add_expiring(parts.outage_states());
    add_sizes(attempt);
  };
  finder_.find(to_digest(parts.assessment()), Finder::Purpose::upkeep, name_all);
}

/// Only retention needs them, so a file that is not here counts as empty.
void Salvage::add_sizes(const center::StoredAttempt& attempt) {
  const auto sized = std::make_shared<center::StoredAttempt>(attempt);
  const auto added = after_all(attempt.kept_size() + attempt.expiring_size(), [this, sized](bool) { record(*sized); });
  const auto add = [&](const std::string& digest, bool is_kept) {
    blob_index_.read(to_digest(digest), [sized, added, is_kept](const Disk::Read& read) {
      const std::size_t bytes = read.blob ? read.blob->content->size() : 0;
      is_kept ? sized->set_kept_bytes(sized->kept_bytes() + bytes)
              : sized->set_expiring_bytes(sized->expiring_bytes() + bytes);
      added(true);
    });
  };
  std::ranges::for_each(attempt.kept(), [&](const std::string& digest) { add(digest, true); });
  std::ranges::for_each(attempt.expiring(), [&](const std::string& digest) { add(digest, false); });
}

void Salvage::record(const center::StoredAttempt& attempt) {
  blob_index_.read(queue_.front().submission, [this, attempt](const Disk::Read& read) {
    Record facts;
    facts.set_name(name_of(queue_.front().snapshot));
    facts.mutable_content()->set_confirmed(queue_.front().submission.bytes());
    facts.set_content_bytes(read.blob ? read.blob->content->size() : 0);
    *facts.add_attempts() = attempt;
    facts.set_decided(true);
    facts.set_named_seal(attempt.seal());
    catalog_.learn(facts);
    context_.count("record_salvaged");
    finish();
  });
}

void Salvage::finish() {
  const Witness::Solution solution = queue_.front();
  queue_.pop_front();
  queued_.erase(solution.snapshot);
  retries_ -= unreadable_.erase(solution.snapshot);
  if (lacks_seal(catalog_.get(name_of(solution.snapshot)), solution.seal)) {
    unreadable_.insert(solution.snapshot);
  }
  if (!queue_.empty()) {
    take_next();
  }
}

void Salvage::add_model(const Digest& model) {
  if (models_.insert(model).second) {
    untold_models_.insert(model);
    tell_of(model);
  }
}

void Salvage::tell_of(const Digest& model) {
  events_.spare_everywhere(model, [this, model](Saved saved) {
    if (saved == Saved::yes) {
      untold_models_.erase(model);
    } else {
      context_.runtime.after(retry_interval, [this, model] { tell_of(model); });
    }
  });
}

}  // namespace tieline::store
