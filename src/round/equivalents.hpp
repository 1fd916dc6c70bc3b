#pragma once

#include <functional>

#include "round/keepers.hpp"
#include "round/solve.hpp"

namespace tieline::round {

/// Brings every other center's equivalent to this replica. Each crosses the wide area once: siblings divide the
/// centers among them, and fetch the rest from each other. A far replica that has the last one is sent only
/// the change, in under half the bytes.
class Equivalents {
 public:
  using All = solver::PerCenter<std::shared_ptr<const peer::Equivalent>>;

  explicit Equivalents(const Solve& solve) : solve_(solve), earlier_(solve.host.last_equivalents) {}

  /// So many of this center's first replicas divide the others among them. By default all do.
  void set_fetchers(std::uint32_t fetchers) { fetchers_ = fetchers; }
  void gather(const std::function<void(All)>& done);
  /// Only those that this center seals.
  void gather_kept(const std::function<void(KeptEquivalents)>& done);
  /// From an attempt with the same base.
  void inherit_kept(const Equivalents& earlier);
  void offer(peer::Equivalent own);
  /// A request for this center's, or for one that this replica passes on: to a sibling, or down a relay tree.
  void serve(const Duty& duty);
  /// As a delegate.
  void serve_members(const Duty& duty);

 private:
  struct Forms {
    std::shared_ptr<const peer::Equivalent> whole;
    std::shared_ptr<const peer::Equivalent> change;  ///< May be null.
  };

  /// The replica of `center` that brings in the equivalent of `author`.
  [[nodiscard]] std::uint32_t fetcher_at(CenterId center, std::uint32_t fetchers, CenterId author) const;
  /// Null unless it has a rounded Jacobian.
  [[nodiscard]] std::shared_ptr<const peer::Equivalent> earlier(CenterId author) const;
  void keep(CenterId author, Forms forms);
  void take(CenterId author, std::shared_ptr<const peer::Equivalent> given);
  void request(CenterId author, std::vector<Calls::Call>& calls);
  void await(const std::vector<CenterId>& authors, const std::function<void(All)>& done);
  Calls::Call call_to_delegate(CenterId delegate);
  Calls::Call call_to_source(CenterId author);
  Calls::Call call_to(ReplicaId holder, CenterId author);

  const Solve& solve_;
  All earlier_;
  std::uint32_t fetchers_ = solve_.host.center().replicas;
  bool has_requested_kept_ = false;
  solver::PerCenter<Later<Forms>> known_;
};

}  // namespace tieline::round
