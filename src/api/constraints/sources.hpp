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
  [[nodiscard]] std::vector<AlarmSource> new_estimates(const AlarmBook& book) const;

  void constraints(const Shared<node::Solution>& solution, std::optional<Stage> stage,
                   const node::Answered<Shared<Constraints>>& done);
  void constraints(const AlarmSource& source, const node::Answered<Shared<Constraints>>& done);

 private:
  struct Search {
    Shared<AlarmBook> book;
    bool allows_stale = false;
    node::Answered<std::deque<AlarmSource>> done;
    std::deque<node::ListedSolution> found;  ///< The oldest first.

    /// They come newest first.
    bool keep_if_new(const node::ListedSolution& listed);
  };

  void go_on(const std::shared_ptr<Search>& search);
  [[nodiscard]] std::deque<AlarmSource> with_estimates(const Search& search) const;
  [[nodiscard]] bool stands_in_for_a_solution(const AlarmSource& estimate) const;
  void load_estimate(const AlarmSource& source, const node::Answered<Shared<Constraints>>& done);

  node::Replica& replica_;
  node::ClientService& service_;
  node::StudyService& studies_;
  Runtime& runtime_;
  node::AnswerCache<std::pair<Digest, std::optional<Stage>>, Constraints> constraints_;
};

}  // namespace tieline::api
