// The HTTP server and client on real sockets, in front of a scripted client service.

#include "api/server.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <boost/asio/ip/tcp.hpp>
#include <cmath>
#include <future>
#include <latch>
#include <list>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "api/assets.hpp"
#include "api/connection.hpp"
#include "api/event_id.hpp"
#include "api/router.hpp"
#include "api/scripted_desk.hpp"
#include "cli/client.hpp"
#include "node/identity/certificates.hpp"
#include "node/metrics.hpp"
#include "node/runtime/threaded_runtime.hpp"
#include "node/settings/charter.hpp"

namespace tieline::api {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;
using testing::_;
using testing::HasSubstr;
using testing::InvokeArgument;
using testing::Return;

constexpr const char* put_target = "/v1/snapshots/7?measured_at=2020-01-01T00:00:00Z";

/// A connection that has sent `text`.
struct Socket : boost::asio::ip::tcp::iostream {
  Socket(std::uint16_t port, const std::string& text) {
    expires_after(1min);
    connect("127.0.0.1", std::to_string(port));
    *this << text << std::flush;
  }
};

std::string line_of(Socket& socket) {
  std::string line;
  std::getline(socket, line);
  return line;
}

class ServerTest : public testing::Test {
 protected:
  void SetUp() override {
    config.federation.membership.centers = {{CenterId{1}, "north", 3}, {CenterId{2}, "south", 3}};
    config.self = {CenterId{1}, 0};
    config.http.host = "127.0.0.1";
    config.tokens = {{node::Role::read, "reader"}, {node::Role::submit, "submitter"}, {node::Role::admin, "keeper"}};
    ON_CALL(service, healthy).WillByDefault(Return(true));
    ON_CALL(service, check_health).WillByDefault([this](const auto& done) {
      done(service.healthy() ? std::nullopt : std::optional(node::UnreadyReason{node::not_caught_up().message}));
    });
    ON_CALL(service, submit).WillByDefault(InvokeArgument<1>(std::string("v1")));
    ON_CALL(service, newest_known).WillByDefault(InvokeArgument<0>(node::Refusal{node::Obstacle::not_found}));
    ON_CALL(service, area).WillByDefault(InvokeArgument<2>(node::Refusal{node::Obstacle::unavailable}));
    start();
    protocol = std::thread([this] { runtime.run(); });
  }

  void TearDown() override {
    server.reset();
    runtime.stop();
    protocol.join();
  }

  void start() {
    server = Server::start({config, std::make_shared<node::Tokens>(config), service, runtime,
                            [this](Task task) { runtime.post(std::move(task)); },
                            [](bool healthy) { return healthy ? "up 1\n" : "up 0\n"; },
                            metrics.failed_client_handshakes, certificates, [] { return std::vector<std::string>(); }});
  }

  cli::Client client(const std::string& token) {
    return cli::Client({fmt::format("http://127.0.0.1:{}", server->port()), token});
  }
  cli::Response get(const std::string& path) { return client("reader").get(path); }
  cli::Response put(const std::string& token, const std::string& path) {
    return client(token).send("PUT", path, "text/csv", "rows");
  }

  Socket connect(const std::string& text) { return {server->port(), text}; }

  static std::string head(std::string_view method, std::string_view target, std::string_view more) {
    return fmt::format("{} {} HTTP/1.1\r\nHost: replica\r\nAuthorization: Bearer submitter\r\n{}\r\n", method, target,
                       more);
  }

  /// Four outages: plain, islanding, without a solution, and overloading tie 9.
  void script_solution() {
    auto solution = std::make_shared<node::Solution>();
    solution->record.set_snapshot(7);
    solution->record.add_areas()->set_center(1);
    solution->assessment.add_ties()->set_p_from_mw(0.1 + 0.2);
    solution->assessment.mutable_ties(0)->set_id(9);
    solution->assessment.mutable_ties(0)->set_mismatch_pu(std::nan(""));
    for (std::uint32_t key = 0; key < 4; ++key) {
      peer::OutageResult& outage = *solution->assessment.add_outages();
      outage.set_key(key + 10);
      outage.set_center(1 + key / 2);
      outage.set_islanding(key == 1);
      outage.set_connected(key != 3);
      outage.set_no_solution(key == 2 ? peer::REASON_SHORTFALL : peer::REASON_NONE);
    }
    solution->assessment.mutable_outages(3)->add_overloaded_ties(9);
    ON_CALL(service, solution).WillByDefault(InvokeArgument<2>(node::SolutionRead{solution}));
  }

  node::NodeConfig config;
  node::Metrics metrics;
  node::KnownCertificates certificates{config};
  node::ThreadedRuntime runtime{2};
  testing::NiceMock<ScriptedService> service;
  std::unique_ptr<Server> server;
  std::thread protocol;
};

TEST_F(ServerTest, EachCallNeedsItsRole) {
  EXPECT_CALL(service, submit).Times(2);
  EXPECT_EQ(client("").get("/v1/health").status, 200);
  for (const char* stranger : {"", "reade", "readers", "READER"}) {
    EXPECT_EQ(client(stranger).get("/metrics").status, 401);
    EXPECT_EQ(client(stranger).get("/v1/solutions/latest").status, 401);
  }
  EXPECT_EQ(get("/metrics").body, "up 1\n");
  EXPECT_EQ(put("reader", put_target).status, 403);
  EXPECT_EQ(put("submitter", put_target).status, 200);
  EXPECT_EQ(put("keeper", put_target).status, 200);
  EXPECT_THAT(client("submitter").send("POST", "/v1/models", "application/json", "{}").message(), HasSubstr("admin"));
}

TEST_F(ServerTest, AnUnhealthyReplicaAnswers503) {
  ON_CALL(service, healthy).WillByDefault(Return(false));
  ON_CALL(service, overview)
      .WillByDefault(InvokeArgument<0>(node::Overview{.unready_reason = {node::not_caught_up().message}}));
  for (const char* path : {"/v1/health", "/v1/events", "/v1/status"}) {
    const cli::Response response = get(path);
    EXPECT_EQ(response.status, 503);
    EXPECT_THAT(response.message(), HasSubstr("not caught up"));
  }
}

TEST_F(ServerTest, EverySpellingOfOneTimeIsTheSameSubmission) {
  const WallTime expected(1577836800s + 250ms);
  EXPECT_CALL(service, submit(testing::Field(&node::SnapshotFile::measured_at, expected), _)).Times(5);
  for (const char* time :
       {"2020-01-01T00:00:00.25Z", "2020-01-01%2000:00:00.250000+00:00", "2020-01-01T01:00:00.250+01:00",
        "2020-01-01T01%3A00%3A00.25%2B01%3A00", "2019-12-31t19:00:00.2500001-05:00"}) {
    EXPECT_EQ(put("submitter", fmt::format("/v1/snapshots/7?measured_at={}", time)).status, 200) << time;
  }
}

TEST_F(ServerTest, ABadRequestIsRefusedByName) {
  EXPECT_CALL(service, submit).Times(0);
  const std::map<std::string, std::string> puts = {{"/v1/snapshots/7", "measured_at is required"},
                                                   {"/v1/snapshots/7?measured_at=2020-01-01T00:00:00", "zone"},
                                                   {"/v1/snapshots/7?measured_at=2020-02-30T00:00:00Z", "RFC 3339"},
                                                   {std::string(put_target) + "&partal=true", "partal"},
                                                   {std::string(put_target) + "&partial=maybe", "true or false"},
                                                   {"/v1/snapshots/0", "positive"},
                                                   {"/v1/snapshots/99999999999999999999", "positive"}};
  for (const auto& [path, cause] : puts) {
    const cli::Response response = put("submitter", path);
    EXPECT_EQ(response.status, 400) << path;
    EXPECT_THAT(response.message(), HasSubstr(cause));
  }
  for (const char* path : {"/v1/snapshots/1?wait=nan", "/v1/snapshots/1?wait=601", "/v1/snapshots/1?wait=1&wait=2",
                           "/v1/solutions/1/area?contingency=branch-1", "/v1/solutions/1/area?contingency=",
                           "/v1/solutions/1/area?lists=%ff", "/v1/solutions/1/contingencies?center=east"}) {
    const cli::Response response = get(path);
    EXPECT_EQ(response.status, 400) << path;
    EXPECT_EQ(Json::parse(response.body).at("error"), "bad_input");
  }
  for (const char* body : {"mpc.bus = [", "[[[[]]]]", R"({"case": 1})", R"({"case": "", "outages": ""})"}) {
    EXPECT_EQ(client("keeper").send("POST", "/v1/models", "application/json", body).status, 400) << body;
  }
  EXPECT_EQ(get("/v1/solutions/1/areas").status, 404);
  EXPECT_EQ(get("/v1/models").status, 405);
  Socket garbage = connect("hello there\r\n\r\n");
  EXPECT_THAT(line_of(garbage), HasSubstr("400"));
}

TEST_F(ServerTest, NumbersReadBackExactlyAndNaNIsNull) {
  script_solution();
  EXPECT_CALL(service, age_s).WillOnce(Return(2.5)).WillOnce(Return(4));
  const Json read = Json::parse(get("/v1/solutions/7").body);
  EXPECT_EQ(read["age_s"], 2.5);
  EXPECT_EQ(read["solution"]["ties"][0]["p_from_mw"], 0.1 + 0.2);
  EXPECT_EQ(read["solution"]["ties"][0].at("mismatch_pu"), nullptr);
  EXPECT_EQ(read["solution"]["contingencies"],
            Json::parse(R"({"total":4,"solved":3,"no_solution":1,"unconnected":1,"islanding":1,"overloading":1,
                            "collapse":0,"shortfall":1,"undetermined":0,"unstudied":0})"));
  EXPECT_EQ(Json::parse(get("/v1/solutions/7").body)["age_s"], 4) << "the age is not cached with the solution";
}

TEST_F(ServerTest, ATieIsNamedAlikeBeforeAndAfterItsFarCenterJoins) {
  auto solution = std::make_shared<node::Solution>();
  solution->record.add_areas()->set_center(1);
  peer::TieFlow& tie = *solution->assessment.add_ties();
  tie.set_from_center(1);
  tie.set_to_center(2);
  ON_CALL(service, solution).WillByDefault(InvokeArgument<2>(node::SolutionRead{solution}));
  EXPECT_THAT(get("/v1/solutions/7").body, HasSubstr(R"("from_center":"north","to_center":"center-2")"));
}

TEST_F(ServerTest, ContingenciesAreFilteredAndPaged) {
  script_solution();
  const auto list = [&](const std::string& query) {
    return Json::parse(get("/v1/solutions/7/contingencies?" + query).body);
  };
  const std::map<std::string, std::string> last_digits = {{"", "abcd"},
                                                          {"status=no_solution", "c"},
                                                          {"center=south", "cd"},
                                                          {"connected=false", "d"},
                                                          {"connected=true", "ab"},
                                                          {"islanding=true", "b"},
                                                          {"islanding=false", "ad"},
                                                          {"tie=9", "d"},
                                                          {"overloading=false", "ab"},
                                                          {"key=000000000000000B", "b"},
                                                          {"status=solved&offset=1&limit=1", "b"},
                                                          {"offset=9", ""}};
  for (const auto& [query, expected] : last_digits) {
    std::string found;
    const Json page = list(query);
    for (const Json& outage : page.at("contingencies")) {
      found += outage.at("key").get<std::string>().substr(15);
    }
    EXPECT_EQ(found, expected) << query;
  }
  EXPECT_EQ(list("status=solved&limit=0")["matching"], 3);
  EXPECT_EQ(
      list("status=no_solution")["contingencies"][0],
      Json::parse(R"({"key": "000000000000000c", "center": "south", "status": "no_solution", "reason": "shortfall",
                            "margin": null, "unstudied": null, "connected": null, "islanding": null, "max_tie_mismatch_pu": null,
                            "overloaded_ties": []})"));
}

TEST_F(ServerTest, VerdictsAreCountedAndOrderedByMargin) {
  auto solution = std::make_shared<node::Solution>();
  solution->record.add_areas()->set_center(1);
  for (const auto& [reason, margin] : {std::pair(peer::REASON_NONE, 0.0F),
                                       {peer::REASON_UNDETERMINED, 0.0F},
                                       {peer::REASON_COLLAPSE, 0.9F},
                                       {peer::REASON_SHORTFALL, 0.0F},
                                       {peer::REASON_COLLAPSE, 0.3F}}) {
    peer::OutageResult& outage = *solution->assessment.add_outages();
    outage.set_center(1);
    outage.set_no_solution(reason);
    outage.set_margin(margin);
  }
  ON_CALL(service, solution).WillByDefault(InvokeArgument<2>(node::SolutionRead{solution}));
  ON_CALL(service, newest_known).WillByDefault(InvokeArgument<0>(node::SolutionRead{solution}));
  const auto list = [&](const std::string& query) {
    Json found;
    const Json page = Json::parse(get("/v1/solutions/7/contingencies?" + query).body);
    for (const Json& outage : page.at("contingencies")) {
      found.push_back({outage.at("reason"), outage.at("margin")});
    }
    return found;
  };
  EXPECT_EQ(list("order=margin"), Json::parse(R"([["collapse", 0.3], ["collapse", 0.9], ["shortfall", null],
                                                  ["undetermined", null], [null, null]])"));
  EXPECT_EQ(list("reason=collapse&order=margin&offset=1"), Json::parse(R"([["collapse", 0.9]])"));
  EXPECT_EQ(get("/v1/solutions/7/contingencies?reason=late").status, 400);
  EXPECT_EQ(get("/v1/solutions/7/area?last_state=true").status, 400);
  EXPECT_EQ(Json::parse(get("/v1/solutions/7").body)["solution"]["smallest_margin"], 0.3);
  EXPECT_THAT(get("/metrics").body,
              testing::AllOf(HasSubstr("tieline_outages_without_solution{reason=\"collapse\"} 2\n"),
                             HasSubstr("tieline_smallest_margin_ratio 0.3")));
}

TEST_F(ServerTest, OneConnectionCarriesPipelinedAndContinuedRequests) {
  EXPECT_CALL(service, submit(testing::Field(&node::SnapshotFile::text, "rows"), _)).Times(2);
  Socket socket = connect(head("PUT", put_target, "Expect: 100-continue\r\nContent-Length: 4\r\n"));
  EXPECT_THAT(line_of(socket), HasSubstr("100 Continue"));
  socket << "rows" << head("PUT", put_target, "Transfer-Encoding: chunked\r\n") << "2\r\nro\r\n2\r\nws\r\n0\r\n\r\n"
         << head("HEAD", "/metrics", "") << head("GET", "/v1/health", "Connection: close\r\n") << std::flush;
  const std::string answers(std::istreambuf_iterator<char>(socket), {});
  EXPECT_THAT(answers, testing::ContainsRegex("\"v1\".*\"v1\".*Content-Length: 5\r\n\r\nHTTP.*healthy"));
}

TEST_F(ServerTest, ABodyThatIsTooLargeOrCutShortNeverReachesTheService) {
  EXPECT_CALL(service, submit).Times(0);
  Socket announced = connect(head("PUT", put_target, "Expect: 100-continue\r\nContent-Length: 33554433\r\n"));
  EXPECT_THAT(line_of(announced), HasSubstr("413"));
  Socket chunked = connect(head("PUT", put_target, "Transfer-Encoding: chunked\r\n") + "2000001\r\n");
  EXPECT_THAT(line_of(chunked), HasSubstr("413"));
  Socket long_head = connect(head("GET", "/v1/health", "Cookie: " + std::string(20'000, 'x') + "\r\n"));
  EXPECT_THAT(line_of(long_head), HasSubstr("431"));
  Socket cut = connect(head("PUT", put_target, "Content-Length: 10\r\n") + "rows");
  cut.socket().shutdown(boost::asio::socket_base::shutdown_send);
  EXPECT_THAT(line_of(cut), HasSubstr("400"));
}

TEST_F(ServerTest, TheLimitOfTheHeadCoversItsLineItsFieldsAndATrailer) {
  EXPECT_CALL(service, submit).Times(0);
  const std::string filling(10'000, 'x');
  Socket halves = connect(head("GET", "/v1/health?" + filling, "Cookie: " + filling + "\r\n"));
  EXPECT_THAT(line_of(halves), HasSubstr("431"));
  Socket trailer = connect(head("PUT", put_target, "Transfer-Encoding: chunked\r\n") +
                           "4\r\nrows\r\n0\r\nRemark: " + std::string(70'000, 'x') + "\r\n\r\n");
  EXPECT_THAT(line_of(trailer), HasSubstr("431"));
  EXPECT_EQ(get("/v1/health").status, 200);
}

TEST_F(ServerTest, AClientThatSendsItsWholeBodyFirstStillReadsTheRefusal) {
  Socket socket = connect(fmt::format("PUT {} HTTP/1.1\r\nHost: replica\r\nContent-Length: 8000000\r\n\r\n{}",
                                      put_target, std::string(8'000'000, 'x')));
  EXPECT_THAT(line_of(socket), HasSubstr("401"));
}

TEST_F(ServerTest, WaitingReadsAreLimitedAndThoseWhoHangUpFreeTheirPlace) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &files), 0);
  start();  // Its quotas follow the limit.
  std::vector<node::Answered<node::SnapshotState>> held;
  constexpr std::size_t most_waiting = quotas.at(raw(CallKind::waiting_read)).most_calls;
  std::latch all_wait(most_waiting);
  EXPECT_CALL(service, snapshot(SnapshotId{1}, _, _, _))
      .Times(most_waiting)
      .WillRepeatedly([&](SnapshotId, Duration, const auto& /*wanted*/, const auto& done) {
        held.push_back(done);
        all_wait.count_down();
      });
  EXPECT_CALL(service, snapshot(SnapshotId{2}, _, _, _)).WillRepeatedly(InvokeArgument<3>(node::SnapshotState{}));
  std::list<Socket> waiting;
  for (std::size_t index = 0; index < most_waiting; ++index) {
    waiting.emplace_back(server->port(), head("GET", "/v1/snapshots/1?wait=600", ""));
  }
  all_wait.wait();
  constexpr const char* one_more = "/v1/snapshots/2?wait=1";
  EXPECT_THAT(get(one_more).message(), HasSubstr("limit of 512 reads that wait"));
  waiting.clear();
  for (int tries = 0; tries < 600 && !get(one_more).ok(); ++tries) {
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_EQ(get(one_more).status, 200);

  server.reset();
  std::promise<void> answered;
  runtime.post([&] {
    held.back()(node::SnapshotState{});  // An answer may outlive its connection, and the server.
    held.clear();
    answered.set_value();
  });
  answered.get_future().wait();
}

TEST_F(ServerTest, AReadWhoseClientHasLeftIsNeverComputed) {
  constexpr int readers = 40;
  script_solution();
  std::vector<node::Answered<node::AreaRead>> begun;
  std::vector<node::Wanted> clients;
  std::latch all_asked(readers);
  // The reads that found room stay under way, so the others queue.
  ON_CALL(service, area).WillByDefault([&](const auto&, auto, const auto& done) { begun.push_back(done); });
  ON_CALL(service, snapshot).WillByDefault([&](SnapshotId, Duration, const node::Wanted& wanted, const auto& /*done*/) {
    clients.push_back(wanted);
    all_asked.count_down();
  });
  std::list<Socket> sockets;
  for (int index = 0; index < readers; ++index) {
    sockets.emplace_back(server->port(), head("GET", "/v1/solutions/7/area?lists=violations", ""));
    sockets.emplace_back(server->port(), head("GET", "/v1/snapshots/8?wait=600", ""));
  }
  all_asked.wait();
  sockets.clear();
  // The server notices a waiting client's leaving later than a reading one's.
  while (std::ranges::any_of(clients, [](const node::Wanted& wanted) { return wanted(); })) {
    std::this_thread::sleep_for(10ms);
  }
  std::promise<std::size_t> under_way;
  runtime.post([&] {
    under_way.set_value(begun.size());
    for (const auto& done : std::exchange(begun, {})) {
      done(node::Refusal{node::Obstacle::unavailable});
    }
  });
  EXPECT_THAT(under_way.get_future().get(), testing::AllOf(testing::Gt(0), testing::Lt(readers / 4)));
  EXPECT_EQ(get("/v1/solutions/7/contingencies").status, 200);
  EXPECT_THAT(begun, testing::IsEmpty());
}

TEST_F(ServerTest, EventsResumeKeepAliveAndBreakOffWhenTheServiceRefuses) {
  using States = std::vector<node::SnapshotState>;
  const node::SnapshotState refused{.snapshot = SnapshotId{3},
                                    .stage = node::SnapshotState::Stage::incomplete,
                                    .slot = 12,
                                    .chain = Digest::of("twelve"),
                                    .reason = peer::REASON_LATE,
                                    .missing = {CenterId{2}}};
  ON_CALL(service, position).WillByDefault(Return(10));
  ON_CALL(service, chain_at(10)).WillByDefault(Return(Digest::of("ten")));
  EXPECT_CALL(service, outcomes(10, _, _))
      .WillOnce(InvokeArgument<2>(States{}))
      .WillOnce(InvokeArgument<2>(States{refused}));
  EXPECT_CALL(service, outcomes(12, _, _)).WillOnce(InvokeArgument<2>(node::Refusal{node::Obstacle::unavailable}));
  std::string lines;
  const cli::Response end =
      client("reader").follow("/v1/events", event_id(10, Digest::of("ten")), [&](std::string_view line) {
        lines += fmt::format("{}|", line);
        return true;
      });
  EXPECT_THAT(lines,
              testing::MatchesRegex(R"((:[^|]*\|\|){2}id: )" + event_id(12, refused.chain) +
                                    R"(\|data: \{"snapshot":3,[^|]*"late","missing_areas":\["south"\][^|]*\|\|)"));
  EXPECT_TRUE(end.transient());
}

TEST_F(ServerTest, ANewStreamOpensWithTheIdToResumeFrom) {
  ON_CALL(service, position).WillByDefault(Return(41));
  ON_CALL(service, chain_at(41)).WillByDefault(Return(Digest::of("ours")));
  ON_CALL(service, outcomes).WillByDefault(InvokeArgument<2>(node::Refusal{node::Obstacle::unavailable}));
  Socket stream = connect(head("GET", "/v1/events", ""));
  EXPECT_THAT(std::string(std::istreambuf_iterator(stream), {}),
              HasSubstr("\r\nid: " + event_id(41, Digest::of("ours")) + "\n\n"));
}

TEST_F(ServerTest, AStreamResumesOnlyFromAnIdOfItsOwnHistory) {
  ON_CALL(service, position).WillByDefault(Return(41));
  ON_CALL(service, chain_at(7)).WillByDefault(Return(Digest::of("ours")));
  ON_CALL(service, outcomes).WillByDefault(InvokeArgument<2>(std::vector<node::SnapshotState>()));
  const auto status_after = [&](const std::string& id) {
    return client("reader").follow("/v1/events", id, [](std::string_view /*line*/) { return false; }).status;
  };
  const std::string own = event_id(7, Digest::of("ours"));
  EXPECT_EQ(status_after("0"), 200);
  EXPECT_EQ(status_after(own), 200);
  EXPECT_EQ(status_after(event_id(7, Digest::of("another"))), 409);
  EXPECT_EQ(status_after(event_id(42, Digest::of("ours"))), 503);
  for (const std::string& malformed : {std::string("7"), std::string("latest"), "0" + own, own + "0", "-" + own}) {
    EXPECT_EQ(status_after(malformed), 400) << malformed;
  }
}

TEST_F(ServerTest, TheCharterOfAThousandCentersIsReadWhileAllChangeTheirAuthorities) {
  node::FederationConfig next;
  for (std::uint32_t id = 1; id <= 1000; ++id) {
    const CenterId center{id};
    next.membership.centers.push_back({center, fmt::format("center-{}", id), 3});
    next.cards[center].authority_pem =
        node::make_authority(center).certificate_pem + node::make_authority(center).certificate_pem;
    for (const int replica : {0, 1, 2}) {
      next.cards[center].replicas.push_back({fmt::format("replica-{}.center-{}.example", replica, id), 7400});
    }
  }
  ON_CALL(service, healthy).WillByDefault(Return(false));
  const cli::Response response =
      client("keeper").send("POST", "/v1/approvals?dry_run=true", "application/toml", node::charter_text(next), 2min);
  EXPECT_EQ(response.message(), node::not_caught_up().message);
}

TEST_F(ServerTest, RanksAreRaisedOnlyForABodyOfVersionsAndWholeNumbers) {
  const auto post = [&](std::string_view body) {
    return client("keeper").send("POST", "/v1/models/ranks", "application/json", body).status;
  };
  EXPECT_CALL(service, raise_ranks(testing::ElementsAre(testing::Pair("v1", 7)), _))
      .WillOnce(InvokeArgument<1>(store::RankedModels{}));
  EXPECT_EQ(post(R"({"ranks": {"v1": 7}})"), 200);
  for (const char* body : {"", "[]", "{}", R"({"ranks": [7]})", R"({"ranks": {"v1": -7}})", R"({"ranks": {"v1": 7.5}})",
                           R"({"ranks": {"v1": {"a": {}}}})", R"({"ranks": {}, "more": 1})"}) {
    EXPECT_EQ(post(body), 400) << body;
  }
}

TEST_F(ServerTest, AScrapeAsksTheServiceOnTheProtocolThreadAndTellsItsHealth) {
  EXPECT_CALL(service, newest_known).WillRepeatedly([this](const auto& done) {
    EXPECT_EQ(std::this_thread::get_id(), protocol.get_id());
    done(node::Refusal{node::Obstacle::not_found});
  });
  EXPECT_EQ(get("/metrics").body, "up 1\n");
  ON_CALL(service, healthy).WillByDefault(Return(false));
  EXPECT_EQ(get("/metrics").body, "up 0\n");
}

TEST_F(ServerTest, OffLoopbackItSpeaksOnlyHttps) {
  const node::Credential authority = node::make_authority(CenterId{1});
  const node::Credential replica = node::issue_certificate(authority, config.self, "127.0.0.1");
  config.http.host = "127.1";  // Not known as loopback, and yet it opens no port to the network.
  config.certificate_pem = replica.certificate_pem;
  config.private_key_pem = replica.private_key_pem;
  start();
  const std::string url = fmt::format("https://127.0.0.1:{}", server->port());
  EXPECT_EQ(cli::Client({url, "submitter", authority.certificate_pem})
                .send("PUT", put_target, "text/csv", std::string(1 << 20, 'x'))
                .status,
            200);
  EXPECT_EQ(cli::Client({url, "reader", node::make_authority(CenterId{1}).certificate_pem}).get("/metrics").status, 0);
  EXPECT_EQ(get("/metrics").status, 0);

  cli::Client reader({url, "reader", authority.certificate_pem});
  for (const int ties : {1, 50, 100, 20'000}) {  // From less than one TLS record to more than the socket holds.
    auto solution = std::make_shared<node::Solution>();
    solution->digest = Digest::of(std::to_string(ties));
    solution->record.add_areas();
    for (int id = 0; id < ties; ++id) {
      solution->assessment.add_ties()->set_id(id);
    }
    EXPECT_CALL(service, latest).WillOnce(InvokeArgument<1>(node::SolutionRead{solution}));
    const cli::Response response = reader.get("/v1/solutions/latest");
    ASSERT_EQ(response.status, 200) << response.body;
    EXPECT_EQ(Json::parse(response.body)["solution"]["ties"].size(), ties);
  }
}

TEST_F(ServerTest, AMachinesOwnNameIsServedBeyondTheLoopbackThatItResolvesTo) {
  const node::Credential replica = node::issue_certificate(node::make_authority(CenterId{1}), config.self, "127.0.0.1");
  config.http.host = "127.1";
  config.certificate_pem = replica.certificate_pem;
  config.private_key_pem = replica.private_key_pem;
  const auto listens_elsewhere = [&] {
    start();
    return boost::asio::ip::tcp::iostream("127.0.0.2", std::to_string(server->port())).good();
  };
  EXPECT_FALSE(listens_elsewhere());
  config.address = {config.http.host, 7400};
  EXPECT_TRUE(listens_elsewhere());
  config.address->host = config.http.host = "127.0.0.1";
  EXPECT_FALSE(listens_elsewhere());
}

TEST(OpenApiTest, NamesExactlyTheRoutesAndTheirParameters) {
  using Names = std::set<std::string>;
  const Json document = Json::parse(find_asset("/v1/openapi.json")->content);
  std::map<std::string, Names> documented;
  for (const auto& [path, methods] : document.at("paths").items()) {
    for (const auto& [method, operation] : methods.items()) {
      Names& names =
          documented[fmt::format("{} {} {}", absl::AsciiStrToUpper(method), path, operation.contains("security"))];
      for (const Json& given : operation.value("parameters", Json::array())) {
        const Json& parameter = given.contains("$ref")
                                    ? document.at(Json::json_pointer(given["$ref"].get<std::string>().substr(1)))
                                    : given;
        if (parameter.at("in") == "query") {
          names.insert(parameter.at("name").get<std::string>());
        }
      }
    }
  }
  std::map<std::string, Names> served;
  for (const Route& route : routes()) {
    served[fmt::format("{} {} {}", route.method, route.path, !route.role)] =
        Names(route.parameters.begin(), route.parameters.end());
  }
  EXPECT_EQ(documented, served);
}

}  // namespace
}  // namespace tieline::api
