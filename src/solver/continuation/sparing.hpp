#pragma once

// An outage fades with distance, so most areas of a large island hardly move between the points of its curve. Such an
// area is *spared* a point: its last answer stands for it, to first order. It is asked again once it has moved further,
// and at every state that may be the result. One link then covers all that it was spared. An area with a bus near its
// nose is never spared, and nor is one that the outage takes anything from.
//
// A plant of a spared area may touch a limit unseen. Only opposed plants could turn the curve there, and stiff ties
// take their effect across any number of borders. So nobody is spared in an island that may have some.

#include "solver/continuation/equivalents.hpp"

namespace tieline::solver {

/// Whether those areas are known to have no opposed plants. One that has some says that it is frail, so each that is
/// never spared must have answered.
bool show_no_opposed_plants(const Parties& parties, const EquivalentList& areas);

/// Whether the area's last answer is as good as one at `boundary`, which is its part of a point's.
bool may_be_spared(const Parties::Party& party, const Equivalent& area, std::span<const double> boundary);

/// What is known of it at such a point.
std::shared_ptr<const Equivalent> spared(const Parties::Party& party, std::shared_ptr<const Equivalent> area);

/// One state stands for the area at both ends of a link, or no plant of it has switched at either. And the question's
/// steps keep to the straight way between the two, so that none would on the way.
bool is_spared_the_link(const Parties::Party& party, const Equivalent& from, const Equivalent& to,
                        const peer::LinkQuestion& question);

/// What it would answer about that link.
peer::LinkAnswer link_of_one_state(const Parties::Party& party);

}  // namespace tieline::solver
