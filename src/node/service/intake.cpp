#include "node/service/intake.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "grid/model/fields.hpp"
#include "grid/model/resonance.hpp"
#include "grid/model/unit_limits.hpp"
#include "node/service/answers.hpp"

namespace tieline::node {
namespace {

/// Synchronised clocks still differ a little, and a measurement stamped just now must not fail for that.
constexpr Duration clock_tolerance = std::chrono::seconds(1);

struct Encoded {
  Blob submission;
  std::optional<Refusal> contradiction;  ///< Among the limits that today's settings read.
};

std::string versions_of(const std::vector<Digest>& models) {
  std::vector<std::string> versions;
  std::ranges::transform(models, std::back_inserter(versions), round::model_version);
  return fmt::format("{}", fmt::join(versions, ", "));
}

Answer<Digest> pick_model(const std::vector<Digest>& models, const std::optional<std::string>& version) {
  if (models.empty()) {
    return Refusal{Obstacle::bad_input, "this center has no model yet; register one with POST /v1/models"};
  }
  if (!version) {
    if (models.size() == 1) {
      return models.front();
    }
    return Refusal{Obstacle::bad_input,
                   "model_version is required, since this center has several models: " + versions_of(models)};
  }
  const auto named = std::ranges::find(models, *version, round::model_version);
  if (named == models.end()) {
    return Refusal{Obstacle::bad_input,
                   fmt::format("model_version {} is unknown; this center has {}", *version, versions_of(models))};
  }
  return *named;
}

}  // namespace

Answer<std::string> receipt(store::Saved saved, std::string_view what, const Digest& model) {
  switch (saved) {
    case store::Saved::yes:
      return round::model_version(model);
    case store::Saved::conflict:
      return Refusal{Obstacle::conflict,
                     fmt::format("{} was already submitted with other readings, or another measured_at, model_version "
                                 "or partial; this submission will never be taken, so use a new ID",
                                 what)};
    case store::Saved::disk_full:
      return Refusal{Obstacle::disk_full, fmt::format("{} is not confirmed: a replica's disk is full. It may still "
                                                      "take effect once there is room; send the same again",
                                                      what)};
    case store::Saved::unwitnessed:
      return Refusal{Obstacle::unavailable,
                     fmt::format("{} is not confirmed: a replica of this center lacks it, and the other centers could "
                                 "not be told so; send it again",
                                 what)};
    case store::Saved::unavailable:
      break;
  }
  return Refusal{
      Obstacle::unavailable,
      fmt::format("{} is not confirmed: no majority of this center's replicas answered; send it again", what)};
}

Refusal no_majority() {
  return {Obstacle::unavailable, "no majority of this center's replicas answered; nothing was saved"};
}

void Intake::submit(SnapshotFile file, Answered<std::string> done) {
  if (raw(file.snapshot) == 0) {
    done(Refusal{Obstacle::bad_input, "a snapshot's ID must be positive"});
    return;
  }
  if (const WallTime now = context_.runtime.wall_time(); file.measured_at > now + clock_tolerance) {
    done(Refusal{Obstacle::bad_input,
                 fmt::format("measured_at is in the future by the replicas' clocks, by {:.0f} s or more",
                             std::chrono::duration<double>(file.measured_at - now).count()),
                 true});
    return;
  }
  auto shared = std::make_shared<const SnapshotFile>(std::move(file));
  auto store = [this, shared, done](const Digest& model) { store_snapshot(shared, model, Form::present, done); };
  choose_model(shared->model_version, then<Digest>(std::move(done), std::move(store)));
}

void Intake::choose_model(const std::optional<std::string>& version, Answered<Digest> done) {
  // A confirmed model stays confirmed. But only a majority can say that there is no second one.
  if (version) {
    if (auto known = pick_model(confirmed_models_, version); std::holds_alternative<Digest>(known)) {
      done(std::move(known));
      return;
    }
  }
  context_.store.list_models([this, version, done = std::move(done)](std::optional<std::vector<Digest>> models) {
    if (!models) {
      done(no_majority());
      return;
    }
    confirmed_models_ = std::move(*models);
    done(pick_model(confirmed_models_, version));
  });
}

void Intake::store_snapshot(std::shared_ptr<const SnapshotFile> file, const Digest& model, Form form,
                            Answered<std::string> done) {
  context_.model_cache.load(model, [this, file = std::move(file), model, form,
                                    done = std::move(done)](std::shared_ptr<const solver::AreaSolver> solver) {
    if (!solver) {
      done(Refusal{Obstacle::unavailable,
                   fmt::format("no replica in reach has model {}; nothing was saved", round::model_version(model))});
      return;
    }
    const std::string name = fmt::format("snapshot {}", raw(file->snapshot));
    auto encode = [file, model, form, name, solver = std::move(solver), key = context_.center_key] {
      const auto coverage = file->partial ? grid::Coverage::partial : grid::Coverage::whole;
      const auto format = form == Form::in_doubles ? grid::SnapshotFormat::doubles : grid::SnapshotFormat::packed;
      const auto under = [&](Physics physics) {
        return grid::read_snapshot(file->text, name, solver->model().grid, coverage, physics);
      };
      const auto blob_of = [&](const grid::Snapshot& snapshot) {
        return round::submission_blob(key, file->snapshot, model, file->measured_at, file->partial, snapshot, format);
      };
      if (form != Form::present) {
        return Encoded{blob_of(grid::read_changes(file->text, name, solver->model().grid)), std::nullopt};
      }
      try {
        const grid::Snapshot snapshot = under(solver->physics());
        grid::refuse_resonant_loops(solver->model().grid, snapshot, name);
        return Encoded{blob_of(snapshot), std::nullopt};
      } catch (const InputError& error) {
        return Encoded{blob_of(under(grid::physics_without_limits)), Refusal{Obstacle::bad_input, error.what()}};
      }
    };
    auto save = [this, file, model, form, name, done](Blob submission) {
      if (file->lacks_room && !context_.store.submission_of(file->snapshot)) {
        done(receipt(store::Saved::disk_full, name, model));
        return;
      }
      context_.store.submit(file->snapshot, std::move(submission), [=, this](store::Saved saved) {
        if (saved == store::Saved::conflict && form != Form::in_doubles) {
          // It may be the same submission, as an earlier version stored it.
          store_snapshot(file, model, static_cast<Form>(raw(form) + 1), done);
        } else {
          done(receipt(saved, name, model));
        }
      });
    };
    auto admit = [this, file, save = std::move(save), done](Encoded encoded) {
      if (encoded.contradiction) {
        admit_repeat(file->snapshot, encoded.submission, *encoded.contradiction, then<Blob>(done, save));
      } else {
        save(std::move(encoded.submission));
      }
    };
    compute_answer(context_.runtime, Urgency::intake, std::move(encode), then<Encoded>(done, std::move(admit)));
  });
}

void Intake::admit_repeat(SnapshotId snapshot, const Blob& submission, Refusal refusal, Answered<Blob> done) {
  // The first submission's blob may have expired. Where there is one, the store takes no other.
  if (const std::optional<ledger::Entry> outcome = context_.ledger.outcome(snapshot);
      outcome && (outcome->record.has_published() || context_.store.submission_of(snapshot))) {
    done(submission);
    return;
  }
  context_.store.fetch(submission.digest, [this, submission, refusal = std::move(refusal),
                                           done = std::move(done)](const store::ReplicatedStore::Fetched& fetched) {
    if (fetched.blob || fetched.expired) {
      done(submission);
      return;
    }
    // Only a majority can say that it was never confirmed.
    context_.store.list_models([refusal, done](const std::optional<std::vector<Digest>>& answered) {
      done(answered ? refusal : no_majority());
    });
  });
}

}  // namespace tieline::node
