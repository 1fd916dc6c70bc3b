#pragma once

// One row for each of a center's elements that is near or past a limit, now or after some outage.

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cmath>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "api/alarms/cautions.hpp"
#include "api/alarms/judge.hpp"
#include "api/constraints/elements.hpp"
#include "api/stages.hpp"

namespace tieline::api {

enum class Level : std::uint8_t { now, after_outage, warning };
inline constexpr std::array<std::string_view, 3> level_names = {"now", "after_outage", "warning"};

/// A flow or a voltage, against the limit that it is nearest to or furthest past.
struct Stress {
  double value = NAN;  ///< NaN if it is dark or unsolved.
  double limit = NAN;  ///< NaN for none.
  std::string_view unit;
  center::ViolationKind side{};

  static Stress of(const solver::ViolationReport& violation);

  /// As a share of the limit. It is negative within it, and minus infinity without a value or a limit.
  [[nodiscard]] double share_past() const;
  /// The same for a flow, and in pu for a voltage.
  [[nodiscard]] double excess() const;
};

struct Constraint {
  struct Worst {
    Stress stress;
    solver::OutageKey outage{};
    Stage stage = Stage::instant;
  };

  ConstraintId id{};
  grid::TableRow row;
  Level level = Level::warning;
  Stress base;
  std::optional<Worst> worst;
  /// The furthest past the limits for outages, where a standing violation counts too. Each is 0 within them.
  double high_excess_after_outage = 0;
  double low_excess_after_outage = 0;
  std::vector<solver::OutageKey> outages;  ///< After which it has a listed violation, in order.
  Limits limits_now = 0;                   ///< That it passes, like the next.
  Limits limits_after_outage = 0;

  [[nodiscard]] bool is_flow() const { return row.table == grid::Table::branch; }
  [[nodiscard]] bool is_violated() const { return level != Level::warning; }
  /// The state that decides its level and its place.
  [[nodiscard]] const Stress& leading() const;
};

/// By level, and then the furthest past its limit first.
bool comes_before(const Constraint& first, const Constraint& second);

/// What outages do here that no row shows.
struct Risk {
  std::string_view kind;
  std::size_t count = 0;
  solver::OutageKey worst{};
  std::string message;
};

/// How an alarm stores an outage's key. Two keys that share it can only hold an alarm for longer.
inline std::uint32_t half_of(solver::OutageKey key) {
  return static_cast<std::uint32_t>(raw(key));
}

/// Those of a solution or of an estimate. It is made on a compute thread, and any thread may read it.
class Constraints {
 public:
  struct Inputs {
    std::shared_ptr<const node::Solution> solution;
    node::AreaRead area;         ///< The base case's.
    std::optional<Stage> stage;  ///< Without one, an element has the worse of both.
    /// The owner's key of each outage that an estimate has studied in an absent center's place.
    absl::flat_hash_map<solver::OutageKey, solver::OutageKey> owners_keys;
  };

  Constraints(Inputs inputs, const center::InheritedIds& ids, const Membership& membership);

  [[nodiscard]] const std::shared_ptr<const node::Solution>& solution() const { return solution_; }
  [[nodiscard]] const grid::Grid& model() const { return solver_->model().grid; }
  [[nodiscard]] CenterId center() const { return solver_->center(); }
  [[nodiscard]] const std::vector<Constraint>& rows() const { return rows_; }
  [[nodiscard]] const std::vector<Caution>& cautions() const { return cautions_; }
  [[nodiscard]] const std::vector<Risk>& risks() const { return risks_; }
  /// If not, a row has only its worst outage.
  [[nodiscard]] bool lists_all_outages() const { return lists_all_outages_; }
  [[nodiscard]] double warning_percent() const { return warning_percent_; }
  /// If not, only the base case gives warnings.
  [[nodiscard]] bool warns_after_outages() const { return warns_after_outages_; }

  [[nodiscard]] bool has_row(ConstraintId id) const;
  /// Any element's, also if it is not among the rows. A bus's violations belong to all its nodes. Nothing if the model
  /// lacks it.
  [[nodiscard]] std::optional<Constraint> find(ConstraintId id) const;
  /// An element in the report of another state of the same snapshot.
  [[nodiscard]] Stress stress_in(const solver::AreaReport& report, grid::TableRow row) const;

  /// Of any center's outage.
  [[nodiscard]] CenterId owner_of(solver::OutageKey outage) const { return outages_.at(outage).owner; }
  /// Empty for another center's.
  [[nodiscard]] std::string outage_title(solver::OutageKey outage) const;
  /// As a solution has it.
  [[nodiscard]] solver::OutageKey owners_key(solver::OutageKey outage) const;
  [[nodiscard]] std::span<const solver::OutageKey> outages_with(std::uint32_t half) const;
  /// Of an outage whose devices move.
  [[nodiscard]] std::optional<solver::OutageKey> settled_key(solver::OutageKey outage) const {
    return outages_.at(outage).settled;
  }

  [[nodiscard]] const Judge& judge() const { return *judge_; }
  [[nodiscard]] std::size_t element_count() const { return by_id_.size(); }

 private:
  class Builder;

  struct Outage {
    CenterId owner{};
    std::int32_t own_position = grid::no_row;
    std::optional<solver::OutageKey> settled;
  };

  /// An element in the base case.
  struct Element {
    Stress base;
    std::int32_t in_report = grid::no_row;  ///< Among its buses, or its branches followed by its ties.
    std::int32_t in_rows = grid::no_row;
  };

  [[nodiscard]] const Element& element(grid::TableRow row) const {
    return (row.table == grid::Table::bus ? buses_ : branches_)[row.position];
  }

  std::shared_ptr<const node::Solution> solution_;
  std::shared_ptr<const solver::AreaSolver> solver_;
  std::vector<Element> buses_;  ///< By position in the model, like the next.
  std::vector<Element> branches_;
  absl::flat_hash_map<ConstraintId, grid::TableRow> by_id_;
  absl::flat_hash_map<solver::OutageKey, Outage> outages_;
  absl::flat_hash_map<std::uint32_t, absl::InlinedVector<solver::OutageKey, 1>> by_half_;
  absl::flat_hash_map<solver::OutageKey, solver::OutageKey> owners_keys_;
  std::optional<Judge> judge_;
  std::vector<Constraint> rows_;
  absl::flat_hash_map<grid::BusIndex, std::int32_t> row_of_piece_;
  /// Of the pieces of buses whose violations the rows have under another piece.
  absl::flat_hash_map<grid::BusIndex, Constraint> hidden_rows_;
  std::vector<Caution> cautions_;
  std::vector<Risk> risks_;
  bool lists_all_outages_;
  double warning_percent_ = 0;
  bool warns_after_outages_ = false;
};

}  // namespace tieline::api
