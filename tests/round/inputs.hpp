#pragma once

#include <map>
#include <string>

#include "round/library.hpp"
#include "synth/synth.hpp"

namespace tieline::round::testing {

/// A small synthetic interconnection, split among its centers, with different readings in every snapshot.
class Inputs {
 public:
  /// Made once for each size.
  static const Inputs& of(int centers, int buses, int outages);

  [[nodiscard]] const std::map<CenterId, grid::Model>& models() const { return models_; }
  [[nodiscard]] std::size_t outages() const { return study_.outages.size(); }
  [[nodiscard]] grid::Snapshot readings(CenterId center, int number) const;
  /// The base case as the solver gives it when it is called directly, with no protocol around it.
  [[nodiscard]] const peer::BaseResult& reference(int number) const;

 private:
  explicit Inputs(const synth::Options& options);

  synth::Options options_;
  synth::Study study_;
  std::map<CenterId, grid::Model> models_;
  mutable std::map<int, peer::BaseResult> references_;
};

std::string center_key(CenterId center);

}  // namespace tieline::round::testing
