#include "store/losses.hpp"

namespace tieline::store {
namespace {

/// Leaves the protocol thread to other work for most of the time.
constexpr Duration step_interval = std::chrono::milliseconds(10);
constexpr Duration wait_interval = std::chrono::milliseconds(100);

}  // namespace

void Losses::start(bool accepted) {
  if (!context_.witness.enrolled()) {
    context_.runtime.after(wait_interval, [this, accepted] { start(accepted); });
    return;
  }
  accepted_ = accepted;
  last_slot_ = context_.witness.position();
  look_after(0);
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

void Losses::look_after(std::uint64_t slot) {
  if (slot >= last_slot_) {
    return;
  }
  const Witness::Holdings holdings = context_.witness.holdings(slot);
  unaccounted(holdings).empty() ? move_past(holdings) : await_polls(holdings, Polls(followers_));
}

void Losses::await_polls(const Witness::Holdings& holdings, const Polls& polls) {
  const std::vector<std::string> names = unaccounted(holdings);
  if (!names.empty() && !accepted_ && polls.finished() < followers_.size()) {
    context_.runtime.after(wait_interval, [this, holdings, polls] { await_polls(holdings, polls); });
    return;
  }
  for (const std::string& name : names) {
    Record loss;
    loss.set_name(name);
    loss.set_lost(true);
    catalog_.learn(loss);
    context_.count("loss_recorded");
  }
  move_past(holdings);
}

void Losses::move_past(const Witness::Holdings& holdings) {
  lost_.review(holdings.solutions, [this, slot = holdings.last_slot] {
    context_.runtime.after(step_interval, [this, slot] { look_after(slot); });
  });
}

}  // namespace tieline::store
