#pragma once

// Turns the manifests of a finished solve into what is stored.

#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "solver/solver.hpp"

namespace tieline::solver {

/// The same at every replica. Protobuf's usual serialization writes a map in an order that changes from run to run.
std::string stable_bytes(const peer::BaseResult& base);

/// Appends `more` to `manifest`.
void merge(peer::Manifest& manifest, const peer::Manifest& more);

/// The public part. The same arguments give the same bytes at every center, whatever the order of the manifests.
peer::Assessment assess(SnapshotId snapshot, const peer::BaseResult& base, std::span<const peer::Manifest> manifests);

struct AreaRecord {
  center::AreaResults results;
  std::string states;  ///< A serialised OutageStates.
};

/// One center's private part: exactly the answers that `base` and `manifests` name for it. `find` gives the
/// serialised Detail of each, which must last until this returns.
AreaRecord collect(CenterId center, const peer::BaseResult& base, std::span<const peer::Manifest> manifests,
                   const std::function<std::string_view(AnswerId)>& find);

/// A serialised OutageState or OutageFindings. Most are only copied, and parsing them would take far longer.
struct SerialisedItem {
  std::uint64_t key = 0;
  std::string_view bytes;
};

/// An AreaRecord's `states`, of which only those that are asked for are parsed.
class StateIndex {
 public:
  explicit StateIndex(std::shared_ptr<const std::string> states);
  /// Gives nothing if it is absent or malformed.
  [[nodiscard]] std::optional<center::OutageState> find(OutageKey outage) const;

 private:
  std::shared_ptr<const std::string> states_;
  std::vector<SerialisedItem> items_;
};

}  // namespace tieline::solver
