#include "round/details.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace tieline::round {
namespace {

constexpr std::size_t response_bytes = 4 << 20;

}  // namespace

std::optional<std::string> Details::pack(const std::optional<center::Detail>& detail) {
  return detail ? std::optional(detail->SerializeAsString()) : std::nullopt;
}

center::Detail Details::unpack(const Held& held, solver::AnswerId answer) {
  center::Detail detail;
  check(detail.ParseFromString(*held.at(answer)), "a sibling's detail can be read");
  return detail;
}

std::vector<ReplicaId> Details::keepers(const peer::Stamp& stamp) const {
  std::vector<ReplicaId> siblings(site_.post.siblings().begin(), site_.post.siblings().end());
  if (stamp.base().empty()) {  // Every replica settles from the base case's detail.
    return siblings;
  }
  const Center& home = site_.center();
  std::ranges::sort(siblings, {}, [&](ReplicaId sibling) {
    return std::pair(!site_.liveness.trusted(sibling), (sibling.index + home.replicas - lead_) % home.replicas);
  });
  siblings.resize(home.majority() - 1);
  return siblings;
}

void Details::publish(const peer::Stamp& stamp, solver::AnswerId answer, std::optional<std::string> detail) {
  if (!detail) {
    return;
  }
  center::CrewMessage message;
  message.set_snapshot(stamp.snapshot());
  message.mutable_detail()->set_answer(raw(answer));
  message.mutable_detail()->set_detail(*detail);
  site_.post.tell(keepers(stamp), std::move(message));
  held_.emplace(answer, share(std::move(*detail)));
}

void Details::keep(center::SharedDetail shared) {
  held_.emplace(solver::AnswerId{shared.answer()}, share(std::move(*shared.mutable_detail())));
}

void Details::serve(const Duty& duty) {
  center::Response response;
  std::size_t bytes = 0;
  for (const std::uint64_t answer : duty->details().answers()) {
    const auto found = held_.find(solver::AnswerId{answer});
    if (found != held_.end() && bytes < response_bytes) {
      center::SharedDetail& shared = *response.mutable_details()->add_details();
      shared.set_answer(answer);
      shared.set_detail(*found->second);
      bytes += found->second->size();
    }
  }
  if (response.has_details()) {
    site_.post.respond(duty, std::move(response));
  } else {
    site_.post.decline(duty.received(), peer::EXCUSE_LOST);
  }
}

// Every response brings at least one more, so this ends.
void Details::gather(const Scope& scope, const peer::Stamp& pin, std::vector<solver::AnswerId> answers,
                     std::function<void(Held)> done, Task lost) {
  Held gathered;
  center::Request request;
  for (const solver::AnswerId answer : answers) {
    if (const auto found = held_.find(answer); found != held_.end()) {
      gathered.insert(*found);
    } else {
      request.mutable_details()->add_answers(raw(answer));
    }
  }
  if (!request.has_details()) {
    done(std::move(gathered));
    return;
  }
  site_.post.count("details_fetched");
  auto again = [this, &scope, pin, answers = std::move(answers), done = std::move(done), lost](const Result& result) {
    for (const center::SharedDetail& shared : result->details().details()) {
      keep(shared);
    }
    gather(scope, pin, answers, done, lost);
  };
  site_.calls.start(scope, pin,
                    {.center = site_.self.center,
                     .preferred = site_.self.index + 1,
                     .request = std::move(request),
                     .done = std::move(again),
                     .lost = std::move(lost)});
}

}  // namespace tieline::round
