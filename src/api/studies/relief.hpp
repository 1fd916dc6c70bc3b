#pragma once

#include "api/http.hpp"
#include "node/service/study_service.hpp"

namespace tieline::api {

/// This center asked for a relief, or another has shared one.
inline bool has_relief(const study::Study& study) {
  return study.order->has_relieve() || (study.outcome && study.outcome->has_relief());
}

/// For a computing thread. The members that follow the study's marks, up to the closing brace.
node::Answer<Text> render_relief(const node::StudyResult& result, const Membership& membership);

}  // namespace tieline::api
