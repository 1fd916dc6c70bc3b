#include "study/studied_area.hpp"

#include <algorithm>

#include "base/malformed.hpp"
#include "round/base_summary.hpp"
#include "study/stand_in.hpp"

namespace tieline::study {
namespace {

/// So few take one sweep. They go first, so that a study of one outage does not wait for one of all.
constexpr int few_outages = 16;

/// Of the outages that rest on the manifest's answers, by key.
std::set<std::uint64_t> stages_beyond(const SlackBound& bound, const IslandSlacks& base, const peer::Manifest& manifest,
                                      const solver::FindDetail& find) {
  std::map<solver::AnswerId, std::set<std::uint64_t>> resting;
  for (const peer::UsedAnswer& used : manifest.used()) {
    for (const std::uint32_t position : used.outages()) {
      require(std::cmp_less(position, manifest.outages_size()), "an answer is used for the manifest's outages");
      resting[solver::AnswerId{used.answer()}].insert(manifest.outages(static_cast<int>(position)).key());
    }
  }
  std::set<std::uint64_t> beyond;
  for (const auto& [answer, keys] : resting) {
    const std::string_view bytes = find(answer);
    center::Detail detail;
    require(detail.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), "a detail can be read");
    for (const OutageSlack& each : outage_slacks(base, detail)) {
      if (!bound.allows_outage(each.slack) && keys.contains(each.key)) {
        beyond.insert(each.key);
      }
    }
  }
  return beyond;
}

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
  } else if (request.has_base()) {
    bound_ ? settled_.when([this, duty](const auto& /*settled*/) { judge_base(duty); }) : respond(host_, duty);
  } else {
    confirm(duty);
  }
}

void StudiedArea::judge_base(const Duty& duty) {
  peer::StudyResponse response;
  if (!bound_->allows_base_case(base_slacks_)) {
    response.mutable_joined()->set_failure(peer::STUDY_FAILURE_UNBALANCED);
  }
  respond(host_, duty, std::move(response));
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

// The check that a live snapshot makes at its seal, and that of the span.
void StudiedArea::confirm(const Duty& duty) {
  scope_.compute(
      Urgency::long_chain,
      [center = center_, manifest = duty.keep(duty->common().study().confirm()), find = details(), bound = bound_,
       base = base_slacks_]() -> std::optional<peer::StudyResponse> {
        const peer::Manifest* only = manifest.get();
        if (!solver::misread_answers(center, {&only, 1}, find).empty()) {
          return std::nullopt;
        }
        const std::set<std::uint64_t> beyond =
            bound ? stages_beyond(*bound, base, *only, find) : std::set<std::uint64_t>();
        peer::StudyResponse response;
        response.mutable_beyond_span()->Assign(beyond.begin(), beyond.end());
        return response;
      },
      [this, duty](std::optional<peer::StudyResponse> response) {
        if (response) {
          respond(host_, duty, std::move(*response));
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
      [center = center_, area_case = case_, base = std::move(base), find = details(), bound = bound_] {
        peer::Base summary;
        *summary.mutable_result() = *base;
        const center::Detail detail = solver::base_detail(center, *base, find);
        return std::pair(area_case->settle(round::expand(summary, area_case->outline()), detail),
                         bound ? bound->watched_in(detail.islands()) : IslandSlacks());
      },
      [this](auto settled) {
        base_slacks_ = std::move(settled.second);
        settled_.set(std::move(settled.first));
      },
      host_.refusing("a base case", lost_));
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
