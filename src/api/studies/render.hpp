#pragma once

#include <string>
#include <vector>

#include "api/json_writer.hpp"
#include "api/provenance.hpp"
#include "node/service/study_service.hpp"

namespace tieline::api {

inline Provenance provenance_of(const study::Study& study) {
  return study.is_advisory() ? Provenance::advisory : Provenance::study;
}

/// The members with which every view of a study begins, so that none can be taken for a solution's.
void write_study_marks(JsonWriter& json, const study::Study& study, WallTime now, CenterId own,
                       const Membership& membership);

/// Those, its order and its state. `result` may be null.
void write_study(JsonWriter& json, const study::Study& study, const node::StudyResult* result, WallTime now,
                 CenterId own, const Membership& membership);

/// Why a study that is not done has no results.
std::string describe_lack(const study::Study& study, const Membership& membership);

}  // namespace tieline::api
