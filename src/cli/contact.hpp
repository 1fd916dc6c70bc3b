#pragma once

// How the commands find a center's replicas and talk to whichever one answers.

#include <CLI/CLI.hpp>
#include <cstddef>
#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cli/client.hpp"
#include "node/config.hpp"

namespace tieline::cli {

using Json = nlohmann::ordered_json;

/// Replicas that can stand in for each other. One thread at a time.
class Contact {
 public:
  explicit Contact(const std::vector<Endpoint>& replicas);

  /// Makes `call` at the replica that answered last, then at each other one while the failure is transient.
  Response ask(const std::function<Response(Client&)>& call);
  /// Each other replica's URL and its answer, asked all at once.
  std::vector<std::pair<std::string, Response>> ask_others(const std::string& path, Client::Timeout timeout);
  /// `ask`, round after round for as long as `keep_trying` says.
  Response insist(const std::function<Response(Client&)>& call, const std::function<bool()>& keep_trying);

  /// The usual timeout is a little over the longest that a replica waits for its siblings.
  Response get(const std::string& path, Client::Timeout timeout = std::chrono::seconds(5));
  /// Waits for a short while, so that a paused replica is soon left for another.
  Response await_outcome(std::uint64_t snapshot, const std::function<bool()>& keep_trying);

  [[nodiscard]] const std::string& url() const { return clients_[current_].endpoint().url; }

 private:
  std::vector<Client> clients_;
  std::size_t current_ = 0;
};

/// The answer's JSON. Throws InputError if the request was at fault, and std::runtime_error otherwise.
Json expect(const Response& response);

/// Holds until `seconds` from now.
std::function<bool()> for_seconds(double seconds);

/// Accepts a snapshot's ID: a positive number in plain decimal digits.
CLI::Validator positive_id();

struct Submission {
  std::uint64_t snapshot = 0;
  std::string measured_at;
  std::optional<std::string> model_version;
  bool partial = false;
  std::string text;
};

/// Every try sends exactly the same, so it is one submission however many replicas take it.
Response submit(Contact& contact, const Submission& submission, const std::function<bool()>& keep_trying);

/// The replicas whose settings lie in a center's folder, with the token for `role`.
std::vector<Endpoint> center_endpoints(const std::filesystem::path& center, node::Role role);

/// The options that say which replicas a command talks to.
class Whereabouts {
 public:
  enum class Default { first_center, any_center, only_center };

  void declare(CLI::App& command);
  /// `unnamed` says what to do in a federation's folder without --center. Throws InputError.
  [[nodiscard]] Contact contact(node::Role role, Default unnamed) const;

 private:
  [[nodiscard]] std::vector<Endpoint> by_url() const;
  [[nodiscard]] std::vector<std::filesystem::path> center_folders(Default unnamed) const;

  std::string where_;
  std::string center_;
  std::string token_file_;
  std::string authority_file_;
};

}  // namespace tieline::cli
