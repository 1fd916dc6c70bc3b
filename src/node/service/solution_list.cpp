#include "node/service/solution_list.hpp"

#include <algorithm>
#include <memory>

namespace tieline::node {
namespace {

/// Among 300 centers, so many take about a millisecond.
constexpr int entries_per_turn = 8;

/// IDs and measurement times rise with the slot, so the range's start is found by bisection.
class Listing : public std::enable_shared_from_this<Listing> {
 public:
  Listing(const ClientService::Context& context, ledger::Slot last, const SolutionRange& range,
          Answered<std::vector<ListedSolution>> done)
      : context_(context), range_(range), done_(std::move(done)), high_(last) {
    const auto named = range.before ? context.ledger.outcome(*range.before) : std::nullopt;
    const bool is_named = named && named->record.has_published();
    high_ = is_named ? std::min(high_, named->slot - 1) : high_;
    low_ = range.until || (range.before && !is_named) ? 0 : high_;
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
    return (range_.before && SnapshotId{record.snapshot()} >= *range_.before) ||
           (range_.until && oldest_measurement(record) > *range_.until);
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
    if (cursor_ == 0 || found_.size() == range_.limit) {
      return false;
    }
    const ledger::Entry entry = step_back();
    const peer::Published& record = entry.record.published();
    if (!entry.record.has_published() || is_too_new(record)) {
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
  SolutionRange range_;
  Answered<std::vector<ListedSolution>> done_;
  ledger::Slot low_ = 0;  ///< No solution up to here is too new, and all after `high_` are.
  ledger::Slot high_;
  ledger::Slot middle_ = 0;
  ledger::Slot cursor_ = 0;  ///< The next slot to read.
  std::vector<ListedSolution> found_;
};

}  // namespace

void list_solutions(const ClientService::Context& context, ledger::Slot last, const SolutionRange& range,
                    Answered<std::vector<ListedSolution>> done) {
  std::make_shared<Listing>(context, last, range, std::move(done))->run();
}

}  // namespace tieline::node
