#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <set>
#include <thread>
#include <utility>

#include "cli/commands.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

struct WatchOptions {
  ReplicaDiscovery where;
  bool from_start = false;
  std::size_t count = 0;
  bool estimates = false;
  bool json = false;
};

/// A center that reaches no majority of the centers hears of no outcome, while the others may decide on.
void leave_a_cut_off_center(ReplicaClient& replica_client) {
  replica_client.ask([](Client& client) {
    Response response = client.get("/v1/status", std::chrono::seconds(3));
    const Json centers = response.ok() ? expect(response).at("centers") : Json::array();
    const auto in_reach = std::count_if(centers.begin(), centers.end(),
                                        [](const Json& center) { return center.at("reachable") == true; });
    return 2 * in_reach > std::ssize(centers) ? response : Response{};
  });
}

/// Prints a stream's events, and remembers where to resume at another replica.
class Watcher {
 public:
  Watcher(const WatchOptions& options, std::string after) : options_(options), after_(std::move(after)) {}

  void run(ReplicaClient& replica_client) {
    const auto follow = [&](Client& client) {
      heartbeats_ = 0;
      is_estimate_ = false;
      return client.follow(options_.estimates ? "/v1/events?alarms=true&estimates=true" : "/v1/events?alarms=true",
                           after_, [&](std::string_view line) { return take(line); });
    };
    while (options_.count == 0 || printed_ < options_.count) {
      has_heard_ = false;
      const Response response = replica_client.ask(follow);
      if (response.status == 409) {
        throw std::runtime_error(
            "the federation now has another history, as after every center has been restored. Watch again, with "
            "--from-start to see all that it has");
      }
      if (response.ok()) {
        if (heartbeats_ > 1) {
          leave_a_cut_off_center(replica_client);
        }
        continue;
      }
      if (!response.transient()) {
        expect(response);
      }
      // The cause may change, as when the replicas return with a shorter ledger.
      if (!has_heard_ && (!said_lately_ || !said_lately_())) {
        said_lately_ = for_seconds(60);
        fmt::print(stderr, "tieline: no replica is serving; trying until one is ({})\n", printable(response.message()));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
    }
  }

 private:
  bool take(std::string_view line) {
    said_lately_ = nullptr;
    has_heard_ = true;
    if (line.starts_with("id: ")) {
      coming_id_ = line.substr(4);
    } else if (line.starts_with(':')) {
      return ++heartbeats_ < 2;  // The first opens the stream.
    } else if (line.starts_with("data: ") && std::exchange(is_estimate_, false)) {
      print_estimate(line.substr(6));
    } else if (line == "event: estimate") {
      is_estimate_ = true;
    } else if (line.starts_with("data: ")) {
      const Json state = Json::parse(line.substr(6), nullptr, false);
      if (options_.json || !state.is_object()) {
        fmt::print("{}\n", printable(line.substr(6)));
      } else if (const Json alarms = state.value("alarms", Json()); alarms.is_null()) {
        fmt::print("{}\n", state_line(state));
      } else {
        fmt::print("{}. At {}, {}\n", state_line(state), text_of(alarms.at("center")), alarms_line(alarms));
      }
      after_ = coming_id_;
      return ++printed_ != options_.count;
    }
    return true;
  }

  /// Each stream begins with the one that stands.
  void print_estimate(std::string_view data) {
    const Json estimate = Json::parse(data, nullptr, false);
    if (!estimate.is_object() || !estimates_.insert(text_of(estimate.at("study"))).second) {
      return;
    }
    if (options_.json) {
      fmt::print("{}\n", printable(data));
      return;
    }
    const std::string subject = fmt::format("ESTIMATE of snapshot {} without {}", text_of(estimate.at("snapshot")),
                                            text_of(estimate.at("absent")));
    if (estimate.at("now").is_null()) {
      fmt::print("{}. {}", subject, caution_lines(estimate));
      return;
    }
    const std::string cautions = caution_words(estimate);
    fmt::print("{}. At {}, elements violated: {} now, {} after an outage; alarms raised: {}{}\n", subject,
               text_of(estimate.at("center")), text_of(estimate.at("now")), text_of(estimate.at("after_outage")),
               text_of(estimate.at("raised")), cautions.empty() ? "" : "; CAUTIONS: " + cautions);
  }

  const WatchOptions& options_;
  bool is_estimate_ = false;  ///< The event that is coming.
  std::set<std::string> estimates_;
  std::string after_;  ///< Where the next stream begins.
  std::string coming_id_;
  std::size_t printed_ = 0;
  std::size_t heartbeats_ = 0;         ///< In this stream.
  bool has_heard_ = false;             ///< In this round of the replicas, so those that failed early in it may be back.
  std::function<bool()> said_lately_;  ///< That no replica is serving.
};

}  // namespace

void add_watch(CLI::App& app) {
  auto options = std::make_shared<WatchOptions>();
  CLI::App& command = *app.add_subcommand("watch", "Print each snapshot's outcome, and its alarms, as it is decided");
  options->where.declare(command);
  command.add_flag("--from-start", options->from_start, "Begin with the federation's first outcome");
  command.add_option("--count", options->count, "Stop after this many outcomes")->check(CLI::PositiveNumber);
  command.add_flag("--estimates", options->estimates, "Also print the estimate of each snapshot that lacks a center");
  command.add_flag("--json", options->json, "Print one JSON object per line");
  command.callback([options] {
    ReplicaClient replica_client =
        options->where.replica_client(node::Role::read, ReplicaDiscovery::Default::any_center);
    const Json status = expect(replica_client.get("/v1/status"));
    if (!options->json) {
      fmt::print(stderr, "Watching at {}. Ctrl-C stops.\n", text_of(status.at("center")));
    }
    Watcher(*options, options->from_start ? "0" : status.at("event_id").get<std::string>()).run(replica_client);
  });
}

}  // namespace tieline::cli
