#include "study/studies.hpp"

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>

#include "study/advisory_schedule.hpp"
#include "study/inherited_outages.hpp"
#include "study/last_equivalents.hpp"
#include "study/lookup.hpp"
#include "study/rate_limit.hpp"
#include "study/sharing.hpp"
#include "study/yielding_runtime.hpp"

namespace tieline::study {
namespace {

/// Each holds an area's factors. This center's own studies come on top.
constexpr std::size_t most_participants = 8;
constexpr std::size_t most_left_attempts = 1024;
constexpr Duration pause_without_majority = std::chrono::milliseconds(250);
/// The other center then asks again, and a sibling.
constexpr Duration end_awaited_for = std::chrono::seconds(5);
constexpr Duration pause_for_an_end = std::chrono::milliseconds(10);
constexpr Duration advisory_review_period = std::chrono::milliseconds(100);
constexpr int reviewed_in_a_period = 256;

/// The center's part in the last solution before `slot`, which it moves to that solution, but not below `first`.
std::optional<peer::SealedArea> area_before(const ledger::Ledger& ledger, CenterId center, ledger::Slot first,
                                            ledger::Slot& slot) {
  peer::Record record;
  while (slot > first && !record.has_published()) {
    record = ledger.entries(--slot, 1).at(0).record;
  }
  const auto& areas = record.published().areas();
  const auto own = std::ranges::find(areas, raw(center), &peer::SealedArea::center);
  return own == areas.end() ? std::nullopt : std::optional(*own);
}

/// The ledger has only times of measurement. These are nearly always in order, but a solution that was measured by
/// that time may have been published after it.
std::vector<Digest> models_at(const ledger::Ledger& ledger, CenterId center, std::int64_t time_us) {
  constexpr int most_late_solutions = 256;
  ledger::Slot low = 0;
  for (ledger::Slot high = ledger.position(); low < high;) {
    const ledger::Slot middle = std::midpoint(high, low);
    ledger::Slot slot = middle;
    if (const auto own = area_before(ledger, center, low, slot); own && own->measured_at_us() > time_us) {
      high = slot;
    } else {
      low = middle;
    }
  }
  std::vector<Digest> models;
  for (int late = 0; late <= most_late_solutions; ++late) {
    const auto own = area_before(ledger, center, 0, low);
    if (const std::optional<Digest> model = own ? Digest::from_bytes(own->model()) : std::nullopt;
        model && std::ranges::count(models, *model) == 0) {
      models.push_back(*model);
    }
  }
  return models;
}

class ReplicaStudies final : public Studies {
 public:
  explicit ReplicaStudies(const Setup& setup)
      : rounds_(setup.rounds),
        disk_(setup.disk),
        context_(context_for(setup)),
        runtime_(host_.runtime, setup.limits.threads, [this] { return rounds_.is_solving(); }),
        rate_limit_(setup.limits.per_minute),
        estimates_limit_(setup.limits.per_minute),
        notes_(host_.runtime, setup.store) {
    rounds_.attach({.serve = [this](const Asked& asked) { serve(asked); },
                    .has_work = [this] { return !participants_.empty() || jobs_.has_unfinished(); },
                    .review = [this] { review(); }});
    ends_.watch([this](StudyId id) { jobs_.end_written(id); });
  }

  ReplicaStudies(const ReplicaStudies&) = delete;
  ReplicaStudies& operator=(const ReplicaStudies&) = delete;
  ~ReplicaStudies() override { host_.closing = true; }

  void decided(const ledger::Entry& entry) override {
    schedule_.decided(entry.record);
    if (entry.record.has_published()) {
      equivalents_.published();
    }
    for (const std::uint32_t absent : entry.record.incomplete().missing_centers()) {
      if (schedule_.is_wanted()) {
        equivalents_.save(CenterId{absent});
      }
    }
    notes_.drop_past_forecasts();
  }

  void submitted(SnapshotId snapshot) override { schedule_.submitted(snapshot); }

  void inputs(SnapshotId snapshot, std::function<void(std::shared_ptr<const Inputs>)> done) override {
    load_inputs(context_, scope_, snapshot, done);
  }

  void start(center::StudyOrder order, std::function<void(std::optional<StudyId>)> done) override {
    if (!jobs_.knows(StudyId{order.id()}) && !jobs_.has_room()) {
      done(std::nullopt);
      return;
    }
    const StudyId id{order.id() != 0 ? order.id() : runtime_.random()};
    order.set_id(raw(id));
    jobs_.start(std::move(order),
                [id, done = std::move(done)](bool is_kept) { done(is_kept ? std::optional(id) : std::nullopt); });
  }

  void find(StudyId id, Duration wait, std::function<void(Study, bool)> done) override {
    const Instant until = runtime_.now() + wait;
    lookup_.find(id, [this, id, until, done = std::move(done)](const Study& study, bool all_answered) {
      const Task look_again = [this, id, until, done] { find(id, until - runtime_.now(), done); };
      const Duration left = until - runtime_.now();
      if (left <= Duration() && study.order && jobs_.is_about_to_end(id)) {
        await_ends({id}, look_again);
      } else if (study.outcome || !jobs_.knows(id) || left <= Duration()) {
        done(study, all_answered);
      } else if (!study.order) {
        scope_.after(pause_without_majority, look_again);
      } else {
        const std::pair ticket(id, ++tickets_);
        readers_.emplace(ticket, look_again);
        scope_.after(left, [this, ticket] {
          if (const auto reader = readers_.extract(ticket)) {
            reader.mapped()();
          }
        });
      }
    });
  }

  void list(std::function<void(std::optional<std::vector<Study>>)> done) override {
    lookup_.list([this, done = std::move(done)](std::optional<std::vector<Study>> all) {
      std::vector<StudyId> ending;
      for (const Study& study : all ? std::span<const Study>(*all) : std::span<const Study>()) {
        if (!study.outcome && jobs_.is_about_to_end(study.id())) {
          ending.push_back(study.id());
        }
      }
      ending.empty() ? done(std::move(all)) : await_ends(ending, [this, done] { lookup_.list(done); });
    });
  }

  [[nodiscard]] std::vector<Study> newest_first() const override { return jobs_.newest_first(); }

  // Siblings are asked only about a center that is lost altogether. One that is not speaks for itself.
  [[nodiscard]] bool is_down(CenterId center) const override {
    return host_.liveness.known_down(host_.membership.at(center)) &&
           std::ranges::none_of(host_.membership.replicas_of(center),
                                [this](ReplicaId replica) { return host_.liveness.is_well_connected(replica); });
  }

  void set_forecast(WallTime time, std::string rows, Turn turn, std::function<void(Kept)> done) override {
    notes_.drop_past_forecasts();
    if (notes_.has_room(microseconds_of(time), rows.size())) {
      notes_.write_forecast(microseconds_of(time), std::move(rows), std::move(turn), std::move(done));
    } else {
      done(Kept::no_room);
    }
  }

  void advisories(std::function<void(std::optional<bool>)> done) override { notes_.read_advisories(std::move(done)); }

  void set_advisories(bool wanted, Turn turn, std::function<void(Kept)> done) override {
    notes_.write_advisories(wanted, std::move(turn), std::move(done));
  }

  void next_rank(std::optional<WallTime> forecast_for,
                 std::function<void(std::optional<std::uint64_t>)> done) override {
    notes_.next_rank(forecast_for, std::move(done));
  }

 private:
  Context context_for(const Setup& setup) {
    return {
        .host = host_,
        .settings = setup.settings,
        .settings_digest = round::settings_digest(host_.membership, setup.settings),
        .ledger_position = [&ledger = setup.ledger] { return ledger.position(); },
        .is_in_doubt =
            [this, &ledger = setup.ledger](const Study& study) {
              return !study.outcome && ledger.recovered_slot(host_.self.center) > study.order->after_slot();
            },
        .store = setup.store,
        .model_cache = setup.model_cache,
        .outcome_of = [&ledger = setup.ledger](
                          SnapshotId snapshot) { return ledger.outcome(snapshot).value_or(ledger::Entry()).record; },
        .extended_model = std::make_shared<ExtendedModel>(),
        .is_solving = [this] { return rounds_.is_solving(); },
        .last_solved = [this] { return equivalents_.newest_snapshot(); },
        .last_published =
            [&ledger = setup.ledger] {
              const std::optional<ledger::Entry> latest = ledger.latest_published();
              return latest ? latest->record.published() : peer::Published();
            },
        .models_at = [this, &ledger = setup.ledger](
                         std::int64_t time_us) { return models_at(ledger, host_.self.center, time_us); },
        .finished =
            [this](const Study& study) {
              schedule_.finished(study);
              tell_readers(study);
            },
        .find = [this](StudyId id, const Lookup::Found& done) { lookup_.find(id, done); },
        .receive = [this](center::StudyOrder order, const Outcome& outcome,
                          const Task& kept) { jobs_.receive(std::move(order), outcome, kept); },
        .missed = [this] { lookup_.catch_up_soon(); }};
  }

  void await_ends(const std::vector<StudyId>& ids, const Task& done) {
    std::ranges::any_of(ids, [this](StudyId id) { return jobs_.is_about_to_end(id); })
        ? scope_.after(pause_for_an_end, [this, ids, done] { await_ends(ids, done); })
        : done();
  }

  void tell_readers(const Study& study) {
    for (auto next = readers_.lower_bound({study.id(), 0});
         next != readers_.end() && next->first.first == study.id();) {
      readers_.extract(next++).mapped()();
    }
  }

  Participant* participant_of(const peer::Stamp& stamp) {
    const auto found = participants_.find(stamp.attempt());
    return found == participants_.end() ? nullptr : &found->second;
  }

  // Its random attempt alone says what a request is about.
  void serve(const Asked& asked) {
    peer::Stamp stamp;
    stamp.set_attempt(asked->message.common().stamp().attempt());
    const std::optional<Duty> duty = Duty::against(stamp, asked);
    if (!duty) {
      host_.outbox.count("dropped_for_pin");
    } else if ((*duty)->study().has_find_forecast_for_us()) {
      center::SiblingStudyResponse response;
      response.set_has_dropped_forecast(notes_.has_dropped_early((*duty)->study().find_forecast_for_us()));
      respond(host_, *duty, std::move(response));
    } else if ((*duty)->has_study()) {
      jobs_.serve(*duty);
    } else if ((*duty)->common().has_study()) {
      serve_attempt(*duty, stamp);
    }
  }

  void serve_attempt(const Duty& duty, const peer::Stamp& stamp) {
    const peer::StudyRequest& request = duty->common().study();
    if (request.has_join()) {
      join(duty, stamp);
    } else if (request.has_end_of()) {
      serve_end(duty);
    } else if (request.has_last_equivalent()) {
      serve_last_equivalent(duty, participant_of(stamp));
    } else if (Conductor* conductor = request.has_end() ? jobs_.conductor_of(stamp) : nullptr) {
      conductor->serve(duty);
    } else if (Participant* participant = request.has_end() ? nullptr : participant_of(stamp)) {
      participant->serve(duty);
    } else {
      host_.outbox.decline(duty.received(), peer::DECLINE_REASON_LOST);
    }
  }

  void join(const Duty& duty, const peer::Stamp& stamp) {
    const peer::JoinStudy& asked = duty->common().study().join();
    const Conductor* own = jobs_.conductor_of(stamp);
    const bool has_room = duty.from().center != host_.self.center && participants_.size() < most_participants;
    RateLimit& limit = asked.shared_without().empty() ? rate_limit_ : estimates_limit_;
    if (Participant* known = participant_of(stamp)) {
      known->serve(duty);
    } else if (std::ranges::count(left_attempts_, stamp.attempt()) > 0) {
      // A hub may repeat the request, and the inputs may no longer be those that the first reply named.
      host_.outbox.decline(duty.received(), peer::DECLINE_REASON_LOST);
    } else if (asked.settings() != context_.settings_digest || (own == nullptr && !has_room)) {
      refuse_to_join(host_, duty, peer::STUDY_FAILURE_BUSY);
    } else if (own == nullptr && !limit.admits(duty.from().center, StudyId{asked.study()}, runtime_.now())) {
      host_.outbox.count("study_rate_limited");
      refuse_to_join(host_, duty, peer::STUDY_FAILURE_RATE_LIMITED);
    } else {
      host_.outbox.count("study_joined");
      Participant& participant =
          participants_
              .try_emplace(stamp.attempt(), context_, runtime_, notes_, duty, own != nullptr ? own->order() : nullptr)
              .first->second;
      if (own == nullptr && !asked.shared_without().empty() && schedule_.is_wanted()) {
        jobs_.collect_from(participant, stamp,
                           advisory_order(StudyId{asked.study()}, SnapshotId{asked.snapshot()},
                                          {asked.shared_without().data(), std::size_t(asked.shared_without_size())},
                                          context_.settings));
      }
      host_.wake();
    }
  }

  void serve_end(const Duty& duty) {
    find(StudyId{duty->common().study().end_of()}, end_awaited_for,
         [this, duty](const Study& study, bool all_answered) {
           if (study.outcome || (!study.order && all_answered)) {
             peer::StudyResponse response;
             *response.mutable_ended() = end_of(study);
             respond(host_, duty, std::move(response));
           } else {
             host_.outbox.decline(duty.received(), peer::DECLINE_REASON_LOST);
           }
         });
  }

  void serve_last_equivalent(const Duty& duty, const Participant* participant) {
    const CenterId absent{duty->common().study().area()};
    const auto answer = [this, duty, absent](std::optional<peer::LastEquivalent> last) {
      equivalents_.save(absent);
      if (!last) {
        last = equivalents_.of(absent, duty->common().study().last_equivalent());
      }
      if (last) {
        peer::StudyResponse response;
        *response.mutable_last_equivalent() = std::move(*last);
        respond(host_, duty, std::move(response));
      } else {
        host_.outbox.decline(duty.received(), peer::DECLINE_REASON_LOST);
      }
    };
    if (const auto solution = participant != nullptr ? participant->last_solution() : nullptr) {
      scope_.compute(
          Urgency::long_chain, [absent, solution] { return sealed_equivalent(absent, *solution); }, answer,
          host_.refusing("a stored equivalent", [answer] { answer(std::nullopt); }));
    } else {
      answer(std::nullopt);
    }
  }

  void review() {
    for (auto& [attempt, participant] : participants_) {
      participant.tick();
      if (participant.has_ended() && participant.has_joined()) {
        left_attempts_.push_front(attempt);
      }
    }
    left_attempts_.resize(std::min(left_attempts_.size(), most_left_attempts));
    std::erase_if(participants_, [](const auto& each) { return each.second.has_ended(); });
    jobs_.tick();
    if (schedule_.is_wanted() && runtime_.now() >= next_advisory_review_at_) {
      const std::vector<round::Pending> pending = rounds_.all_pending();
      next_advisory_review_at_ =
          runtime_.now() + advisory_review_period * (1 + std::ssize(pending) / reviewed_in_a_period);
      schedule_.review(pending);
    }
    runtime_.release();
  }

  round::Rounds& rounds_;
  round::SolveHost& host_ = rounds_.host();
  Disk& disk_;
  Context context_;
  YieldingRuntime runtime_;
  RateLimit rate_limit_;
  RateLimit estimates_limit_;  ///< Users' studies must not use it up.
  Notes notes_;
  LastEquivalents equivalents_{context_, disk_};
  EndRegister ends_{host_.runtime, context_.store};
  Jobs jobs_{context_, runtime_, ends_, [this](const peer::Stamp& stamp) { return participant_of(stamp); }};
  Lookup lookup_{context_, jobs_, ends_};
  AdvisorySchedule schedule_{context_, notes_, jobs_};
  std::map<std::uint64_t, Participant> participants_;  ///< By attempt.
  std::deque<std::uint64_t> left_attempts_;
  std::map<std::pair<StudyId, std::uint64_t>, Task> readers_;
  std::uint64_t tickets_ = 0;
  Instant next_advisory_review_at_ = Instant::min();
  Scope scope_{host_.runtime};  ///< A client waits for what this computes, so it does not yield.
};

}  // namespace

std::unique_ptr<Studies> Studies::create(const Setup& setup) {
  return std::make_unique<ReplicaStudies>(setup);
}

}  // namespace tieline::study
