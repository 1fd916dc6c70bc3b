#pragma once

// A small network that once showed a fault, kept as one MATPOWER file. Comments at its head say how to run it:
//
//   % slack: shared
//   % q_limits: 1
//   % replicas: 2
//   % threads: 1
//   % lanes: 0
//   % outages: branch-1 generator-2 busbar-7
//   % may_collapse: busbar-7
//
// `busbar-N` is the loss of every branch at bus N. `may_collapse` is optional. It names the outages whose curves end,
// though the plain central solver finds a root elsewhere.

#include <filesystem>
#include <string>
#include <vector>

#include "solver_support/audit.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {

struct KeptCase {
  RandomStudy study;
  std::vector<std::string> may_collapse;
};

KeptCase read_kept_case(const std::filesystem::path& file);

/// The files under `path`, or that file itself, in order.
std::vector<std::filesystem::path> kept_case_files(const std::filesystem::path& path);

/// Its case.m can be kept as it is.
void write_study_folder(const RandomStudy& study, const std::filesystem::path& folder);

}  // namespace tieline::solver::testing
