#pragma once

#include <vector>

#include "node/service/client_service.hpp"
#include "node/service/read_watermark.hpp"

namespace tieline::node {

/// As ClientService::approve.
void record_approval(const ClientService::Context& context, ReadWatermark& watermark, const ApprovalRequest& request,
                     const Answered<std::vector<CenterId>>& done);

}  // namespace tieline::node
