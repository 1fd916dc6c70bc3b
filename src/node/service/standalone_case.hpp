#pragma once

#include "node/service/client_service.hpp"

namespace tieline::node {

/// The area as a MATPOWER case that stands alone. Its comment starts with `title`, and lists the injections.
std::string standalone_case(const AreaRead& area, std::optional<solver::OutageKey> outage, std::string title);

}  // namespace tieline::node
