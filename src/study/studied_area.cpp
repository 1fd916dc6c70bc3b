#include "study/studied_area.hpp"

#include <algorithm>

#include "round/base_summary.hpp"
#include "study/stand_in.hpp"

namespace tieline::study {
namespace {

/// So few take one sweep. They go first, so that a study of one outage does not wait for one of all.
constexpr int few_outages = 16;

}  // namespace

void StudiedArea::serve(const Duty& duty) {
  const peer::StudyRequest& request = duty->common().study();
  if (request.has_question()) {
    answer(duty, request.question(), case_);
  } else if (request.has_outage_question()) {
    settled_.when(
        [this, duty](const auto& settled) { answer(duty, duty->common().study().outage_question(), settled); });
  } else if (request.has_equivalent()) {
    settled_.when([this, duty](const auto& settled) {
      peer::StudyResponse response;
      *response.mutable_equivalent() = settled->equivalent();
      respond(host_, duty, std::move(response));
    });
  } else {
    confirm(duty);
  }
}

template <typename Area>
void StudiedArea::answer(const Duty& duty, const peer::Question& question, std::shared_ptr<const Area> area) {
  const solver::AnswerId id{host_.runtime.random()};
  scope_.compute(
      question.batch().keys_size() > few_outages ? Urgency::background : Urgency::long_chain,
      [area = std::move(area), asked = duty.keep(question), id, is_stand_in = center_ != host_.self.center] {
        solver::Reply reply = area->answer(*asked, id);
        if (is_stand_in && std::is_same_v<Area, solver::AreaBase>) {
          open_survey_bounds(*asked, reply.answer);
        }
        peer::StudyResponse response;
        *response.mutable_answer() = std::move(reply.answer);
        return std::pair(std::move(response),
                         reply.detail ? std::optional(reply.detail->SerializeAsString()) : std::nullopt);
      },
      [this, duty, id](auto reply) {
        keep(id, std::move(reply.second));
        respond(host_, duty, std::move(reply.first));
      },
      host_.refusing("a question", lost_));
}

// The check that a live snapshot makes at its seal.
void StudiedArea::confirm(const Duty& duty) {
  scope_.compute(
      Urgency::long_chain,
      [center = center_, manifest = duty.keep(duty->common().study().confirm()), find = details()] {
        const peer::Manifest* only = manifest.get();
        return solver::misread_answers(center, {&only, 1}, find).empty();
      },
      [this, duty](bool is_confirmed) {
        if (is_confirmed) {
          respond(host_, duty);
        } else {
          host_.outbox.count("answer_misread");
          lost_();
        }
      },
      host_.refusing("a manifest", lost_));
}

void StudiedArea::settle(std::shared_ptr<const peer::BaseResult> base) {
  // Each detail of a base case has every bus.
  const std::vector<solver::AnswerId> named = solver::base_answers(center_, *base);
  std::erase_if(details_, [&](const auto& each) { return std::ranges::count(named, each.first) == 0; });
  if (!std::ranges::all_of(named, [this](solver::AnswerId answer) { return details_.contains(answer); })) {
    scope_.after({}, lost_);  // They were given before a restart.
    return;
  }
  scope_.compute(
      Urgency::long_chain,
      [center = center_, area_case = case_, base = std::move(base), find = details()] {
        peer::Base summary;
        *summary.mutable_result() = *base;
        return area_case->settle(round::expand(summary, area_case->outline()),
                                 solver::base_detail(center, *base, find));
      },
      [this](auto settled) { settled_.set(std::move(settled)); }, host_.refusing("a base case", lost_));
}

void StudiedArea::keep(solver::AnswerId answer, std::optional<std::string> detail) {
  if (detail) {
    details_.emplace(answer, share(std::move(*detail)));
  }
}

solver::FindDetail StudiedArea::details() const {
  return [details = share(details_)](solver::AnswerId answer) -> std::string_view { return *details->at(answer); };
}

}  // namespace tieline::study
