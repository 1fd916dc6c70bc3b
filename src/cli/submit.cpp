#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include "base/check.hpp"
#include "base/files.hpp"
#include "cli/commands.hpp"
#include "cli/folder_model.hpp"
#include "cli/options.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/submission.hpp"
#include "cli/table.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

constexpr double patience_s = 10;

struct SubmitOptions {
  ReplicaDiscovery where;
  Submission submission;
  std::string file;
  std::string model;
  std::optional<std::string> contingencies;
  double wait_s = 0;
  bool json = false;
};

void submit_model(const SubmitOptions& options) {
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::admin, ReplicaDiscovery::Default::only_center);
  const Registration sent =
      register_model(replica_client, options.model, options.contingencies, for_seconds(patience_s));
  const Json answer = expect(sent.response);
  const auto center = options.where.center_folder().value_or(std::filesystem::absolute(options.model).parent_path());
  note_registration(center, options.model, options.contingencies, answer.at("model_version"), sent.rank);
  if (options.json) {
    fmt::print("{}\n", answer.dump());
    return;
  }
  fmt::print("saved as model version {}\n", text_of(answer.at("model_version")));
  Table table({"table", ">rows", ">added", ">removed", ">changed"});
  for (const auto& [name, count] : answer.at("counts").items()) {
    const Json& changes = answer.at("changes").at(name);
    table.add({name, text_of(count), text_of(changes.at("added")), text_of(changes.at("removed")),
               text_of(changes.at("changed"))});
  }
  const Json& earlier = answer.at("compared_with");
  table.print(earlier.is_null() ? "The center's first model" : "Compared with version " + text_of(earlier), 0);
  for (const Json& remark : answer.at("remarks")) {
    fmt::print("{}\n", text_of(remark));
  }
}

void submit_snapshot(SubmitOptions& options) {
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::submit, ReplicaDiscovery::Default::only_center);
  options.submission.text = read_file(options.file);
  const Response response = submit(replica_client, options.submission, for_seconds(patience_s));
  // The replica knows the file only by its ID.
  const std::string remote_name = fmt::format("snapshot {}", options.submission.snapshot);
  if (response.status == 400 && response.message().starts_with(remote_name)) {
    throw InputError(options.file + printable(response.message().substr(remote_name.size())));
  }
  Json answer = expect(response);
  if (!options.json) {
    fmt::print("snapshot {} is saved, against model version {}\n", options.submission.snapshot,
               text_of(answer.at("model_version")));
  }
  if (options.wait_s > 0) {
    answer.update(expect(replica_client.await_outcome(options.submission.snapshot, for_seconds(options.wait_s))));
  }
  if (options.json || options.wait_s > 0) {
    fmt::print("{}\n", options.json ? answer.dump() : state_line(answer));
  }
  if (options.wait_s > 0 && answer.at("state") != "published") {
    throw Exit{ExitCode::incomplete};
  }
  if (options.wait_s > 0 && absl::StrContains(absl::AsciiStrToLower(options.submission.text), "_measured")) {
    const Response area = replica_client.get(solution_path(options.submission.snapshot) + "/area?lists=");
    fmt::print(stderr, "{}", area.ok() ? fit_line(expect(area)) : "");
  }
}

}  // namespace

void add_submit(CLI::App& app) {
  auto options = std::make_shared<SubmitOptions>();
  Submission& submission = options->submission;
  CLI::App& command = *app.add_subcommand("submit", "Submit a center's snapshot, or register its model");
  options->where.declare(command);
  CLI::Option* id =
      command.add_option("id", submission.snapshot, "The snapshot's ID, which all centers share")->check(positive_id());
  CLI::Option* file = command.add_option("file", options->file, "The snapshot's CSV file");
  // No default: the clock would pass old readings off as fresh, and make a second try another submission.
  CLI::Option* measured = command.add_option("--measured-at", submission.measured_at,
                                             "When the readings were taken, such as 2026-01-31T12:00:00Z");
  id->needs(file, measured);
  command.add_option("--model-version", submission.model_version, "Needed once the center has two models")->needs(id);
  command.add_flag("--partial", submission.partial, "Take loads and outputs that the file lacks from the model")
      ->needs(id);
  command.add_option("--wait", options->wait_s, "Then wait up to this many seconds for the outcome")
      ->check(seconds_from(0))
      ->needs(id);
  CLI::Option* model =
      command.add_option("--model", options->model, "Register this MATPOWER file instead")->excludes(id);
  command
      .add_option("--contingencies", options->contingencies, "The model's outage list. Default: every single outage")
      ->needs(model);
  command.add_flag("--json", options->json, "Print the answer as JSON");
  command.callback([options] {
    if (!options->model.empty()) {
      submit_model(*options);
    } else if (!options->file.empty()) {
      submit_snapshot(*options);
    } else {
      throw InputError("give a snapshot's ID and file, or --model FILE");
    }
  });
}

}  // namespace tieline::cli
