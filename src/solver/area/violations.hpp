#pragma once

#include <span>
#include <vector>

#include "grid/model/model.hpp"
#include "proto/results.pb.h"
#include "solver/area/base_solution.hpp"

namespace tieline::solver {

/// In MVA, and 0 for none.
struct FlowLimits {
  double base_mva = 0;
  double outage_mva = 0;
};

FlowLimits limits_of(const grid::Ratings& ratings);

/// Of two limits, where 0 means none.
double lower_limit(double a, double b);

/// By line. A tie has the lower of its two owners' limits.
std::vector<FlowLimits> line_limits(const grid::Grid& grid, const peer::BaseResult& base);

/// The flow that is judged: at the worse end of a branch, and at the bus of a half tie.
double judged_flow_pu(const Network& network, int line, std::span<const Complex> voltages);

Thresholds base_thresholds(const grid::Grid& grid, const Network& network, std::span<const FlowLimits> limits);
/// The limits that hold after an outage.
Thresholds emergency_thresholds(const grid::Grid& grid, const Network& network, std::span<const FlowLimits> limits);
/// The same, but moved out where the base case is past them, so that a standing violation is not blamed on every
/// outage.
Thresholds outage_thresholds(const grid::Grid& grid, std::span<const FlowLimits> limits, const Network& network,
                             const State& base, std::span<const Complex> voltages);

/// Draws the thresholds of flows in to `percent` of their limits. `thresholds` are from `outage_thresholds`.
void add_warning_level(const grid::Grid& grid, std::span<const FlowLimits> limits, const Network& network,
                       std::span<const Complex> voltages, std::uint32_t percent, Thresholds& thresholds);

/// Whatever is past its threshold.
center::OutageFindings find_violations(const Network& network, const State& state, std::span<const Complex> voltages,
                                       const Thresholds& thresholds);

/// The same for one line, if it were `like`, with those voltages at its ends.
void add_violations_of(const Network& network, int line, const Line& like, Complex from, Complex to,
                       const Thresholds& thresholds, center::OutageFindings& findings);

/// Or a warning. The value is past its threshold.
void add_violation(center::OutageFindings& findings, const Thresholds& thresholds, center::ViolationKind kind,
                   int index, double value_pu);

std::vector<Node> darkened_buses(const Network& before, const Network& after);

/// What some buses draw and make, by the snapshot's readings. A running unit with negative PG is load, and a negative
/// PD is generation.
struct Stake {
  double load_mw = 0;
  double generation_mw = 0;
};
Stake stake_at(const Network& network, std::span<const Node> buses, bool negative_load_generates = true);

/// In their order, one piece that is not hidden of each true bus that `buses` are pieces of, if it has any.
std::vector<Node> one_shown_piece_each(const Network& network, std::span<const Node> buses);

/// Those that are not hidden.
std::size_t count_shown(const Network& network, std::span<const Node> buses);

/// `network` is the one before the outage.
void set_dark_buses(center::OutageFindings& findings, const Network& network, std::span<const Node> dark);

/// The ties that are listed at this area's end, as far as peers are told.
std::vector<TieId> overloaded_ties(const center::OutageFindings& findings, const grid::Grid& grid, Physics physics);

/// Does nothing if there are none.
void add_findings(center::Detail& detail, OutageKey key, center::OutageFindings findings);

}  // namespace tieline::solver
