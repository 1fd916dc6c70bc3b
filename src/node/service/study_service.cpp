#include "node/service/study_service.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <unordered_map>

#include "base/key_text.hpp"
#include "node/replica.hpp"
#include "node/service/area_read.hpp"
#include "study/forecast.hpp"
#include "study/inputs.hpp"
#include "study/relief.hpp"

namespace tieline::node {
namespace {

std::set<solver::OutageKey> keys_of(const std::vector<std::string>& ids, const solver::AreaSolver& solver,
                                    std::string_view member) {
  std::unordered_map<std::string_view, solver::OutageKey> known;
  for (auto key = solver.keys().begin(); const grid::Outage& outage : solver.model().outages) {
    known.emplace(outage.id, *key++);
  }
  std::set<solver::OutageKey> keys;
  for (const std::string& id : ids) {
    const auto found = known.find(id);
    const std::optional<std::uint64_t> key = found == known.end() ? parse_key(id) : raw(found->second);
    if (!key) {
      throw InputError(
          fmt::format("{}: this center's list has no outage \"{}\"; name another center's by its key of 16 "
                      "hexadecimal digits{}",
                      member, id, member == "outages" ? ", or ask for \"all\"" : ""));
    }
    keys.insert(solver::OutageKey{*key});
  }
  return keys;
}

/// It looks ahead to the same time, and does without the same centers.
void lay_on(const study::Study& beneath, center::StudyOrder& order) {
  const center::StudyOrder& shared = *beneath.order;
  const auto refuse = [&](const std::string& why) {
    throw InputError(fmt::format("with: study {} {}", study_name(beneath.id()), why));
  };
  if (!shared.has_title()) {
    refuse("is not shared; ask for it again with a title in share");
  }
  if (!beneath.is_done()) {
    refuse(beneath.has_failed() ? "has failed" : "is still pending; wait until it is done");
  }
  if (shared.snapshot() != order.snapshot()) {
    refuse(fmt::format("is of snapshot {}, not {}", shared.snapshot(), order.snapshot()));
  }
  if (order.has_forecast_for_us() && order.forecast_for_us() != shared.forecast_for_us()) {
    refuse("does not look ahead to the time in forecast_for");
  }
  if (shared.has_forecast_for_us()) {
    order.set_forecast_for_us(shared.forecast_for_us());
  }
  order.set_with(shared.id());
  *order.mutable_layers() = beneath.outcome->inputs().layers();
  if (order.layers_size() >= study::most_layers) {
    refuse(fmt::format("has the changes of {} studies, which is the most; begin again", study::most_layers));
  }
  std::set<std::uint32_t> absent(order.absent().begin(), order.absent().end());
  absent.insert(shared.absent().begin(), shared.absent().end());
  order.mutable_absent()->Assign(absent.begin(), absent.end());
  if (std::ranges::any_of(order.layers(), [&](const auto& layer) { return absent.contains(layer.center()); })) {
    refuse("has changes of a center that is named as absent, and only that center knows them");
  }
}

void add_relief(const ReliefRequest& asked, const solver::AreaSolver& solver, center::StudyOrder& order) {
  if (!order.absent().empty()) {
    throw InputError("relieve: a plan is verified with every center, so a relief cannot do without an absent one");
  }
  if (asked.is_settled && !solver.physics().settles) {
    throw InputError("relieve: this federation does not solve the settled stage");
  }
  center::ReliefOrder& relieve = *order.mutable_relieve();
  relieve.set_is_voltage(asked.is_voltage);
  relieve.set_element(asked.element);
  if (!study::resolved(relieve, solver.model().grid)) {
    throw InputError(
        fmt::format("relieve: this center's model has no single {} \"{}\"; a center relieves only its own "
                    "elements, and its own ends of ties",
                    asked.is_voltage ? "bus" : "branch", asked.element));
  }
  relieve.set_wants_plan(asked.wants_plan);
  if (asked.outage) {
    const std::uint64_t key = raw(*keys_of({*asked.outage}, solver, "relieve").begin());
    relieve.mutable_state()->set_outage(key);
    relieve.mutable_state()->set_is_settled(asked.is_settled);
    if (!order.all_outages() && std::ranges::count(order.outages(), key) == 0) {
      order.add_outages(key);
    }
  }
}

center::StudyOrder order_for(const StudyRequest& request, const study::Study& beneath, study::Inputs inputs) {
  center::StudyOrder order;
  order.set_id(raw(request.id.value_or(study::StudyId{})));
  order.set_snapshot(raw(request.snapshot));
  if (request.forecast_for) {
    order.set_forecast_for_us(microseconds_of(*request.forecast_for));
  }
  order.set_changes(request.changes);
  order.set_all_outages(!request.outages);
  for (const solver::OutageKey key :
       keys_of(request.outages.value_or(std::vector<std::string>()), *inputs.solver, "outages")) {
    order.add_outages(raw(key));
  }
  for (const CenterId center : std::set(request.absent.begin(), request.absent.end())) {
    order.add_absent(raw(center));
  }
  order.set_deadline_ms(request.deadline.count());
  if (request.title) {
    order.set_title(*request.title);
  }
  if (beneath.order) {
    lay_on(beneath, order);
  }
  // On top of a forecast or earlier changes, only the attempt has all that must be judged together.
  const bool has_own_layer =
      std::ranges::count(order.layers(), raw(inputs.solver->center()), &peer::StudyLayer::center) > 0;
  if (!has_own_layer && !order.has_forecast_for_us()) {
    inputs.apply(request.changes, "changes");
  } else if (!request.changes.empty()) {
    grid::read_changes(request.changes, "changes", inputs.solver->model().grid);
  }
  if (request.relieve) {
    add_relief(*request.relieve, *inputs.solver, order);
  }
  return order;
}

Refusal out_of_step(const store::ReplicatedStore& store) {
  const std::optional<std::string> ailment = store.keeps_up() ? std::nullopt : store.ailment();
  return {Obstacle::unavailable, ailment.value_or("no majority of this center's replicas answered")};
}

std::function<void(study::Studies::Kept)> receipt(std::string_view what, std::string_view rank_path,
                                                  Answered<std::monostate> done) {
  return [what, rank_path, done = std::move(done)](study::Studies::Kept kept) {
    switch (kept) {
      case study::Kept::yes:
        return done(std::monostate());
      case study::Kept::no_room:
        return done(Refusal{Obstacle::too_large,
                            "this center holds too many forecasts; each is dropped an hour after its time"});
      case study::Kept::disk_full:
        return done(Refusal{Obstacle::disk_full,
                            fmt::format("{} is not confirmed: a replica's disk is full; send it again", what)});
      case study::Kept::given_up:
        return done(given_up());
      case study::Kept::overtaken:
        return done(Refusal{Obstacle::conflict,
                            fmt::format("{} was not saved: another has come since this call got its rank", what)});
      case study::Kept::needs_rank:
        return done(Refusal{Obstacle::conflict,
                            fmt::format("{} was not saved: it would replace another, which may be newer. Read "
                                        "next_rank from GET {}, and send it as rank",
                                        what, rank_path)});
      case study::Kept::bad_rank:
        return done(Refusal{Obstacle::bad_input, "rank must be a next_rank that this center has given"});
      case study::Kept::no_majority:
        return done(Refusal{Obstacle::unavailable,
                            fmt::format("this center's replicas could not confirm {}; send it again", what)});
    }
  };
}

}  // namespace

Refusal given_up() {
  return {Obstacle::unavailable,
          "nothing was changed: this call has waited too long here, or its client has closed its side of the "
          "connection, or its token has ended; send it again"};
}

std::string study_name(study::StudyId id) {
  return fmt::format("{:016x}", raw(id));
}

StudyService::StudyService(Replica& replica, const ClientService& service)
    : replica_(replica), service_(service), results_(replica.runtime(), 2) {}

void StudyService::inputs(SnapshotId snapshot, const Answered<SharedInputs>& done) {
  if (!service_.healthy()) {
    done(not_caught_up());
    return;
  }
  const auto load = [this, snapshot, done](store::Saved synced) {
    replica_.studies().inputs(snapshot, [this, snapshot, done, synced](SharedInputs inputs) {
      if (inputs) {
        done(std::move(inputs));
      } else if (synced == store::Saved::yes) {
        done(Refusal{Obstacle::not_found,
                     fmt::format("this center has no readings for snapshot {}: none were confirmed, or they are gone",
                                 raw(snapshot))});
      } else {
        done(Refusal{Obstacle::unavailable, fmt::format("this replica has no readings for snapshot {}, and {}",
                                                        raw(snapshot), out_of_step(replica_.store()).message)});
      }
    });
  };
  // A sibling may have confirmed it a moment ago.
  replica_.store().submission_of(snapshot) ? load(store::Saved::yes) : replica_.store().sync_with_siblings(load);
}

void StudyService::start(StudyRequest request, const Answered<study::Study>& done) {
  if (const std::optional<study::StudyId> with = request.with) {
    find(*with, study::end_heard_within,
         then<study::Study>(done, [this, request = std::move(request), done](const study::Study& beneath) {
           start_on(beneath, request, done);
         }));
  } else {
    start_on({}, std::move(request), done);
  }
}

void StudyService::start_on(const study::Study& beneath, StudyRequest request, const Answered<study::Study>& done) {
  const auto start = [this, done](center::StudyOrder order) {
    replica_.studies().start(std::move(order), [this, done](std::optional<study::StudyId> id) {
      id ? find(*id, {}, done)
         : done(Refusal{Obstacle::unavailable,
                        "too many of this center's studies are pending, or too few of its replicas answer; ask a "
                        "sibling, or wait"});
    });
  };
  const SnapshotId snapshot = request.snapshot;
  inputs(snapshot, then<SharedInputs>(done, [this, request = std::make_shared<const StudyRequest>(std::move(request)),
                                             beneath, start, done](SharedInputs inputs) {
           compute_answer(
               replica_.runtime(), Urgency::read,
               [request, beneath, inputs = std::move(inputs)] { return order_for(*request, beneath, *inputs); },
               then<center::StudyOrder>(done, start));
         }));
}

void StudyService::find(study::StudyId id, Duration wait, const Answered<study::Study>& done) {
  if (!service_.healthy()) {
    done(not_caught_up());
    return;
  }
  replica_.studies().find(id, wait, [id, done](study::Study study, bool all_answered) {
    if (study.order) {
      done(std::move(study));
    } else if (all_answered) {
      done(Refusal{Obstacle::not_found,
                   fmt::format("this center has no study {}; only the latest are kept, and none outlasts a stop of all "
                               "its replicas",
                               study_name(id))});
    } else {
      done(Refusal{Obstacle::unavailable,
                   fmt::format("too few of this center's replicas answer for study {} now", study_name(id))});
    }
  });
}

void StudyService::list(const Answered<std::vector<study::Study>>& done) {
  if (!service_.healthy()) {
    done(not_caught_up());
    return;
  }
  replica_.studies().list([done](std::optional<std::vector<study::Study>> all) {
    all ? done(std::move(*all))
        : done(Refusal{Obstacle::unavailable, "too few of this center's replicas answer for its studies now"});
  });
}

void StudyService::result(const study::Study& study, Answered<SharedResult> done) {
  const auto load = [&](const Answered<SharedResult>& loaded) {
    const auto& areas = study.outcome->inputs().areas();
    const auto own = std::ranges::find(areas, raw(replica_.setup().self.center), &peer::SealedArea::center);
    const std::optional<Digest> model = own == areas.end() ? std::nullopt : Digest::from_bytes(own->model());
    replica_.model_cache().load_to_read(model.value_or(Digest()), [this, study, loaded](auto solver) {
      const auto decode = [study, extended = extended_model_, solver = std::move(solver)]() -> Answer<SharedResult> {
        if (!solver) {
          return Refusal{Obstacle::unavailable, "no replica in reach has this study's model now"};
        }
        auto result = std::make_shared<StudyResult>();
        result->study = study;
        result->solver = extended->with(solver, study.outcome->inherited());
        result->readings = grid::decode_snapshot(study.outcome->readings());
        result->solution.record.set_snapshot(study.order->snapshot());
        *result->solution.record.mutable_areas() = study.outcome->inputs().areas();
        for (const peer::StudyInputs::StandIn& absent : study.outcome->inputs().stand_ins()) {
          if (study::has_changed(absent)) {
            result->solution.changed_while_absent.push_back(
                {CenterId{absent.center()}, absent.corrected_mva(), absent.misfit_mva()});
          }
        }
        result->solution.may_fall_short = study.outcome->base_case_refusal() == peer::REASON_UNDETERMINED;
        require(result->solution.assessment.ParseFromString(study.outcome->assessment()) &&
                    result->results.ParseFromString(study.outcome->results()),
                "a study's results can be read");
        return result;
      };
      compute_answer(replica_.runtime(), Urgency::read, decode, loaded);
    });
  };
  results_.get(study.id(), load, std::move(done));
}

void StudyService::area(SharedResult result, std::optional<solver::OutageKey> outage, peer::Reason expected,
                        Answered<AreaRead> done) {
  auto report = [result = std::move(result), outage, expected]() -> Answer<AreaRead> {
    const AreaSource source{result->solver, {result, &result->readings}, result->results};
    if (!outage) {
      return read_base_case(source);
    }
    const peer::Assessment& assessment = result->solution.assessment;
    const auto place = locate(*outage, expected, assessment, "study " + study_name(result->study.id()));
    if (const auto* refusal = std::get_if<Refusal>(&place)) {
      return *refusal;
    }
    const solver::StateIndex states({result->study.outcome, &result->study.outcome->states()}, assessment.outages());
    return read_outage(source, assessment, states, std::get<OutagePlace>(place));
  };
  compute_answer(replica_.runtime(), Urgency::read, std::move(report), std::move(done));
}

void StudyService::set_forecast(WallTime time, std::string rows, const study::Turn& turn,
                                const Answered<std::monostate>& done) {
  const std::optional<ledger::Entry> latest = replica_.ledger().latest_published();
  if (!service_.healthy()) {
    done(not_caught_up());
  } else if (time < replica_.runtime().wall_time()) {
    done(Refusal{Obstacle::bad_input, "a forecast is for a time that is still to come", true});
  } else if (time > replica_.runtime().wall_time() + std::chrono::years(1)) {
    done(Refusal{Obstacle::bad_input, "a forecast is for at most a year ahead", true});
  } else if (rows.empty()) {
    done(Refusal{Obstacle::bad_input,
                 "the forecast is empty; it needs the header table,element,field,value and its rows"});
  } else if (!latest) {
    done(Refusal{Obstacle::conflict, "a forecast is laid over a snapshot, and none has been published yet"});
  } else {
    const auto keep = [this, time, turn, done](std::string checked) {
      replica_.studies().set_forecast(time, std::move(checked), turn,
                                      receipt("the forecast", "/v1/forecast/rank?for=TIME", done));
    };
    const auto check = [this, rows = std::move(rows), keep, done](const SharedInputs& inputs) {
      check_forecast(rows, inputs, then<std::string>(done, keep));
    };
    inputs(SnapshotId{latest->record.published().snapshot()}, then<SharedInputs>(done, check));
  }
}

void StudyService::check_forecast(std::string rows, const SharedInputs& latest, const Answered<std::string>& done) {
  const std::optional<Digest> in_use = Digest::from_bytes(latest->names.model());
  const auto check = [this, rows = std::move(rows), latest, in_use,
                      done](std::shared_ptr<const solver::AreaSolver> newest) {
    const auto work = [rows, latest, in_use, newest = std::move(newest)] {
      const grid::Grid& grid = latest->solver->model().grid;
      study::Inputs inputs = *latest;
      study::refuse_bare_header(rows);
      inputs.lay_over(study::admit_forecast(rows, grid));
      inputs.apply("", "the forecast");
      if (newest) {
        study::refuse_ambiguous_forecast(rows, grid, newest->model().grid);
      }
      return study::StoredForecast{in_use, rows}.encode();
    };
    compute_answer(replica_.runtime(), Urgency::read, work, done);
  };
  replica_.store().rank_models([this, check, in_use, done](const std::optional<store::RankedModels>& models) {
    const std::vector<Digest> newest = models ? models->newest() : std::vector<Digest>();
    if (!models) {
      done(Refusal{Obstacle::unavailable, "this center's replicas could not confirm the forecast; send it again"});
    } else if (newest.empty() || newest.back() == in_use) {
      check(nullptr);
    } else {
      replica_.model_cache().load_to_read(newest.back(), check);
    }
  });
}

void StudyService::advisories(const Answered<bool>& done) {
  if (!service_.healthy()) {
    done(not_caught_up());
    return;
  }
  replica_.studies().advisories(
      [this, done](std::optional<bool> wanted) { wanted ? done(*wanted) : done(out_of_step(replica_.store())); });
}

void StudyService::set_advisories(bool wanted, const study::Turn& turn, const Answered<std::monostate>& done) {
  service_.healthy()
      ? replica_.studies().set_advisories(wanted, turn, receipt("the setting", "/v1/advisory/rank", done))
      : done(not_caught_up());
}

void StudyService::next_rank(std::optional<WallTime> forecast_for, const Answered<std::uint64_t>& done) {
  if (!service_.healthy()) {
    done(not_caught_up());
    return;
  }
  replica_.studies().next_rank(forecast_for, [this, done](std::optional<std::uint64_t> rank) {
    rank ? done(*rank) : done(out_of_step(replica_.store()));
  });
}

}  // namespace tieline::node
