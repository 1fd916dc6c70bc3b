#include "store/repair.hpp"

#include <utility>

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

/// Most wants are met by a write that is already under way.
constexpr Duration wake_delay = 100ms;
constexpr Duration retry_delay = 2s;
/// Few, so that most of the disk's threads and the link stay free for the snapshot in flight.
constexpr std::size_t copies_at_once = 2;
/// The disk is then taken for full, and the pass ends.
constexpr std::size_t most_refusals_in_a_row = 8;

}  // namespace

void Repair::wake() {
  woken_ = true;
  if (context_.healthy && !std::exchange(passing_, true)) {
    context_.runtime.after(wake_delay, [this] {
      woken_ = false;
      unmet_ = false;
      refusals_in_a_row_ = 0;
      mending_ = std::exchange(lost_, false);
      copy_after("");
    });
  }
}

void Repair::copy_after(const std::string& key) {
  const std::vector<Want> wants = blob_index_.wants(key, copies_at_once);
  if (wants.empty() || refusals_in_a_row_ >= most_refusals_in_a_row) {
    lost_ = lost_ || (mending_ && !wants.empty());
    end_pass();
    return;
  }
  const auto copied = after_all(wants.size(), [this, last = wants.back().key()](bool met) {
    unmet_ = unmet_ || !met;
    context_.runtime.after({}, [this, last] { copy_after(last); });
  });
  for (const Want& want : wants) {
    finder_.copy(want, [this, copied, want](bool met, const Finder::Found& found) {
      const bool was_held = want.record.empty();
      if (met) {
        lost_files_.found(want.digest);
      } else if (found.lost) {
        lost_files_.lost(want);
      }
      lost_ = lost_ || (mending_ && was_held && !met && found.lacking.size() < context_.siblings.size());
      irreparable_so_far_ += was_held && !met && found.lost ? 1 : 0;
      // The rest of the inheritance would wait too, unless an archive has it. But a lost file must not.
      const bool is_full = found.waits_for_room && !was_held && !mending_ && !blob_index_.has_archive();
      refusals_in_a_row_ = found.refused || is_full ? refusals_in_a_row_ + 1 : 0;
      copied(met);
    });
  }
}

void Repair::end_pass() {
  passing_ = false;
  irreparable_ = std::exchange(irreparable_so_far_, 0);
  mending_ = false;
  if (!unmet_) {
    finder_.forget_refused();
  }
  if (woken_) {
    wake();
  } else if (unmet_ && !std::exchange(retry_set_, true)) {
    context_.runtime.after(retry_delay, [this] {
      retry_set_ = false;
      wake();
    });
  }
}

}  // namespace tieline::store
