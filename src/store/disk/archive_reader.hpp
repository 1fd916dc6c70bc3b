#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/ports.hpp"

namespace tieline::store {

/// A replica's way to its archive, which it never writes. That may be slow or absent storage, such as a network share
/// that hangs, so it has threads of its own and no caller waits for it long.
class ArchiveReader {
 public:
  /// `link` need not exist yet. If it leads to the archive of another than `owner`, this one's is out of reach. A blob
  /// that is found there is given all the same.
  ArchiveReader(std::filesystem::path link, std::string owner);
  /// Does not wait for the archive. No `done` is called afterwards.
  ~ArchiveReader();

  /// Calls `done` once, on any thread.
  void read(const Digest& digest, std::function<void(Disk::Read)> done);
  /// Likewise. Without an archive every blob is absent, and with one out of reach each is unknown.
  void look_for(std::vector<Digest> digests, std::function<void(std::vector<Disk::Presence>)> done);
  /// Likewise, for Disk::get_archived.
  void get(std::vector<std::string> keys, std::function<void(std::vector<Disk::Row>)> done);
  /// Its part of Disk::outside_changes. Any thread may ask.
  [[nodiscard]] std::uint64_t changes() const;
  /// For Disk::archives_given_up. It looks only at the link, and at a file in `data` that each archiving touches.
  [[nodiscard]] std::uint64_t given_up(const std::filesystem::path& data);
  [[nodiscard]] bool is_linked() const;
  /// False if there is an archive, and it has just failed to answer, or proved to be another's. Any thread may ask.
  [[nodiscard]] bool in_reach() const;

 private:
  struct State;
  struct Threads;

  /// Gives `done` what `work` finds, or `otherwise` if that takes too long.
  template <typename Result>
  void ask(std::function<Result(const State&)> work, Result otherwise, std::function<void(Result)> done);

  std::shared_ptr<State> state_;  ///< Shared with the threads, any of which may hang for ever.
  std::unique_ptr<Threads> threads_;
  std::string last_link_;
  std::string last_run_;
  std::uint64_t given_up_ = 0;
};

}  // namespace tieline::store
