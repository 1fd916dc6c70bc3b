#pragma once

#include <memory>

#include "round/bundle.hpp"
#include "round/whole_result.hpp"

namespace tieline::round {

/// Builds the same seal as the sibling that seals, from the manifests that it relays and the details that are here
/// already. The seal then need not cross a slow link while all centers wait. If this fails, the store sends it.
class Copyist {
 public:
  Copyist(const Site& site, const Solve& solve, WholeResult& whole, Equivalents& equivalents)
      : site_(site), solve_(solve), whole_(whole), equivalents_(equivalents) {}

  void take(center::RelayedManifest relayed);
  void rebuild(store::Rebuilt done);

 private:
  [[nodiscard]] bool complete() const { return manifests_.size() == solve_.host.membership.centers.size(); }

  const Site& site_;
  const Solve& solve_;
  WholeResult& whole_;
  Equivalents& equivalents_;
  Manifests manifests_;
  Later<std::shared_ptr<const store::Bundle>> bundle_;  ///< Null if a detail is gone.
};

}  // namespace tieline::round
