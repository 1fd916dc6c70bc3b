#pragma once

#include <cmath>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/alarms/findings.hpp"

namespace tieline::api {

/// What trends need of one solution: a few numbers for each of this center's branches and buses.
class Profile {
 public:
  /// A branch's loading in percent, or a bus's voltage in pu. NaN stands for none.
  struct Sample {
    double value = NAN;
    double after_outage = NAN;  ///< In its worst violation, of either stage.
    solver::OutageKey outage{};
    CenterId owner{};
    Stage stage = Stage::instant;
  };

  /// It shares the `model` of another profile of that version, unless that is null.
  Profile(const Findings& findings, std::shared_ptr<const grid::Grid> model);

  [[nodiscard]] const std::shared_ptr<const grid::Grid>& model() const { return model_; }
  /// By number, or else by name. Nothing if the model lacks it. Throws InputError if several have the name.
  [[nodiscard]] std::optional<std::int32_t> find(grid::Table table, const std::string& element) const;
  [[nodiscard]] const Sample& at(grid::Table table, std::int32_t position) const {
    return (table == grid::Table::branch ? branches_ : buses_)[position];
  }
  [[nodiscard]] std::size_t bytes() const;

 private:
  std::vector<Sample> branches_;  ///< By position in the model, like the next.
  std::vector<Sample> buses_;
  bool owns_model_;
  std::shared_ptr<const grid::Grid> model_;
};

/// One element in each of `profiles`, which may be null. It is the one that `element` names in `numbering`, or else in
/// the first of them that has it. A solution whose model lacks it gives nothing. Throws InputError.
std::vector<std::optional<Profile::Sample>> trend_of(grid::Table table, const std::string& element,
                                                     const Profile* numbering,
                                                     const std::vector<std::shared_ptr<const Profile>>& profiles);

}  // namespace tieline::api
