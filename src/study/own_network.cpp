#include "study/own_network.hpp"

#include <algorithm>

#include "solver/area/violations.hpp"
#include "solver/islands/survey.hpp"

namespace tieline::study {

OwnNetwork::OwnNetwork(const Inputs& inputs)
    : grid_(grid::with_snapshot(inputs.solver->model().grid, inputs.readings)),
      network_(solver::build_network(grid_, inputs.solver->physics())) {}

bool OwnNetwork::is_tied(solver::Node bus) const {
  const int piece = pieces_.piece_of(bus);
  return piece >= 0 && piece < network_.tie_count();
}

std::vector<bool> OwnNetwork::buses_apart() const {
  std::vector<bool> is_apart(network_.bus_count());
  for (solver::Node bus = 0; bus < network_.bus_count(); ++bus) {
    is_apart[bus] = pieces_.piece_of(bus) >= network_.tie_count();
  }
  return is_apart;
}

double OwnNetwork::tied_weight_mw() const {
  double sum_mw = 0;
  for (const solver::Unit& unit : network_.units) {
    sum_mw += unit.running && is_tied(unit.bus) ? unit.weight * base_mva() : 0;
  }
  return sum_mw;
}

double OwnNetwork::tied_surplus_mw(double slack) const {
  double sum_mw = 0;
  for (const solver::Unit& unit : network_.units) {
    sum_mw += unit.running && is_tied(unit.bus) ? (unit.scheduled.real() + unit.move(slack)) * base_mva() : 0;
  }
  for (solver::Node node = 0; node < std::ssize(grid_.buses); ++node) {
    const grid::Bus& bus = grid_.buses[node];
    sum_mw -= is_tied(node) ? bus.pd_mw + bus.gs_mw + bus.current_load_mva.real() : 0;
  }
  return sum_mw;
}

double OwnNetwork::tied_load_mw() const {
  std::vector<solver::Node> tied;
  for (solver::Node bus = 0; bus < network_.bus_count(); ++bus) {
    if (is_tied(bus)) {
      tied.push_back(bus);
    }
  }
  return solver::stake_at(network_, tied).load_mw;
}

double OwnNetwork::yielding_load_mw() const {
  double sum_mw = 0;
  for (const grid::Bus& bus : grid_.buses) {
    sum_mw += std::max(bus.gs_mw, 0.0) + std::max(bus.current_load_mva.real(), 0.0);
  }
  return sum_mw;
}

std::set<int> OwnNetwork::pieces_in(const peer::Island& island) const {
  std::set<int> inside;
  for (const grid::HalfTie& tie : grid_.ties) {
    if (tie.circuit.in_service && std::ranges::binary_search(island.ties(), raw(tie.id))) {
      inside.insert(pieces_.piece_of(tie.bus));
    }
  }
  inside.erase(-1);
  return inside;
}

double OwnNetwork::surveyed_pmax_in(const peer::Island& island) const {
  peer::SurveyQuestion question;
  question.set_quantity(peer::SurveyQuestion::LARGEST_PMAX);
  question.set_precision(peer::SurveyQuestion::ONE_IN_64);
  const std::set<int> inside = pieces_in(island);
  question.add_groups()->mutable_pieces()->Assign(inside.begin(), inside.end());
  return solver::answer_survey(pieces_, question).lows(0);
}

std::vector<solver::Unit> OwnNetwork::units_in(const peer::Island& island) const {
  const std::set<int> inside = pieces_in(island);
  std::vector<solver::Unit> units;
  std::ranges::copy_if(network_.units, std::back_inserter(units), [&](const solver::Unit& unit) {
    return unit.generates() && inside.contains(pieces_.piece_of(unit.bus));
  });
  return units;
}

}  // namespace tieline::study
