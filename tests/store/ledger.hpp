#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "simulation/world.hpp"
#include "store/witness.hpp"

namespace tieline::store {

/// Stands in for the ledger beside one center. It decides at once, but declarations take time to reach it, and each
/// replica learns of it late, or not at all while it is out of reach.
class SimulatedLedger {
  /// All that is known after one slot.
  struct State {
    std::map<std::uint32_t, Witness::Declaration> declared;
    Indices caught_up_once;
    std::uint64_t recovered_slot = 0;
    std::uint64_t highest_read = 0;
    std::optional<Witness::Solution> solution;  ///< Of this slot alone.
  };

 public:
  /// What one life of a replica knows of it.
  class View final : public Witness {
   public:
    /// `learned` is called whenever it has news.
    View(SimulatedLedger& ledger, std::uint32_t replica, simulation::Machine& machine, Task learned);

    [[nodiscard]] bool enrolled() const override { return seat_ > 0 && position_ >= seat_; }
    [[nodiscard]] std::uint64_t position() const override { return position_; }
    [[nodiscard]] std::uint64_t published_slot() const override { return state().highest_read; }
    [[nodiscard]] std::uint64_t recovered_slot() const override { return state().recovered_slot; }
    [[nodiscard]] Declaration declared(std::uint32_t replica) const override;
    [[nodiscard]] bool caught_up_once(std::uint32_t replica) const override {
      return state().caught_up_once.contains(replica);
    }
    [[nodiscard]] std::uint64_t ousted_slot(std::uint32_t /*replica*/) const override { return 0; }
    [[nodiscard]] std::optional<Declaration> declaring() const override { return declaring_; }
    [[nodiscard]] bool published_without(SnapshotId snapshot, const Digest& submission) const override;
    [[nodiscard]] bool has_decided(SnapshotId snapshot) const override {
      return published_without(snapshot, {}) ||
             (ledger_.refused_after_.contains(snapshot) && ledger_.refused_after_.at(snapshot) < position_);
    }
    [[nodiscard]] Holdings holdings(std::uint64_t after) const override;
    void declare(const Declaration& declaration) override;

   private:
    [[nodiscard]] const State& state() const { return ledger_.slots_[position_]; }
    /// Proposes what it has to, and later learns all that was decided by then.
    void exchange();

    SimulatedLedger& ledger_;
    std::uint32_t replica_;
    simulation::Machine& machine_;
    Task learned_;
    std::uint64_t position_ = 0;
    std::uint64_t seat_ = 0;
    std::optional<Declaration> declaring_;
    std::uint64_t declared_in_ = 0;
  };

  explicit SimulatedLedger(simulation::World& world) : world_(world) {}

  void publish(const Witness::Solution& solution) { append().solution = solution; }
  /// Whoever learns of a later slot knows of it.
  void refuse(SnapshotId snapshot) { refused_after_.emplace(snapshot, slots_.size() - 1); }
  /// No read position is above what the ledger has published.
  void allow_read_position(std::uint64_t position) { highest_read_ = std::max(highest_read_, position); }
  [[nodiscard]] std::uint64_t recovered_slot() const { return slots_.back().recovered_slot; }
  [[nodiscard]] Indices excused_by(std::uint32_t replica) const;

  /// By replica: those that cannot reach it.
  Indices cut_off;

 private:
  State& append();

  simulation::World& world_;
  std::vector<State> slots_{1};
  std::map<SnapshotId, std::uint64_t> refused_after_;
  std::uint64_t highest_read_ = 0;
};

}  // namespace tieline::store
