#pragma once

#include <cstddef>
#include <functional>
#include <string>
#include <vector>

#include "cli/client.hpp"
#include "cli/json.hpp"

namespace tieline::cli {

/// Replicas that can stand in for each other. One thread at a time.
class ReplicaClient {
 public:
  explicit ReplicaClient(const std::vector<Endpoint>& replicas);

  /// Makes `call` at the replica that answered last, then at each other one while the failure is transient, or
  /// is only that replica's word.
  Response ask(const std::function<Response(Client&)>& call);
  /// Each other replica's URL and its answer, asked all at once.
  std::vector<std::pair<std::string, Response>> ask_others(const std::string& path, Client::Timeout timeout);
  /// Every replica's answer, asked in turn.
  std::vector<Response> ask_each(const std::function<Response(Client&)>& call);
  /// `ask`, round after round for as long as `keep_trying` says.
  Response insist(const std::function<Response(Client&)>& call, const std::function<bool()>& keep_trying);

  /// Before a call that may take long, so that a paused replica costs only a short one. Only the first use asks.
  void find_one_that_answers();

  /// The usual timeout is a little over the longest that a replica waits for its siblings.
  Response get(const std::string& path, Client::Timeout timeout = short_timeout);
  /// Waits at a sibling too, so that a replica which pauses does not hold back the news of a solution.
  Response await_outcome(std::uint64_t snapshot, const std::function<bool()>& keep_trying);

  [[nodiscard]] const std::string& url() const { return clients_[current_].endpoint().url; }

 private:
  static constexpr Client::Timeout short_timeout = std::chrono::seconds(5);

  std::vector<Client> clients_;
  bool has_asked_ = false;
  std::size_t current_ = 0;
};

/// `state`, unless that is one center's own verdict and another replica has the ledger's.
Json as_decided(ReplicaClient& replica_client, Json state);

/// For 0, that of the latest.
std::string solution_path(std::uint64_t snapshot);

/// The answer's JSON. Throws InputError if the request was at fault, and std::runtime_error otherwise.
Json expect(const Response& response);

/// The solution, or the part that `more` adds to its path. If the snapshot has none, it says why and throws Exit.
Json read_solution(ReplicaClient& replica_client, std::uint64_t snapshot, const std::string& more,
                   Client::Timeout timeout);

/// The center's area, by a path that has a query. If it has too many violations to list, it gives the rest, with the
/// base case's alone as `violations`, and the replica's words as `unlisted`.
Json read_area(ReplicaClient& replica_client, const std::string& path, std::string_view lists);

/// Holds until `seconds` from now.
std::function<bool()> for_seconds(double seconds);

}  // namespace tieline::cli
