#include "study/sharing.hpp"

namespace tieline::study {
namespace {

void find_rest(const Context& context, const Scope& scope, std::uint64_t snapshot, std::vector<StudyId> ids,
               OwnLayers found, const std::function<void(OwnLayers)>& done) {
  if (found.orders.size() == ids.size()) {
    done(std::move(found));
    return;
  }
  const StudyId next = ids[found.orders.size()];
  context.find(next, scope.guard([=, &context, &scope](const Study& study, bool all_answered) mutable {
    if (study.order && study.order->has_title() && !study.order->has_asker() && !study.order->lacks_changes() &&
        study.order->snapshot() == snapshot) {
      found.orders.push_back(study.order);
      find_rest(context, scope, snapshot, ids, found, done);
    } else {
      done({.lack = study.order || all_answered ? OwnLayers::Lack::gone : OwnLayers::Lack::out_of_reach});
    }
  }));
}

}  // namespace

void find_own_layers(const Context& context, const Scope& scope, const peer::JoinStudy& join,
                     const std::function<void(OwnLayers)>& done) {
  std::vector<StudyId> ids;
  for (const peer::StudyLayer& layer : join.layers()) {
    if (CenterId{layer.center()} == context.host.self.center) {
      ids.push_back(StudyId{layer.study()});
    }
  }
  find_rest(context, scope, join.snapshot(), std::move(ids), {}, done);
}

center::StudyOrder received_order(CenterId asker, const peer::JoinStudy& join, const peer::SharedStudy& shared,
                                  const center::StudyOutcome& results) {
  center::StudyOrder order;
  order.set_id(join.study());
  order.set_snapshot(join.snapshot());
  if (join.has_forecast_for_us()) {
    order.set_forecast_for_us(join.forecast_for_us());
  }
  order.set_all_outages(join.all_outages());
  *order.mutable_outages() = join.outages();
  for (const peer::StudyInputs::StandIn& absent : results.inputs().stand_ins()) {
    order.add_absent(absent.center());
  }
  order.set_deadline_ms(usual_deadline.count());
  order.set_title(shared.title());
  order.set_asker(raw(asker));
  if (shared.has_with()) {
    order.set_with(shared.with());
  }
  *order.mutable_layers() = results.inputs().layers();
  return order;
}

peer::StudyEnd end_of(const Study& study) {
  peer::StudyEnd end;
  if (study.outcome && study.order->has_title() && !study.order->has_asker()) {
    end.set_tag(study.outcome->tag());
    end.set_failure(study.outcome->failure());
    end.set_base_case_refusal(study.outcome->base_case_refusal());
    *end.mutable_failed_at() = study.outcome->failed_at();
  }
  return end;
}

center::StudyOutcome failure_in(const peer::StudyEnd& end) {
  center::StudyOutcome outcome;
  outcome.set_tag(end.tag());
  outcome.set_failure(end.failure());
  outcome.set_base_case_refusal(end.base_case_refusal());
  *outcome.mutable_failed_at() = end.failed_at();
  return outcome;
}

}  // namespace tieline::study
