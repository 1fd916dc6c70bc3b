#pragma once

// Makes a small network as large as a real one, with equipment that carries no power. Every verdict, margin and voltage
// must stay as it was, whatever the solver does otherwise in a large area or among many ties.
//
// Each area gets a spur at one of its buses, and on that hang its new plants and loads. The plants have no range, and
// the loads draw 1e-9 MVAr. The new ties join a row of new centers, which hangs on one more tie. Rows are only
// appended, so outages keep their meaning.

#include "grid/model/equipment.hpp"
#include "solver/results/report.hpp"

namespace tieline::solver::testing {

/// What is added to each area, and the ties that are added in all.
struct Padding {
  int plants = 0;
  int loaded_buses = 0;
  int idle_buses = 0;
  int ties = 0;
  int centers = 6;  ///< In a row, with the ties spread between them. An area's work grows with the cube of its ties.
  /// If not 0, the plants regulate within so many MVAr, and make as many MW, which the loads draw. The network is then
  /// another one, and its core is the whole.
  double plant_mva = 0;
};

class PaddedGrid {
 public:
  PaddedGrid(grid::Grid grid, const Padding& padding);

  [[nodiscard]] const grid::Grid& whole() const { return whole_; }
  /// The first rows of the whole: the original, the spurs, one plant on each, and one tie to each new center. It has
  /// the same islands, running units and solutions, so the oracle need not solve the rest.
  [[nodiscard]] const grid::Grid& core() const { return core_; }

  /// Drops the rows that are not the core's from a report of the whole. Throws std::runtime_error if one of them is
  /// missing, makes power, or has another voltage than the bus that it hangs on.
  void reduce_to_core(AreaReport& report) const;

 private:
  grid::BusIndex hang(grid::BusIndex host, int area, double x_pu);
  void join(grid::BusIndex from, grid::BusIndex to, double x_pu);
  void add_plant(grid::BusIndex spur);
  void add_load(grid::BusIndex spur, double p_mw);

  Padding padding_;
  grid::Grid whole_;
  grid::Grid core_;
  grid::Equipment equipment_;  ///< Of a named model.
  std::int64_t last_number_;
  std::vector<grid::BusIndex> hosts_;  ///< By added bus.
};

}  // namespace tieline::solver::testing
