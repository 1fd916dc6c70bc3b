#include "round/model_cache.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <map>

#include "base/scope.hpp"
#include "grid/stored/encoding.hpp"
#include "proto/stored.pb.h"
#include "round/salt.hpp"

namespace tieline::round {
namespace {

using Solver = std::shared_ptr<const solver::AreaSolver>;

constexpr std::size_t models_kept = 4;

/// It depends on the outage's name alone, so it is the same in every model version.
solver::OutageKey outage_key(std::string_view center_key, const grid::Outage& outage) {
  const Digest digest = Digest::keyed(center_key, "outage " + outage.id);
  std::uint64_t key = 0;
  for (std::size_t at = 0; at < sizeof key; ++at) {
    key = key << 8 | digest.value[at];
  }
  return solver::OutageKey{key};
}

class RecentModels final : public ModelCache {
 public:
  RecentModels(CenterId center, std::string center_key, Physics physics, Runtime& runtime,
               store::ReplicatedStore& store, Loaded prepared)
      : center_(center),
        center_key_(std::move(center_key)),
        physics_(physics),
        store_(store),
        prepared_(std::move(prepared)),
        scope_(runtime) {}

  void load(const Digest& model, Loaded done) override {
    std::erase(in_use_, model);
    in_use_.push_front(model);
    in_use_.resize(std::min(in_use_.size(), models_kept / 2));
    load_to_read(model, std::move(done));
  }

  void load_to_read(const Digest& model, Loaded done) override {
    auto& waiting = loading_[model];
    waiting.push_back(std::move(done));
    if (waiting.size() > 1) {
      return;
    }
    if (const auto found = std::ranges::find(ready_, model, &Ready::first); found != ready_.end()) {
      ready_.splice(ready_.begin(), ready_, found);
      scope_.after({}, [this, model, solver = found->second] { tell(model, solver); });
    } else {
      fetch(model);
    }
  }

 private:
  using Ready = std::pair<Digest, Solver>;

  void fetch(const Digest& model) {
    store_.fetch(model, scope_.guard([this, model](const store::ReplicatedStore::Fetched& fetched) {
      scope_.compute(
          Urgency::intake,
          [center = center_, key = center_key_, physics = physics_, blob = fetched.blob] {
            return blob ? prepare_model(center, key, physics, *blob) : nullptr;
          },
          [this, model](const Solver& solver) { finish(model, solver); },
          [this, model](const std::string& flaw) {
            report_malformed("a stored model", flaw);
            finish(model, nullptr);
          });
    }));
  }

  void finish(const Digest& model, const Solver& solver) {
    if (solver) {
      ready_.emplace_front(model, solver);
      if (std::ranges::count(in_use_, model) > 0) {
        prepared_(solver);
      }
    }
    if (ready_.size() > models_kept) {
      const auto is_spare = [&](const Ready& ready) { return std::ranges::count(in_use_, ready.first) == 0; };
      ready_.erase(std::prev(std::find_if(ready_.rbegin(), ready_.rend(), is_spare).base()));
    }
    tell(model, solver);
  }

  void tell(const Digest& model, const Solver& solver) {
    const auto waiting = loading_.extract(model);
    for (const Loaded& done : waiting.mapped()) {
      done(solver);
    }
  }

  CenterId center_;
  std::string center_key_;
  Physics physics_;
  store::ReplicatedStore& store_;
  Loaded prepared_;
  std::list<Ready> ready_;    ///< Most recently used first.
  std::list<Digest> in_use_;  ///< The last that were loaded to solve.
  std::map<Digest, std::vector<Loaded>> loading_;
  Scope scope_;
};

}  // namespace

Solver prepare_model(CenterId center, std::string_view center_key, Physics physics, const Blob& blob) {
  grid::Model model;
  try {
    center::StoredModel stored;
    if (!stored.ParseFromString(*blob.content)) {
      throw std::runtime_error("it is not a stored model");
    }
    model = grid::decode_model(stored.model());
  } catch (const std::runtime_error& error) {
    spdlog::error("model {} cannot be read: {}", model_version(blob.digest), error.what());
    return nullptr;
  }
  std::vector<solver::OutageKey> keys;
  keys.reserve(model.outages.size());
  for (const grid::Outage& outage : model.outages) {
    keys.push_back(outage_key(center_key, outage));
  }
  return solver::AreaSolver::create(center, std::move(model), std::move(keys), physics);
}

Solver with_physics(Solver present, Physics physics) {
  if (present->physics() == physics) {
    return present;
  }
  return solver::AreaSolver::create(present->center(), present->model(),
                                    {present->keys().begin(), present->keys().end()}, physics);
}

// The digest's first 16 digits. Each status writes those of all models.
std::string model_version(const Digest& model) {
  std::uint64_t first = 0;
  for (const std::uint8_t byte : std::span(model.value).first<sizeof first>()) {
    first = first << 8U | byte;
  }
  return fmt::format("{:016x}", first);
}

Blob model_blob(std::string_view center_key, const grid::Model& model) {
  center::StoredModel stored;
  stored.set_model(grid::encode(model));
  return salted(center_key, std::move(stored));
}

Blob submission_blob(std::string_view center_key, SnapshotId snapshot, const Digest& model, WallTime measured_at,
                     bool partial, const grid::Snapshot& readings, grid::SnapshotFormat format) {
  center::Submission submission;
  submission.set_snapshot(raw(snapshot));
  submission.set_model(model.bytes());
  submission.set_measured_at_us(std::chrono::floor<std::chrono::microseconds>(measured_at.time_since_epoch()).count());
  submission.set_partial(partial);
  submission.set_readings(grid::encode(readings, format));
  return salted(center_key, std::move(submission));
}

std::unique_ptr<ModelCache> ModelCache::create(CenterId center, std::string center_key, Physics physics,
                                               Runtime& runtime, store::ReplicatedStore& store, Loaded prepared) {
  return std::make_unique<RecentModels>(center, std::move(center_key), physics, runtime, store, std::move(prepared));
}

}  // namespace tieline::round
