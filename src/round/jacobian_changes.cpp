#include "round/jacobian_changes.hpp"

#include "base/malformed.hpp"
#include "solver/area/jacobian.hpp"

namespace tieline::round {
namespace {

/// Calls `visit(jacobian, rows)` for each whole one.
void for_each_jacobian(peer::Answer& answer, const std::function<void(peer::Jacobian&, int)>& visit) {
  if (answer.path().has_jacobian()) {
    peer::PathAnswer& path = *answer.mutable_path();
    visit(*path.mutable_jacobian(), std::max(path.flows_size(), static_cast<int>(path.rounded_flows().flows().size())));
  }
  for (int index = 0; index < answer.several().each_size(); ++index) {
    for_each_jacobian(*answer.mutable_several()->mutable_each(index), visit);
  }
}

KnownEquivalent last_rounded_of(const SolveHost& host, CenterId center) {
  const auto found = host.last_equivalents.find(center);
  return found == host.last_equivalents.end() || found->second->jacobian().rounded().empty() ? nullptr : found->second;
}

}  // namespace

KnownEquivalent name_known_equivalent(const SolveHost& host, CenterId center, peer::Request& request) {
  const bool is_far = center != host.self.center && host.peers.reaches_far();
  KnownEquivalent known = is_far && !request.question().has_batch() ? last_rounded_of(host, center) : nullptr;
  if (known) {
    request.set_known_jacobian(known->jacobian().id());
  }
  return known;
}

KnownEquivalent equivalent_named_in(const peer::Request& request, const SolveHost& host) {
  KnownEquivalent own = request.has_known_jacobian() ? last_rounded_of(host, host.self.center) : nullptr;
  return own && own->jacobian().id() == request.known_jacobian() ? own : nullptr;
}

bool has_changed_jacobians(const peer::Answer& answer) {
  return answer.path().jacobian().has_changed_from() ||
         std::ranges::any_of(answer.several().each(), has_changed_jacobians);
}

void shorten_jacobians(const KnownEquivalent& known, peer::Answer& answer) {
  for_each_jacobian(answer, [&](peer::Jacobian& whole, int rows) {
    if (known && !whole.rounded().empty() && rows == known->voltages_size()) {
      peer::Jacobian change = solver::change_from(known->jacobian(), whole, rows / 2);
      if (change.ByteSizeLong() < whole.ByteSizeLong()) {
        whole = std::move(change);
      }
    }
  });
}

void restore_jacobians(const KnownEquivalent& known, peer::Answer& answer) {
  for_each_jacobian(answer, [&](peer::Jacobian& given, int /*rows*/) {
    if (given.has_changed_from()) {
      require(known != nullptr, "a change goes only to a replica that has named what it holds");
      given = solver::with_change(known->jacobian(), given, known->voltages_size() / 2);
    }
  });
}

void keep_only_ids_of_jacobians(peer::Answer& answer) {
  for_each_jacobian(answer, [](peer::Jacobian& jacobian, int /*rows*/) {
    jacobian.clear_rounded();
    jacobian.clear_changed_from();
  });
}

}  // namespace tieline::round
