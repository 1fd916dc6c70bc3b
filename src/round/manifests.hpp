#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "base/ids.hpp"
#include "proto/round.pb.h"

namespace tieline::round {

/// One manifest with the outages of all `parts`, in their order.
peer::Manifest merged(const std::vector<std::shared_ptr<const peer::Manifest>>& parts);

/// All of its outages, and only the answers of the centers that are wanted.
peer::NamedManifest side_of(const std::string& digest, const peer::Manifest& manifest,
                            const std::function<bool(CenterId)>& is_wanted);

/// The keys of the outages of which the instant or the settled state used one of `answers`.
std::set<std::uint64_t> outages_resting_on(const peer::Manifest& manifest, const std::set<std::uint64_t>& answers);
/// Leaves out both states of these outages.
peer::Manifest without(const peer::Manifest& manifest, const std::set<std::uint64_t>& keys);

}  // namespace tieline::round
