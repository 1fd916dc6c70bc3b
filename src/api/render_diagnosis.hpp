#pragma once

#include "api/json_writer.hpp"
#include "node/service/client_service.hpp"

namespace tieline::api {

/// The member `where_to_look` of a snapshot's state, with one sentence that every client can show as it is.
void write_diagnosis(JsonWriter& json, const node::SnapshotState& state, const Membership& membership);

}  // namespace tieline::api
