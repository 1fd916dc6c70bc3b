#pragma once

// A center's backup site takes over from the others. ledger/site_lease.hpp says how those are shut out.

#include <map>

#include "node/service/held_solutions.hpp"
#include "node/service/read_watermark.hpp"

namespace tieline::node {

/// When the standby of each replica last said that it waits.
using Standbys = std::map<std::uint32_t, Instant>;

/// What a takeover would do now, and what is left of an earlier one. It is refused at a replica of another site, and if
/// too few standbys wait to make a majority.
Answer<SiteTakeover> assess_takeover(const ClientService::Context& context, const HeldSolutions& held,
                                     const Standbys& standbys);

/// Proposes it, unless the center has a majority, or it would lose something and that is not accepted. The ledger takes
/// it only if nothing has happened since the assessment, so the losses in the answer are all that there are.
void take_over(const ClientService::Context& context, const HeldSolutions& held, const Standbys& standbys,
               ReadWatermark& watermark, bool accepts_loss, const Answered<SiteTakeover>& done);

}  // namespace tieline::node
