#pragma once

#include "api/constraints/acknowledgements.hpp"
#include "api/http.hpp"

namespace tieline::api {

/// Without an ID in its path, it lists several. Throws InputError.
AcknowledgementRequest read_acknowledgement(const Request& request);

}  // namespace tieline::api
