#pragma once

// Every replica waits for the base, and nearly all of its result is the ties' flows, which only a seal needs. So the
// combiner sends a summary, and the whole result follows while the outages are solved.

#include <span>
#include <string>

#include "proto/round.pb.h"
#include "proto/solve.pb.h"

namespace tieline::round {

/// What a stamp names.
std::string digest_of(const peer::BaseResult& result);

/// Sets only the result and the energised ties. `outlines` are those that the base case was solved from.
peer::Base summary(const peer::BaseResult& result, std::span<const peer::Outline* const> outlines);

/// All of the result that the area with the outline `own` needs to settle.
peer::BaseResult expand(const peer::Base& summary, const peer::Outline& own);

}  // namespace tieline::round
