#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "store/calls.hpp"
#include "store/excuses.hpp"
#include "store/replicated_store.hpp"

namespace tieline::store {

std::vector<Blob> blobs_of(const Bundle& bundle);

/// The operations that count at a majority. Each asks all replicas at once, this one among them.
///
/// A model, a submission, a note and a refusal also wait for every replica that is not excused. A seal and the read
/// position do not, since they are on the path of every snapshot and the ledger itself bears witness to them.
class Majority {
 public:
  using Position = std::function<void(std::optional<std::uint64_t>)>;

  /// `accepted` is told of a submission as soon as a majority has voted for it.
  Majority(const Context& context, const Catalog& catalog, Calls& calls, Excuses& excuses,
           std::function<void(const Record&)> accepted)
      : context_(context), catalog_(catalog), calls_(calls), excuses_(excuses), accepted_(std::move(accepted)) {}

  /// Writes a model or a submission. Every replica is told as soon as it is confirmed. The answer also waits until
  /// they have synced that news, so that no restart can leave a saved submission in doubt.
  /// If the write is a `repeat`, only those that lack the content are sent it.
  void write_content(const std::string& name, Blob content, ReplicatedStore::Done done, bool repeat = false);
  void write_model(Blob model, Placing placing, ReplicatedStore::Done done);
  void write_rank(const Digest& model, std::uint64_t rank, ReplicatedStore::Done done);
  void write_note(const Record& note, ReplicatedStore::Done done, std::optional<Instant> began_at = {});
  /// Writes `sealed` with a bundle, and `refused` without.
  void write_mark(SnapshotId snapshot, const std::optional<Bundle>& bundle, ReplicatedStore::Done done);
  void rank_models(std::function<void(std::optional<RankedModels>)> done);
  void find_refusals(std::vector<SnapshotId> snapshots, bool or_decided,
                     std::function<void(std::optional<std::set<SnapshotId>>)> done);
  void find_decision(SnapshotId snapshot, std::function<void(std::optional<Share>)> done);
  void read_position(std::uint64_t known, Position done);

 private:
  using Written = std::function<void(Saved, const Replies&)>;

  struct Confirmation;
  struct ContentWrite {
    std::string name;
    Blob blob;
    ReplicatedStore::Done done;
    Instant began_at;
    Placing placing{};  ///< Of a model.
  };

  /// Asks for the votes again while they are stale, or give an answer that might yet change.
  void write_until_final(const ContentWrite& content, bool repeat);
  [[nodiscard]] bool is_final(Saved saved, const Replies& replies) const;
  void write_once(const ContentWrite& content, bool repeat, Written done);

  void write(Record proposal, Calls::Call call, Written done);
  /// Says yes only once each replica has, or is excused. That confirms `fact`.
  void write_to_all(Record proposal, Calls::Call call, Record fact, Written done);
  [[nodiscard]] bool confirms(Confirmation& confirmation, const Replies& replies);
  /// How many replicas a majority can do without.
  [[nodiscard]] std::size_t spare() const { return context_.center.replicas - context_.center.majority(); }
  /// Nothing while more replies could change the result.
  [[nodiscard]] std::optional<Saved> result_of(const Replies& replies) const;
  /// Gives the replies that said yes, or none if they are no majority.
  void ask(Request request, std::function<void(const Replies&)> done);

  const Context& context_;
  const Catalog& catalog_;
  Calls& calls_;
  Excuses& excuses_;
  std::function<void(const Record&)> accepted_;
  bool review_due_ = false;
};

}  // namespace tieline::store
