#pragma once

// The one account of what is wrong besides the listed violations, over both stages. Every view shows all of it, and
// keeps no list of its own.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "api/alarms/fit.hpp"
#include "node/service/client_service.hpp"

namespace tieline::api {

struct Caution {
  /// Those before `split` say that the present state is bad, or is not all assessed.
  enum class Kind : std::uint8_t {
    dark_here,
    unsolved_here,
    dark_island,
    unsolved_island,
    unlisted,
    unbalanced,
    split,
    island_here,
    differs,
    jump,
    partial,
    collapse,
    shortfall,
    undetermined,
    unstudied,
    unconnected,
    settled_no_solution,
    settled_loss,
    settled_violation,
  };
  static constexpr std::array<std::string_view, raw(Kind::settled_violation) + 1> kind_names = {"dark_here",
                                                                                                "unsolved_here",
                                                                                                "dark_island",
                                                                                                "unsolved_island",
                                                                                                "unlisted",
                                                                                                "unbalanced",
                                                                                                "split",
                                                                                                "island_here",
                                                                                                "differs",
                                                                                                "jump",
                                                                                                "partial",
                                                                                                "collapse",
                                                                                                "shortfall",
                                                                                                "undetermined",
                                                                                                "unstudied",
                                                                                                "unconnected",
                                                                                                "settled_no_solution",
                                                                                                "settled_loss",
                                                                                                "settled_violation"};

  Kind kind{};
  std::size_t count = 0;  ///< Of the buses, islands, outages or whatever it is about.
  std::string message;

  [[nodiscard]] std::string_view name() const { return kind_names[raw(kind)]; }
  [[nodiscard]] std::string_view level() const { return kind < Kind::split ? "alarm" : "caution"; }
};

/// At most one of each kind, in their order. `area` is of both stages: the base case's, or that of `outage`, as it
/// is stored.
std::vector<Caution> cautions_of(const node::Solution& solution, const node::AreaRead& area,
                                 std::optional<solver::OutageKey> outage, const Fit& fit, const Membership& membership);

/// The member `cautions`.
void write_cautions(JsonWriter& json, const std::vector<Caution>& cautions);

}  // namespace tieline::api
