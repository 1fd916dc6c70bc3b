// The commands study, relieve, forecast and advisory.

#include <fmt/format.h>

#include "base/check.hpp"
#include "cli/commands.hpp"
#include "cli/options.hpp"
#include "cli/relief_choice.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/study_report.hpp"
#include "cli/user_tables.hpp"
#include "cli/wording.hpp"
#include "node/identity/certificates.hpp"

namespace tieline::cli {
namespace {

using Default = ReplicaDiscovery::Default;

constexpr double patience_s = 10;

struct StudyOptions {
  ReplicaDiscovery where;
  std::uint64_t snapshot = 0;
  std::optional<std::string> file;
  std::vector<std::string> rows;
  std::vector<std::string> outages;
  bool base_case = false;
  std::vector<std::string> absent;
  std::optional<std::string> forecast_for;
  std::optional<double> deadline_s;
  std::optional<std::string> title;
  std::optional<std::string> with;
  std::optional<ReliefChoice> relieve;
  std::optional<std::string> earlier;
  bool list = false;
  StudyView view;
};

/// `place` is the parameter that tells this call from all others.
Response send(ReplicaClient& replica_client, const char* method, const std::string& path, const std::string& place,
              const char* content_type, const std::string& body) {
  replica_client.find_one_that_answers();
  const std::string placed = fmt::format("{}{}{}", path, path.find('?') == std::string::npos ? '?' : '&', place);
  return replica_client.insist([&](Client& client) { return client.send(method, placed, content_type, body); },
                               for_seconds(patience_s));
}

/// The parameter that every try of a write has, so that one which is given up and arrives late passes no later write.
std::string rank_from(ReplicaClient& replica_client, const std::string& path) {
  const Response response = replica_client.insist(
      [&](Client& client) { return client.get(path, std::chrono::seconds(5)); }, for_seconds(patience_s));
  return "rank=" + expect(response).at("next_rank").dump();
}

/// The replica knows the file only by `remote_name`.
Json expect_of_file(const Response& response, std::string_view remote_name, const std::string& file) {
  if (response.status == 400 && response.message().starts_with(remote_name)) {
    throw InputError(file + printable(response.message().substr(remote_name.size())));
  }
  return expect(response);
}

std::uint64_t snapshot_of(ReplicaClient& replica_client, const StudyOptions& options) {
  if (options.snapshot != 0) {
    return options.snapshot;
  }
  if (!options.with) {
    return read_solution(replica_client, 0, "", Client::usual_timeout).at("solution").at("snapshot");
  }
  replica_client.find_one_that_answers();
  return expect(replica_client.get("/v1/studies/" + escape(*options.with), Client::usual_timeout)).at("snapshot");
}

std::string order_of(ReplicaClient& replica_client, const StudyOptions& options) {
  const std::uint64_t snapshot = snapshot_of(replica_client, options);
  Json order{{"snapshot", snapshot}, {"absent", options.absent}};
  if (options.relieve) {
    order["relieve"] = what_to_relieve(replica_client, *options.relieve, snapshot);
  }
  if (options.title) {
    order["share"] = *options.title;
  }
  if (options.with) {
    order["with"] = *options.with;
  }
  if (options.file) {
    const std::string text = read_table_text(*options.file);
    order["changes"] = text;
    if (!text.ends_with('\n')) {
      order["changes_from_file"] = true;
    }
  } else if (!options.rows.empty()) {
    order["changes"] = fmt::format("table,element,field,value\n{}\n", fmt::join(options.rows, "\n"));
  }
  if (options.base_case || !options.outages.empty()) {
    order["outages"] = options.outages;
  }
  if (options.forecast_for) {
    order["forecast_for"] = *options.forecast_for;
  }
  if (options.deadline_s) {
    order["deadline_s"] = *options.deadline_s;
  }
  try {
    return order.dump();
  } catch (const Json::type_error&) {
    throw InputError(fmt::format("{} is not UTF-8 text", options.file.value_or("the command line")));
  }
}

Response start_study(ReplicaClient& replica_client, const std::string& order) {
  const std::string key = "key=" + node::make_secret().substr(0, 24);
  return send(replica_client, "POST", "/v1/studies", key, "application/json", order);
}

void run_study(const StudyOptions& options) {
  const bool only_reads = options.list || options.earlier;
  ReplicaClient replica_client =
      options.where.replica_client(only_reads ? node::Role::read : node::Role::submit, Default::only_center);
  if (options.list) {
    const Json answer = expect(replica_client.get("/v1/studies?limit=1000"));
    options.view.json ? fmt::print("{}\n", answer.dump()) : print_study_list(answer.at("studies"), options.view.rows);
  } else if (options.earlier) {
    report_study(replica_client, *options.earlier, options.view);
  } else {
    const Response started = start_study(replica_client, order_of(replica_client, options));
    report_study(replica_client, expect_of_file(started, "changes", options.file.value_or("changes")).at("study"),
                 options.view);
  }
}

void add_forecast(CLI::App& app) {
  struct Options {
    ReplicaDiscovery where;
    std::string time;
    std::string file;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("forecast", "Give a center's readings for a future time, for studies");
  options->where.declare(command);
  command.add_option("time", options->time, "Such as 2026-01-31T18:00:00Z")->required();
  command.add_option("file", options->file, "Rows as in a snapshot's file")->required();
  command.callback([options] {
    ReplicaClient replica_client = options->where.replica_client(node::Role::submit, Default::only_center);
    const std::string rows = read_table_text(options->file);
    const std::string time = "for=" + escape(options->time);
    const std::string rank = rank_from(replica_client, "/v1/forecast/rank?" + time);
    const Response kept = send(replica_client, "PUT", "/v1/forecast?" + time, rank, "text/csv", rows);
    fmt::print("Any center's study for {} now uses these readings.\n",
               text_of(expect_of_file(kept, "the forecast", options->file).at("forecast_for")));
  });
}

struct AdvisoryOptions {
  ReplicaDiscovery where;
  std::optional<std::string> setting;
  StudyView view;
};

/// The advisory study of the newest readings as they are, with every outage. Null if there is none.
Json newest_estimate(ReplicaClient& replica_client) {
  Json::array_t studies = expect(replica_client.get("/v1/studies?advisory=true&limit=1000")).at("studies");
  std::erase_if(studies, [](const Json& study) {
    return study.at("has_changes") == true || !study.at("forecast_for").is_null() ||
           !study.at("chosen_outages").is_null();
  });
  Json newest;
  for (const Json& study : studies) {  // The last that was asked for comes first, but may be of an old snapshot.
    const auto is_older = [&] {
      return study.at("age_s").is_null() || (!newest.at("age_s").is_null() && study.at("age_s") > newest.at("age_s"));
    };
    if (newest.is_null() || (study.at("snapshot") > newest.at("snapshot") && !is_older()) ||
        (study.at("snapshot") == newest.at("snapshot") && study.at("automatic") > newest.at("automatic") &&
         study.at("state") != "failed")) {
      newest = study;
    }
  }
  return newest;
}

void run_advisory(const AdvisoryOptions& options) {
  ReplicaClient replica_client =
      options.where.replica_client(options.setting ? node::Role::submit : node::Role::read, Default::only_center);
  const Json wanted{{"every_cycle", options.setting == "on"}};
  const Json setting =
      expect(options.setting ? send(replica_client, "PUT", "/v1/advisory",
                                    rank_from(replica_client, "/v1/advisory/rank"), "application/json", wanted.dump())
                             : replica_client.get("/v1/advisory", Client::usual_timeout));
  if (!options.view.json) {
    fmt::print("Advisory studies for every cycle that lacks a center are {}.\n",
               setting.at("every_cycle") == true ? "on" : "off");
  }
  if (const Json newest = options.setting ? Json() : newest_estimate(replica_client); !newest.is_null()) {
    report_study(replica_client, newest.at("study"), options.view);
  } else if (options.view.json) {
    fmt::print("{}\n", setting.dump());
  }
}

void add_advisory(CLI::App& app) {
  const auto options = std::make_shared<AdvisoryOptions>();
  CLI::App& command = *app.add_subcommand(
      "advisory", "Show the newest estimate of a cycle that lacked a center, or turn them off or on");
  options->where.declare(command);
  command.add_option("setting", options->setting, "Without it, the newest advisory study is shown")
      ->check(CLI::IsMember({"on", "off"}));
  options->view.declare(command);
  command.callback([options] { run_advisory(*options); });
}

/// Gives the options.
std::vector<CLI::Option*> declare_order(CLI::App& command, StudyOptions& options) {
  CLI::Option* file = command.add_option("--changes", options.file, "Rows as in a snapshot's file, with the header");
  std::vector<CLI::Option*> declared{
      command.add_option("id", options.snapshot, "The snapshot, published or not. Default: the latest solution's")
          ->check(positive_id()),
      file,
      command.add_option("--set", options.rows, "One such row, as in branch,12,status,0; may be repeated")
          ->excludes(file),
      command.add_option("--share", options.title, "A title, under which every center reads its own results"),
      command.add_option("--with", options.with, "A shared study, whose changes stay applied, and its snapshot"),
      command.add_option("--for", options.forecast_for, "Use the centers' forecasts for this time"),
      command.add_option("--deadline", options.deadline_s, "Seconds after which it fails. Default: 300")
          ->check(seconds_from(1))};
  for (CLI::Option* option : declared) {
    option->allow_extra_args(false);
  }
  return declared;
}

void add_relieve(CLI::App& app) {
  const auto options = std::make_shared<StudyOptions>();
  ReliefChoice& choice = options->relieve.emplace();
  CLI::App& command = *app.add_subcommand(
      "relieve", "Find which controls relieve a constraint, by default the worst, and verify a plan");
  options->where.declare(command);
  declare_order(command, *options);
  CLI::Option* id = command.add_option("--constraint", choice.id, "Its id, as `constraints` prints it");
  CLI::Option* branch = command.add_option("--branch", choice.branch, "A number or name, for its flow")->excludes(id);
  command.add_option("--bus", choice.bus, "A number or name, for its voltage")->excludes(id, branch);
  CLI::Option* after = command.add_option(
      "--after", choice.outage, "An own outage's name, or any center's key. Default: the state that violates it");
  command.add_flag("--settled", choice.is_settled, "Once that outage has settled")->needs(after);
  command.add_flag("--now", choice.is_now, "In the base case")->excludes(after);
  CLI::Option* no_plan = command.add_flag("--factors-only", choice.wants_no_plan, "Make no plan, which is quicker");
  command.add_option("--save", options->view.plan_file, "Write the plan to this file, for `study --changes`")
      ->excludes(no_plan);
  options->view.rows = 5;
  add_rows_option(command, options->view.rows);
  command.add_flag("--json", options->view.json, "Print the study as JSON, with its relief, area and differences");
  command.callback([options] { run_study(*options); });
}

}  // namespace

void add_study(CLI::App& app) {
  const auto options = std::make_shared<StudyOptions>();
  CLI::App& command = *app.add_subcommand("study", "Try changes on a stored snapshot, with nothing published");
  options->where.declare(command);
  std::vector<CLI::Option*> of_a_new_study = declare_order(command, *options);
  CLI::Option* outages = command.add_option(
      "--outage", options->outages, "Only this one, by an own name or any center's key; may be repeated. Default: all");
  of_a_new_study.insert(
      of_a_new_study.end(),
      {outages, command.add_flag("--base-case", options->base_case, "No outages")->excludes(outages),
       command.add_option("--absent", options->absent, "A center to do without, which makes the study advisory")});
  CLI::Option* list = command.add_flag("--list", options->list, "List the center's studies and shared ones instead");
  CLI::Option* earlier =
      command.add_option("--open", options->earlier, "Show this earlier or shared study instead")->excludes(list);
  for (CLI::Option* option : of_a_new_study) {
    option->allow_extra_args(false)->excludes(list, earlier);
  }
  options->view.declare(command);
  command.callback([options] { run_study(*options); });
  add_relieve(app);
  add_forecast(app);
  add_advisory(app);
}

}  // namespace tieline::cli
