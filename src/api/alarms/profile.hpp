#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/alarms/findings.hpp"
#include "grid/model/names.hpp"

namespace tieline::api {

/// What trends need of one solution: a few numbers for each of this center's branches and buses.
class Profile {
 public:
  /// A branch's loading in percent, or a bus's voltage in pu. NaN stands for none.
  struct Sample {
    std::int64_t element = 0;
    double value = 0;
    double after_outage = 0;  ///< In its worst violation.
    solver::OutageKey outage{};
  };

  explicit Profile(const Findings& findings);

  /// By number, or else by name. Nothing if the solution's model lacks it.
  [[nodiscard]] std::optional<Sample> find(grid::Table table, const std::string& element) const;
  [[nodiscard]] std::size_t bytes() const;

 private:
  std::vector<Sample> branches_;  ///< By position in the model, like the next.
  std::vector<Sample> buses_;
  std::int32_t first_tie_ = 0;
  std::shared_ptr<const grid::Names> names_;
};

}  // namespace tieline::api
