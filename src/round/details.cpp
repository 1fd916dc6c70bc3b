#include "round/details.hpp"

#include <algorithm>
#include <cmath>

#include "solver/results.hpp"

namespace tieline::round {
namespace {

constexpr std::size_t response_bytes = 4 << 20;
/// Twice as many answers as one conductor can get, so that the word keeps up with them, and a question stays short.
constexpr std::ptrdiff_t most_unused_reported = 400;

/// Each answer in a base case has a detail with every bus, and only the last is used. Newton's steps shrink fast, so
/// one this short is likely to be the last. A wrong guess costs time alone.
bool looks_final(const peer::PathQuestion& question) {
  constexpr double last_step = 3e-5;
  const auto& path = question.moves();
  return path.size() > 1 &&
         std::ranges::equal(path.rbegin()[0].boundary(), path.rbegin()[1].boundary(),
                            [](double now, double before) { return std::abs(now - before) < last_step; });
}

}  // namespace

std::optional<std::string> Details::pack(const std::optional<center::Detail>& detail) {
  return detail ? std::optional(detail->SerializeAsString()) : std::nullopt;
}

Urgency Details::urgency_of(const peer::Request& request) {
  if (request.stamp().base().empty()) {
    return Urgency::critical;
  }
  return request.can_wait() ? Urgency::batch : Urgency::long_chain;
}

std::vector<ReplicaId> Details::keepers(const peer::Stamp& stamp) const {
  std::vector<ReplicaId> siblings(site_.post.siblings().begin(), site_.post.siblings().end());
  // Every replica settles from the base case's detail, and far siblings all build the seal.
  if (stamp.base().empty() || site_.liveness.siblings_far()) {
    return siblings;
  }
  const Center& home = site_.center();
  std::ranges::sort(siblings, {}, [&](ReplicaId sibling) {
    return std::pair(!site_.liveness.trusted(sibling), (sibling.index + home.replicas - lead_) % home.replicas);
  });
  siblings.resize(home.majority() - 1);
  return siblings;
}

void Details::send(const peer::Stamp& stamp, solver::AnswerId answer) {
  center::CrewMessage message;
  message.set_snapshot(stamp.snapshot());
  message.mutable_detail()->set_answer(raw(answer));
  message.mutable_detail()->set_detail(*held_.at(answer));
  message.mutable_detail()->set_of_outages(!stamp.base().empty());
  site_.post.tell(keepers(stamp), std::move(message));
}

void Details::publish(const peer::Stamp& stamp, solver::AnswerId answer, std::optional<std::string> detail) {
  if (detail) {
    held_.emplace(answer, share(std::move(*detail)));
    send(stamp, answer);
  }
}

void Details::give(const Duty& duty, const peer::Question& question, solver::AnswerId id,
                   std::pair<peer::Answer, std::optional<std::string>> reply) {
  auto& [answer, detail] = reply;
  const peer::Stamp& stamp = duty->common().stamp();
  if (detail && stamp.base().empty() && question.has_path() && !looks_final(question.path())) {
    held_.emplace(id, share(*std::exchange(detail, std::nullopt)));
    withheld_.insert(id);
  }
  center::Response response;
  *response.mutable_common()->mutable_answer() = std::move(answer);
  site_.post.respond(duty, std::move(response));
  publish(stamp, id, std::move(detail));
}

void Details::follow(const peer::Base& base) {
  lead_ = base.leads().at(raw(site_.self.center));
  for (const solver::AnswerId named : solver::base_answers(site_.self.center, base.result())) {
    if (withheld_.erase(named) > 0) {
      site_.post.count("base_detail_sent_late");
      send(pin_stamp(base.stamp()), named);
    }
  }
}

void Details::keep(center::SharedDetail shared) {
  const solver::AnswerId answer{shared.answer()};
  held_.emplace(answer, share(std::move(*shared.mutable_detail())));
  for (auto& gathering : std::exchange(gatherings_, {})) {
    gathering->missing.erase(answer);
    if (*gathering->alive) {
      gathering->missing.empty() ? finish(*gathering) : gatherings_.push_back(std::move(gathering));
    }
  }
}

void Details::report_unused(CenterId center, peer::Request& request) {
  std::vector<std::uint64_t>& answers = unused_[center];
  const auto first = answers.end() - std::min(std::ssize(answers), most_unused_reported);
  request.mutable_unused_answers()->Add(first, answers.end());
  answers.erase(first, answers.end());
}

void Details::pass_on_unused(const peer::Request& request) {
  if (request.unused_answers().empty()) {
    return;
  }
  center::CrewMessage message;
  message.set_snapshot(request.stamp().snapshot());
  *message.mutable_unused()->mutable_answers() = request.unused_answers();
  drop(message.unused());
  site_.post.tell(site_.post.siblings(), std::move(message));
}

void Details::drop(const center::UnusedAnswers& unused) {
  for (const std::uint64_t answer : unused.answers()) {
    if (held_.erase(solver::AnswerId{answer}) > 0) {
      site_.post.count("detail_dropped");
    }
  }
}

void Details::serve(const Duty& duty) {
  center::Response response;
  if (duty->details().answers().empty()) {
    response.mutable_details();
  }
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

void Details::gather(const Scope& scope, const peer::Stamp& pin, std::vector<solver::AnswerId> answers,
                     std::function<void(Held)> done, Lost lost) {
  std::set<solver::AnswerId> missing(answers.begin(), answers.end());
  std::erase_if(missing, [this](solver::AnswerId answer) { return held_.contains(answer); });
  const auto gathering = std::make_shared<Gathering>(scope, scope.alive(), pin, std::move(answers), std::move(missing),
                                                     std::move(done), std::move(lost));
  if (gathering->missing.empty()) {
    finish(*gathering);
    return;
  }
  gatherings_.push_back(gathering);
  const bool all_well =
      std::ranges::all_of(site_.post.siblings(), [this](ReplicaId each) { return site_.liveness.trusted(each); });
  scope.after(all_well ? site_.liveness.patience(site_.self.center) : Duration(),
              [this, gathering] { drain(gathering); });
}

// They may wait in a long queue, which a second copy would only lengthen. An empty response comes behind them.
void Details::drain(const std::shared_ptr<Gathering>& gathering) {
  if (gathering->missing.empty()) {
    return;
  }
  const auto awaited = std::make_shared<std::uint32_t>(site_.center().replicas);
  for (std::uint32_t index = 0; index < site_.center().replicas; ++index) {
    Calls::Call call{
        .center = site_.self.center, .preferred = index, .done = [this, gathering, awaited](const Result&) {
          if (--*awaited == 0) {
            fetch(gathering);
          }
        }};
    call.request.mutable_details();
    site_.calls.start(gathering->scope, gathering->pin, std::move(call));
  }
}

// Every response brings at least one more, so this ends.
void Details::fetch(const std::shared_ptr<Gathering>& gathering) {
  if (gathering->missing.empty()) {
    return;
  }
  site_.post.count("details_fetched");
  Calls::Call call{.center = site_.self.center,
                   .preferred = lead_ + (lead_ == site_.self.index ? 1 : 0),
                   .done =
                       [this, gathering](const Result& result) {
                         for (const center::SharedDetail& shared : result->details().details()) {
                           keep(shared);
                         }
                         fetch(gathering);
                       },
                   .lost =
                       [this, gathering] {
                         if (std::erase(gatherings_, gathering) > 0) {
                           gathering->lost({gathering->missing.begin(), gathering->missing.end()});
                         }
                       }};
  for (const solver::AnswerId answer : gathering->missing) {
    call.request.mutable_details()->add_answers(raw(answer));
  }
  site_.calls.start(gathering->scope, gathering->pin, std::move(call));
}

void Details::finish(const Gathering& gathering) const {
  Held gathered;
  for (const solver::AnswerId answer : gathering.answers) {
    gathered.emplace(answer, held_.at(answer));
  }
  gathering.done(std::move(gathered));
}

}  // namespace tieline::round
