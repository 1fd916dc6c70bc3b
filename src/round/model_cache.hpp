#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/federation.hpp"
#include "base/ports.hpp"
#include "grid/stored/encoding.hpp"
#include "solver/solver.hpp"
#include "store/replicated_store.hpp"

namespace tieline::round {

/// The short form of a model's digest that people see and type.
std::string model_version(const Digest& model);

/// The stored form of a model and of a submission, salted from `center_key`.
Blob model_blob(std::string_view center_key, const grid::Model& model);
Blob submission_blob(std::string_view center_key, SnapshotId snapshot, const Digest& model, WallTime measured_at,
                     bool partial, const grid::Snapshot& readings,
                     grid::SnapshotFormat format = grid::SnapshotFormat::packed);

/// Null if the blob is not a stored model.
std::shared_ptr<const solver::AreaSolver> prepare_model(CenterId center, std::string_view center_key, Physics physics,
                                                        const Blob& blob);

/// The same model, to read results that were solved under `physics`.
std::shared_ptr<const solver::AreaSolver> with_physics(std::shared_ptr<const solver::AreaSolver> present,
                                                       Physics physics);

/// This center's recently used models, ready to solve.
class ModelCache {
 public:
  using Loaded = std::function<void(std::shared_ptr<const solver::AreaSolver>)>;

  /// `prepared` hears of each model that becomes ready to solve snapshots.
  static std::unique_ptr<ModelCache> create(CenterId center, std::string center_key, Physics physics, Runtime& runtime,
                                            store::ReplicatedStore& store, Loaded prepared);

  virtual ~ModelCache() = default;
  /// Gives null if no replica in reach has the model.
  virtual void load(const Digest& model, Loaded done) = 0;
  /// The same for a stored solution. However many old models are read, none takes the place of one that is in use.
  virtual void load_to_read(const Digest& model, Loaded done) = 0;
};

}  // namespace tieline::round
