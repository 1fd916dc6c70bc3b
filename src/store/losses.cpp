#include "store/losses.hpp"

#include <algorithm>
#include <string_view>
#include <utility>

#include "store/model_order.hpp"

namespace tieline::store {
namespace {

/// Leaves the protocol thread to other work for most of the time.
constexpr Duration background_step_interval = std::chrono::milliseconds(10);

Duration pause_after(Duration waited) {
  return std::clamp<Duration>(waited / 8, std::chrono::milliseconds(2), std::chrono::milliseconds(100));
}

}  // namespace

Losses::Losses(const Context& context, Rows& rows, Catalog& catalog, std::deque<Follower>& followers,
               LostSolutions& lost, Task accounted)
    : context_(context),
      rows_(rows),
      catalog_(catalog),
      followers_(followers),
      lost_(lost),
      on_accounted_(std::move(accounted)),
      last_older_slot_(
          from_sortable(rows.get(Table::position, accounted_key).value_or(sortable(context.witness.position())))) {}

void Losses::start(bool accepted) {
  if (last_newer_slot_ || !context_.witness.enrolled()) {
    return;
  }
  accepted_ = accepted;
  last_newer_slot_ = context_.witness.position();
  last_older_slot_ = std::min(last_older_slot_, *last_newer_slot_);
  look_after(Stretch::older, 0);
  look_after(Stretch::newer, last_older_slot_);
}

void Losses::keep_up() {
  if (is_through_newer_) {
    rows_.put(Table::position, accounted_key, sortable(context_.witness.position()));
  }
}

std::vector<std::string> Losses::unaccounted(const Witness::Holdings& holdings) const {
  std::vector<std::string> names;
  for (const Digest& model : holdings.models) {
    if (const Record record = catalog_.get(name_of(model)); !record.has_content() && !record.lost()) {
      names.push_back(record.name());
    }
  }
  for (const Witness::Solution& solution : holdings.solutions) {
    if (const Record record = catalog_.get(name_of(solution.snapshot));
        lacks_seal(record, solution.seal) && !record.lost()) {
      names.push_back(record.name());
    }
  }
  return names;
}

void Losses::look_after(Stretch stretch, std::uint64_t slot) {
  if (slot < (stretch == Stretch::older ? last_older_slot_ : *last_newer_slot_)) {
    const Witness::Holdings holdings = context_.witness.holdings(slot);
    unaccounted(holdings).empty() ? move_past(stretch, holdings) : await_polls(stretch, holdings, Polls(followers_));
  } else if (stretch == Stretch::newer) {
    is_through_newer_ = true;
    rows_.flush([this](bool) { report_accounted(); });
  }
}

void Losses::await_polls(Stretch stretch, const Witness::Holdings& holdings, const Polls& polls, Duration waited) {
  const std::vector<std::string> names = unaccounted(holdings);
  if (!names.empty() && !accepted_ && polls.finished() < followers_.size()) {
    // A sibling that has fallen silent may hold them, so there is no loss to record until it returns.
    if (stretch == Stretch::newer && waited >= context_.patience) {
      report_accounted();
    }
    context_.runtime.after(pause_after(waited), [this, stretch, holdings, polls, waited] {
      await_polls(stretch, holdings, polls, waited + pause_after(waited));
    });
    return;
  }
  for (const std::string& name : names) {
    Record loss;
    loss.set_name(name);
    loss.set_lost(true);
    if (!snapshot_of(loss)) {
      loss.set_lost_at_rank(order_models(catalog_.models(), 0).next_rank);
    }
    catalog_.learn(loss);
    context_.count("loss_recorded");
  }
  move_past(stretch, holdings);
}

void Losses::move_past(Stretch stretch, const Witness::Holdings& holdings) {
  const Task go_on = [this, stretch, slot = holdings.last_slot] {
    context_.runtime.after(stretch == Stretch::older ? background_step_interval : Duration(),
                           [this, stretch, slot] { look_after(stretch, slot); });
  };
  lost_.review_models(holdings.models, holdings.last_slot,
                      [this, solutions = holdings.solutions, go_on] { lost_.review(solutions, go_on); });
}

void Losses::report_accounted() {
  if (!std::exchange(accounted_, true)) {
    on_accounted_();
  }
}

}  // namespace tieline::store
