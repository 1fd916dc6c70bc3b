#pragma once

// Turns the manifests of a finished solve into what is stored.

#include <functional>
#include <ranges>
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
peer::Assessment assess(SnapshotId snapshot, const peer::BaseResult& base,
                        std::span<const peer::Manifest* const> manifests);

/// Gives the serialised Detail of an answer.
using FindDetail = std::function<std::string_view(AnswerId)>;

/// The answers whose states make up one center's base solution. There are none if it has no solved island.
std::vector<AnswerId> base_answers(CenterId center, const peer::BaseResult& base);
/// Those states.
center::Detail base_detail(CenterId center, const peer::BaseResult& base, const FindDetail& find);

/// Those of the center's answers that an owner has taken for other tie flows than the center computed. Nothing that
/// rests on one may be sealed.
std::vector<AnswerId> misread_answers(CenterId center, std::span<const peer::Manifest* const> manifests,
                                      const FindDetail& find);

struct AreaRecord {
  center::AreaResults results;
  std::string states;  ///< A serialised OutageStates, and then a PackedStates.
};

/// One center's private part: exactly the answers that `base` and `manifests` name for it. What `find`
/// gives must last until this returns.
AreaRecord collect(CenterId center, const peer::BaseResult& base, std::span<const peer::Manifest* const> manifests,
                   const FindDetail& find);

center::OutageFindings parse_findings(std::string_view bytes);
/// Each is parsed as it is reached.
inline auto all_findings(const center::AreaResults& results) {
  return std::views::transform(results.findings(), parse_findings);
}
/// One for each island in which the outage has any.
std::vector<center::OutageFindings> findings_of(const center::AreaResults& results, std::uint64_t key);

/// A serialised OutageState or OutageFindings. Most are only copied, and parsing them would take far longer.
struct SerialisedItem {
  std::uint64_t key = 0;
  std::string_view bytes;
};

class StateGroup;

/// An AreaRecord's `states`, of which only those that are asked for are parsed.
class StateIndex {
 public:
  /// `outages` are all those of the solution, in any order.
  StateIndex(std::shared_ptr<const std::string> states,
             const google::protobuf::RepeatedPtrField<peer::OutageResult>& outages);
  /// One for each of the area's islands that the outage touches. Gives nothing if the states are malformed.
  [[nodiscard]] std::optional<std::vector<center::OutageState>> find(OutageKey outage) const;
  /// One of the assessment's outages, with the rotation that packing has moved to the states.
  [[nodiscard]] peer::OutageResult with_rotation(const peer::Assessment& assessment, int position) const;

 private:
  void add(int field, const SerialisedItem& item);

  std::shared_ptr<const std::string> states_;
  std::vector<std::uint64_t> keys_;    ///< In order.
  std::vector<SerialisedItem> items_;  ///< Those in no group, in order of key. Up to 0.6.0 that was all.
  std::vector<std::shared_ptr<const StateGroup>> groups_;
  std::vector<double> rotations_rad_;
  std::vector<std::string> exponents_;
  bool is_whole_ = false;
};

}  // namespace tieline::solver
