#include "study/inputs.hpp"

#include "grid/model/overlay.hpp"
#include "proto/stored.pb.h"

namespace tieline::study {

void Inputs::apply(std::string_view rows, std::string_view file_name) {
  const grid::Grid& model = solver->model().grid;
  if (!rows.empty()) {
    lay_over(grid::read_changes(rows, file_name, model));
  }
  if (is_changed) {
    grid::judge_state(model, readings, file_name, solver->physics());
  }
}

void Inputs::lay_over(const grid::Snapshot& changes) {
  is_changed = true;
  readings = grid::laid_over(solver->model().grid, readings, changes);
}

void load_inputs(const Context& context, const Scope& scope, SnapshotId snapshot,
                 const std::function<void(std::shared_ptr<const Inputs>)>& done) {
  const auto add_model = [&context, &scope, done](Inputs inputs) {
    const Digest model = Digest::from_bytes(inputs.names.model()).value_or(Digest());
    context.model_cache.load_to_read(model, scope.guard([done, inputs = std::move(inputs)](auto solver) mutable {
      inputs.solver = std::move(solver);
      done(inputs.solver ? share(std::move(inputs)) : nullptr);
    }));
  };
  const std::optional<Digest> digest = context.store.submission_of(snapshot);
  if (!digest) {
    done(nullptr);
    return;
  }
  context.store.fetch(*digest,
                      scope.guard([&context, &scope, done, add_model](const store::ReplicatedStore::Fetched& got) {
                        if (!got.blob) {
                          done(nullptr);
                          return;
                        }
                        const auto decode = [blob = *got.blob] {
                          center::Submission submission;
                          require(submission.ParseFromString(*blob.content), "a stored submission can be read");
                          Inputs inputs{.readings = grid::decode_snapshot(submission.readings())};
                          inputs.names.set_model(submission.model());
                          inputs.names.set_submission(blob.digest.bytes());
                          inputs.names.set_measured_at_us(submission.measured_at_us());
                          inputs.names.set_partial(submission.partial());
                          return inputs;
                        };
                        scope.compute(Urgency::read, decode, add_model,
                                      context.host.refusing("a stored submission", [done] { done(nullptr); }));
                      }));
}

void explain_lack(const Context& context, SnapshotId snapshot, const std::function<void(Lack)>& done) {
  context.store.sync_with_siblings([&context, snapshot, done](store::Saved synced) {
    if (const std::optional<Digest> digest = context.store.submission_of(snapshot)) {
      context.store.fetch(*digest, [done](const store::ReplicatedStore::Fetched& got) {
        const Lack without = got.expired || got.lost ? Lack::no_readings : Lack::out_of_reach;
        done(got.blob ? Lack::other : without);
      });
    } else {
      done(synced == store::Saved::unavailable ? Lack::out_of_reach : Lack::no_readings);
    }
  });
}

}  // namespace tieline::study
