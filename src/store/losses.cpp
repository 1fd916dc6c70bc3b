#include "store/losses.hpp"

#include <algorithm>

namespace tieline::store {
namespace {

/// Leaves the protocol thread to other work for most of the time.
constexpr Duration step_interval = std::chrono::milliseconds(10);

/// A power cut before a loss is recorded makes the next start wait for all replicas, so the first looks come soon.
Duration pause_after(Duration waited) {
  return std::clamp<Duration>(waited / 8, std::chrono::milliseconds(2), std::chrono::milliseconds(100));
}

}  // namespace

void Losses::start(bool accepted, Duration waited) {
  if (!context_.witness.enrolled()) {
    context_.runtime.after(pause_after(waited),
                           [this, accepted, waited] { start(accepted, waited + pause_after(waited)); });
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

void Losses::await_polls(const Witness::Holdings& holdings, const Polls& polls, Duration waited) {
  const std::vector<std::string> names = unaccounted(holdings);
  if (!names.empty() && !accepted_ && polls.finished() < followers_.size()) {
    context_.runtime.after(pause_after(waited), [this, holdings, polls, waited] {
      await_polls(holdings, polls, waited + pause_after(waited));
    });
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
