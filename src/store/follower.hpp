#pragma once

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "store/calls.hpp"
#include "store/catalog.hpp"
#include "store/hosts.hpp"

namespace tieline::store {

/// Reads one sibling's log of changes into the catalog, for as long as the replica runs.
class Follower {
 public:
  /// `advanced` is called whenever a poll has reached the end of the log.
  Follower(const Context& context, std::uint32_t sibling, Rows& rows, Catalog& catalog, Hosts& hosts, Calls& calls,
           Task advanced);

  /// Asks for a poll that begins no earlier than now, and gives its number.
  std::uint64_t refresh();
  /// That poll, or a later one, has reached the end of the log.
  [[nodiscard]] bool has_finished(std::uint64_t poll) const { return finished_ >= poll; }
  /// So has the last that anybody asked for.
  [[nodiscard]] bool fresh() const { return has_finished(required_); }

  [[nodiscard]] std::uint32_t sibling() const { return sibling_; }
  /// The sibling had caught up when its log was last read to the end.
  [[nodiscard]] bool healthy() const { return healthy_; }
  /// It was healthy up to an amendment, and has lost nothing since.
  [[nodiscard]] bool carries_on() const { return carries_on_; }
  /// By its last word since its place was last filled, it has yet to copy old solutions that too few others hold.
  [[nodiscard]] bool owes_history() const {
    return owes_history_ || told_at_slot_ < context_.witness.ousted_slot(sibling_) ||
           context_.witness.is_vacant(sibling_);
  }
  /// The sibling knew this replica on another host. By the end of a fresh poll it has fenced that process.
  [[nodiscard]] bool saw_a_move() const { return !supplanted_.empty(); }

 private:
  void pull();
  void take(const Reply& page);
  void rest();

  const Context& context_;
  std::uint32_t sibling_;
  Rows& rows_;
  Catalog& catalog_;
  Hosts& hosts_;
  Calls& calls_;
  Task advanced_;
  center::LogCursor cursor_;
  bool pulling_ = false;
  // Requests are numbered from 1.
  std::uint64_t sent_ = 0;
  std::uint64_t finished_ = 0;
  std::uint64_t required_ = 0;
  bool healthy_ = false;
  bool carries_on_ = false;
  bool excused_ = false;
  bool owes_history_ = false;
  std::uint64_t told_at_slot_ = context_.witness.position();  ///< The ledger's length when that word came.
  std::set<std::uint64_t> supplanted_;                        ///< Boots.
};

/// A poll of each sibling that begins no earlier than now. Those that others ask for later do not hold it up.
class Polls {
 public:
  explicit Polls(std::deque<Follower>& followers);

  [[nodiscard]] std::size_t finished() const;
  /// A sibling that is starting may have lost its log.
  [[nodiscard]] std::size_t finished_while_healthy() const;

 private:
  std::vector<std::pair<const Follower*, std::uint64_t>> awaited_;
};

}  // namespace tieline::store
