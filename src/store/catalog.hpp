#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/blob_index.hpp"
#include "store/context.hpp"
#include "store/model_order.hpp"
#include "store/record.hpp"
#include "store/rows.hpp"

namespace tieline::store {

/// One replica's confirmed models at one time.
struct ModelList {
  std::vector<Record> records;  ///< By name, with only what orders them.
  Digest digest;                ///< Of those.
  RankedModels order;           ///< Without the clock.
};

/// This replica's records, with a log that lists each record once, at its last change. Siblings follow that log.
class Catalog {
 public:
  using Changed = std::function<void(const Record& before, const Record& after)>;

  Catalog(const Context& context, Rows& rows, BlobIndex& blob_index, Changed changed);

  [[nodiscard]] Record get(const std::string& name) const;
  /// Merges the facts, and gives the record as it then stands. Writes nothing if they are no news.
  Record learn(const Record& facts);
  /// Those that a restored backup has beside its rows.
  void learn_late_records();
  /// Makes the proposed submission this boot's vote, in place of another.
  void change_vote(const Record& proposal);
  void note_overslept(const std::string& name);

  [[nodiscard]] const center::StoreHead& head() const { return head_; }
  [[nodiscard]] std::uint64_t position() const { return position_; }
  void raise_position(std::uint64_t known);
  void mark_spared_notes_read();

  /// The confirmed models, in no order.
  [[nodiscard]] std::vector<Record> models() const;
  /// The same from memory, since every status asks.
  [[nodiscard]] std::shared_ptr<const ModelList> model_list() const;
  /// The snapshots that have a submission and no decision.
  [[nodiscard]] std::vector<Record> undecided() const;
  /// Whether this disk has lost some of the log that it had when it gave `cursor`.
  [[nodiscard]] bool went_back_since(const center::LogCursor& cursor) const;
  /// The next records of the log. If this disk has gone back since `cursor` was given, they are its first.
  [[nodiscard]] Reply page_after(const center::LogCursor& cursor) const;

  /// How long an undecided snapshot has had a submission, downtime included. Across a restart it rests on the wall
  /// clock.
  [[nodiscard]] Duration age_of(const Record& record) const;
  [[nodiscard]] Duration counted_age_of(const std::string& name) const;
  /// For when this replica has caught up. Until then it takes the oldest age that any sibling gives.
  void keep_ages();

  /// Runs only while the replica does, so no wall clock can make it expire anything early.
  [[nodiscard]] std::uint64_t service_clock_ms() const;

 private:
  void log(Record& record);
  void index(const Record& before, const Record& after);
  void list(Table table, SnapshotId snapshot, bool was_listed, bool listed);
  void save_head();
  [[nodiscard]] std::int64_t wall_clock_ms() const;

  const Context& context_;
  Rows& rows_;
  BlobIndex& blob_index_;
  Changed changed_;
  center::StoreHead head_;
  Instant service_began_;
  std::uint64_t position_;
  mutable std::optional<std::map<std::string, Record>> listed_models_;  ///< By name, once they have been asked for.
  mutable std::shared_ptr<const ModelList> model_list_;                 ///< Null after a change.
  /// Of the undecided records that this run has learnt. Its wall clock may have been wrong then.
  std::map<std::string, Instant> submitted_at_;
  std::set<std::string> counted_ages_;  ///< Those of them in which no wall clock had a part.
};

}  // namespace tieline::store
