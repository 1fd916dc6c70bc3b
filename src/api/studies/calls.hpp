#pragma once

#include <functional>
#include <memory>

#include "api/http.hpp"
#include "api/read_room.hpp"
#include "api/server.hpp"

namespace tieline::node {
struct StudyResult;
}

namespace tieline::api {

/// As Calls, for studies.
class StudyCalls : public std::enable_shared_from_this<StudyCalls> {
 public:
  StudyCalls(const Server::Context& context, std::weak_ptr<ReadQueue> computed_reads, std::weak_ptr<ReadRoom> room);

  void start(Request& request, const Respond& respond);
  void list(Request& request, const Respond& respond);
  void state(Request& request, const Respond& respond);
  void contingencies(Request& request, const Respond& respond);
  void area(Request& request, const Respond& respond);
  void differences(Request& request, const Respond& respond);
  void relief(Request& request, const Respond& respond);
  void set_forecast(Request& request, const Respond& respond);
  void advisories(Request& request, const Respond& respond);
  void set_advisories(Request& request, const Respond& respond);
  void forecast_rank(Request& request, const Respond& respond);
  void advisory_rank(Request& request, const Respond& respond);

 private:
  using SharedResult = std::shared_ptr<const node::StudyResult>;
  using Render = std::function<void(const SharedResult&, const node::Answered<Text>&)>;

  /// `render` gives the members that follow the study's marks, up to the closing brace.
  void read(const Request& request, const Respond& respond, const Render& render);
  /// Without a `chosen` one: that of `snapshot`, or else the latest.
  void solution_to_compare(std::optional<SnapshotId> chosen, SnapshotId snapshot,
                           const node::Answered<node::SolutionRead>& done);
  void compute(std::function<std::string()> text, const node::Answered<Text>& done);

  node::StudyService& studies_;
  node::ClientService& service_;
  Runtime& runtime_;
  CenterId center_;
  std::string center_key_;
  Membership membership_;
  std::weak_ptr<ReadQueue> computed_reads_;
  std::weak_ptr<ReadRoom> room_;
};

}  // namespace tieline::api
