#include "solver/batch/anchor.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "solver/batch/lane_case.hpp"

namespace tieline::solver {
namespace {

/// With more, as where a whole area's ratings are wrong, an anchor costs more time than a sweep, and much memory.
constexpr int most_excesses = 512;

template <typename Entry>
std::size_t bytes_of(const std::vector<Entry>& entries) {
  return entries.capacity() * sizeof(Entry);
}

void keep_voltages(const LaneArea& area, Anchor& anchor, const std::function<Complex(Node)>& voltage) {
  const auto kept = [&](Node node) { return anchor.voltages.emplace_back(node, voltage(node)).second; };
  for (const Excess& excess : anchor.excesses) {
    measured_again(area.tables, excess, kept);
  }
  if (area.base->devices) {
    center::OutageFindings ignored;
    area.base->devices->read(
        {kept, [](Node) { return true; }, [&](int line) { return area.base->network.lines[line]; }}, {}, ignored);
  }
  std::ranges::sort(anchor.voltages, {}, &std::pair<Node, Complex>::first);
}

}  // namespace

std::size_t Anchor::bytes() const {
  return sizeof(Anchor) + bytes_of(boundary) + bytes_of(flow_changes_pu) + bytes_of(switches) + bytes_of(plants) +
         bytes_of(excesses) + bytes_of(voltages);
}

Complex Anchor::voltage_at(Node node) const {
  const auto found = std::ranges::lower_bound(voltages, node, {}, &std::pair<Node, Complex>::first);
  check(found != voltages.end() && found->first == node, "an anchor has the voltages that are judged");
  return found->second;
}

Excess measured_again(const Tables& tables, Excess excess, const std::function<Complex(Node)>& voltage) {
  if (excess.kind != center::VIOLATION_KIND_FLOW) {
    excess.squared = std::norm(voltage(tables.solves.node_at[excess.index]));
    return excess;
  }
  const int line_count = static_cast<int>(tables.base.network.lines.size());
  const Line& line = tables.base.network.lines[excess.index % line_count];
  const auto value_pu = [&, from = voltage(line.from), to = voltage(line.to)](const Gauge& gauge) {
    return gauge.value_pu(line, from, to);
  };
  const std::optional<Gauge> gauge = Gauge::at(excess.index, line_count);
  const double value = gauge ? value_pu(*gauge)
                             : std::max(value_pu({0, false, grid::FlowUnit::mva}),
                                        value_pu({0, line.to < tables.bus_count, grid::FlowUnit::mva}));
  excess.squared = value * value;
  return excess;
}

void set_anchors(const LaneArea& area, std::span<LaneCase* const> cases, const Voltages& voltages,
                 const Excesses& excesses, const std::function<Complex(Node, int lane)>& voltage) {
  PerLane<std::shared_ptr<Anchor>> anchors;
  const auto keep_plant = [&](int plant, int lane) {
    anchors[lane]->plants.push_back({plant, voltages.regulators(plant, 0, lane), voltages.regulators(plant, 1, lane)});
  };
  PerLane<int> counts{};
  for (const Excess& excess : excesses.found) {
    ++counts[excess.lane];
  }
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    if (const LaneCase& each = *cases[lane];
        each.residual_pu && each.may_have_anchor() && !excesses.far_lanes[lane] && counts[lane] <= most_excesses) {
      anchors[lane] = std::make_shared<Anchor>(each.accuracy, each.boundary, each.flow_changes_pu,
                                               each.reference_turn_rad, each.correction.switches());
      area.later_bound().add_pushes(voltages, lane, anchors[lane]->accuracy.remainder_pu);
      for (const Correction::Switch& change : each.correction.switches()) {
        keep_plant(change.plant, lane);
      }
    }
  }
  for (const auto& [plant, lane] :
       kernels_for(voltages.changes.width()).find_outputs_outside(voltages, area.later_bound().clear_outputs())) {
    if (anchors[lane] && std::ranges::count(anchors[lane]->switches, plant, &Correction::Switch::plant) == 0) {
      keep_plant(plant, lane);
    }
  }
  for (const Excess& excess : excesses.found) {
    if (anchors[excess.lane]) {
      anchors[excess.lane]->excesses.push_back(excess);
    }
  }
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    if (anchors[lane]) {
      keep_voltages(area, *anchors[lane], [&](Node node) { return voltage(node, lane); });
    }
    cases[lane]->anchor = std::move(anchors[lane]);
  }
}

}  // namespace tieline::solver
