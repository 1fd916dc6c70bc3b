#pragma once

// If every owner dealt with every center, messages would grow with the square of the centers. So those with few ties,
// the members, form regions of about the root of their number. Others put their questions to a region's delegate, which
// is one of its members, and it fetches the equivalents and manifests for all of them.

#include <functional>
#include <optional>
#include <vector>

#include "base/ports.hpp"
#include "proto/round.pb.h"
#include "solver/solver.hpp"

namespace tieline::round {

/// The replica that is asked first, of a member and of a delegate. It has the first batch, and so the equivalents. And
/// a question that builds on another finds that there, whichever way each has come.
inline constexpr std::uint32_t members_answerer = 0;

/// Fills in the base's `delegates`, unless the members are few. The duty rotates: across a wide area with every
/// snapshot, among those that answer soonest, and otherwise seldom.
void plan_regions(const solver::PerCenter<const peer::Outline*>& outlines,
                  const std::function<Duration(CenterId)>& latency, bool are_far, SnapshotId snapshot,
                  peer::Base& base);

/// Nothing for a center that is in no region.
std::optional<CenterId> delegate_of(CenterId center, const peer::Base& base);
/// Of all regions, in order.
std::vector<CenterId> members_of(const peer::Base& base);

/// Takes those of an exchange's questions that are better sent through a delegate, and gives them by delegate.
solver::PerCenter<peer::RegionQuestions> take_for_regions(solver::PerCenter<peer::Question>& questions, CenterId asker,
                                                          const peer::Base& base);
/// For a computing thread.
void read_answers(const google::protobuf::RepeatedField<std::uint32_t>& centers, const peer::SerialisedAnswers& given,
                  solver::PerCenter<peer::Answer>& answers);

}  // namespace tieline::round
