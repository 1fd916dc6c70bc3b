#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/ports.hpp"
#include "proto/access.pb.h"

namespace tieline::node {

/// Asks this center's other replicas one question each. It belongs to the protocol thread.
class SiblingPoll {
 public:
  /// False if the sibling is not connected.
  using Send = std::function<bool(ReplicaId, const center::AccessMessage&)>;
  using Answers = std::map<ReplicaId, center::AccessMessage>;

  SiblingPoll(std::vector<ReplicaId> siblings, Runtime& runtime, Send send)
      : siblings_(std::move(siblings)), runtime_(runtime), send_(std::move(send)) {}

  [[nodiscard]] const std::vector<ReplicaId>& siblings() const { return siblings_; }
  void tell(const center::AccessMessage& message) const;
  /// Gives the answers once they are `enough`, or all that are connected have answered, or two seconds have passed.
  /// An answer without a list is an abstention.
  void ask(center::AccessMessage question, std::size_t enough, std::function<void(const Answers&)> done);
  void answer(ReplicaId asker, const center::AccessMessage& question, center::AccessMessage answer) const;
  void take_answer(ReplicaId from, center::AccessMessage answer);

 private:
  struct Open {
    std::size_t enough = 0;
    std::function<void(const Answers&)> done;
    Answers answers;
    std::set<ReplicaId> awaited;
  };

  void close(std::uint64_t question);

  std::vector<ReplicaId> siblings_;
  Runtime& runtime_;
  Send send_;
  std::map<std::uint64_t, Open> open_;
};

}  // namespace tieline::node
