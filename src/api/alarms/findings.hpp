#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "api/alarms/cautions.hpp"
#include "api/alarms/fit.hpp"
#include "api/stages.hpp"
#include "node/service/client_service.hpp"

namespace tieline::api {

/// How far past its limit, in the steps by which a violation counts as worse: 2% of a rating, or 0.005 pu.
double severity(const solver::ViolationReport& violation);

/// Within one solution: the element, the side of a voltage's band, and a flow's bit as in solver::Rated.
using LimitName = std::tuple<std::int64_t, center::ViolationKind, std::uint8_t>;
LimitName limit_of(const solver::ViolationReport& violation);

/// What one stage of a solution says of this center. It is made on a compute thread, and any thread may read it.
class Findings {
 public:
  /// `area` is the base case's.
  Findings(std::shared_ptr<const node::Solution> solution, node::AreaRead area, Stage stage);

  [[nodiscard]] const node::Solution& solution() const { return *solution_; }
  [[nodiscard]] const node::AreaRead& area() const { return area_; }
  [[nodiscard]] const solver::AreaReport& report() const { return *area_.report; }
  /// Of this stage, with a violation for each of the pieces into which the solver has cut a bus.
  [[nodiscard]] const solver::AreaReport& by_pieces() const { return *by_pieces_; }
  /// With the settled states under their stored keys.
  [[nodiscard]] const solver::AreaReport& both_stages() const { return *both_stages_; }
  /// With that as its report.
  [[nodiscard]] node::AreaRead whole_area() const {
    node::AreaRead whole = area_;
    whole.report = both_stages_;
    return whole;
  }
  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] std::vector<Caution> cautions(const Membership& membership) const {
    return cautions_of(*solution_, whole_area(), std::nullopt, fit_, membership);
  }
  /// Those that the area lists, the worst first.
  [[nodiscard]] const std::vector<const solver::ViolationReport*>& violations() const { return violations_; }
  [[nodiscard]] const std::string& model_digest() const;
  [[nodiscard]] const Fit& fit() const { return fit_; }
  /// Null if no center lists that outage.
  [[nodiscard]] const peer::OutageResult* outage(solver::OutageKey key) const;
  /// An outage's verdict in this stage.
  [[nodiscard]] const peer::OutageResult& staged(const peer::OutageResult& outage) const;

 private:
  std::shared_ptr<const node::Solution> solution_;
  node::AreaRead area_;
  std::shared_ptr<const solver::AreaReport> both_stages_ = area_.report;
  std::shared_ptr<const solver::AreaReport> by_pieces_;
  Stage stage_;
  Fit fit_;
  std::vector<const solver::ViolationReport*> violations_;
  std::vector<std::pair<solver::OutageKey, const peer::OutageResult*>> by_key_;
};

}  // namespace tieline::api
