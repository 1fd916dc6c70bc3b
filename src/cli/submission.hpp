#pragma once

// Sending a center's files to its replicas. Sending the same again is harmless, so both calls insist.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "cli/replica_client.hpp"

namespace tieline::cli {

struct Submission {
  std::uint64_t snapshot = 0;
  std::string measured_at;
  std::optional<std::string> model_version;
  bool partial = false;
  std::string text;
};

Response submit(ReplicaClient& replica_client, const Submission& submission, const std::function<bool()>& keep_trying);

/// The answer of `/v1/models/ranks`.
Json read_ranks(ReplicaClient& replica_client, const std::function<bool()>& keep_trying);

struct Registration {
  Response response;       ///< It has `model_version`.
  std::uint64_t rank = 0;  ///< What was asked for.
};

/// Needs the admin token. The model becomes the newest, unless it is given the `rank` of an earlier registration.
/// Throws InputError if a file cannot be read.
Registration register_model(ReplicaClient& replica_client, const std::filesystem::path& case_file,
                            const std::optional<std::filesystem::path>& outages_file,
                            const std::function<bool()>& keep_trying, std::optional<std::uint64_t> rank = {});

}  // namespace tieline::cli
