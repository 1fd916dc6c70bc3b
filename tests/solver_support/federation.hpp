#pragma once

// A whole federation in one process, with function calls for a network.

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "solver/continuation/constants.hpp"
#include "solver/results/report.hpp"
#include "solver/results/results.hpp"
#include "solver_support/bill.hpp"

namespace tieline::solver::testing {

using Tap = std::function<void(CenterId, const peer::Question&, const peer::Answer&)>;
using Tamper = std::function<void(google::protobuf::Message&)>;

struct Conditions {
  Physics physics;
  int replicas = 1;     ///< Successive questions go to each in turn.
  int threads = 1;      ///< For the outages.
  bool lanes = true;    ///< If not, every outage takes the general path.
  bool groups = false;  ///< Hard outages share their exchanges as in a node, so their costs count as the batches'.
  /// If not, only the last replica gets the others' equivalents, as in a node whose siblings are still waiting for
  /// them.
  bool siblings_reduce = true;
  /// Sees every question and its answer, from the thread that asks.
  const Tap* tap = nullptr;
  Work most_work = continuation::outage_work;  ///< Of each outage that skips the lanes.
  /// May change each message on its way.
  const Tamper* tamper = nullptr;
  SharedCancellation cancellation;
  std::vector<CenterId> precedence;  ///< A federation that is cut from a whole case has that of `split`.
  /// May change the models once they are cut from a whole case.
  std::function<void(PerCenter<grid::Model>&)> change_models;
  /// If there are any, only these centers have outages, and another reduces the equivalents only to make proposals.
  std::set<CenterId> owners;
  /// May check each joined report, and drop rows from it.
  std::function<void(AreaReport&)> reduce_report;
  Occasion occasion = Occasion::live_snapshot;
};

/// What one driver took.
struct Cost {
  int exchanges = 0;
  std::size_t bytes = 0;
  double cpu_ms = 0;
  double critical_ms = 0;  ///< If the areas of an exchange worked side by side, and messages took no time.

  Cost& operator+=(const Cost& more);
};

/// One snapshot's solve.
class Solve {
 public:
  struct Center {
    std::shared_ptr<const AreaSolver> solver;
    grid::Snapshot snapshot;
    std::vector<std::shared_ptr<const AreaCase>> cases;
    std::vector<std::shared_ptr<const AreaBase>> bases;
    AreaRecord record;
    std::optional<StateIndex> states;  ///< Once it is sealed.

    [[nodiscard]] std::vector<center::OutageState> states_after(OutageKey outage) const {
      return states ? states->find(outage).value() : std::vector<center::OutageState>();
    }
  };

  Solve(const PerCenter<std::vector<std::shared_ptr<const AreaSolver>>>& solvers, PerCenter<grid::Snapshot> snapshots,
        const Conditions& conditions);

  [[nodiscard]] const peer::BaseResult& base() const { return base_; }
  /// Does nothing after a refusal.
  void solve_outages();

  [[nodiscard]] const peer::OutageResult& outage(const std::string& id) const { return results_.at(keys_.at(id)); }
  /// The same as `outage` if no device has moved.
  [[nodiscard]] const peer::OutageResult& settled(const std::string& id) const {
    return settled_.contains(key(id)) ? settled_.at(key(id)) : outage(id);
  }
  [[nodiscard]] OutageKey key(const std::string& id) const { return keys_.at(id); }
  [[nodiscard]] const PerCenter<Center>& centers() const { return centers_; }
  /// Every center's report, joined.
  [[nodiscard]] AreaReport report() const;
  [[nodiscard]] AreaReport report(const std::string& outage_id) const { return report(outage(outage_id)); }
  [[nodiscard]] AreaReport report(const peer::OutageResult& result) const;
  /// How much of a collapse's outage its last state has, as the centers stored it.
  [[nodiscard]] double last_share(const std::string& outage_id) const;
  /// Each center's moves in each round that settled the outage. Results keep only the last round's.
  [[nodiscard]] std::vector<PerCenter<std::vector<grid::Move>>> moves_by_round(const std::string& outage_id) const;

  Bill bill;
  Cost opening;
  Cost base_case;
  Cost settling;
  Cost owning;
  Cost batches;
  std::map<std::string, Cost> hard_outages;  ///< Those that took the general path.

 private:
  struct Task {
    std::optional<CenterId> owner;
    std::shared_ptr<SolveDriver> driver;
  };

  PerCenter<peer::Answer> ask(std::optional<CenterId> asker, const PerCenter<peer::Question>& questions, Cost& cost);
  Step drive(const Task& task, Cost& cost, std::vector<Task>& hard_tasks);
  std::shared_ptr<const OutageOwner> owner_at(CenterId id);
  void keep(AnswerId id, std::optional<center::Detail> detail);
  template <typename Message>
  [[nodiscard]] Message carried(Message message) const;
  void settle();
  std::vector<Task> first_tasks();
  void seal();
  [[nodiscard]] AreaReport reduced(AreaReport whole) const;

  Conditions conditions_;
  PerCenter<Center> centers_;
  std::mutex owners_mutex_;
  /// Of every replica, while outages are being solved.
  PerCenter<std::vector<std::shared_ptr<const OutageOwner>>> owners_;
  std::map<std::string, OutageKey> keys_;
  std::map<OutageKey, std::string> ids_;
  peer::BaseResult base_;
  std::map<OutageKey, peer::OutageResult> results_;
  std::map<OutageKey, peer::OutageResult> settled_;

  std::atomic<std::uint64_t> last_id_ = 0;
  std::mutex mutex_;
  std::map<AnswerId, center::Detail> details_;
  std::map<AnswerId, CenterId> answerers_;  ///< The other details are the drivers' own.
  peer::Manifest manifest_;

  mutable std::once_flag has_reporters_;
  mutable PerCenter<OutageReporter> reporters_;
};

class Federation {
 public:
  /// Cuts `whole` by its buses' areas.
  Federation(grid::Grid whole, std::span<const grid::Outage> outages, const Conditions& conditions = {});
  explicit Federation(const PerCenter<grid::Model>& models, const Conditions& conditions = {});

  /// `snapshot` is stated against the whole grid.
  [[nodiscard]] std::unique_ptr<Solve> solve_base(const grid::Snapshot& snapshot = {}) const;
  /// The base case and every outage.
  [[nodiscard]] std::unique_ptr<Solve> solve(const grid::Snapshot& snapshot = {}) const;
  /// Of the replica that conducts the center's outages.
  [[nodiscard]] const AreaSolver& solver(CenterId center) const { return *solvers_.at(center).back(); }

 private:
  grid::Grid whole_;
  Conditions conditions_;
  PerCenter<std::vector<std::shared_ptr<const AreaSolver>>> solvers_;
};

}  // namespace tieline::solver::testing
