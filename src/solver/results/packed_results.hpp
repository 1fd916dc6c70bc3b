#pragma once

// The stored form of what is kept for good. Unpacking also reads the plain messages that versions up to 0.4.0 stored,
// and throws std::runtime_error for anything else. See journal/decisions/results/what-is-kept-for-good.md.

#include <optional>
#include <string>
#include <string_view>

#include "base/digest.hpp"
#include "proto/results.pb.h"

namespace tieline::solver {

struct PublicBlobs {
  Blob assessment;  ///< It names the roster.
  Blob roster;
};

/// Cuts flows to nine digits and mismatches to two. The outages' rotations are of no use without their states, and are
/// appended to these, a serialised OutageStates.
PublicBlobs pack(peer::Assessment assessment, std::string& states);
/// The digest of the roster that a stored assessment needs, if any.
std::optional<std::string> roster_of(std::string_view stored);
void unpack(std::string_view stored, std::string_view roster, peer::Assessment& assessment);

Blob pack(center::AreaResults results);
void unpack(std::string_view stored, const peer::Assessment& assessment, center::AreaResults& results);

}  // namespace tieline::solver
