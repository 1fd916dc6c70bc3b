#include "cli/submission.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/check.hpp"
#include "cli/user_tables.hpp"

namespace tieline::cli {

using namespace std::chrono_literals;

Response submit(ReplicaClient& replica_client, const Submission& submission, const std::function<bool()>& keep_trying) {
  const std::string path =
      fmt::format("/v1/snapshots/{}?measured_at={}{}{}", submission.snapshot, escape(submission.measured_at),
                  submission.model_version ? "&model_version=" + escape(*submission.model_version) : "",
                  submission.partial ? "&partial=true" : "");
  // A paused replica is left soon, and a slow machine gets longer with each try.
  Client::Timeout timeout = 2s;
  const auto put = [&](Client& client) {
    const auto began = std::chrono::steady_clock::now();
    Response response = client.send("PUT", path, "text/csv", submission.text, timeout);
    if (std::chrono::steady_clock::now() - began >= timeout) {
      timeout = std::min(2 * timeout, Client::usual_timeout);
    }
    return response;
  };
  return replica_client.insist(put, keep_trying);
}

Json read_ranks(ReplicaClient& replica_client, const std::function<bool()>& keep_trying) {
  replica_client.find_one_that_answers();
  const Response response =
      replica_client.insist([](Client& client) { return client.get("/v1/models/ranks", 15s); }, keep_trying);
  return expect(response);
}

Registration register_model(ReplicaClient& replica_client, const std::filesystem::path& case_file,
                            const std::optional<std::filesystem::path>& outages_file,
                            const std::function<bool()>& keep_trying, std::optional<std::uint64_t> rank) {
  Json files{{"case", read_model_text(case_file)}, {"case_name", case_file.filename().string()}};
  if (outages_file) {
    files["contingencies"] = read_table_text(*outages_file);
    files["contingencies_name"] = outages_file->filename().string();
    try {
      std::ignore = files["contingencies"].dump();
    } catch (const Json::type_error& error) {  // Replacing letters could merge two outages' names.
      throw InputError(fmt::format("{}: save it as UTF-8 ({})", outages_file->string(), error.what()));
    }
  }
  // Old case files have Latin-1 letters in their comments.
  const std::string body = files.dump(-1, ' ', false, Json::error_handler_t::replace);
  // Every try has the same rank, so one that is given up and arrives late passes no later registration.
  const Json ranks = read_ranks(replica_client, keep_trying);
  const std::uint64_t asked = rank.value_or(ranks.at("next_rank").get<std::uint64_t>());
  const std::string path = fmt::format("/v1/models?rank={}", asked);
  const auto post = [&](Client& client) { return client.send("POST", path, "application/json", body, 2min); };
  return {replica_client.insist(post, keep_trying), asked};
}

}  // namespace tieline::cli
