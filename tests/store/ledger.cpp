#include "store/ledger.hpp"

#include <span>
#include <utility>

namespace tieline::store {

using namespace std::chrono_literals;

SimulatedLedger::State& SimulatedLedger::append() {
  State next = slots_.back();
  next.solution.reset();
  next.highest_read = highest_read_;
  return slots_.emplace_back(std::move(next));
}

Indices SimulatedLedger::excused_by(std::uint32_t replica) const {
  const auto found = slots_.back().declared.find(replica);
  return found == slots_.back().declared.end() ? Indices() : found->second.excused;
}

SimulatedLedger::View::View(SimulatedLedger& ledger, std::uint32_t replica, simulation::Machine& machine, Task learned)
    : ledger_(ledger), replica_(replica), machine_(machine), learned_(std::move(learned)) {
  machine_.after({}, [this] { exchange(); });
}

Witness::Declaration SimulatedLedger::View::declared(std::uint32_t replica) const {
  const auto found = state().declared.find(replica);
  return found == state().declared.end() ? Declaration() : found->second;
}

bool SimulatedLedger::View::published_without(SnapshotId snapshot, const Digest& submission) const {
  return std::ranges::any_of(std::span(ledger_.slots_).first(position_ + 1), [&](const State& slot) {
    return slot.solution && slot.solution->snapshot == snapshot && slot.solution->submission != submission;
  });
}

Witness::Holdings SimulatedLedger::View::holdings(std::uint64_t after) const {
  constexpr std::uint64_t slots_per_step = 8;
  Holdings holdings{.last_slot = std::min(after + slots_per_step, position_)};
  for (std::uint64_t slot = after + 1; slot <= holdings.last_slot; ++slot) {
    if (const auto& solution = ledger_.slots_[slot].solution) {
      holdings.solutions.push_back(*solution);
    }
  }
  return holdings;
}

void SimulatedLedger::View::declare(const Declaration& declaration) {
  if (enrolled() && !declaring_) {
    declaring_ = declaration;
  }
}

void SimulatedLedger::View::exchange() {
  const Duration delay = ledger_.world_.random().between(5ms, 40ms);
  if (ledger_.cut_off.contains(replica_)) {
    machine_.after(delay, [this] { exchange(); });
    return;
  }
  if (seat_ == 0) {
    ledger_.append();
    seat_ = ledger_.slots_.size() - 1;
  } else if (declaring_ && declared_in_ == 0) {
    State& next = ledger_.append();
    declared_in_ = ledger_.slots_.size() - 1;
    next.declared[replica_] = *declaring_;
    if (declaring_->recovers) {
      next.recovered_slot = declared_in_;
    } else {
      next.caught_up_once.insert(replica_);
    }
  }
  machine_.after(delay, [this, position = ledger_.slots_.size() - 1] {
    if (std::exchange(declared_in_, 0) != 0) {
      declaring_.reset();
    }
    if (std::exchange(position_, position) != position) {
      learned_();
    }
    exchange();
  });
}

}  // namespace tieline::store
