#include "node/service/solution_list.hpp"

#include <algorithm>
#include <memory>

namespace tieline::node {
namespace {

/// Among 300 centers, so many take about a millisecond.
constexpr int entries_per_turn = 8;

constexpr ledger::Slot block_slots = 256;

/// IDs rise with the slot, so `before` is found by bisection. Measurement times need not, so `until` can pass over only
/// the blocks that are known to be newer.
class Listing : public std::enable_shared_from_this<Listing> {
 public:
  Listing(const ClientService::Context& context, OldestTimes& oldest, ledger::Slot last, const SolutionRange& range,
          Answered<std::vector<ListedSolution>> done)
      : context_(context), oldest_(oldest), range_(range), done_(std::move(done)), high_(last) {
    const auto named = range.before ? context.ledger.outcome(*range.before) : std::nullopt;
    const bool is_named = named && named->record.has_published();
    high_ = is_named ? std::min(high_, named->slot - 1) : high_;
    low_ = range.before && !is_named ? 0 : high_;
    aim();
  }

  void run() {
    for (int count = 0; count < entries_per_turn; ++count) {
      if (low_ < high_) {
        bisect();
      } else if (!collect()) {
        done_(std::move(found_));
        return;
      }
    }
    context_.runtime.after({}, [self = shared_from_this()] { self->run(); });
  }

 private:
  void aim() { cursor_ = middle_ = low_ + (high_ - low_ + 1) / 2; }
  ledger::Entry step_back() { return std::move(context_.ledger.entries(--cursor_, 1).at(0)); }

  [[nodiscard]] bool is_too_new(const peer::Published& record) const {
    return range_.before && SnapshotId{record.snapshot()} >= *range_.before;
  }

  void skip_newer_blocks() {
    while (range_.until && cursor_ % block_slots == 0) {
      const auto block = oldest_.find(cursor_);
      if (block == oldest_.end() || block->second <= *range_.until) {
        return;
      }
      cursor_ -= block_slots;
    }
  }

  /// A block is known by its last slot.
  void note_time(const ledger::Entry& entry) {
    if (entry.slot % block_slots == 0) {
      oldest_in_block_ = WallTime::max();
    }
    if (oldest_in_block_ && entry.record.has_published()) {
      oldest_in_block_ = std::min(*oldest_in_block_, oldest_measurement(entry.record.published()));
    }
    if (oldest_in_block_ && entry.slot % block_slots == 1) {
      oldest_[entry.slot - 1 + block_slots] = *oldest_in_block_;
    }
  }

  /// The middle is judged by the nearest solution at or before it.
  void bisect() {
    const ledger::Entry entry = step_back();
    if (entry.record.has_published() && is_too_new(entry.record.published())) {
      high_ = cursor_;
      aim();
    } else if (entry.record.has_published() || cursor_ == low_) {
      low_ = middle_;
      aim();
    }
  }

  /// False at the list's end.
  bool collect() {
    skip_newer_blocks();
    if (cursor_ == 0 || found_.size() == range_.limit) {
      return false;
    }
    const ledger::Entry entry = step_back();
    const peer::Published& record = entry.record.published();
    note_time(entry);
    if (!entry.record.has_published() || is_too_new(record) ||
        (range_.until && oldest_measurement(record) > *range_.until)) {
      return true;
    }
    const auto own = std::ranges::find(record.areas(), raw(context_.self.center), &peer::SealedArea::center);
    if (own == record.areas().end()) {
      return false;
    }
    found_.push_back({SnapshotId{record.snapshot()}, entry.chain, oldest_measurement(record),
                      round::model_version(Digest::from_bytes(own->model()).value_or(Digest())), own->partial()});
    return true;
  }

  const ClientService::Context& context_;
  OldestTimes& oldest_;
  std::optional<WallTime> oldest_in_block_;  ///< So far, if this has read it from its end.
  SolutionRange range_;
  Answered<std::vector<ListedSolution>> done_;
  ledger::Slot low_ = 0;  ///< No solution up to here is too new, and all after `high_` are.
  ledger::Slot high_;
  ledger::Slot middle_ = 0;
  ledger::Slot cursor_ = 0;  ///< The next slot to read.
  std::vector<ListedSolution> found_;
};

}  // namespace

void list_solutions(const ClientService::Context& context, OldestTimes& oldest, ledger::Slot last,
                    const SolutionRange& range, Answered<std::vector<ListedSolution>> done) {
  std::make_shared<Listing>(context, oldest, last, range, std::move(done))->run();
}

}  // namespace tieline::node
