#pragma once

// Sending a center's files to its replicas. Sending the same again is harmless, so both calls insist.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "cli/contact.hpp"

namespace tieline::cli {

struct Submission {
  std::uint64_t snapshot = 0;
  std::string measured_at;
  std::optional<std::string> model_version;
  bool partial = false;
  std::string text;
};

Response submit(Contact& contact, const Submission& submission, const std::function<bool()>& keep_trying);

/// The answer of `/v1/models/ranks`. None from replicas that still run a release before 0.6.0.
std::optional<Json> read_ranks(Contact& contact, const std::function<bool()>& keep_trying);

/// Needs the admin token. The answer has `model_version`. Throws InputError if a file cannot be read.
Response register_model(Contact& contact, const std::filesystem::path& case_file,
                        const std::optional<std::filesystem::path>& outages_file,
                        const std::function<bool()>& keep_trying);

}  // namespace tieline::cli
