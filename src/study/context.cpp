#include "study/context.hpp"

#include <algorithm>

namespace tieline::study {
namespace {

constexpr Duration siblings_awaited_for = std::chrono::seconds(5);

}  // namespace

void respond(round::SolveHost& host, const Duty& duty, peer::StudyResponse content) {
  center::Response response;
  *response.mutable_common()->mutable_study() = std::move(content);
  host.outbox.respond(duty, std::move(response));
}

void respond(round::SolveHost& host, const Duty& duty, center::SiblingStudyResponse content) {
  center::Response response;
  *response.mutable_study() = std::move(content);
  host.outbox.respond(duty, std::move(response));
}

namespace {

void poll_siblings(round::SolveHost& host, const Scope& scope, const center::SiblingStudyRequest& request,
                   std::function<void(std::vector<Result>)> done,
                   std::function<bool(const std::vector<Result>&)> enough) {
  struct Poll {
    std::function<void(std::vector<Result>)> done;
    std::function<bool(const std::vector<Result>&)> enough;
    std::size_t open = 0;
    std::vector<Result> results;

    void close() {
      if (done) {
        std::exchange(done, nullptr)(std::exchange(results, {}));
      }
    }
  };
  const auto poll = std::make_shared<Poll>(std::move(done), std::move(enough), host.outbox.siblings().size());
  for (const ReplicaId sibling : host.outbox.siblings()) {
    // The call for a sibling that has failed is served by another replica, and does not count.
    Calls::Call call{.center = sibling.center,
                     .preferred = sibling.index,
                     .is_poll = true,
                     .done =
                         [poll, sibling](const Result& result) {
                           if (result.from() == sibling) {
                             poll->results.push_back(result);
                           }
                           if (--poll->open == 0 || (poll->enough && poll->enough(poll->results))) {
                             poll->close();
                           }
                         },
                     .lost = [] {}};
    *call.request.mutable_study() = request;
    host.calls.start(scope, {}, std::move(call));
  }
  scope.after(poll->open == 0 ? Duration() : siblings_awaited_for, [poll] { poll->close(); });
  host.stay_awake_for(siblings_awaited_for);
}

}  // namespace

// An idle replica keeps its last opinion of its siblings, and a call would pass one over that has long been well.
void ask_siblings(round::SolveHost& host, const Scope& scope, const center::SiblingStudyRequest& request,
                  std::function<void(std::vector<Result>)> done,
                  std::function<bool(const std::vector<Result>&)> enough) {
  const auto is_doubted = [&](ReplicaId each) { return host.outbox.connected(each) && !host.liveness.trusted(each); };
  // Just after a start, the store may serve a moment before any sibling has been heard here.
  const auto trusted =
      std::ranges::count_if(host.outbox.siblings(), [&](ReplicaId each) { return host.liveness.trusted(each); });
  const bool has_majority = 2 * trusted >= std::ssize(host.outbox.siblings());
  if (has_majority && (host.is_awake() || std::ranges::none_of(host.outbox.siblings(), is_doubted))) {
    poll_siblings(host, scope, request, std::move(done), std::move(enough));
    return;
  }
  host.stay_awake_for(siblings_awaited_for);
  scope.after(host.liveness.patience(host.self.center),
              [&host, &scope, request, done = std::move(done), enough = std::move(enough)] {
                poll_siblings(host, scope, request, done, enough);
              });
}

}  // namespace tieline::study
