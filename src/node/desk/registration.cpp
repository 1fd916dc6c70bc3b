#include "node/desk/registration.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "grid/matpower.hpp"
#include "grid/outages.hpp"
#include "grid/revision.hpp"
#include "node/desk/answers.hpp"
#include "node/desk/intake.hpp"

namespace tieline::node {
namespace {

/// How far a client's rank may be ahead of this replica's next: a sibling gave it, by its own clock.
constexpr std::uint64_t most_rank_lead_us = 60'000'000;

Refusal client_gone() {
  return {Obstacle::unavailable, "the client closed its side of the connection, so the model was not put in force"};
}

class Registering : public std::enable_shared_from_this<Registering> {
 public:
  Registering(const Desk::Context& context, ModelFiles files, Answered<Registration> done)
      : context_(context), files_(std::move(files)), done_(std::move(done)) {}

  void start() {
    auto read = [self = shared_from_this(), center = context_.self.center, key = context_.center_key,
                 physics = context_.physics] { return self->read_files(center, key, physics); };
    compute_answer(context_.runtime, Urgency::read, std::move(read),
                   then<Blob>(done_, [self = shared_from_this()](Blob blob) {
                     self->blob_ = std::move(blob);
                     self->context_.vault.rank_models(std::bind_front(&Registering::find_in_force, self));
                   }));
  }

 private:
  struct Earlier {
    std::string version;
    std::shared_ptr<const solver::AreaSolver> solver;
  };

  Blob read_files(CenterId center, std::string_view center_key, Physics physics) {
    case_ = grid::read_case_text(files_.case_text, files_.case_name, physics);
    for (const grid::HalfTie& tie : case_.grid.ties) {
      if (tie.peer == center) {
        throw InputError(fmt::format("{}: tie {} leads to this center itself, so this is a neighbour's model",
                                     files_.case_name, raw(tie.id)));
      }
    }
    list_ = files_.outages_text ? grid::read_outage_list(*files_.outages_text, files_.outages_name, case_.grid)
                                : grid::OutageList{.outages = grid::all_single_outages(case_.grid), .closed = true};
    model_ = {case_.grid, list_.outages};
    return round::model_blob(center_key, model_);
  }

  /// The newest model is in force, and so is that of the latest solution, which may be an older one that was put back.
  void find_in_force(const std::optional<store::RankedModels>& ranked) {
    if (!ranked) {
      done_(no_majority());
      return;
    }
    fit_rank(*ranked);
    const std::vector<Digest>& models = ranked->digests;
    is_new_ = std::ranges::count(models, blob_.digest) == 0;
    if (!models.empty()) {
      to_load_.push_back(models.back());
    }
    if (const std::optional<ledger::Entry> latest = context_.ledger.latest_published(); latest && is_new_) {
      for (const peer::SealedArea& area : latest->record.published().areas()) {
        const auto used = std::ranges::find(models, area.model(), &Digest::bytes);
        if (CenterId{area.center()} == context_.self.center && used != models.end() && *used != models.back()) {
          to_load_.push_back(*used);
        }
      }
    }
    load_from(0);
  }

  void fit_rank(const store::RankedModels& models) {
    std::optional<std::uint64_t>& rank = files_.rank;
    if (!rank) {
      return;
    }
    rank = std::min(*rank, models.next_rank + most_rank_lead_us);
    if (!models.digests.empty() && models.digests.back() != blob_.digest && models.ranks.back() >= *rank) {
      // Two clients get the same rank while the clock is behind the highest.
      rank = std::min(*rank, models.ranks.back() - 1);
      case_.remarks.push_back(fmt::format("model {} was registered after this call began, and stays the newest",
                                          round::model_version(models.digests.back())));
    }
  }

  void load_from(std::size_t next) {
    if (next == to_load_.size()) {
      compute_answer(context_.runtime, Urgency::read, std::bind_front(&Registering::judge, shared_from_this()),
                     then<Registration>(done_, std::bind_front(&Registering::save, shared_from_this())));
      return;
    }
    context_.library.load(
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
    Registration registration{
        .version = round::model_version(blob_.digest), .is_new = is_new_, .remarks = case_.remarks};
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

  /// A client that has left may have registered this model at a sibling since, and then another.
  void save(const Registration& registration) {
    const auto answer = [done = done_, registration, wanted = files_.wanted](const std::string& /*version*/) {
      wanted() ? done(registration) : done(client_gone());
    };
    if (!files_.wanted()) {
      done_(client_gone());
      return;
    }
    context_.vault.add_model(blob_, files_.rank, files_.wanted,
                             [done = then<std::string>(done_, answer), digest = blob_.digest](store::Saved saved) {
                               done(receipt(saved, "the model", digest));
                             });
  }

  const Desk::Context& context_;
  ModelFiles files_;
  Answered<Registration> done_;
  grid::CaseFile case_;
  grid::OutageList list_;
  grid::Model model_;
  Blob blob_;
  bool is_new_ = true;
  std::vector<Digest> to_load_;
  std::vector<Earlier> in_force_;  ///< The newest first.
};

}  // namespace

void save_model(const Desk::Context& context, ModelFiles files, Answered<Registration> done) {
  std::make_shared<Registering>(context, std::move(files), std::move(done))->start();
}

std::string version_of(std::string_view center_key, const grid::Model& model) {
  return round::model_version(round::model_blob(center_key, model).digest);
}

}  // namespace tieline::node
