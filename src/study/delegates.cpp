#include "study/delegates.hpp"

namespace tieline::study {

void Delegates::gather(solver::PerCenter<peer::StudyRequest> requests, std::function<void(Responses)> done) {
  if (requests.empty()) {
    done({});
    return;
  }
  struct Gathering {
    std::size_t wanted = 0;
    std::function<void(Responses)> done;
    Responses responses;
  };
  const auto gathering = std::make_shared<Gathering>(requests.size(), std::move(done));
  std::vector<Calls::Call> calls;
  for (auto& [area, request] : requests) {
    const auto take = [gathering, area = area](const Result& result) {
      gathering->responses[area] = result.keep(result->common().study());
      if (gathering->responses.size() == gathering->wanted) {
        gathering->done(std::move(gathering->responses));
      }
    };
    const ReplicaId delegate = replicas_.at(area);
    Calls::Call call{.center = delegate.center, .preferred = delegate.index, .done = take, .lost = lost_};
    request.set_area(raw(area));
    request.set_delegate(delegate.index);
    *call.request.mutable_common()->mutable_study() = std::move(request);
    calls.push_back(std::move(call));
  }
  host_.calls.gather(scope_, stamp_, std::move(calls));
}

void Delegates::advance(Driven driven, Responses responses) {
  const solver::AnswerId id{host_.runtime.random()};
  auto step = [driver = driven.driver, responses = std::move(responses), id] {
    solver::PerCenter<peer::Answer> answers;
    for (const auto& [area, response] : responses) {
      answers[area] = response->answer();
    }
    std::pair<solver::Step, std::optional<std::string>> advanced(driver->advance(answers, id), std::nullopt);
    if (const auto detail = std::exchange(advanced.first.detail, std::nullopt)) {
      advanced.second = detail->SerializeAsString();
    }
    return advanced;
  };
  auto ask = [this, driven = std::move(driven), id](auto advanced) {
    solver::PerCenter<peer::StudyRequest> requests;
    for (auto& [area, question] : advanced.first.questions) {
      peer::StudyRequest& request = requests[area];
      *(driven.is_base_case ? request.mutable_question() : request.mutable_outage_question()) = std::move(question);
    }
    if (!requests.empty()) {
      gather(std::move(requests), [this, driven](Responses answers) {
        const Task next_step = scope_.guard([this, driven, answers = std::move(answers)] { advance(driven, answers); });
        driven.take_turn ? driven.take_turn(next_step) : next_step();
      });
    }
    driven.stepped(advanced.first, id, std::move(advanced.second));
  };
  scope_.compute(Urgency::long_chain, std::move(step), std::move(ask), host_.refusing("an answer", lost_));
}

}  // namespace tieline::study
