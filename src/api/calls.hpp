#pragma once

#include <functional>
#include <memory>
#include <string>

#include "api/alarms/history.hpp"
#include "api/http.hpp"
#include "api/json_writer.hpp"
#include "api/read_queue.hpp"
#include "api/read_room.hpp"
#include "api/render_status.hpp"
#include "api/server.hpp"
#include "node/service/answers.hpp"

namespace tieline::api {

class Desk;

inline constexpr std::chrono::seconds longest_wait(600);

/// Answers a refusal, and hands a value to `next`.
template <typename Value, typename Next>
node::Answered<Value> or_refuse(const Respond& respond, Next next) {
  return node::then<Value>([respond](const node::Refusal& refusal) { respond(failure(refusal)); }, std::move(next));
}

inline Text share(std::string text) {
  return std::make_shared<const std::string>(std::move(text));
}

/// An answer of one member.
Response with_only(std::string_view name, const auto& value) {
  JsonWriter json;
  return {.start = json.object([&] { json.field(name, value); }).take()};
}

/// Calls `compute` when the reads before it have left room in `reads`, unless the client or the queue has gone.
void compute_in_turn(const std::weak_ptr<ReadQueue>& reads, node::Wanted wanted, node::Answered<Text> done,
                     std::function<void(node::Answered<Text>)> compute);

/// All but its text.
node::SnapshotFile submission_in(const Request& request);

node::Refusal too_many_violations(std::size_t count);

/// Turns each HTTP call into a call of the client service, and its answer into JSON. A call throws InputError for a bad
/// parameter, before it has done anything.
class Calls : public std::enable_shared_from_this<Calls> {
 public:
  /// A read that waits keeps the calls alive, so they do not own the queues. Reads are dropped once those are gone.
  struct Queues {
    explicit Queues(const Server::Context& context);

    std::shared_ptr<ReadQueue> reader_tasks;
    std::shared_ptr<ReadQueue> computed_reads;
    std::shared_ptr<ReadQueue> large_models;
    std::shared_ptr<ReadRoom> room;
  };

  Calls(const Server::Context& context, const Queues& queues);

  void health(Request& request, const Respond& respond);
  void status(Request& request, const Respond& respond);
  void model_ranks(Request& request, const Respond& respond);
  void raise_ranks(Request& request, const Respond& respond);
  void register_model(Request& request, const Respond& respond);
  void recover(Request& request, const Respond& respond);
  void assess_takeover(Request& request, const Respond& respond);
  void take_over(Request& request, const Respond& respond);
  void retire(Request& request, const Respond& respond);
  void extend(Request& request, const Respond& respond);
  void submit(Request& request, const Respond& respond);
  void snapshot(Request& request, const Respond& respond);
  void solution(Request& request, const Respond& respond);
  void contingencies(Request& request, const Respond& respond);
  void area(Request& request, const Respond& respond);
  void area_case(Request& request, const Respond& respond);
  void alarms(Request& request, const Respond& respond);
  void causes(Request& request, const Respond& respond);
  void list_solutions(Request& request, const Respond& respond);
  void trend(Request& request, const Respond& respond);
  void constraints(Request& request, const Respond& respond);
  void live_list(Request& request, const Respond& respond);
  void acknowledge(Request& request, const Respond& respond);
  void handover(Request& request, const Respond& respond);
  void events(Request& request, const Respond& respond);
  void metrics(Request& request, const Respond& respond);

  /// Runs a reader's task on the protocol thread. Readers take turns there, so a write waits for one of them at most.
  /// Any thread may call it.
  void post_read(node::Wanted wanted, Task task);

 private:
  using Render = std::function<void(const std::shared_ptr<const node::Solution>&, node::Answered<Text>)>;

  /// How far a reader of events has come.
  struct Stream {
    ledger::Slot last = 0;
    bool with_alarms = false;
    std::optional<std::uint64_t> turn;  ///< Of the live list, if it wants estimates.
    node::Wanted wanted;
  };

  /// `render(solution, done)` gives the members that follow the age in the answer, up to its closing brace.
  void read(const Request& request, const Respond& respond, Render render);
  /// As `compute_in_turn`, for a read of this center's part of the solution.
  void compute_part(const node::Solution& solution, node::Wanted wanted, node::Answered<Text> done,
                    ReadRoom::Compute<Text> compute);
  Response event_piece(std::string text, const Stream& stream);
  /// Answers with the next events, or with a comment once it is `heartbeat_at`.
  void await_events(const Stream& stream, Instant heartbeat_at, const Respond& respond);
  /// The estimates that the live list has shown since `turn`, which it moves on.
  std::string estimate_events(std::uint64_t& turn) const;
  /// Of the first `snapshots`: as many as a short time allows, and one at least. One that cannot be read within
  /// `patience` is null. The wait for other reads' memory does not count.
  void summaries(std::vector<SnapshotId> snapshots, Duration patience,
                 std::function<void(std::vector<std::shared_ptr<const AlarmSummary>>)> done);
  /// If those of `newest` take long, it gives the last that were made.
  void alarm_metrics(const node::Solution& newest, std::function<void(std::string)> done);
  /// Likewise for the live list.
  void constraint_metrics(std::function<void(std::string)> done);
  Desk* desk_or_refuse(const Respond& respond) const;

  node::ClientService& service_;
  Runtime& runtime_;
  std::function<void(Task)> post_;
  std::function<std::string(bool)> metrics_;
  node::KnownCertificates& certificates_;
  std::function<std::vector<std::string>()> machine_warnings_;
  std::function<std::optional<node::DiskOutlook>()> disk_;
  std::function<std::vector<std::string>()> disputes_;
  Identity identity_;
  node::NodeConfig config_;
  const node::FederationConfig& federation_ = config_.federation;
  std::weak_ptr<ReadQueue> reader_tasks_;
  std::weak_ptr<ReadQueue> computed_reads_;
  std::weak_ptr<ReadQueue> large_models_;
  std::weak_ptr<ReadRoom> room_;
  node::AnswerCache<Digest, std::string> solutions_;
  /// By solution and choice. Everyone reads the whole base case, so other choices must not evict that.
  node::AnswerCache<std::pair<Digest, std::string>, std::string> areas_;
  node::AnswerCache<std::pair<Digest, std::string>, std::string> chosen_areas_;
  node::AnswerCache<std::pair<Digest, std::uint64_t>, std::string> live_lists_;
  std::shared_ptr<Desk> desk_;
  std::string constraint_metrics_;
  Instant constraint_metrics_until_;
  std::shared_ptr<History> history_ = std::make_shared<History>(service_, runtime_, identity_.membership, room_);
};

}  // namespace tieline::api
