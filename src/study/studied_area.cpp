#include "study/studied_area.hpp"

#include <algorithm>
#include <tuple>

#include "base/malformed.hpp"
#include "round/base_summary.hpp"
#include "solver/continuation/deficit.hpp"
#include "solver/round_keys.hpp"
#include "study/stand_in.hpp"

namespace tieline::study {
namespace {

/// So few take one sweep. They go first, so that a study of one outage does not wait for one of all.
constexpr int few_outages = 16;

std::vector<OutageSlack> slacks_in(std::string_view bytes, const IslandSlacks& base) {
  center::Detail detail;
  require(detail.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), "a detail can be read");
  return outage_slacks(base, detail);
}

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
    for (const OutageSlack& each : slacks_in(find(answer), base)) {
      if (!bound.allows_outage(each.slack) && keys.contains(each.key)) {
        beyond.insert(each.key);
      }
    }
  }
  return beyond;
}

/// The manifest's settled stages to which a round beyond the span has led. That round chose what the devices did.
std::set<std::uint64_t> settled_from_beyond(const SlackBound& bound, const IslandSlacks& base,
                                            const peer::Manifest& manifest,
                                            const std::vector<solver::AnswerId>& answers,
                                            const solver::FindDetail& find) {
  std::set<std::uint64_t> stages;
  std::map<std::uint64_t, std::set<std::uint64_t>> settled;
  for (const peer::OutageResult& stage : manifest.outages()) {
    stages.insert(stage.key());
    if (stage.has_settles()) {
      settled[stage.settles() & solver::inherited_key_bits].insert(stage.key());
    }
  }
  std::set<std::uint64_t> beyond;
  for (auto answer = answers.begin(); answer != answers.end() && !settled.empty(); ++answer) {
    for (const OutageSlack& each : slacks_in(find(*answer), base)) {
      if (!bound.allows_outage(each.slack) && !stages.contains(each.key)) {
        beyond.merge(settled[each.key & solver::inherited_key_bits]);
      }
    }
  }
  return beyond;
}

/// Those have no state to judge, and the false equations may be why.
std::set<std::uint64_t> failed_beyond(const peer::Manifest& manifest, const std::set<std::uint64_t>& strayed) {
  std::set<std::uint64_t> failed;
  for (const peer::OutageResult& stage : manifest.outages()) {
    const std::uint64_t outage = stage.has_settles() ? stage.settles() : stage.key();
    if (stage.no_solution() == peer::REASON_UNDETERMINED && strayed.contains(outage & solver::inherited_key_bits)) {
      failed.insert(stage.key());
    }
  }
  return failed;
}

}  // namespace

void StudiedArea::note_slacks(CenterId owner, const peer::Question& question) {
  if (!bound_) {
    return;
  }
  for (const peer::Question& each : question.several().each()) {
    note_slacks(owner, each);
  }
  for (const peer::Move& move : question.path().moves()) {
    if (move.boundary_size() >= 2 && !bound_->allows_outage(move.boundary().rbegin()[1])) {
      strayed_[owner].insert(question.path().outage() & solver::inherited_key_bits);
    }
  }
}

void StudiedArea::serve(const Duty& duty) {
  const peer::StudyRequest& request = duty->common().study();
  if (request.has_question()) {
    answer(duty, request.question(), case_);
  } else if (request.has_outage_question()) {
    note_slacks(duty.from().center, request.outage_question());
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
  if (!is_base_allowed_) {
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
        require(!solver::bounds_an_export(*asked), "a study bounds no export");
        solver::Reply reply = area->answer(*asked, id);
        if (is_stand_in && std::is_same_v<Area, solver::AreaBase>) {
          open_survey_bounds(*asked, reply.answer);
        }
        peer::StudyResponse response;
        *response.mutable_answer() = std::move(reply.answer);
        return std::pair(std::move(response),
                         reply.detail ? std::optional(reply.detail->SerializeAsString()) : std::nullopt);
      },
      [this, duty, id, has_rounds = question.has_settling()](auto reply) {
        keep(id, std::move(reply.second), has_rounds ? std::optional(duty.from().center) : std::nullopt);
        respond(host_, duty, std::move(reply.first));
      },
      host_.refusing("a question", lost_));
}

// The check that a live snapshot makes at its seal, and that of the span.
void StudiedArea::confirm(const Duty& duty) {
  scope_.compute(
      Urgency::long_chain,
      [center = center_, manifest = duty.keep(duty->common().study().confirm()), find = details(), bound = bound_,
       base = base_slacks_, with_rounds = with_rounds_[duty.from().center],
       strayed = strayed_[duty.from().center]]() -> std::optional<peer::StudyResponse> {
        const peer::Manifest* only = manifest.get();
        if (!solver::misread_answers(center, {&only, 1}, find).empty()) {
          return std::nullopt;
        }
        std::set<std::uint64_t> beyond;
        if (bound) {
          beyond = stages_beyond(*bound, base, *only, find);
          beyond.merge(settled_from_beyond(*bound, base, *only, with_rounds, find));
          beyond.merge(failed_beyond(*only, strayed));
        }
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
  with_rounds_.clear();
  strayed_.clear();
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
        const peer::BaseResult whole = round::expand(summary, area_case->outline());
        return std::tuple(area_case->settle(whole, detail),
                          bound ? bound->watched_in(detail.islands()) : IslandSlacks(),
                          !bound || bound->allows_base_case(center, whole, detail.islands()));
      },
      [this](auto settled) {
        auto& [area, slacks, is_allowed] = settled;
        base_slacks_ = std::move(slacks);
        is_base_allowed_ = is_allowed;
        settled_.set(std::move(area));
      },
      host_.refusing("a base case", lost_));
}

void StudiedArea::keep(solver::AnswerId answer, std::optional<std::string> detail, std::optional<CenterId> owner) {
  if (detail) {
    if (owner) {
      with_rounds_[*owner].push_back(answer);
    }
    details_.emplace(answer, share(std::move(*detail)));
  }
}

solver::FindDetail StudiedArea::details() const {
  return [details = share(details_)](solver::AnswerId answer) -> std::string_view { return *details->at(answer); };
}

}  // namespace tieline::study
