#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "api/alarms/fit.hpp"
#include "api/stages.hpp"
#include "node/service/client_service.hpp"

namespace tieline::api {

/// How far past its limit, in the steps by which a violation counts as worse: 2% of a rating, or 0.005 pu.
double severity(const solver::ViolationReport& violation);

/// What one stage of a solution says of this center. It is made on a compute thread, and any thread may read it.
class Findings {
 public:
  /// `area` is the base case's.
  Findings(std::shared_ptr<const node::Solution> solution, node::AreaRead area, Stage stage);

  [[nodiscard]] const node::Solution& solution() const { return *solution_; }
  [[nodiscard]] const node::AreaRead& area() const { return area_; }
  [[nodiscard]] const solver::AreaReport& report() const { return *area_.report; }
  /// Those that the area lists, the worst first.
  [[nodiscard]] const std::vector<const solver::ViolationReport*>& violations() const { return violations_; }
  [[nodiscard]] const Fit& fit() const { return fit_; }
  /// Null if no center lists that outage.
  [[nodiscard]] const peer::OutageResult* outage(solver::OutageKey key) const;
  /// An outage's verdict in this stage.
  [[nodiscard]] const peer::OutageResult& staged(const peer::OutageResult& outage) const;

 private:
  std::shared_ptr<const node::Solution> solution_;
  node::AreaRead area_;
  Stage stage_;
  Fit fit_;
  std::vector<const solver::ViolationReport*> violations_;
  std::vector<std::pair<solver::OutageKey, const peer::OutageResult*>> by_key_;
};

}  // namespace tieline::api
