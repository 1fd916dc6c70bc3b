#pragma once

#include <vector>

#include "node/desk/desk.hpp"
#include "node/desk/horizon.hpp"

namespace tieline::node {

/// As Desk::approve.
void record_approval(const Desk::Context& context, Horizon& horizon, const ApprovalRequest& request,
                     const Answered<std::vector<CenterId>>& done);

}  // namespace tieline::node
