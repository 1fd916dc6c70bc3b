#include "node/maintenance/audit.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <stdexcept>

#include "base/check.hpp"
#include "base/files.hpp"
#include "grid/stored/encoding.hpp"
#include "node/maintenance/audit_equations.hpp"
#include "node/maintenance/backup.hpp"
#include "node/maintenance/stored_ledger.hpp"
#include "node/service/archive.hpp"
#include "node/settings/layout.hpp"
#include "proto/stored.pb.h"
#include "round/model_cache.hpp"
#include "solver/islands/dc_lines.hpp"
#include "solver/results/packed_results.hpp"
#include "solver/results/results.hpp"
#include "solver/results/solved_case.hpp"
#include "store/disk/blob_files.hpp"
#include "store/disk/data_folder.hpp"

namespace tieline::node {
namespace {

void require(bool holds, const std::string& complaint) {
  if (!holds) {
    throw std::runtime_error(complaint);
  }
}

double largest_of(std::size_t count, unsigned threads, const std::function<double(std::size_t)>& measure) {
  std::vector<std::future<double>> shares;
  shares.reserve(threads);
  for (std::size_t first = 0; first < threads; ++first) {
    shares.push_back(std::async(std::launch::async, [&, first] {
      double largest = 0;
      for (std::size_t turn = first; turn < count; turn += threads) {
        largest = std::max(largest, measure(turn));
      }
      return largest;
    }));
  }
  double largest = 0;
  for (std::future<double>& share : shares) {
    largest = std::max(largest, share.get());
  }
  return largest;
}

class Audit {
 public:
  Audit(const DataConfig& config, const AuditRequest& request, const std::function<void(const std::string&)>& passed)
      : config_(config), request_(request), passed_(passed) {}

  void run() {
    if (follow_chain()) {
      read_inputs();
      check_base();
      check_outages();
    }
    check_rest_of_backup();
  }

 private:
  /// With no ID, it is the newest of this center's that the folder is meant to hold. An archive lacks the last ones.
  [[nodiscard]] bool is_candidate(const peer::Published& published, bool is_archive) const {
    if (request_.snapshot) {
      return raw(*request_.snapshot) == published.snapshot();
    }
    const auto own = std::ranges::find(published.areas(), raw(config_.self.center), &peer::SealedArea::center);
    return own != published.areas().end() && (!is_archive || exists(path_of(own->seal())));
  }

  /// False for a backup from before this center's first solution.
  bool follow_chain() {
    const bool is_archive = exists(config_.data_dir / store::archive_owner_file);
    std::optional<Digest> at_solution;
    const ledger::Slot records =
        read_ledger(*store::read_rows(config_.data_dir), [&](const peer::Record& record, const Digest& chain) {
          const peer::Published& published = record.published();
          if (record.has_published() && is_candidate(published, is_archive)) {
            record_ = published;
            at_solution = chain;
          }
        });
    if (!at_solution && !request_.snapshot && !request_.digest && store::is_backup(config_.data_dir)) {
      passed_(fmt::format("The ledger's chain holds over {} records; none is a solution of this center", records));
      return false;
    }
    if (!at_solution) {
      throw InputError(fmt::format("the ledger in {} has no such solution", config_.data_dir.string()));
    }
    require(
        !request_.digest || *request_.digest == at_solution->hex(),
        fmt::format("solution {} has the digest {} here, not the one given", record_.snapshot(), at_solution->hex()));
    passed_(fmt::format("The ledger's chain holds over {} records; solution {} has the digest {}", records,
                        record_.snapshot(), at_solution->hex()));
    return true;
  }

  [[nodiscard]] std::filesystem::path path_of(const std::string& digest) const {
    const Digest name = Digest::from_bytes(digest).value_or(Digest{});
    const std::filesystem::path path = store::blob_path(config_.data_dir / "blobs", name);
    return exists(path) || !is_symlink(config_.archive_link) ? path
                                                             : store::blob_path(config_.archive_link / "blobs", name);
  }

  [[nodiscard]] Blob blob(const std::string& digest, std::string_view what) const {
    const std::filesystem::path path = path_of(digest);
    require(exists(path), fmt::format("the {} is not in this folder; it may have expired: {}", what, path.string()));
    const std::optional<Blob> found = store::unpack_blob(read_file(path));
    if (!found || found->digest.bytes() != digest) {
      throw std::runtime_error(fmt::format("the {} does not match its digest: {}", what, path.string()));
    }
    return *found;
  }

  template <typename Message>
  [[nodiscard]] Message parsed(const std::string& digest, std::string_view what) const {
    Message message;
    require(message.ParseFromString(*blob(digest, what).content), fmt::format("the {} cannot be read", what));
    return message;
  }

  void read_inputs() {
    const auto own = std::ranges::find(record_.areas(), raw(config_.self.center), &peer::SealedArea::center);
    if (own == record_.areas().end()) {
      throw InputError(fmt::format("this center had no part in solution {}", record_.snapshot()));
    }
    const auto submission = parsed<center::Submission>(own->submission(), "submission");
    require(submission.snapshot() == record_.snapshot() && submission.model() == own->model() &&
                submission.measured_at_us() == own->measured_at_us() && submission.partial() == own->partial(),
            "the submission is not the one that the ledger describes");
    seal_ = parsed<center::Seal>(own->seal(), "seal");
    require(seal_.pin() == record_.pin() && seal_.assessment() == record_.assessment(),
            "this center sealed another solution than the ledger names");
    solver_ =
        round::prepare_model(config_.self.center, config_.center_key, physics_of(seal_), blob(own->model(), "model"));
    require(solver_ != nullptr, "the model cannot be read");
    readings_ = grid::decode_snapshot(submission.readings());
    area_ = grid::with_snapshot(solver_->model().grid, readings_, solver_->physics().rules);
    const Blob assessment = blob(record_.assessment(), "public part");
    const std::optional<std::string> roster = solver::roster_of(*assessment.content);
    solver::unpack(*assessment.content, roster ? *blob(*roster, "roster of outages").content : "", assessment_);
    solver::unpack(*blob(seal_.results(), "area's result").content, assessment_, results_);
    peer::BaseResult base;
    require(base.ParseFromString(results_.base_result()), "the area's result has that of the base case");
    solver::run_lone_ends(base.lone_dc_ends(), area_);
    require(store::has_records_of(*store::read_rows(config_.data_dir), part_of(record_, *own)),
            fmt::format("the store's record of solution {} or of its model is missing, so it would not be restored",
                        record_.snapshot()));
    passed_("The model, submission, seal and results are those that the ledger names");
  }

  [[nodiscard]] double check_state(const solver::AreaReport& report, std::optional<solver::OutageKey> outage) const {
    const Rules rules = solver_->physics().rules;
    return std::max(audit_balance(solver::solved_case(*solver_, readings_, report, outage), report, rules),
                    audit_dc_lines(area_, report, rules));
  }

  void check_base() const {
    const solver::AreaReport report = solver::report_base(*solver_, readings_, results_);
    const double balance_pu = check_state(report, {});
    const double ties_pu = audit_ties(area_, report, assessment_, solver_->physics().rules);
    passed_(fmt::format("The base case meets the AC equations: {} buses within {:.1e} pu, {} ties within {:.1e} pu",
                        report.buses.size(), balance_pu, report.ties.size(), ties_pu));
    if (const auto unsolved = std::ranges::count_if(report.buses, &solver::BusReport::unsolved); unsolved > 0) {
      passed_(fmt::format("NOT CHECKED: {} buses in an island that has no solution", unsolved));
    }
  }

  [[nodiscard]] double check_outage(const peer::OutageResult& outage, const solver::AreaReport& report) const {
    try {
      return check_state(report, solver::OutageKey{outage.key()});
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("after outage {:016x}, {}", outage.key(), error.what()));
    }
  }

  void check_outages() const {
    if (!exists(path_of(seal_.outage_states()))) {
      // A file is erased only after its record says so. Hence the rows are read anew.
      const store::Record record =
          store::read_record(*store::read_rows(config_.data_dir), store::name_of(SnapshotId{record_.snapshot()}));
      require(record.expired() != store::Record::NOTHING,
              fmt::format("the outages' detail is missing, and has not expired: {}",
                          path_of(seal_.outage_states()).string()));
      passed_("NOT CHECKED: the states after outages, which have expired");
      return;
    }
    const solver::StateIndex states(blob(seal_.outage_states(), "outages' detail").content, assessment_.outages());
    std::vector<int> solved;
    for (int position = 0; position < assessment_.outages_size(); ++position) {
      if (assessment_.outages(position).no_solution() == peer::REASON_NONE) {
        solved.push_back(position);
      }
    }
    const std::size_t count = request_.outages == 0 ? solved.size() : std::min(request_.outages, solved.size());
    const solver::OutageReporter report = solver::outage_reporter(*solver_, readings_, results_);
    const double worst_pu = largest_of(count, config_.threads, [&](std::size_t turn) {
      const peer::OutageResult outage = states.with_rotation(assessment_, solved[turn * solved.size() / count]);
      const auto check_stage = [&](const peer::OutageResult& stage) {
        const auto stored = states.find(solver::OutageKey{stage.key()});
        if (!stored) {
          throw std::runtime_error(fmt::format("the state after outage {:016x} cannot be read", outage.key()));
        }
        return check_outage(outage, report(stage, *stored));
      };
      const bool has_settled = outage.has_settled() && outage.settled().no_solution() == peer::REASON_NONE;
      return std::max(check_stage(outage), has_settled ? check_stage(outage.settled()) : 0);
    });
    passed_(fmt::format("The states after {} of {} solved outages meet them within {:.1e} pu", count, solved.size(),
                        worst_pu));
  }

  /// Whoever names no solution asks whether the backup will restore.
  void check_rest_of_backup() const {
    // A data folder may lie beside a charter, but only it has been started on.
    const bool has_lost_its_mark =
        exists(config_.data_dir / store::charter_copy) && !exists(started_with_file(config_.data_dir));
    if (!request_.snapshot && (store::is_backup(config_.data_dir) || has_lost_its_mark)) {
      const store::Copied found = check_backup(config_, config_.data_dir);
      require(found.incomplete.empty(), "the backup is not whole: " + store::describe_incomplete(found));
      passed_(fmt::format("The backup has the records and blobs of all {} solutions, but for what has expired",
                          found.solutions));
    }
  }

  const DataConfig& config_;
  const AuditRequest& request_;
  const std::function<void(const std::string&)>& passed_;
  peer::Published record_;
  center::Seal seal_;
  std::shared_ptr<const solver::AreaSolver> solver_;
  grid::Snapshot readings_;
  grid::Grid area_;
  peer::Assessment assessment_;
  center::AreaResults results_;
};

}  // namespace

void audit_solution(const DataConfig& config, const AuditRequest& request,
                    const std::function<void(const std::string&)>& passed) {
  Audit(config, request, passed).run();
}

}  // namespace tieline::node
