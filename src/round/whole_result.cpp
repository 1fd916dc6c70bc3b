#include "round/whole_result.hpp"

#include <algorithm>

namespace tieline::round {

CenterId WholeResult::source() const {
  const auto& centers = solve_.host.membership.centers;
  const auto place = [&](CenterId center) { return std::ranges::find(centers, center, &Center::id) - centers.begin(); };
  const auto root = place(CenterId{solve_.base->author()});
  const auto own = (place(solve_.host.self.center) - root + std::ssize(centers)) % std::ssize(centers);
  return centers[(root + (own - 1) / 2) % std::ssize(centers)].id;
}

void WholeResult::fetch(Later<peer::BaseResult>::Waiter waiter) {
  if (!solve_.whole.get() && !std::exchange(asked_, true)) {
    const SolveHost& host = solve_.host;
    // A lead asks a lead, which needs it anyway, and their siblings ask each other.
    const std::uint32_t past_lead = host.self.index + host.center().replicas - solve_.lead_of(host.self.center);
    Calls::Call call{
        .center = source(),
        .preferred = solve_.lead_of(source()) + past_lead % host.center().replicas,
        .done = [this](const Result& result) { solve_.whole.set(result.keep(result->common().base_result())); }};
    call.request.mutable_common()->mutable_base_result();
    solve_.call(std::move(call));
  }
  solve_.whole.when(solve_.scope.guard(std::move(waiter)));
}

void WholeResult::brief(ReplicaId sibling) const {
  if (source() == sibling.center && solve_.whole.get()) {
    center::IntraCenterMessage message;
    message.set_snapshot(raw(solve_.snapshot()));
    *message.mutable_base_result() = *solve_.whole.get();
    solve_.host.outbox.tell(std::span(&sibling, 1), std::move(message));
  }
}

void WholeResult::serve(const Duty& duty) {
  if (source() == solve_.host.self.center && !solve_.whole.get()) {
    solve_.host.outbox.decline(duty.received(), peer::DECLINE_REASON_LOST);
    return;
  }
  fetch([this, duty](const auto& whole) {
    center::Response response;
    *response.mutable_common()->mutable_base_result() = *whole;
    solve_.host.outbox.respond(duty, std::move(response));
  });
}

}  // namespace tieline::round
