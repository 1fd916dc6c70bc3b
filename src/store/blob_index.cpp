#include "store/blob_index.hpp"

namespace tieline::store {
namespace {

constexpr std::size_t erasures_per_sweep = 256;

}  // namespace

bool spare(center::BlobState& blob) {
  if (!blob.expired() || blob.references() > 0) {
    return false;
  }
  blob.set_spared(true);
  blob.set_references(1);
  blob.set_held(true);
  return true;
}

void BlobIndex::relink(const std::string& record, const References& before, const References& after) {
  for (const Digest& digest : after.live) {
    if (!before.live.contains(digest)) {
      refer({record, digest});
    }
  }
  for (const Digest& digest : before.live) {
    if (!after.live.contains(digest)) {
      release({record, digest});
    }
  }
  for (const Digest& digest : after.expired) {
    if (!before.expired.contains(digest)) {
      auto blob = state(digest);
      blob.set_expired(true);
      save(digest, blob);
      // Its file may be here even if it was never referred to: a crash can keep a blob and lose its record.
      discard_if_unused(digest);
    }
    // Its solution is erased. If the archive has the file, it is spared again. A new disk may never have seen the
    // solution kept, but reads the notes of spared files and the erasures in the order in which they happened.
    if (after.live.empty() && (!before.live.empty() || !before.expired.contains(digest))) {
      let_expire({"", digest});
    }
  }
}

center::BlobState BlobIndex::state(const Digest& digest) const {
  return rows_.read<center::BlobState>(Table::blob, digest.bytes());
}

bool BlobIndex::expired(const Digest& digest) const {
  const auto blob = state(digest);
  return blob.expired() && blob.references() == 0;
}

bool BlobIndex::at_hand(const Digest& digest) const {
  return storing_.contains(digest) || state(digest).held();
}

void BlobIndex::store(const Blob& blob, Disk::Synced done) {
  const auto [storing, fresh] = storing_.try_emplace(blob.digest, Storing{blob, context_.runtime.now()});
  if (fresh) {
    storing->second.waiting.push_back(std::move(done));
    disk_.put_blob(blob, [this, digest = blob.digest](bool synced) { stored(digest, synced); });
    return;
  }
  // The write under way may have begun before there was room.
  storing->second.waiting.emplace_back(
      [this, blob, done = std::move(done)](bool synced) { synced ? done(true) : store(blob, done); });
}

void BlobIndex::await(const Digest& digest, Disk::Synced done) {
  if (const auto storing = storing_.find(digest); storing != storing_.end()) {
    storing->second.waiting.push_back(std::move(done));
  } else {
    done(state(digest).held());
  }
}

void BlobIndex::read(const Digest& digest, std::function<void(Disk::Read)> done) {
  if (const auto storing = storing_.find(digest); storing != storing_.end()) {
    context_.runtime.after({}, [done = std::move(done), blob = storing->second.blob] { done({blob}); });
    return;
  }
  disk_.get_blob(digest, [this, digest, held = state(digest).held(), done = std::move(done)](Disk::Read read) {
    if (read.blob && read.source == Disk::Read::Source::archive) {
      note_held(digest);
      if (outlasts_its_snapshot(state(digest), rows_.get(Table::record, name_of(digest)).has_value())) {
        store(*read.blob, [](bool) {});
      }
    } else if (held && read.source == Disk::Read::Source::unreadable) {
      // Its repair looks here first, so an error that passes costs no copy.
      context_.count("blob_unreadable");
      want_again(digest);
    } else if (held && !read.blob && read.source != Disk::Read::Source::out_of_reach) {
      // Copying all that an absent archive holds would fill the disk again.
      lose(digest);
    }
    done(std::move(read));
  });
}

void BlobIndex::confirm(const std::vector<Digest>& digests, Task done) {
  if (digests.empty()) {
    done();
    return;
  }
  disk_.look_for_blobs(digests, [this, digests, done = std::move(done)](const std::vector<Disk::Presence>& found) {
    for (std::size_t place = 0; place < digests.size(); ++place) {
      if (found[place] == Disk::Presence::absent) {
        lose(digests[place]);
      }
    }
    done();
  });
}

bool BlobIndex::hangs() const {
  return std::ranges::any_of(
      storing_, [this](const auto& each) { return context_.runtime.now() - each.second.began_at > longest_write; });
}

bool BlobIndex::fails_despite_room() const {
  return !unwritable_.empty();
}

// No repair writes a blob that every replica has refused, so nothing else would show that the disk has been mended.
void BlobIndex::try_refused_again(Task on_lack) {
  if (unwritable_.empty()) {
    last_refused_.reset();
  } else if (last_refused_ && !storing_.contains(last_refused_->digest)) {
    store(*last_refused_, [this, on_lack = std::move(on_lack)](bool synced) {
      if (synced && !std::exchange(unwritable_, {}).empty()) {
        on_lack();
      }
    });
  }
}

void BlobIndex::spare_if_archived(std::vector<Digest> digests, const Task& done) {
  std::erase_if(digests, [this](const Digest& digest) { return !expired(digest); });
  disk_.find_archived(digests, [this, done](const std::vector<Digest>& found) {
    std::string spared;
    for (const Digest& digest : found) {
      if (auto blob = state(digest); spare(blob)) {
        save(digest, blob);
        rows_.erase(Table::trash, digest.bytes());
        context_.count("blob_spared");
        spared += digest.bytes();
      }
    }
    if (!spared.empty()) {
      events_.spared(spared);
    }
    done();
  });
}

bool BlobIndex::want_spared(const std::vector<Digest>& digests) {
  bool is_any_new = false;
  for (const Digest& digest : digests) {
    if (auto blob = state(digest); !blob.spared()) {
      blob.set_spared(true);
      blob.set_expired(true);
      save(digest, blob);
      refer({"", digest});
      is_any_new = is_any_new || !blob.held();
    }
  }
  return is_any_new;
}

bool BlobIndex::let_expire(const Want& want) {
  auto blob = state(want.digest);
  if (!is_only_spared(blob)) {
    return false;
  }
  blob.clear_spared();
  save(want.digest, blob);
  release(want);
  return true;
}

bool BlobIndex::must_wait_for_room(const Want& want) const {
  const auto lacks_room = [this](std::uint64_t bytes) { return !rows_.has_room(bytes / 2); };  // Rows take twice that.
  if (is_only_spared(state(want.digest))) {
    // Without an archive, all solutions may have yet to be copied here.
    const std::uint64_t solutions = rows_.read<center::StoreHead>(Table::head, "").solution_bytes();
    return lacks_room(std::min(solutions, most_room_for_new_solutions) + (has_archive() ? 0 : solutions) +
                      ask_.detail_to_come());
  }
  const std::optional<std::uint64_t> left_free = want.record.empty() ? std::nullopt : ask_.room_to_leave(want.record);
  return left_free && lacks_room(*left_free);
}

std::vector<Want> BlobIndex::wants(std::string_view after, std::size_t limit) const {
  std::vector<Want> found;
  for (const auto& [key, value] : rows_.scan(Table::want, after, limit)) {
    const std::size_t name_size = key.size() - sizeof(Digest::value);
    found.push_back({key.substr(0, name_size), to_digest(key.substr(name_size))});
  }
  return found;
}

bool BlobIndex::close(const Want& want) {
  const auto blob = state(want.digest);
  if (!blob.held() && blob.references() > 0) {
    return false;
  }
  rows_.erase(Table::want, want.key());
  return true;
}

void BlobIndex::discard_if_unused(const Digest& digest) {
  if (state(digest).references() == 0) {
    rows_.put(Table::trash, digest.bytes());
  }
}

void BlobIndex::empty_trash() {
  std::vector<Digest> erased;
  for (const auto& [key, value] : rows_.scan(Table::trash, "", erasures_per_sweep)) {
    // Until the release is synced, a crash would bring back a row that calls the blob held.
    if (const Digest digest = to_digest(key); rows_.synced(Table::trash, key) && !storing_.contains(digest)) {
      disk_.erase_blob(digest);
      rows_.erase(Table::trash, key);
      context_.count("blob_collected");
      erased.push_back(digest);
    }
  }
  if (!erased.empty() && has_archive()) {
    spare_if_archived(std::move(erased));
  }
}

void BlobIndex::refer(const Want& want) {
  auto blob = state(want.digest);
  blob.set_references(blob.references() + 1);
  save(want.digest, blob);
  if (rows_.get(Table::trash, want.digest.bytes())) {
    rows_.erase(Table::trash, want.digest.bytes());
  }
  if (!blob.held()) {
    rows_.put(Table::want, want.key());
    events_.wanted();
  }
}

void BlobIndex::release(const Want& want) {
  auto blob = state(want.digest);
  check(blob.references() > 0, "a released blob was referred to");
  blob.set_references(blob.references() - 1);
  if (blob.references() == 0) {
    blob.set_held(false);
    rows_.put(Table::trash, want.digest.bytes());
  }
  save(want.digest, blob);
  rows_.erase(Table::want, want.key());
}

void BlobIndex::stored(const Digest& digest, bool synced) {
  const auto storing = storing_.extract(digest);
  discard_if_unused(digest);
  if (synced) {
    note_held(digest);
  } else if (const auto blob = state(digest);
             blob.references() > 0 && !blob.held() && !disk_.seems_full(storing.mapped().blob.content->size())) {
    unwritable_.insert(digest);
    last_refused_ = storing.mapped().blob;
  }
  for (const Disk::Synced& done : storing.mapped().waiting) {
    done(synced);
  }
}

void BlobIndex::note_held(const Digest& digest) {
  if (auto blob = state(digest); blob.references() > 0 && !blob.held()) {
    blob.set_held(true);
    save(digest, blob);
  }
}

bool BlobIndex::want_again(const Digest& digest) {
  auto blob = state(digest);
  if (!blob.held()) {
    return false;
  }
  blob.set_held(false);
  save(digest, blob);
  rows_.put(Table::want, Want{"", digest}.key());
  events_.wanted();
  return true;
}

void BlobIndex::lose(const Digest& digest) {
  if (want_again(digest)) {
    context_.count("blob_damaged");
    events_.damaged();
  }
}

void BlobIndex::save(const Digest& digest, const center::BlobState& state) {
  const bool matters = state.references() > 0 || state.expired();
  rows_.put(Table::blob, digest.bytes(), matters ? std::optional(state.SerializeAsString()) : std::nullopt);
  if (state.held() || state.references() == 0) {
    unwritable_.erase(digest);
  }
}

}  // namespace tieline::store
