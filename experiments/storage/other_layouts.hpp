#pragma once

// The layouts that were measured against the real disk, each built on top of it.

#include <deque>
#include <memory>

#include "base/ports.hpp"

namespace tieline::store {

class WrappedDisk : public Disk {
 public:
  explicit WrappedDisk(std::unique_ptr<Disk> inner) : inner(std::move(inner)) {}

  void commit(std::vector<Write> writes, Synced done) override { inner->commit(std::move(writes), std::move(done)); }
  [[nodiscard]] std::optional<std::string> get(std::string_view key) const override { return inner->get(key); }
  [[nodiscard]] std::vector<Row> scan(std::string_view first, std::string_view end, std::size_t limit) const override {
    return inner->scan(first, end, limit);
  }
  void put_blob(Blob blob, Synced done) override { inner->put_blob(std::move(blob), std::move(done)); }
  void get_blob(const Digest& digest, std::function<void(Read)> done) override {
    inner->get_blob(digest, std::move(done));
  }
  void erase_blob(const Digest& digest) override { inner->erase_blob(digest); }
  void list_blobs(int group, std::function<void(std::vector<Digest>)> done) override {
    inner->list_blobs(group, std::move(done));
  }
  void look_for_blobs(std::vector<Digest> digests, std::function<void(std::vector<Presence>)> done) override {
    inner->look_for_blobs(std::move(digests), std::move(done));
  }

 protected:
  std::unique_ptr<Disk> inner;
};

/// The textbook order: a row is committed only once the blobs that it names are synced.
class RowsAfterBlobs final : public WrappedDisk {
 public:
  using WrappedDisk::WrappedDisk;

  void commit(std::vector<Write> writes, Synced done) override {
    held_.emplace_back(std::move(writes), std::move(done));
    release();
  }
  void put_blob(Blob blob, Synced done) override {
    ++unsynced_;
    inner->put_blob(std::move(blob), [this, done = std::move(done)](bool synced) {
      --unsynced_;
      release();
      done(synced);
    });
  }

 private:
  void release() {
    for (; unsynced_ == 0 && !held_.empty(); held_.pop_front()) {
      inner->commit(std::move(held_.front().first), std::move(held_.front().second));
    }
  }

  int unsynced_ = 0;
  std::deque<std::pair<std::vector<Write>, Synced>> held_;
};

/// Blobs as uncompressed rows of the database, so that one sync can cover a whole write. It only writes.
class BlobsAsRows final : public WrappedDisk {
 public:
  using WrappedDisk::WrappedDisk;

  void put_blob(Blob blob, Synced done) override {
    inner->commit({{"blob/" + blob.digest.bytes(), *blob.content}}, std::move(done));
  }
};

}  // namespace tieline::store
