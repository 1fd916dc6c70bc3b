#include "cli/replica_client.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/check.hpp"
#include "cli/commands.hpp"
#include "cli/wording.hpp"
#include "store/disk/rest.hpp"

namespace tieline::cli {

using namespace std::chrono_literals;

namespace {

constexpr auto longest_poll = 4s;

/// Gives nothing if the wait has `ended` first, and otherwise ends it.
std::optional<Response> await_publication(Endpoint replica, const std::string& path, const std::stop_source& ended) {
  Client client(std::move(replica));
  for (auto pause = 300ms; store::rest(ended.get_token(), pause);) {
    Response response = client.get(path, longest_poll, ended.get_token());
    const Json body = Json::parse(response.body, nullptr, false);
    const Json state = response.ok() && body.contains("state") ? body.at("state") : Json();
    if (state == "published") {
      ended.request_stop();
      return response;
    }
    pause = state == "pending" ? 0ms : 300ms;
  }
  return std::nullopt;
}

}  // namespace

ReplicaClient::ReplicaClient(const std::vector<Endpoint>& replicas) : clients_(replicas.begin(), replicas.end()) {
  check(!clients_.empty(), "a client has a replica");
}

Response ReplicaClient::ask(const std::function<Response(Client&)>& call) {
  has_asked_ = true;
  Response best;
  for (std::size_t tries = 0; tries < clients_.size(); ++tries) {
    Response response = call(clients_[current_]);
    if (!response.transient() && !response.is_one_replicas_word()) {
      return response;
    }
    // A replica's own words say more than another's silence, and one that does not refuse may yet serve.
    if (best.status == 0 || (best.is_one_replicas_word() && response.status != 0)) {
      best = std::move(response);
    }
    current_ = (current_ + 1) % clients_.size();
  }
  return best;
}

std::vector<Response> ReplicaClient::ask_each(const std::function<Response(Client&)>& call) {
  std::vector<Response> answers;
  std::ranges::transform(clients_, std::back_inserter(answers), call);
  return answers;
}

Response ReplicaClient::insist(const std::function<Response(Client&)>& call, const std::function<bool()>& keep_trying) {
  Response response = ask(call);
  while (response.transient() && keep_trying()) {
    std::this_thread::sleep_for(100ms);
    response = ask(call);
  }
  return response;
}

void ReplicaClient::find_one_that_answers() {
  if (!has_asked_ && clients_.size() > 1) {
    get("/v1/health");
  }
}

Response ReplicaClient::get(const std::string& path, Client::Timeout timeout) {
  if (timeout > short_timeout) {
    find_one_that_answers();
  }
  return ask([&](Client& client) { return client.get(path, timeout); });
}

std::vector<std::pair<std::string, Response>> ReplicaClient::ask_others(const std::string& path,
                                                                        Client::Timeout timeout) {
  std::vector<std::future<std::pair<std::string, Response>>> calls;
  for (Client& client : clients_) {
    if (&client != &clients_[current_]) {
      calls.push_back(
          std::async(std::launch::async, [&] { return std::pair(client.endpoint().url, client.get(path, timeout)); }));
    }
  }
  std::vector<std::pair<std::string, Response>> answers;
  std::ranges::transform(calls, std::back_inserter(answers), [](auto& call) { return call.get(); });
  return answers;
}

Response ReplicaClient::await_outcome(std::uint64_t snapshot, const std::function<bool()>& keep_trying) {
  const std::string path = fmt::format("/v1/snapshots/{}?wait=1", snapshot);
  const auto undecided = [](const Response& response) {
    return response.status == 404 || (response.ok() && expect(response).at("state") == "pending");
  };
  const std::size_t sibling = (current_ + 1) % clients_.size();
  std::stop_source ended;
  std::future<std::optional<Response>> second_opinion;
  if (sibling != current_) {
    second_opinion = std::async(std::launch::async, await_publication, clients_[sibling].endpoint(), path, ended);
  }
  const absl::Cleanup end = [&] { ended.request_stop(); };
  const auto goes_on = [&] { return !ended.stop_requested() && keep_trying(); };
  Response response;
  do {
    response = insist([&](Client& client) { return client.get(path, longest_poll, ended.get_token()); }, goes_on);
  } while (undecided(response) && goes_on());
  if (ended.request_stop()) {
    return response;
  }
  current_ = sibling;
  return second_opinion.get().value();
}

Json as_decided(ReplicaClient& replica_client, Json state) {
  if (is_own_verdict(state)) {
    // The others reach their deadline at about the same time, and decide a moment after it.
    const std::string path = fmt::format("/v1/snapshots/{}?wait=2", text_of(state.at("snapshot")));
    const auto is_patient = for_seconds(2);
    do {
      for (const auto& [url, response] : replica_client.ask_others(path, 3s)) {
        if (Json other = response.ok() ? expect(response) : state;
            other.at("state") != "pending" && !is_own_verdict(other)) {
          return other;
        }
      }
      std::this_thread::sleep_for(100ms);
    } while (is_patient());
  }
  return state;
}

std::string solution_path(std::uint64_t snapshot) {
  return "/v1/solutions/" + (snapshot == 0 ? "latest" : std::to_string(snapshot));
}

Json expect(const Response& response) {
  if (response.ok()) {
    return Json::parse(response.body);
  }
  const std::string message = printable(response.message());
  if (response.status == 0) {
    throw std::runtime_error("no replica answers: " + message);
  }
  if (response.status < 500 && response.status != 404 && response.status != 410) {
    throw InputError(message);
  }
  throw std::runtime_error(message);
}

Json read_solution(ReplicaClient& replica_client, std::uint64_t snapshot, const std::string& more,
                   Client::Timeout timeout) {
  const Response response = replica_client.get(solution_path(snapshot) + more, timeout);
  if (response.status == 404 && snapshot != 0) {
    if (const Response state = replica_client.get(fmt::format("/v1/snapshots/{}", snapshot)); state.ok()) {
      fmt::print(stderr, "tieline: {}\n", state_line(expect(state)));
      throw Exit{ExitCode::incomplete};
    }
  }
  return expect(response);
}

Json read_area(ReplicaClient& replica_client, const std::string& path, std::string_view lists) {
  constexpr int too_large = 413;
  const auto get = [&](std::string_view violations) {
    return replica_client.get(fmt::format("{}&lists={},{}", path, lists, violations), Client::usual_timeout);
  };
  const Response whole = get("violations");
  if (whole.status != too_large) {
    return expect(whole);
  }
  Json area = expect(get("base_violations"));
  area["violations"] = std::move(area.at("base_violations"));
  area["unlisted"] = whole.message();
  return area;
}

std::function<bool()> for_seconds(double seconds) {
  return [seconds, start = std::chrono::steady_clock::now()] {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count() < seconds;
  };
}

}  // namespace tieline::cli
