#pragma once

#include <string>
#include <string_view>

#include "node/service/study_service.hpp"

namespace tieline::api {

// All of these throw InputError.

node::StudyRequest read_study_request(const std::string& body, const Membership& membership, CenterId own);
bool read_advisory_setting(const std::string& body);
study::StudyId parse_study_id(std::string_view text);

}  // namespace tieline::api
