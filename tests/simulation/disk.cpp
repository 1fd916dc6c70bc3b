#include "simulation/disk.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.hpp"
#include "simulation/world.hpp"

namespace tieline::simulation {
namespace {

void write_row(SimulatedDisk::Image& image, const Disk::Write& write) {
  if (write.value) {
    image.rows[write.key] = *write.value;
  } else {
    image.rows.erase(write.key);
  }
}

void undo_rows(SimulatedDisk::Image& image, const std::vector<Disk::Write>& undo) {
  for (const Disk::Write& write : std::views::reverse(undo)) {
    write_row(image, write);
  }
}

}  // namespace

SimulatedDisk::Image SimulatedDisk::image() const {
  Image synced = visible_;
  for (const Commit& commit : std::views::reverse(commits_)) {
    undo_rows(synced, commit.undo);
  }
  return synced;
}

void SimulatedDisk::restore(Image image) {
  check(!machine_.up(), "a disk is swapped only while its machine is down");
  world_.count(image.rows.empty() ? "empty disk" : "old disk");
  visible_ = std::move(image);
}

bool SimulatedDisk::holds(const Digest& blob) const {
  const auto found = visible_.blobs.find(blob);
  return found != visible_.blobs.end() && found->second;
}

void SimulatedDisk::corrupt(const Digest& blob) {
  if (holds(blob)) {
    world_.count("blob corrupted");
    visible_.blobs[blob] = nullptr;
  }
}

void SimulatedDisk::mislay(const Digest& blob) {
  world_.count("blob mislaid");
  visible_.blobs.erase(blob);
}

void SimulatedDisk::lose_power() {
  const std::size_t kept = reported_ > 0 ? 0 : world_.random().below(commits_.size() + 1);
  for (; commits_.size() > kept; commits_.pop_back()) {
    world_.count("unsynced commit lost");
    undo_rows(visible_, commits_.back().undo);
  }
  for (Commit& commit : commits_) {
    world_.count("unsynced commit kept");
    show(commit);
  }
  for (const auto& [order, blob] : unsynced_blobs_) {
    const std::uint64_t fate = world_.random().below(3);
    if (fate == 0) {
      visible_.blobs[blob.digest] = blob.content;
    } else if (fate == 1) {
      world_.count("blob torn");
      visible_.blobs.emplace(blob.digest, nullptr);
    }
  }
  commits_.clear();
  reported_ = 0;
  unsynced_blobs_.clear();
  writes_to_crash_ = 0;
}

void SimulatedDisk::show(Commit& commit) {
  if (std::exchange(commit.visible, true)) {
    return;
  }
  for (const Write& write : commit.writes) {
    commit.undo.push_back({write.key, get(write.key)});
    write_row(visible_, write);
  }
}

void SimulatedDisk::hang_writes(bool hang) {
  writes_hang_ = hang;
  for (const Task& write : std::exchange(hung_writes_, {})) {
    write();
  }
}

void SimulatedDisk::finish(Duration delay, Task sync, bool accepted, Synced done) {
  if (writes_hang_) {
    hung_writes_.emplace_back([=, this] { finish({}, sync, accepted, done); });
    return;
  }
  if (!accepted) {
    world_.count("write refused by a full disk");
  }
  world_.after(delay, [this, life = machine_.life(), sync = std::move(sync), accepted, done = std::move(done)] {
    if (life != machine_.life()) {
      return;
    }
    if (accepted) {
      sync();
      const bool last = writes_to_crash_ == 1;
      writes_to_crash_ -= writes_to_crash_ > 0 ? 1 : 0;
      if (last) {
        world_.count("crash between writes");
        machine_.crash();
      }
    }
    if (done) {
      machine_.run([done, accepted] { done(accepted); });
    }
  });
}

void SimulatedDisk::commit(std::vector<Write> writes, Synced done) {
  const bool accepted =
      !full_ || std::ranges::none_of(writes, [](const Write& write) { return write.value.has_value(); });
  if (accepted) {
    const bool in_order = commits_.empty() || commits_.back().visible;
    commits_.push_back({std::move(writes)});
    if (in_order && world_.random().chance(0.25)) {
      show(commits_.back());
    }
  }
  last_sync_ = std::max(last_sync_, world_.elapsed() + world_.conditions().sync.draw(world_.random()));
  const auto sync = [this] {
    show(commits_[reported_++]);
    for (; reported_ > skipped_syncs_; --reported_) {
      commits_.pop_front();
    }
  };
  finish(last_sync_ - world_.elapsed(), sync, accepted, std::move(done));
}

std::optional<std::string> SimulatedDisk::get(std::string_view key) const {
  const auto found = visible_.rows.find(key);
  return found == visible_.rows.end() ? std::nullopt : std::optional(found->second);
}

std::vector<Disk::Row> SimulatedDisk::scan(std::string_view first, std::string_view end, std::size_t limit) const {
  std::vector<Row> rows;
  for (auto row = visible_.rows.lower_bound(first);
       row != visible_.rows.end() && row->first < end && rows.size() < limit; ++row) {
    rows.emplace_back(*row);
  }
  return rows;
}

void SimulatedDisk::put_blob(Blob blob, Synced done) {
  const std::uint64_t order = blobs_put_++;
  const bool accepted = !full_ && !refuses_blobs_;
  if (accepted) {
    unsynced_blobs_.emplace(order, blob);
  }
  const auto sync = [this, order, blob = std::move(blob)] {
    unsynced_blobs_.erase(order);
    visible_.blobs[blob.digest] = blob.content;
  };
  finish(world_.conditions().sync.draw(world_.random()), sync, accepted, std::move(done));
}

void SimulatedDisk::get_blob(const Digest& digest, std::function<void(Read)> done) {
  if (reads_hang_) {
    hung_reads_.push_back(std::move(done));
    return;
  }
  machine_.after(world_.conditions().sync.draw(world_.random()) / 4, [this, digest, done = std::move(done)] {
    if (unreadable_ && visible_.blobs.contains(digest)) {
      done({.source = Read::Source::unreadable});
      return;
    }
    done({holds(digest) ? std::optional(Blob{digest, visible_.blobs.at(digest)}) : std::nullopt});
  });
}

void SimulatedDisk::erase_blob(const Digest& digest) {
  visible_.blobs.erase(digest);
}

void SimulatedDisk::list_blobs(int group, std::function<void(std::vector<Digest>)> done) {
  std::vector<Digest> digests;
  for (const auto& [digest, content] : visible_.blobs) {
    if (digest.value.front() / blob_groups == group) {
      digests.push_back(digest);
    }
  }
  machine_.after(world_.conditions().sync.most, [digests, done = std::move(done)] { done(digests); });
}

void SimulatedDisk::look_for_blobs(std::vector<Digest> digests, std::function<void(std::vector<Presence>)> done) {
  for (int group = 0; group < blob_groups; ++group) {
    const auto is_in_it = [group](const Digest& digest) { return digest.value.front() / blob_groups == group; };
    looks_[group] += std::ranges::any_of(digests, is_in_it) ? 1 : 0;
  }
  machine_.after(world_.conditions().sync.least / 4, [this, digests = std::move(digests), done = std::move(done)] {
    std::vector<Presence> found;
    found.reserve(digests.size());
    for (const Digest& digest : digests) {
      found.push_back(visible_.blobs.contains(digest) ? Presence::present : Presence::absent);
    }
    done(std::move(found));
  });
}

}  // namespace tieline::simulation
