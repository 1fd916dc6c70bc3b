#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "store/calls.hpp"
#include "store/vault.hpp"

namespace tieline::store {

std::vector<Blob> blobs_of(const Bundle& bundle);

/// The operations that count at a majority. Each asks all replicas at once, this one among them.
class Majority {
 public:
  using Position = std::function<void(std::optional<std::uint64_t>)>;

  Majority(const Context& context, Calls& calls) : context_(context), calls_(calls) {}

  /// Writes a model or a submission. Every replica is told as soon as it is confirmed. The answer also waits until a
  /// majority has synced that news, so that no restart can leave a saved submission in doubt.
  /// If the write is a `repeat`, only those that lack the content are sent it.
  void write_content(const std::string& name, Blob content, Vault::Done done, bool repeat = false);
  /// Writes `sealed` with a bundle, and `refused` without.
  void write_mark(SnapshotId snapshot, const std::optional<Bundle>& bundle, Vault::Done done);
  void list_models(std::function<void(std::optional<std::vector<Digest>>)> done);
  void read_position(std::uint64_t known, Position done);

 private:
  using Written = std::function<void(Saved, const Replies&)>;

  void write(Record proposal, Calls::Call call, Written done);
  /// Nothing while more replies could change the result.
  [[nodiscard]] std::optional<Saved> result_of(const Replies& replies) const;
  /// Gives the replies that said yes, or none if they are no majority.
  void ask(Request request, std::function<void(const Replies&)> done);

  const Context& context_;
  Calls& calls_;
};

}  // namespace tieline::store
