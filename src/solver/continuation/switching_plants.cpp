#include "solver/continuation/switching_plants.hpp"

#include "solver/continuation/equivalents.hpp"

namespace tieline::solver {

bool limits_allow_one_state(const Linearisation& point, const peer::PlantResponse& own,
                            std::span<const peer::PlantResponse> others) {
  const Equivalents& equivalents = equivalents_at(point.at);
  std::vector<AreaResponse> areas{{equivalents.own_x_nodes(), &own}};
  bool has_ties = !equivalents.own_x_nodes().empty();
  for (std::size_t party = 0; party < others.size(); ++party) {
    areas.push_back({equivalents.areas().at(party)->part->x_nodes, &others[party]});
    has_ties = has_ties || !areas.back().x_nodes.empty();
  }
  const int x_count = has_ties ? static_cast<int>(point.at.boundary.size()) / 2 - 1 : 0;
  return limits_allow_one_state(areas, x_count, [&](Matrix& sides) { equivalents.solve_sides(point.at, sides); });
}

}  // namespace tieline::solver
