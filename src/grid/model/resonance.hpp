#pragma once

// Where a loop's series capacitors cancel its reactances, hardly anything limits the current round it, and the base
// case has several solutions. Only series impedances count here, on 100 MVA.

#include <complex>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "grid/model/snapshot.hpp"

namespace tieline::grid {

/// False if every loop, and every path from one X-node to another, is inductive by a margin. Areas of which that is
/// true have no resonant loop, however they are tied together.
bool may_resonate(const Grid& grid);

/// The branches of a loop that cancels, whatever lies behind the ties. It is empty if there is none.
std::vector<std::int32_t> resonant_loop(const Grid& grid);

/// Throws InputError, which names the branches of a resonant loop. In a center's own model, the loop must cancel
/// whatever lies behind the ties.
void refuse_resonant_loops(const Grid& grid, std::string_view name);
/// The same for the loops that a snapshot closes.
void refuse_resonant_loops(const Grid& model, const Snapshot& snapshot, std::string_view name);

/// An area's side of an inverse iteration. In each step every branch gets an EMF of its current times the size of its
/// impedance. The currents grow fastest round the loop that cancels most, by the inverse of its net impedance.
class LoopIteration {
 public:
  using Phasors = std::vector<std::complex<double>>;
  static constexpr int most_steps = 12;

  struct Progress {
    Phasors injections;              ///< What the next step's EMFs drive into each X-node, if that is grounded.
    bool has_faded = false;          ///< The currents are far below those of any resonance.
    bool resonates = false;          ///< They have not, and grew in the last step as at one.
    std::vector<std::int32_t> loop;  ///< The branches that then carry most.
  };

  enum class Ties { open, joined, held };
  LoopIteration(const Grid& grid, Ties ties);

  /// Among the held X-nodes, column by column.
  [[nodiscard]] Phasors reduced_admittances() const;
  /// `voltages` has those of the held X-nodes in each step.
  [[nodiscard]] Progress after(int steps, std::span<const std::complex<double>> voltages) const;

 private:
  struct Circuitry;
  std::shared_ptr<const Circuitry> circuitry_;
};

/// The X-nodes' side of that iteration.
class JoinedAreas {
 public:
  JoinedAreas();
  /// For every area, before its first injection.
  void add_admittances(std::span<const int> x_nodes, const LoopIteration::Phasors& reduced);
  void inject(std::span<const int> x_nodes, const LoopIteration::Phasors& injections);
  /// The voltages for the injections since the last call.
  LoopIteration::Phasors solve();

 private:
  struct System;
  std::shared_ptr<System> system_;
};

}  // namespace tieline::grid
