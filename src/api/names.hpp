#pragma once

// How IDs and codes are spelt in answers.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "api/json_writer.hpp"
#include "base/federation.hpp"
#include "proto/outcome.pb.h"

namespace tieline::api {

std::string key_name(std::uint64_t key);
std::optional<std::string_view> reason_name(peer::Reason reason);
/// Why no search was made for an outage, if none was.
std::optional<std::string_view> unstudied_name(const peer::OutageResult& outage);
std::optional<std::string_view> stage_name(peer::Stage stage);

void write_combiner(JsonWriter& json, const Membership& membership, std::optional<ReplicaId> combiner);

}  // namespace tieline::api
