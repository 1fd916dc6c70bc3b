#pragma once

#include <map>
#include <memory>
#include <string>

#include "round/model_cache.hpp"
#include "synth/synth.hpp"

namespace tieline::round::testing {

/// A small synthetic interconnection, split among its centers, with different readings in every snapshot.
class Inputs {
 public:
  /// What one center sent for a snapshot.
  struct Sent {
    std::shared_ptr<const grid::Model> model;
    grid::Snapshot readings;
  };

  /// Made once for each size.
  static const Inputs& of(int centers, int buses, int outages, int ties_per_center, bool has_devices = false);

  [[nodiscard]] const std::map<CenterId, grid::Model>& models() const { return models_; }
  [[nodiscard]] std::size_t outages() const { return study_.outages.size(); }
  [[nodiscard]] grid::Snapshot readings(CenterId center, int number) const;
  /// The base case as the solver gives it when it is called directly, with no protocol around it.
  [[nodiscard]] static peer::BaseResult reference(const std::map<CenterId, Sent>& sent);

 private:
  explicit Inputs(const synth::Options& options);

  synth::Options options_;
  synth::Study study_;
  std::map<CenterId, grid::Model> models_;
};

std::string center_key(CenterId center);

}  // namespace tieline::round::testing
