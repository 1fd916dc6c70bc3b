#include "node/service/registration.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "grid/formats/matpower/matpower.hpp"
#include "grid/formats/named_text.hpp"
#include "grid/model/boundaries.hpp"
#include "grid/model/outages.hpp"
#include "grid/model/resonance.hpp"
#include "grid/model/revision.hpp"
#include "grid/model/schema.hpp"
#include "grid/model/unit_limits.hpp"
#include "node/service/answers.hpp"
#include "node/service/intake.hpp"

namespace tieline::node {
namespace {

/// How far a client's rank may be ahead of this replica's next: a sibling gave it, by its own clock.
constexpr std::uint64_t most_rank_lead_us = 60'000'000;
/// Far beyond any clock, and far below where a JSON number stops being exact.
constexpr std::uint64_t highest_rank = std::uint64_t{1} << 52;
constexpr std::size_t most_rows = 2'000'000;
constexpr std::size_t most_values = 30'000'000;

/// Releases up to 0.6 passed over a MATPOWER case's bus_name. Nothing if that makes no difference.
std::optional<grid::Model> as_releases_read_it(const grid::Model& model) {
  if (!model.grid.names || model.grid.equipment) {
    return std::nullopt;
  }
  grid::Model unnamed = model;
  unnamed.grid.names = nullptr;
  return unnamed;
}

/// Reading takes memory by the row and the value, however few bytes those have.
void refuse_too_many_rows(std::string_view text, std::string_view file_name, bool is_matlab) {
  std::size_t rows = 0;
  std::size_t values = 0;
  bool is_in_row = false;
  for (bool is_in_value = false; const char letter : text) {
    const bool ends_row = letter == '\n' || letter == '\r' || (is_matlab && letter == ';');
    const bool parts = ends_row || letter == ' ' || letter == '\t' || letter == ',';
    rows += !parts && !is_in_row ? 1 : 0;
    values += !parts && !is_in_value ? 1 : 0;
    is_in_row = !ends_row && (is_in_row || !parts);
    is_in_value = !parts;
    if (rows > most_rows || values > most_values) {
      throw InputError(
          fmt::format("{}: a center's file may have {} rows and {} values", file_name, most_rows, most_values));
    }
  }
}

/// The next release's importer may write columns that this program does not know.
Answered<Registration> naming_any_upgrade(Answered<Registration> done, const ledger::ProtocolStatus& upgrade) {
  if (!upgrade.next) {
    return done;
  }
  return [done = std::move(done), active = upgrade.own.spoken, next = *upgrade.next](Answer<Registration> answer) {
    if (auto* refusal = std::get_if<Refusal>(&answer)) {
      refusal->message += fmt::format(
          ". A later release's import may need protocol {}; while {} is active, `import --watch` sends the earlier "
          "form",
          next, active);
    }
    done(std::move(answer));
  };
}

class Registering : public std::enable_shared_from_this<Registering> {
 public:
  Registering(const ClientService::Context& context, ModelFiles files, Answered<Registration> done)
      : context_(context), files_(std::move(files)), done_(std::move(done)) {}

  void start() {
    auto read = [self = shared_from_this(), center = context_.self.center, key = context_.center_key,
                 physics = context_.physics, boundaries = context_.membership.boundaries] {
      return self->read_files(center, key, physics, boundaries);
    };
    compute_answer(context_.runtime, Urgency::read, std::move(read),
                   then<Blob>(naming_any_upgrade(done_, context_.ledger.protocol_status()),
                              [self = shared_from_this()](Blob blob) {
                                self->blob_ = std::move(blob);
                                self->context_.store.rank_models(std::bind_front(&Registering::find_in_force, self));
                              }));
  }

 private:
  struct Earlier {
    std::string version;
    std::shared_ptr<const solver::AreaSolver> solver;
  };

  Blob read_files(CenterId center, std::string_view center_key, Physics physics, std::span<const Boundary> boundaries) {
    refuse_too_many_rows(files_.case_text, files_.case_name, !grid::is_named_text(files_.case_text));
    if (files_.outages_text) {
      refuse_too_many_rows(*files_.outages_text, files_.outages_name, false);
    }
    case_ = grid::read_case_text(std::exchange(files_.case_text, {}), files_.case_name, physics);
    case_.grid = grid::with_boundaries(std::move(case_.grid), center, boundaries);
    for (const grid::HalfTie& tie : case_.grid.ties) {
      if (tie.peer == center) {
        throw InputError(fmt::format("{}: tie {} leads to this center itself, so this is a neighbour's model",
                                     files_.case_name, raw(tie.id)));
      }
    }
    grid::refuse_resonant_loops(case_.grid, files_.case_name);
    list_ = files_.outages_text ? grid::read_outage_list(*files_.outages_text, files_.outages_name, case_.grid)
                                : grid::OutageList{.outages = grid::all_single_outages(case_.grid), .closed = true};
    model_ = {case_.grid, list_.outages};
    if (const std::optional<grid::Model> unnamed = as_releases_read_it(model_)) {
      unnamed_blob_ = round::model_blob(center_key, *unnamed);
    }
    return round::model_blob(center_key, model_);
  }

  /// The newest model is in force, and so is that of the latest solution, which may be an older one that was put back.
  void find_in_force(const std::optional<store::RankedModels>& ranked) {
    if (!ranked) {
      done_(no_majority());
      return;
    }
    const std::vector<Digest> models = ranked->digests();
    // The same files keep their version, which clients may have been set up to name.
    if (unnamed_blob_ && std::ranges::count(models, unnamed_blob_->digest) > 0 &&
        std::ranges::count(models, blob_.digest) == 0) {
      blob_ = *unnamed_blob_;
      case_.remarks.emplace_back(
          "the center has this model without bus_name and keeps it so; names are shown once anything else in it "
          "changes");
    }
    files_.rank ? place_at(*files_.rank, *ranked) : offer(*ranked);
    is_new_ = std::ranges::count(models, blob_.digest) == 0;
    if (!models.empty()) {
      to_load_.push_back(ranked->newest().back());
    }
    if (const std::optional<ledger::Entry> latest = context_.ledger.latest_published(); latest && is_new_) {
      for (const peer::SealedArea& area : latest->record.published().areas()) {
        const auto used = std::ranges::find(models, area.model(), &Digest::bytes);
        if (CenterId{area.center()} == context_.self.center && used != models.end() && *used != to_load_.front()) {
          to_load_.push_back(*used);
        }
      }
    }
    load_from(0);
  }

  void place_at(std::uint64_t rank, const store::RankedModels& models) {
    placing_.rank = std::min(rank, models.next_rank + most_rank_lead_us);
    if (models.all.empty()) {
      return;
    }
    const store::RankedModel& last = models.all.back();
    if (last.digest != blob_.digest && last.placing.rank > 0 && last.placing.rank >= placing_.rank) {
      // Two clients get the same rank while the clock is behind the highest.
      placing_.rank = std::min(placing_.rank, last.placing.rank - 1);
      yield(fmt::format("model {} was registered after this call began, and stays the newest",
                        round::model_version(last.digest)));
      return;
    }
    const std::uint64_t highest = std::max(placing_.rank, last.placing.rank);
    const auto rival = std::ranges::find_if(models.all, [&](const store::RankedModel& model) {
      return model.digest != blob_.digest && model.placing.offered_at >= highest;
    });
    if (rival != models.all.end()) {
      yield(fmt::format("model {} came without a rank after this call began, so either may be the newest",
                        round::model_version(rival->digest)));
    }
  }

  void offer(const store::RankedModels& models) {
    placing_.offered_at = models.next_rank;
    std::vector<Digest> others = models.newest();
    std::erase(others, blob_.digest);
    if (!others.empty()) {
      yield(
          fmt::format("this call has no rank, so it may have been delayed, and does not take the place of model {} as "
                      "the newest; submissions can name either",
                      round::model_version(others.back())));
    }
  }

  void yield(std::string remark) {
    is_newest_ = false;
    case_.remarks.push_back(std::move(remark));
  }

  void load_from(std::size_t next) {
    if (next == to_load_.size()) {
      compute_answer(context_.runtime, Urgency::read, std::bind_front(&Registering::judge, shared_from_this()),
                     then<Registration>(done_, std::bind_front(&Registering::save, shared_from_this())));
      return;
    }
    context_.model_cache.load(
        to_load_[next], [self = shared_from_this(), next](std::shared_ptr<const solver::AreaSolver> solver) {
          const std::string version = round::model_version(self->to_load_[next]);
          if (solver) {
            self->in_force_.push_back({version, std::move(solver)});
          } else if (self->is_new_ && !(self->case_.closed && self->list_.closed)) {
            self->done_(Refusal{
                Obstacle::unavailable,
                fmt::format("no replica in reach has model {}, which would show a file that is cut off; send it again, "
                            "or close the case with 'end' and the list with 'end,,'",
                            version)});
            return;
          }
          self->load_from(next + 1);
        });
  }

  [[nodiscard]] Registration judge() const {
    // A model that was taken once is taken again, so that a call may be repeated.
    if (is_new_) {
      refuse_cut_files();
    }
    Registration registration{.version = round::model_version(blob_.digest),
                              .is_new = is_new_,
                              .is_newest = is_newest_,
                              .remarks = case_.remarks};
    if (in_force_.empty()) {
      registration.tables = grid::compare({}, model_);
    } else {
      registration.compared_with = in_force_.front().version;
      registration.tables = grid::compare(in_force_.front().solver->model(), model_);
    }
    return registration;
  }

  void refuse_cut_files() const {
    for (const auto& [version, solver] : in_force_) {
      if (const std::string_view table = grid::lost_table(case_, solver->model().grid); !table.empty()) {
        throw InputError(
            fmt::format("{}: the file lacks mpc.{}, which model {} has, so it may be cut off; if that is meant, "
                        "close the file with a line 'end'",
                        files_.case_name, table, version));
      }
      if (!list_.closed && grid::is_beginning_of(list_, case_.grid, solver->model())) {
        throw InputError(
            fmt::format("{}: with {} of {} outages, this is only the beginning of the list of model {}, so it may be "
                        "cut off; if that is meant, close it with the row 'end,,'",
                        files_.outages_name, list_.outages.size(), solver->model().outages.size(), version));
      }
    }
    grid::refuse_unended(list_, files_.outages_name);
    if (in_force_.empty() || !in_force_.front().solver->model().outages.empty()) {
      grid::refuse_empty(list_, files_.outages_name);
    }
  }

  void save(const Registration& registration) {
    if (!files_.wanted()) {
      done_(Refusal{Obstacle::unavailable, "the client closed its side of the connection, so nothing was saved"});
      return;
    }
    if (files_.lacks_room) {
      done_(std::get<Refusal>(receipt(store::Saved::disk_full, "the model", blob_.digest)));
      return;
    }
    const auto answer = [done = done_, registration](const std::string& /*version*/) { done(registration); };
    context_.store.add_model(blob_, placing_,
                             [done = then<std::string>(done_, answer), digest = blob_.digest](store::Saved saved) {
                               done(receipt(saved, "the model", digest));
                             });
  }

  const ClientService::Context& context_;
  ModelFiles files_;
  Answered<Registration> done_;
  grid::CaseFile case_;
  grid::OutageList list_;
  grid::Model model_;
  Blob blob_;
  store::Placing placing_;
  std::optional<Blob> unnamed_blob_;
  bool is_new_ = true;
  bool is_newest_ = true;
  std::vector<Digest> to_load_;
  std::vector<Earlier> in_force_;  ///< The newest first.
};

/// From the back, where the highest is. So a call that breaks off puts no outdated model in front.
void raise_each(const ClientService::Context& context, std::vector<store::RankedModel> models,
                const Answered<store::RankedModels>& done) {
  if (models.empty()) {
    read_ranks(context, done);
    return;
  }
  const store::RankedModel model = models.back();
  models.pop_back();
  const auto next = [&context, models, done](const std::string& /*version*/) { raise_each(context, models, done); };
  context.store.raise_rank(model.digest, model.placing.rank,
                           [done = then<std::string>(done, next), digest = model.digest](store::Saved saved) {
                             done(receipt(saved, "a model's rank", digest));
                           });
}

std::optional<Digest> lost_model_in_use(CenterId center, const std::optional<ledger::Entry>& latest,
                                        const store::RankedModels& models) {
  if (!latest) {
    return std::nullopt;
  }
  const auto& areas = latest->record.published().areas();
  const auto own = std::ranges::find(areas, raw(center), &peer::SealedArea::center);
  // A rank is a time in microseconds.
  const auto accounts_for_it = [&](const store::RankedModel& model) {
    return model.digest.bytes() == own->model() || std::cmp_greater(model.placing.rank, own->measured_at_us());
  };
  return own == areas.end() || std::ranges::any_of(models.all, accounts_for_it) ? std::nullopt
                                                                                : Digest::from_bytes(own->model());
}

}  // namespace

void save_model(const ClientService::Context& context, ModelFiles files, Answered<Registration> done) {
  std::make_shared<Registering>(context, std::move(files), std::move(done))->start();
}

void read_ranks(const ClientService::Context& context, Answered<store::RankedModels> done) {
  context.store.rank_models([done = std::move(done)](std::optional<store::RankedModels> models) {
    models ? done(std::move(*models)) : done(no_majority());
  });
}

void raise_ranks(const ClientService::Context& context, std::map<std::string, std::uint64_t> ranks,
                 Answered<store::RankedModels> done) {
  auto raise = [&context, ranks = std::move(ranks), done](const store::RankedModels& models) {
    const std::vector<Digest> known = models.digests();
    std::vector<store::RankedModel> raised;
    for (const auto& [version, rank] : ranks) {
      const auto found = std::ranges::find(known, version, round::model_version);
      if (found == known.end() || rank > highest_rank) {
        done(Refusal{Obstacle::bad_input, found == known.end()
                                              ? fmt::format("this center has no model {}", version)
                                              : fmt::format("model {} cannot have had the rank {}", version, rank)});
        return;
      }
      raised.push_back({*found, {.rank = rank}});
    }
    std::ranges::sort(raised, {}, [](const store::RankedModel& model) { return model.placing.rank; });
    raise_each(context, std::move(raised), done);
  };
  read_ranks(context, then<store::RankedModels>(std::move(done), std::move(raise)));
}

std::set<Digest> lost_newest_models(const ClientService::Context& context, const std::optional<ledger::Entry>& latest,
                                    const store::RankedModels& models) {
  std::set<Digest> lost;
  if (const std::optional<Digest> in_use = lost_model_in_use(context.self.center, latest, models)) {
    lost.insert(*in_use);
  }
  if (const std::optional<store::RankedModel> last = context.store.loss().model;
      last && std::ranges::all_of(models.all, [&](const store::RankedModel& model) {
        return std::max(model.placing.rank, model.placing.offered_at) < last->placing.rank;
      })) {
    lost.insert(last->digest);
  }
  return lost;
}

std::string version_of(std::string_view center_key, const grid::Model& model, std::span<const std::string> registered) {
  const auto version = [&](const grid::Model& each) {
    return round::model_version(round::model_blob(center_key, each).digest);
  };
  std::string own = version(model);
  const auto unnamed = std::ranges::count(registered, own) == 0 ? as_releases_read_it(model) : std::nullopt;
  const auto earlier = unnamed ? std::ranges::find(registered, version(*unnamed)) : registered.end();
  return earlier != registered.end() ? *earlier : own;
}

}  // namespace tieline::node
