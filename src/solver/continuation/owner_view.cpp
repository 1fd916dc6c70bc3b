#include "solver/continuation/owner_view.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/malformed.hpp"
#include "base/spare_threads.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/continuation/start_branch.hpp"

namespace tieline::solver {
namespace {

peer::Equivalent without_values(const peer::Equivalent& whole) {
  peer::Equivalent rest;
  *rest.mutable_outline() = whole.outline();
  *rest.mutable_scope() = whole.scope();
  *rest.mutable_voltages() = whole.voltages();
  *rest.mutable_flows() = whole.flows();
  rest.mutable_jacobian()->set_id(whole.jacobian().id());
  *rest.mutable_slack_range() = whole.slack_range();
  rest.set_holds_voltage(whole.holds_voltage());
  rest.set_is_frail(whole.is_frail());
  rest.set_move_by_slack(whole.move_by_slack());
  return rest;
}

std::vector<double> reactive_stiffnesses_of(const Matrix& jacobian) {
  std::vector<double> sums;
  for (int row = 1; row < jacobian.rows(); row += 2) {
    sums.push_back(std::transform_reduce(jacobian[row], jacobian[row] + jacobian.rows(), 0.0, std::plus{},
                                         [](double entry) { return std::abs(entry); }));
  }
  return sums;
}

}  // namespace

std::shared_ptr<const OwnerView> view_interconnection(std::shared_ptr<const Settled> area,
                                                      PerCenter<const peer::Equivalent*> others) {
  PerCenter<const peer::Equivalent*> all = std::move(others);
  all[area->base()->solver->center()] = &area->equivalent();

  auto whole = std::make_shared<Interconnection>();
  std::map<TieId, Interconnection::XNode> x_nodes;
  for (const auto& [center, equivalent] : all) {
    const int size = 2 * equivalent->outline().halves_size();
    require(equivalent->voltages_size() == size && equivalent->flows_size() == size,
            "an equivalent covers its area's live halves");
    for (int place = 0; place < equivalent->outline().halves_size(); ++place) {
      const TieId id{equivalent->outline().halves(place).id()};
      const double admittance_pu = std::max<double>(x_nodes[id].admittance_pu, equivalent->admittances_pu().at(place));
      x_nodes[id] = {id, equivalent->voltages().at(2 * place + 1), equivalent->voltages().at(2 * place), admittance_pu};
    }
  }
  for (const auto& [id, x_node] : x_nodes) {
    whole->x_nodes.push_back(x_node);
  }

  auto view = std::make_shared<OwnerView>();
  for (const auto& [center, equivalent] : all) {
    BoundaryPart& part = whole->parts[center];
    for (const peer::Half& half : equivalent->outline().halves()) {
      const auto found = std::ranges::lower_bound(whole->x_nodes, TieId{half.id()}, {}, &Interconnection::XNode::id);
      part.x_nodes.push_back(static_cast<int>(found - whole->x_nodes.begin()));
    }
    require(equivalent->kink().empty() || equivalent->kink_size() == equivalent->flows_size(),
            "a kink covers its area's live halves");
    whole->kinks[center].assign(equivalent->kink().begin(), equivalent->kink().end());
    whole->move_by_slack = std::max<double>(whole->move_by_slack, equivalent->move_by_slack());
    whole->holds_voltage = whole->holds_voltage || equivalent->holds_voltage();
    view->equivalents[center] = without_values(*equivalent);
    view->reactive_stiffnesses_pu[center];
  }
  for_each_index(
      static_cast<int>(all.size()),
      [&](int place) {
        const auto& [center, equivalent] = *std::next(all.begin(), place);
        BoundaryPart& part = whole->parts.at(center);
        part.jacobian = unpack(equivalent->jacobian(), static_cast<int>(part.x_nodes.size()));
        view->reactive_stiffnesses_pu.at(center) = reactive_stiffnesses_of(part.jacobian);
      },
      std::ssize(x_nodes) >= least_shared_rows);
  const BaseSolution& own = *area->base();
  std::vector<const BoundaryPart*> parts;
  for (const auto& [center, part] : whole->parts) {
    if (center != own.solver->center()) {
      parts.push_back(&part);
    }
  }
  whole->reduction = std::make_shared<const Reduction>(parts, std::ssize(whole->x_nodes),
                                                       whole->parts.at(own.solver->center()).x_nodes);
  whole->base_mismatch_pu = area->base_mismatch_pu();
  view->base_branch =
      std::make_shared<const BaseBranch>([area] { return area->intact(area->equivalent().scope()); }, whole->reduction);
  view->area = std::move(area);
  view->interconnection = std::move(whole);
  return view;
}

}  // namespace tieline::solver
