#pragma once

// An equivalent grows stale, but the absent center's neighbours go on measuring its ties.
//
// Where they contradict the base case, it is solved again with a loose stand-in. That draws the measured flows almost
// whatever the voltages are, so the present centers come to their true state. The equivalent is then moved to those
// voltages and flows. It keeps its Jacobian, which is all that is known of how the center responds to an outage.

#include <complex>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "study/inputs.hpp"

namespace tieline::study {

/// Adds this center's measurements of its ties to the absent centers.
void declare_measured_ties(const Inputs& inputs, const std::set<CenterId>& absent, peer::JoinedStudy& joined);

/// One step of that fit. It is a value, so that a worker can make the next.
class TieFit {
 public:
  using Equivalents = solver::PerCenter<peer::LastEquivalent>;

  TieFit(Equivalents last, const solver::PerCenter<std::shared_ptr<const peer::JoinedStudy>>& present, SlackRule slack);

  /// For this step's stand-ins.
  [[nodiscard]] const Equivalents& equivalents() const { return *equivalents_; }
  /// Whether the base case that those have led to is the study's.
  [[nodiscard]] bool is_final(const peer::BaseResult& base) const;
  /// `stand_ins` are their own equivalents at `base`.
  [[nodiscard]] TieFit next(const peer::BaseResult& base, const solver::PerCenter<peer::Equivalent>& stand_ins) const;
  /// For a step whose base case has no solution: the last equivalents as they were. Nothing if they are so already.
  [[nodiscard]] std::optional<TieFit> abandoned() const;
  /// Of the final base case.
  void describe(const peer::BaseResult& base, peer::StudyInputs::StandIn& stand_in) const;

 private:
  enum class Step : std::uint8_t { unfitted, loose, loose_again, fitted, abandoned };

  struct Measured {
    CenterId by{};
    peer::MeasuredTie flow;
  };

  /// How much more flows to the absent center than a base case has it.
  struct Gap {
    std::complex<double> mva;
    bool has_mvar = false;
    bool is_notable = false;
  };
  using Gaps = std::map<std::uint32_t, Gap>;

  [[nodiscard]] Gaps gaps_in(const peer::BaseResult& base, CenterId absent) const;
  [[nodiscard]] bool has_notable_gap(const peer::BaseResult& base) const;
  /// 0 if none is notable.
  static double largest_mva(const Gaps& gaps);
  void loosen(const Gaps& gaps, double base_mva, peer::Equivalent& island) const;

  std::shared_ptr<const Equivalents> last_;
  std::shared_ptr<const Equivalents> equivalents_ = last_;
  std::map<std::uint32_t, Measured> measured_;  ///< By tie. Only those with one present end are used.
  SlackRule slack_;
  Step step_ = Step::unfitted;
  solver::PerCenter<double> first_gaps_mva_;
};

}  // namespace tieline::study
