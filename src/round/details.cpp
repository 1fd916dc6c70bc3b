#include "round/details.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/spare_threads.hpp"
#include "solver/results/results.hpp"

namespace tieline::round {
namespace {

constexpr std::size_t response_bytes = 4 << 20;
/// Twice as many answers as one driver can get, so that the word keeps up with them, and a question stays short.
constexpr std::ptrdiff_t most_unused_reported = 400;
constexpr Duration unused_gap = std::chrono::milliseconds(500);
/// A detail lets other traffic pass for 0.3 s, then has its turn, and a failure takes a while to notice.
constexpr Duration questions_kept_for = std::chrono::seconds(1);
/// Few chains of exchanges are longer, and the details of one that is are not restored.
constexpr int most_repeats = 64;

std::string digest_of(peer::Answer answer) {
  keep_only_ids_of_jacobians(answer);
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
    return std::pair(!host_.liveness.prompt(sibling), (sibling.index + home.replicas - lead_) % home.replicas);
  });
  siblings.resize(home.majority() - 1);
  return siblings;
}

void Details::send(const peer::Stamp& stamp, std::span<const solver::AnswerId> answers, std::span<const ReplicaId> to) {
  if (answers.empty() || to.empty()) {
    return;
  }
  center::IntraCenterMessage message;
  message.set_snapshot(stamp.snapshot());
  message.mutable_details()->set_of_outages(!stamp.base().empty());
  for (const solver::AnswerId answer : answers) {
    for (const ReplicaId keeper : to) {
      other_holders_[answer].insert(keeper.index);
    }
    center::SharedDetail& shared = *message.mutable_details()->add_details();
    shared.set_answer(raw(answer));
    shared.set_detail(*held_.at(answer));
  }
  host_.outbox.tell(to, std::move(message));
}

void Details::publish(const peer::Stamp& stamp, solver::AnswerId answer, std::optional<std::string> detail) {
  if (detail) {
    hold(answer, std::move(*detail));
    send(stamp, {&answer, 1}, keepers(stamp));
  }
}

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

// The details leave first, so that a replica that fails between the two has given no answer.
void Details::answer_merged(const Scope& scope, const Duty& duty, std::shared_ptr<const solver::AreaBase> area,
                            bool worth_sharing) {
  struct Reply {
    solver::AnswerId id{};
    std::string answer;
    std::optional<std::string> detail;
    std::optional<std::string> flaw;
  };
  take_unused(duty->common());
  const auto merged = duty.keep(duty->common().merged_questions());
  std::vector<Reply> replies(merged->questions_size());
  for (Reply& reply : replies) {
    reply.id = solver::AnswerId{host_.runtime.random()};
  }
  const auto answer_all = [area = std::move(area), merged, replies = std::move(replies), worth_sharing] {
    std::vector<Reply> all = replies;
    const auto answer_one = [&](int index) {
      all[index].flaw = flaw_in([&] {
        peer::Question question;
        require(question.ParseFromString(merged->questions(index)), "a question can be read");
        const solver::Reply reply = area->answer(question, all[index].id);
        all[index] = {all[index].id, reply.answer.SerializeAsString(), pack(reply.detail)};
      });
    };
    for_each_index(static_cast<int>(all.size()), answer_one, worth_sharing);
    return all;
  };
  scope.compute(
      urgency_of(duty->common()), answer_all,
      [this, duty](std::vector<Reply> all) {
        center::Response response;
        peer::SerialisedAnswers& answers = *response.mutable_common()->mutable_merged_answers();
        std::vector<solver::AnswerId> with_details;
        for (Reply& reply : all) {
          answers.add_each(std::move(reply.answer));
          if (reply.flaw) {
            host_.refusing("a question", [] {})(*reply.flaw);
          } else if (reply.detail) {
            hold(with_details.emplace_back(reply.id), std::move(*reply.detail));
          }
        }
        send(duty->common().stamp(), with_details, keepers(duty->common().stamp()));
        host_.outbox.respond(duty, std::move(response));
      },
      declining(duty));
}

std::shared_ptr<const Details::Answered> Details::follow_up(Answered next, std::shared_ptr<const Answered> last) {
  const peer::Question& question = *next.question;
  const bool stands_alone =
      !question.has_settling() && (question.has_batch() ? !question.batch().has_after() : question.path().has_start());
  next.earlier = stands_alone ? nullptr : std::move(last);
  return share(std::move(next));
}

void Details::note_answered(std::shared_ptr<const Answered> answered) {
  auto& chains = answered_[answered->answerer];
  if (answered->earlier) {
    std::erase(chains, answered->earlier);
  }
  chains.push_back(std::move(answered));
}

bool Details::may_be_on_its_way(Instant answered_at) const {
  return answered_at >= host_.runtime.now() - questions_kept_for;
}

bool Details::needs_restoring(ReplicaId answerer) const {
  return !host_.liveness.trusted(answerer) && host_.liveness.reachable(host_.membership.at(answerer.center));
}

void Details::restore_from_siblings(const Scope& scope) {
  for (auto next = answered_.begin(); next != answered_.end();) {
    auto& [answerer, chains] = *next;
    while (!chains.empty() && !may_be_on_its_way(chains.front()->at)) {
      chains.pop_front();
    }
    if (needs_restoring(answerer)) {
      for (const auto& last : std::exchange(chains, {})) {
        ask_sibling(scope, *last);
      }
    }
    next = chains.empty() ? answered_.erase(next) : std::next(next);
  }
}

void Details::ask_sibling(const Scope& scope, const Answered& last) {
  Calls::Call call{.center = last.answerer.center, .done = [](const Result&) {}, .lost = [] {}};
  peer::Request& request = *call.request.mutable_common();
  for (const Answered* each = &last; each != nullptr && request.repeats_size() < most_repeats;
       each = each->earlier.get()) {
    peer::Repeat& repeat = *request.add_repeats();
    repeat.set_answer(each->answer->id());
    repeat.set_digest(digest_of(*each->answer));
    *(each == &last ? request.mutable_question() : repeat.mutable_question()) = *each->question;
  }
  std::reverse(request.mutable_repeats()->begin(), request.mutable_repeats()->end());
  host_.calls.start(scope, *last.stamp, std::move(call));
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
      send(pin_stamp(base.stamp()), {&named, 1}, host_.outbox.siblings());
    }
  }
}

void Details::keep(ReplicaId from, center::Details shared) {
  Siblings holders;
  for (const ReplicaId sibling : host_.outbox.siblings()) {
    if (sibling == from || !shared.of_outages() || host_.liveness.siblings_far()) {
      holders.insert(sibling.index);
    }
  }
  for (center::SharedDetail& each : *shared.mutable_details()) {
    other_holders_[solver::AnswerId{each.answer()}].insert(holders.begin(), holders.end());
    hold(solver::AnswerId{each.answer()}, std::move(*each.mutable_detail()));
  }
}

void Details::replenish(ReplicaId sibling, const peer::Stamp& stamp) {
  for (const auto& [answer, detail] : held_) {
    other_holders_[answer].erase(sibling.index);
    if (other_holders_[answer].size() + 1 < host_.center().majority()) {
      host_.outbox.count("detail_replenished");
      send(stamp, {&answer, 1}, {&sibling, 1});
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

void Details::report_unused(CenterId center, google::protobuf::RepeatedField<std::uint64_t>& to) {
  std::vector<std::uint64_t>& answers = unused_[center];
  const auto first = answers.end() - std::min(std::ssize(answers), most_unused_reported);
  to.Add(first, answers.end());
  answers.erase(first, answers.end());
}

void Details::take_unused(const peer::Request& request) {
  if (!request.unused_answers().empty()) {
    center::UnusedAnswers unused;
    *unused.mutable_answers() = request.unused_answers();
    drop(unused);
    dropped_.set_snapshot(request.stamp().snapshot());
    dropped_.mutable_unused()->MergeFrom(unused);
    pass_on_unused();
  }
}

void Details::pass_on_unused() {
  if (dropped_.has_unused() && host_.runtime.now() - unused_gap >= passed_on_at_) {
    passed_on_at_ = host_.runtime.now();
    host_.outbox.tell(host_.outbox.siblings(), std::exchange(dropped_, {}));
  }
}

void Details::drop(const center::UnusedAnswers& unused) {
  for (const std::uint64_t answer : unused.answers()) {
    if (held_.erase(solver::AnswerId{answer}) > 0) {
      other_holders_.erase(solver::AnswerId{answer});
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
