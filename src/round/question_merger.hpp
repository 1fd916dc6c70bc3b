#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "round/solve.hpp"

namespace tieline::round {

/// A delegate's part in the exchanges. It puts the questions of all owners to each member together, and gives every
/// owner its answers. It holds nothing that an owner could not send again, so any sibling can take its place.
class QuestionMerger {
 public:
  explicit QuestionMerger(const Solve& solve) : solve_(solve) {}

  void serve(const Duty& duty);
  /// The owners do not know which replica has answered them. So it is the delegate that has details restored.
  void review();

 private:
  /// One owner's exchange with the region.
  struct Order {
    Duty duty;
    center::Response response;
    int unanswered = 0;
  };

  struct Item {
    std::shared_ptr<Order> order;
    int index = 0;
  };

  struct Queue {
    std::deque<Item> waiting;
    int calls = 0;
  };

  struct Answered {
    std::vector<Item> items;
    Result result;
    Instant at;
    std::size_t bytes = 0;
    bool is_restored = false;
  };

  /// The newest of a member, oldest first.
  struct Log {
    std::deque<Answered> calls;
    std::size_t bytes = 0;
  };

  static std::string question_of(const Item& item);

  void send_soon();
  void send(CenterId member, Queue& queue);
  void take(Answered answered);
  void restore(Log& log, ReplicaId failed);

  const Solve& solve_;
  solver::PerCenter<Queue> queues_;
  solver::PerCenter<Log> logs_;
  std::map<std::uint64_t, Instant> answered_at_;  ///< By chain.
  Duration usual_step_ = std::chrono::milliseconds(60);
  bool will_send_ = false;
  Instant sent_at_ = Instant::min();
};

}  // namespace tieline::round
