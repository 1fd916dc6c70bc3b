#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "api/constraints/book.hpp"
#include "node/service/answers.hpp"

namespace tieline::node {
class StudyService;
}

namespace tieline::api {

/// Finds the solutions and estimates that a book of alarms lacks, and reads their constraints. It belongs to the
/// protocol thread.
class Sources : public std::enable_shared_from_this<Sources> {
 public:
  template <typename Value>
  using Shared = std::shared_ptr<const Value>;

  Sources(node::Replica& replica, node::ClientService& service, node::StudyService& studies);

  /// In the order in which they are to be taken. With `allow_stale`, as far as this replica knows.
  void find_new(Shared<AlarmBook> book, bool allow_stale, node::Answered<std::deque<AlarmSource>> done);
  /// Those that this replica has, of snapshots that are refused or lack a center which is down. The oldest comes first.
  /// One that has failed has the time of its order.
  [[nodiscard]] std::vector<AlarmSource> new_estimates(const AlarmBook& book) const;
  /// If the book's newest solution could not be read, and now can, `find_new` gives it again.
  void try_again(const AlarmBook& book);

  /// As the ledger has it.
  [[nodiscard]] AlarmSource source_of(SnapshotId solution) const;
  /// Gives an estimate that has failed the time of this center's readings, if it still has those.
  void date(AlarmSource failed, std::function<void(AlarmSource)> done);

  [[nodiscard]] bool has_ids(const std::string& model) const;
  /// Those that `model` inherits from the `earlier` one. It has none from a model that is lost.
  void inherit_ids(const std::string& model, const std::string& earlier,
                   const node::Answered<center::InheritedIds>& done);

  void constraints(const AlarmSource& source, std::optional<Stage> stage,
                   const node::Answered<Shared<Constraints>>& done);

 private:
  struct Search {
    Shared<AlarmBook> book;
    bool allows_stale = false;
    node::Answered<std::deque<AlarmSource>> done;
    std::deque<node::ListedSolution> found;  ///< The oldest first.
    bool leaves_a_gap = false;

    /// They come newest first.
    bool keep_if_new(const node::ListedSolution& listed);
  };

  void go_on(const std::shared_ptr<Search>& search);
  [[nodiscard]] std::deque<AlarmSource> with_estimates(const Search& search) const;
  [[nodiscard]] bool stands_in_for_a_solution(const AlarmSource& estimate) const;
  void read_solution(SnapshotId snapshot, const node::Answered<Constraints::Inputs>& done);
  void read_estimate(std::uint64_t id, const node::Answered<Constraints::Inputs>& done);

  node::Replica& replica_;
  node::ClientService& service_;
  node::StudyService& studies_;
  Runtime& runtime_;
  /// By the source, the stage and the version of the model's IDs.
  node::AnswerCache<std::tuple<Digest, std::optional<Stage>, std::uint64_t>, Constraints> constraints_;
  bool is_trying_again_ = false;
  std::optional<std::uint64_t> readable_turn_;  ///< Of a source that the book has as unreadable.
};

}  // namespace tieline::api
