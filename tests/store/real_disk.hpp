#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <future>
#include <random>

#include "base/check.hpp"
#include "store/disk/file_disk.hpp"

namespace tieline::store {

namespace fs = std::filesystem;

inline std::string noise(std::size_t bytes) {
  std::mt19937 engine(bytes);
  std::string text(bytes, '\0');
  std::ranges::generate(text, engine);
  return text;
}

inline std::string content_of(const fs::path& file) {
  std::ifstream stream(file, std::ios::binary);
  return {std::istreambuf_iterator<char>(stream), {}};
}

inline void flip_bit(const fs::path& file, std::size_t place) {
  const char flipped = static_cast<char>(content_of(file).at(place) ^ 1);
  // In place, since a database scrub may be reading the file.
  std::fstream(file, std::ios::binary | std::ios::in | std::ios::out)
      .seekp(static_cast<std::streamoff>(place))
      .put(flipped);
}

class RealDisk : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "tieline-disk-XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    root = pattern;
    folder = root / "data";
    reopen();
  }
  void TearDown() override {
    disk.reset();
    archive.reset();
    fs::remove_all(root);
  }

  std::unique_ptr<Disk> open() const {
    return open_disk(folder, [](const Task& task) { task(); }, archive.get());
  }
  /// The message of a start that fails in a way that a service manager retries. Otherwise empty.
  std::string passing_failure_of_a_start() const {
    try {
      open();
    } catch (const InputError& error) {
      ADD_FAILURE() << "the settings are blamed: " << error.what();
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    return "";
  }
  void reopen() {
    disk.reset();
    disk = open();
  }

  template <typename Result, typename Call>
  static Result await(const Call& call) {
    const auto promise = std::make_shared<std::promise<Result>>();
    call([promise](Result result) { promise->set_value(std::move(result)); });
    return promise->get_future().get();
  }
  bool commit(const std::vector<Disk::Write>& writes) {
    return await<bool>([&](const auto& done) { disk->commit(writes, done); });
  }
  bool put(const Blob& blob) {
    return await<bool>([&](const auto& done) { disk->put_blob(blob, done); });
  }
  std::optional<std::string> get(const Blob& blob) {
    const auto found = await<Disk::Read>([&](const auto& done) { disk->get_blob(blob.digest, done); }).blob;
    return found ? std::optional(*found->content) : std::nullopt;
  }
  fs::path file_of(const Blob& blob) const {
    return folder / "blobs" / blob.digest.hex().substr(0, 1) / blob.digest.hex();
  }

  fs::path root;
  fs::path folder;
  std::unique_ptr<ArchiveReader> archive;
  std::unique_ptr<Disk> disk;
};

}  // namespace tieline::store
