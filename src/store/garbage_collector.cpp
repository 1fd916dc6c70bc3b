#include "store/garbage_collector.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

/// Leaves the disk to the copying of what the replica has missed.
constexpr Duration first_delay = 1min;
/// A year's five million blobs take an hour and a half.
constexpr Duration step_interval = 100ms;
constexpr int blobs_per_step = 100;

}  // namespace

void GarbageCollector::start() {
  context_.runtime.after(first_delay, [this] { list_next_group(); });
}

void GarbageCollector::compare_with_ledger(std::uint64_t slot) {
  if (!context_.witness.enrolled()) {
    context_.runtime.after(first_delay, [this, slot] { compare_with_ledger(slot); });
    return;
  }
  const Witness::Holdings holdings = context_.witness.holdings(slot);
  const auto has_model = [this](const Digest& model) { return blob_index_.state(model).references() > 0; };
  if (disk_.has_rows_set_aside() || !std::ranges::all_of(holdings.models, has_model) ||
      !std::ranges::all_of(holdings.solutions, std::bind_front(&GarbageCollector::has_record, this))) {
    spdlog::warn("files that no record names are kept, since records may have been lost");
    context_.count("sweep_withheld");
    return;
  }
  compared_ = holdings.last_slot >= context_.witness.position();
  context_.runtime.after({}, [this, last = holdings.last_slot] { compared_ ? step() : compare_with_ledger(last); });
}

bool GarbageCollector::has_record(const Witness::Solution& solution) const {
  const auto record = rows_.read<Record>(Table::record, name_of(solution.snapshot));
  return record.expired() == Record::EVERYTHING || (find_attempt(record, solution.seal.bytes()) != nullptr &&
                                                    references_of(record).live.contains(solution.submission));
}

void GarbageCollector::list_next_group() {
  if (next_group_ < Disk::blob_groups) {
    disk_.list_blobs(next_group_++, [this](std::vector<Digest> digests) {
      unchecked_ = std::move(digests);
      step();
    });
  }
}

void GarbageCollector::step() {
  for (int count = 0; count < blobs_per_step && !unchecked_.empty() && !rows_.refused(); ++count) {
    // Most passes find nothing to erase, and need not read the ledger.
    if (!compared_ && blob_index_.state(unchecked_.back()).references() == 0) {
      compare_with_ledger(0);
      return;
    }
    blob_index_.discard_if_unused(unchecked_.back());
    unchecked_.pop_back();
  }
  context_.runtime.after(step_interval, [this] { unchecked_.empty() ? list_next_group() : step(); });
}

}  // namespace tieline::store
