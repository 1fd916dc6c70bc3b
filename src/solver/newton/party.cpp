#include "solver/newton/party.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "solver/area/jacobian.hpp"

namespace tieline::solver {

peer::Question question_for(const Party& party, const Standing& standing, OutageKey outage) {
  peer::Question question;
  peer::NewtonQuestion& newton = *question.mutable_newton();
  newton.set_outage(raw(outage));
  *newton.mutable_scope() = party.scope;
  newton.set_start(standing.start);
  newton.set_known_jacobian(standing.part_id);
  for (const PathLink* link = standing.path.get(); link != nullptr; link = link->earlier.get()) {
    *newton.add_path() = link->move;
  }
  std::reverse(newton.mutable_path()->pointer_begin(), newton.mutable_path()->pointer_end());
  return question;
}

void record(const Party& party, peer::NewtonAnswer answer, AnswerId id, Standing& standing) {
  if (answer.has_jacobian()) {
    const std::vector<int>& x_nodes = party.x_nodes;
    standing.part = std::make_shared<const BoundaryPart>(
        BoundaryPart{x_nodes, unpack(answer.jacobian(), static_cast<int>(x_nodes.size()))});
    standing.part_id = answer.jacobian().id();
    answer.clear_jacobian();
  }
  standing.answer = std::make_shared<const peer::NewtonAnswer>(std::move(answer));
  standing.answer_id = id;
}

void predict(std::span<const double> steps, Standing& standing) {
  auto answer = std::make_shared<peer::NewtonAnswer>(*standing.answer);
  auto& flows = *answer->mutable_balanced_flows();
  std::ranges::transform(flows, standing.part->change_of_flows(steps), flows.begin(), std::plus{});
  standing.answer = std::move(answer);
}

void subtract_flows(const Party& party, const Standing& standing, bool balanced, Matrix& sides) {
  const peer::NewtonAnswer& answer = *standing.answer;
  const auto& flows = balanced ? answer.balanced_flows() : answer.flows();
  check(flows.size() == 2 * std::ssize(party.x_nodes), "an answer covers its area's live halves");
  for (int place = 0; place < flows.size(); ++place) {
    sides[row_of(party.x_nodes, place)][0] -= flows[place];
  }
}

}  // namespace tieline::solver
