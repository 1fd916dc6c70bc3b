#include "round/details.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "solver/results/results.hpp"

namespace tieline::round {
namespace {

constexpr std::size_t response_bytes = 4 << 20;
/// Twice as many answers as one driver can get, so that the word keeps up with them, and a question stays short.
constexpr std::ptrdiff_t most_unused_reported = 400;
/// A detail lets other traffic pass for 0.3 s, then has its turn, and a failure takes a while to notice.
constexpr Duration questions_kept_for = std::chrono::seconds(1);
/// Few chains of exchanges are longer, and the details of one that is are not restored.
constexpr int most_repeats = 64;

std::string digest_of(const peer::Answer& answer) {
  return Digest::of(answer.SerializeAsString()).bytes();
}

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
  std::vector<ReplicaId> siblings(host_.outbox.siblings().begin(), host_.outbox.siblings().end());
  // Every replica settles from the base case's detail, and far siblings all build the seal.
  if (stamp.base().empty() || host_.liveness.siblings_far()) {
    return siblings;
  }
  const Center& home = host_.center();
  std::ranges::sort(siblings, {}, [&](ReplicaId sibling) {
    return std::pair(!host_.liveness.trusted(sibling), (sibling.index + home.replicas - lead_) % home.replicas);
  });
  siblings.resize(home.majority() - 1);
  return siblings;
}

void Details::send(const peer::Stamp& stamp, solver::AnswerId answer, std::span<const ReplicaId> to) {
  for (const ReplicaId keeper : to) {
    other_holders_[answer].insert(keeper.index);
  }
  center::IntraCenterMessage message;
  message.set_snapshot(stamp.snapshot());
  message.mutable_detail()->set_answer(raw(answer));
  message.mutable_detail()->set_detail(*held_.at(answer));
  message.mutable_detail()->set_of_outages(!stamp.base().empty());
  host_.outbox.tell(to, std::move(message));
}

void Details::publish(const peer::Stamp& stamp, solver::AnswerId answer, std::optional<std::string> detail) {
  if (detail) {
    hold(answer, std::move(*detail));
    send(stamp, answer, keepers(stamp));
  }
}

// The asker turns to a sibling, and in time to this replica again.
Scope::Refused Details::declining(const Duty& duty) {
  return host_.refusing("a question",
                        [this, duty] { host_.outbox.decline(duty.received(), peer::DECLINE_REASON_BUSY); });
}

void Details::give(const Duty& duty, const peer::Question& question, solver::AnswerId id,
                   std::pair<peer::Answer, std::optional<std::string>> reply) {
  auto& [answer, detail] = reply;
  const peer::Stamp& stamp = duty->common().stamp();
  if (detail && stamp.base().empty() && question.has_path() &&
      (duty->common().can_wait() || !looks_final(question.path()))) {
    held_.emplace(id, share(*std::exchange(detail, std::nullopt)));
    withheld_.insert(id);
  }
  center::Response response;
  *response.mutable_common()->mutable_answer() = std::move(answer);
  host_.outbox.respond(duty, std::move(response));
  publish(stamp, id, std::move(detail));
}

void Details::note_answered(std::shared_ptr<const Answered> answered) {
  auto& chains = answered_[answered->result.from()];
  if (answered->earlier) {
    std::erase(chains, answered->earlier);
  }
  chains.push_back(std::move(answered));
}

void Details::restore_from_siblings(const Scope& scope) {
  const Instant oldest = host_.runtime.now() - questions_kept_for;
  for (auto next = answered_.begin(); next != answered_.end();) {
    auto& [answerer, chains] = *next;
    while (!chains.empty() && chains.front()->at < oldest) {
      chains.pop_front();
    }
    if (!host_.liveness.trusted(answerer) && host_.liveness.reachable(host_.membership.at(answerer.center))) {
      for (const auto& last : std::exchange(chains, {})) {
        ask_sibling(scope, *last);
      }
    }
    next = chains.empty() ? answered_.erase(next) : std::next(next);
  }
}

void Details::ask_sibling(const Scope& scope, const Answered& last) {
  Calls::Call call{.center = last.result.from().center, .done = [](const Result&) {}, .lost = [] {}};
  peer::Request& request = *call.request.mutable_common();
  for (const Answered* each = &last; each != nullptr && request.repeats_size() < most_repeats;
       each = each->earlier.get()) {
    peer::Repeat& repeat = *request.add_repeats();
    repeat.set_answer(each->result->common().answer().id());
    repeat.set_digest(digest_of(each->result->common().answer()));
    *(each == &last ? request.mutable_question() : repeat.mutable_question()) = *each->question;
  }
  std::reverse(request.mutable_repeats()->begin(), request.mutable_repeats()->end());
  host_.calls.start(scope, last.result->common().stamp(), std::move(call));
}

void Details::restore(const Scope& scope, const Duty& duty,
                      std::function<solver::Reply(const peer::Question&, solver::AnswerId)> answer) {
  using Found = std::map<solver::AnswerId, std::optional<std::string>>;
  const auto request = duty.keep(duty->common());
  const bool all_held = std::ranges::all_of(
      request->repeats(), [this](const peer::Repeat& repeat) { return holds(solver::AnswerId{repeat.answer()}); });
  const auto find_again = [request, all_held, answer = std::move(answer)] {
    Found found;
    for (const peer::Repeat& repeat : request->repeats() | std::views::take(all_held ? 0 : request->repeats_size())) {
      const solver::AnswerId id{repeat.answer()};
      const solver::Reply reply = answer(repeat.has_question() ? repeat.question() : request->question(), id);
      found[id] = digest_of(reply.answer) == repeat.digest() ? pack(reply.detail) : std::nullopt;
    }
    return found;
  };
  scope.compute(
      Urgency::critical, find_again,
      [this, duty](Found found) {
        for (auto& [id, detail] : found) {
          if (!holds(id)) {
            host_.outbox.count(detail ? "detail_restored" : "detail_not_restored");
            publish(duty->common().stamp(), id, std::move(detail));
          }
        }
        center::Response response;
        response.mutable_common()->mutable_answer();
        host_.outbox.respond(duty, std::move(response));
      },
      declining(duty));
}

void Details::follow(const peer::Base& base) {
  lead_ = base.leads().at(raw(host_.self.center));
  for (const solver::AnswerId named : solver::base_answers(host_.self.center, base.result())) {
    if (withheld_.erase(named) > 0) {
      host_.outbox.count("base_detail_sent_late");
      send(pin_stamp(base.stamp()), named, host_.outbox.siblings());
    }
  }
}

void Details::keep(ReplicaId from, center::SharedDetail shared) {
  const solver::AnswerId answer{shared.answer()};
  for (const ReplicaId sibling : host_.outbox.siblings()) {
    if (sibling == from || !shared.of_outages() || host_.liveness.siblings_far()) {
      other_holders_[answer].insert(sibling.index);
    }
  }
  hold(answer, std::move(*shared.mutable_detail()));
}

void Details::replenish(ReplicaId sibling, const peer::Stamp& stamp) {
  for (const auto& [answer, detail] : held_) {
    other_holders_[answer].erase(sibling.index);
    if (other_holders_[answer].size() + 1 < host_.center().majority()) {
      host_.outbox.count("detail_replenished");
      send(stamp, answer, std::span(&sibling, 1));
    }
  }
}

void Details::hold(solver::AnswerId answer, std::string detail) {
  held_.emplace(answer, share(std::move(detail)));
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
  center::IntraCenterMessage message;
  message.set_snapshot(request.stamp().snapshot());
  *message.mutable_unused()->mutable_answers() = request.unused_answers();
  drop(message.unused());
  host_.outbox.tell(host_.outbox.siblings(), std::move(message));
}

void Details::drop(const center::UnusedAnswers& unused) {
  for (const std::uint64_t answer : unused.answers()) {
    if (held_.erase(solver::AnswerId{answer}) > 0) {
      host_.outbox.count("detail_dropped");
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
    host_.outbox.respond(duty, std::move(response));
  } else {
    host_.outbox.decline(duty.received(), peer::DECLINE_REASON_LOST);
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
      std::ranges::all_of(host_.outbox.siblings(), [this](ReplicaId each) { return host_.liveness.trusted(each); });
  scope.after(all_well ? host_.liveness.patience(host_.self.center) : Duration(),
              [this, gathering] { drain(gathering); });
}

// They may wait in a long queue, which a second copy would only lengthen. An empty response comes behind them.
void Details::drain(const std::shared_ptr<Gathering>& gathering) {
  if (gathering->missing.empty()) {
    return;
  }
  const auto awaited = std::make_shared<std::uint32_t>(host_.center().replicas);
  for (std::uint32_t index = 0; index < host_.center().replicas; ++index) {
    Calls::Call call{
        .center = host_.self.center, .preferred = index, .done = [this, gathering, awaited](const Result&) {
          if (--*awaited == 0) {
            fetch(gathering);
          }
        }};
    call.request.mutable_details();
    host_.calls.start(gathering->scope, gathering->pin, std::move(call));
  }
}

// Every response brings at least one more, so this ends.
void Details::fetch(const std::shared_ptr<Gathering>& gathering) {
  if (gathering->missing.empty()) {
    return;
  }
  host_.outbox.count("details_fetched");
  Calls::Call call{.center = host_.self.center,
                   .preferred = lead_ + (lead_ == host_.self.index ? 1 : 0),
                   .done =
                       [this, gathering](const Result& result) {
                         for (const center::SharedDetail& shared : result->details().details()) {
                           hold(solver::AnswerId{shared.answer()}, shared.detail());
                         }
                         fetch(gathering);
                       },
                   .lost = [this, gathering] { give_up(gathering); }};
  for (const solver::AnswerId answer : gathering->missing) {
    call.request.mutable_details()->add_answers(raw(answer));
  }
  host_.calls.start(gathering->scope, gathering->pin, std::move(call));
}

// Those who asked the failed replica are putting their questions again.
void Details::give_up(const std::shared_ptr<Gathering>& gathering) {
  gathering->scope.after(host_.liveness.patience(host_.self.center), [this, gathering] {
    if (std::erase(gatherings_, gathering) > 0) {
      gathering->lost({gathering->missing.begin(), gathering->missing.end()});
    }
  });
}

void Details::finish(const Gathering& gathering) const {
  Held gathered;
  for (const solver::AnswerId answer : gathering.answers) {
    const auto found = held_.find(answer);
    if (found == held_.end()) {  // Its asker has called it unused meanwhile.
      gathering.scope.after({}, [lost = gathering.lost, answer] { lost({answer}); });
      return;
    }
    gathered.insert(*found);
  }
  gathering.done(std::move(gathered));
}

}  // namespace tieline::round
