#pragma once

#include <map>
#include <optional>

#include "ledger/context.hpp"

namespace tieline::ledger {

/// Gets the entries that this replica lacks, in batches, from one replica at a time, and serves those that others lack.
class Follower {
 public:
  explicit Follower(Context& context) : context_(context) {}

  /// Takes note of a replica's position, and fetches if anyone is ahead.
  void hear(ReplicaId from, Slot position);
  /// Fetches if anyone is ahead and no request is under way.
  void pursue();
  [[nodiscard]] bool behind() const;
  /// Compares positions with one replica: a sibling and a replica from anywhere in turn.
  void gossip();
  /// Compares positions with all siblings and a few others.
  void ask_around();
  void serve(ReplicaId to, Slot after);

 private:
  struct Fetch {
    std::optional<Slot> after;
    Slot lacking = 0;
    Instant first_asked_at;
    Duration patience{};
  };

  struct Served {
    Slot after = 0;
    std::size_t entries = 0;
    Instant at;
  };

  [[nodiscard]] std::size_t batch_size(ReplicaId to, Slot after);
  void plan_fetch(Slot lacking);
  /// Whoever else was asked now would send the same long batch.
  [[nodiscard]] bool awaits_batch() const;
  void fetch_from(std::span<const ReplicaId> sources) const;
  /// Up to `count` other replicas that seem to be up, at random.
  [[nodiscard]] std::vector<ReplicaId> pick(std::vector<ReplicaId> candidates, std::size_t count) const;

  Context& context_;
  std::map<ReplicaId, Slot> ahead_;
  std::optional<Slot> fetching_after_;
  Fetch last_fetch_;
  std::map<ReplicaId, Served> served_;
  std::uint64_t fetches_ = 0;
  bool siblings_turn_ = false;
  bool asked_around_ = false;
  bool ask_around_again_ = false;
};

}  // namespace tieline::ledger
