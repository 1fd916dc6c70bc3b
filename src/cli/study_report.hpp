#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>

#include "cli/replica_client.hpp"

namespace tieline::cli {

struct StudyView {
  std::optional<std::string> contingency;
  std::optional<std::string> plan_file;
  bool settled = false;
  std::size_t rows = 10;
  bool json = false;

  void declare(CLI::App& command);
};

/// Waits for the study to end, and prints it. Throws Exit if it has failed.
void report_study(ReplicaClient& replica_client, const std::string& id, const StudyView& view);

void print_study_list(const Json& studies, std::size_t rows);

}  // namespace tieline::cli
