#pragma once

// Synthetic studies. The same options give the same study on every machine.

#include <cstdint>
#include <vector>

#include "grid/model/model.hpp"
#include "grid/model/snapshot.hpp"

namespace tieline::synth {

struct Options {
  int areas = 14;
  int buses = 62'000;
  int ties = 480;
  int contingencies = 3'000;  ///< A network with fewer elements gets an outage for each.
  int snapshots = 10;
  std::uint64_t seed = 1;
  double limited_share = 0.15;     ///< Of the plants, at a reactive limit in the stored state.
  double skew = 0;                 ///< Share of the outages drawn from a fifth of the areas alone.
  double load_scale = 1;           ///< Multiplies every load, on the same lines.
  double collapse_share = 0;       ///< Of the outages, past voltage collapse. As many again come close to it.
  double multi_element_share = 0;  ///< Of the outages, busbar faults and double circuits.
  int trip_snapshot = 0;           ///< The snapshot in which an area loses its largest plants; 0 for none.
  // Any of these makes it a named model.
  bool controls = false;  ///< Remote regulation, compensators with a slope, and loads that follow the voltage.
  bool steps = false;     ///< Regulating taps, switched shunts and phase shifters.
  bool schemes = false;   ///< Remedial action schemes, with and without triggers, and outages of loads.
};

struct Study {
  grid::Grid grid;  ///< Its stored voltages solve its AC equations.
  std::vector<grid::Outage> outages;
  std::vector<double> flows_mva;    ///< By branch, in the stored state.
  std::vector<int> spare_branches;  ///< Any set of these can open without islanding a bus.
};

/// Throws InputError, naming the option, for sizes that no network has.
Study make_study(const Options& options);

/// Snapshot `number`, from 1: every load and plant has drifted, and some breakers and taps have moved.
grid::Snapshot make_snapshot(const Study& study, const Options& options, int number);

}  // namespace tieline::synth
