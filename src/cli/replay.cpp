#include <absl/time/clock.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <future>
#include <set>
#include <thread>

#include "base/check.hpp"
#include "base/files.hpp"
#include "cli/commands.hpp"
#include "cli/options.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/submission.hpp"
#include "cli/wording.hpp"
#include "grid/formats/study.hpp"
#include "node/settings/layout.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

/// How long past the deadline an outcome may take to be decided and read.
constexpr double grace_s = 15;
constexpr std::chrono::seconds wait_for_models(1);
constexpr std::uint64_t most_skipped_ids = 100'000;

struct ReplayOptions {
  fs::path federation;
  double period_s = 30;   ///< From one snapshot's start to the next one's, which also waits for its outcome.
  std::size_t count = 0;  ///< 0 for each file once. More than there are files starts over with the first.
  bool json = false;
};

struct Member {
  std::string name;
  std::map<SnapshotId, fs::path> snapshots;
  ReplicaClient replica_client;
};

/// What one center saw of one snapshot.
struct Witness {
  std::string center;
  Clock::time_point began;
  Clock::time_point ended;
  Json state;
  std::string solution;
  std::string trouble;
};

std::set<SnapshotId> file_numbers(const std::vector<Member>& members) {
  std::set<SnapshotId> numbers;
  for (const Member& member : members) {
    for (const auto& [number, file] : member.snapshots) {
      numbers.insert(number);
    }
  }
  if (numbers.empty()) {
    throw InputError("no center has a folder snapshots/ with files 1.csv, 2.csv and so on");
  }
  return numbers;
}

/// The first ID after `last` and after the latest solution that no center has used.
std::uint64_t next_id(ReplicaClient& anyone, std::uint64_t last) {
  const Json latest = expect(anyone.get("/v1/status")).at("latest");
  const std::uint64_t first = std::max(last, latest.is_null() ? 0 : latest.at("snapshot").get<std::uint64_t>()) + 1;
  for (std::uint64_t id = first; id < first + most_skipped_ids; ++id) {
    const Response response = anyone.get(fmt::format("/v1/snapshots/{}", id));
    if (response.status == 404) {
      return id;
    }
    expect(response);
  }
  throw std::runtime_error(fmt::format("the {} IDs from {} on are all taken", most_skipped_ids, first));
}

Response get_from(Member& member, const std::string& path, const std::function<bool()>& keep_trying) {
  return member.replica_client.insist([&](Client& client) { return client.get(path, std::chrono::seconds(5)); },
                                      keep_trying);
}

struct UnknownNewest : InputError {
  using InputError::InputError;
};

/// None if the center has no model, which it says better itself.
std::optional<std::string> newest_model(Member& member, const std::function<bool()>& keep_trying) {
  const Json newest = expect(get_from(member, "/v1/status", keep_trying)).at("newest_models");
  if (newest.size() > 1) {
    throw UnknownNewest(fmt::format(
        "{}'s newest model may be any of {}, since one came without a rank or was lost; register the right one with "
        "`tieline submit --model`",
        member.name, text_of(newest)));
  }
  return newest.empty() ? std::nullopt : std::optional(text_of(newest.front()));
}

using Version = std::shared_future<std::optional<std::string>>;

/// A center that cannot name its model ends the run before any other has used up the ID. One that is down does not.
std::vector<Version> newest_models(std::vector<Member>& members, const std::function<bool()>& keep_trying,
                                   std::atomic<bool>& refused) {
  std::vector<Version> versions;
  std::ranges::transform(members, std::back_inserter(versions), [&](Member& member) {
    return std::async(std::launch::async, newest_model, std::ref(member), keep_trying).share();
  });
  const Clock::time_point until = Clock::now() + wait_for_models;
  for (const Version& version : versions) {
    try {
      if (version.wait_until(until) == std::future_status::ready) {
        version.get();
      }
    } catch (const UnknownNewest&) {
      refused = true;
      throw;
    } catch (const std::exception&) {
      continue;  // Its part tells of it.
    }
  }
  return versions;
}

Witness take_part(Member& member, const Version& version, Submission submission,
                  const std::function<bool()>& keep_trying, const std::function<bool()>& keep_waiting) {
  Witness witness{.center = member.name, .began = Clock::now()};
  try {
    submission.model_version = version.get();
    witness.began = Clock::now();
    expect(submit(member.replica_client, submission, keep_trying));
    // Another center may learn of a refusal first, and only this one can say where to look in its own data.
    witness.state = expect(member.replica_client.await_outcome(submission.snapshot, keep_waiting));
    if (witness.state.at("state") == "published") {
      Response read = get_from(member, solution_path(submission.snapshot), keep_trying);
      if (!read.ok()) {
        expect(read);
      }
      witness.solution = std::move(read.body);  // Parsed once the clock has stopped.
    }
  } catch (const std::exception& error) {
    witness.trouble = error.what();
  }
  witness.ended = Clock::now();
  return witness;
}

std::vector<Witness> play(std::vector<Member>& members, std::uint64_t id, SnapshotId file, double patience_s) {
  std::vector<std::string> texts;
  std::ranges::transform(members, std::back_inserter(texts), [&](const Member& member) {
    if (!member.snapshots.contains(file)) {
      throw InputError(fmt::format("{} has no snapshots/{}.csv, which another center has", member.name, raw(file)));
    }
    return read_file(member.snapshots.at(file));
  });
  const std::string measured_at = absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone());
  std::atomic<bool> refused = false;
  const std::function<bool()> patient = for_seconds(patience_s);
  const std::function<bool()> keep_trying = [&] { return !refused && patient(); };
  const std::vector<Version> versions = newest_models(members, keep_trying, refused);
  std::vector<std::future<Witness>> parts;
  parts.reserve(members.size());
  for (std::size_t index = 0; index < members.size(); ++index) {
    parts.push_back(std::async(std::launch::async, [&, index] {
      Witness witness = take_part(members[index], versions[index],
                                  {.snapshot = id, .measured_at = measured_at, .text = std::move(texts[index])},
                                  keep_trying, patient);
      if (!witness.state.is_null() && witness.state.at("state") == "incomplete") {
        refused = true;
      }
      if (!witness.trouble.empty()) {
        fmt::print(stderr, "tieline: snapshot {} at {}: {}\n", id, members[index].name, witness.trouble);
      }
      return witness;
    }));
  }
  std::vector<Witness> witnesses;
  std::ranges::transform(parts, std::back_inserter(witnesses), [](auto& part) { return part.get(); });
  return witnesses;
}

/// The snapshot's state, and for a published one its figures. The latency is null unless every center has read it.
/// `where_to_look` is by center.
Json summarise(std::uint64_t id, const std::vector<Witness>& witnesses, ReplicaClient& anyone) {
  const auto weight = [](const Json& state) {
    return state.is_null() ? 0 : state.at("state") == "pending" ? 1 : is_own_verdict(state) ? 2 : 3;
  };
  Json summary;
  Json solution;
  for (const Witness& witness : witnesses) {
    if (weight(witness.state) > weight(summary)) {
      summary = witness.state;
    }
    if (!witness.solution.empty()) {
      Json read = std::move(Json::parse(witness.solution).at("solution"));
      if (!solution.is_null() && read != solution) {
        throw std::runtime_error(fmt::format("the centers read solution {} differently", id));
      }
      solution = std::move(read);
    }
  }
  if (summary.is_null()) {
    throw std::runtime_error(fmt::format("no center took snapshot {} and told its outcome", id));
  }
  summary = as_decided(anyone, std::move(summary));
  summary["where_to_look"] = Json::object();
  for (const Witness& witness : witnesses) {
    if (!witness.state.is_null() && !witness.state.at("where_to_look").is_null()) {
      summary["where_to_look"][witness.center] = witness.state.at("where_to_look");
    }
  }
  const bool everywhere =
      std::ranges::none_of(witnesses, [](const Witness& witness) { return witness.solution.empty(); });
  const std::chrono::duration<double> latency = std::ranges::max_element(witnesses, {}, &Witness::ended)->ended -
                                                std::ranges::max_element(witnesses, {}, &Witness::began)->began;
  summary["latency_s"] = everywhere ? Json(latency.count()) : Json();
  for (const char* figure : {"digest", "max_tie_mismatch_pu", "contingencies"}) {
    summary[figure] = solution.is_null() ? Json() : solution.at(figure);
  }
  return summary;
}

void print_row(std::string_view id, std::string_view outcome, std::string_view combiner, std::string_view latency,
               std::string_view mismatch, std::string_view outages) {
  fmt::print("{:>8}  {:<10}  {:<10}  {:>9}  {:>12}  {}\n", id, outcome, combiner, latency, mismatch, outages);
}

void print_summary(const Json& summary) {
  const std::string id = text_of(summary.at("snapshot"));
  const std::string outcome = text_of(summary.at("state"));
  const Json& counts = summary.at("contingencies");
  if (counts.is_null()) {
    fmt::print("{:>8}  {:<10}  {}\n", id, outcome, explain(summary));
    for (const auto& [center, found] : summary.at("where_to_look").items()) {
      fmt::print("{:>8}  {:<10}  where to look in {}: {}\n", "", "", printable(center), text_of(found.at("message")));
    }
    return;
  }
  const Json& latency = summary.at("latency_s");
  print_row(id, outcome, combiner_text(summary.at("combiner")),
            latency.is_null() ? "-" : fmt::format("{:.3f} s", latency.get<double>()),
            fmt::format("{:.1e} pu", summary.at("max_tie_mismatch_pu").get<double>()),
            fmt::format("{} of {}", text_of(counts.at("solved")), text_of(counts.at("total"))));
}

/// True if all were published, and read alike at every center.
bool replay(const ReplayOptions& options) {
  const node::FederationConfig federation = node::read_federation(node::federation_file(options.federation));
  std::vector<Member> members;
  std::vector<Endpoint> everyone;
  for (const Center& center : federation.membership.centers) {
    const fs::path folder = node::center_folder(options.federation, center.name);
    const std::vector<Endpoint> replicas = center_endpoints(folder, node::Role::submit, federation);
    members.push_back({center.name, grid::snapshot_files(folder), ReplicaClient(replicas)});
    everyone.insert(everyone.end(), replicas.begin(), replicas.end());
  }
  const std::set<SnapshotId> numbers = file_numbers(members);
  const std::vector<SnapshotId> files(numbers.begin(), numbers.end());
  const double patience_s = std::chrono::duration<double>(federation.settings.deadline).count() + grace_s;
  const auto period = std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(options.period_s));

  ReplicaClient anyone(everyone);
  bool all_published = true;
  std::uint64_t id = 0;
  Clock::time_point due = Clock::now();
  for (std::size_t turn = 0; turn < (options.count == 0 ? files.size() : options.count); ++turn) {
    std::this_thread::sleep_until(due);
    id = next_id(anyone, id);
    if (turn == 0 && !options.json) {
      print_row("snapshot", "outcome", "combiner", "latency", "tie mismatch", "outages solved");
    }
    const Json summary = summarise(id, play(members, id, files[turn % files.size()], patience_s), anyone);
    options.json ? fmt::print("{}\n", summary.dump()) : print_summary(summary);
    all_published = all_published && !summary.at("latency_s").is_null();
    due = std::max(due + period, Clock::now());
  }
  return all_published;
}

}  // namespace

void add_replay(CLI::App& app) {
  auto options = std::make_shared<ReplayOptions>();
  CLI::App& command =
      *app.add_subcommand("replay", "Submit each center's snapshots to that center, and print the outcomes");
  command.add_option("federation", options->federation, "The folder that split wrote")->required();
  command.add_option("--period", options->period_s, "Seconds from one snapshot to the next; 0 for back to back")
      ->check(seconds_from(0))
      ->capture_default_str();
  command
      .add_option("--count", options->count,
                  "How many to submit, starting over when the files run out. Default: each once")
      ->check(CLI::PositiveNumber);
  command.add_flag("--json", options->json, "Print one JSON object per snapshot");
  command.callback([options] {
    if (!replay(*options)) {
      throw Exit{ExitCode::incomplete};
    }
  });
}

}  // namespace tieline::cli
