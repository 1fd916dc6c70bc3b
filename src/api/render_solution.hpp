#pragma once

// The public part of a solution as JSON, the same bytes at every center. Each function gives the members that follow
// the solution's age, up to the closing brace.

#include <cstdint>
#include <optional>
#include <string>

#include "api/http.hpp"
#include "api/json_writer.hpp"
#include "api/provenance.hpp"
#include "api/stages.hpp"
#include "node/service/client_service.hpp"

namespace tieline::api {

struct OutageFilter {
  std::optional<bool> solved;
  bool estimated = false;  ///< That was asked for, in place of `solved`.
  std::optional<std::string> reason;
  std::vector<CenterId> centers;  ///< Empty for all. A center that has returned had another ID before.
  std::optional<bool> connected;
  std::optional<bool> islanding;
  std::optional<bool> overloading;  ///< Whether it overloads any tie.
  std::optional<std::uint64_t> tie;
  std::optional<solver::OutageKey> key;
  bool by_margin = false;  ///< In place of the order of center and key.
  std::uint64_t offset = 0;
  std::optional<std::uint64_t> limit;
  Stage stage = Stage::instant;
};

/// For results that may have that provenance. Throws InputError.
OutageFilter read_outage_filter(const Query& query, const Membership& membership,
                                Provenance provenance = Provenance::published);

/// The members that a solution and a study have in common.
void write_assessment(JsonWriter& json, const node::Solution& solution, const Membership& membership,
                      Provenance provenance);

std::string render_solution(const node::Solution& solution, const Membership& membership);
std::string render_contingencies(const node::Solution& solution, const OutageFilter& filter,
                                 const Membership& membership, Provenance provenance = Provenance::published);

}  // namespace tieline::api
