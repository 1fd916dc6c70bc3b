// An outage list as an operator trims it: the heavily loaded branches, with ties, large units and spurs among them.

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "synth/draft.hpp"

namespace tieline::synth {
namespace {

enum class Kind { pocket, multiple, tie, generator, spur, meshed };

struct Candidate {
  grid::Outage outage;
  Kind kind = Kind::meshed;
  int area = 0;
  double weight = 0;
};

double branch_weight(const Draft& draft, int branch) {
  const double flow_mva = draft.flows_mva[branch];
  const double rating_mva = draft.grid.branches[branch].circuit.ratings.a_mva;
  const double loading = rating_mva > 0 ? flow_mva / rating_mva : 0.3;
  return 1e-3 + loading * loading * std::sqrt(flow_mva);
}

/// The branches in service at each bus.
std::vector<std::vector<int>> branches_by_bus(const grid::Grid& grid) {
  std::vector<std::vector<int>> at_bus(grid.buses.size());
  for (const grid::Branch& branch : grid.branches) {
    if (branch.circuit.in_service) {
      at_bus[branch.from].push_back(branch.element - 1);
      at_bus[branch.to].push_back(branch.element - 1);
    }
  }
  return at_bus;
}

std::vector<Candidate> find_candidates(const Draft& draft) {
  const grid::Grid& grid = draft.grid;
  const std::vector<std::vector<int>> at_bus = branches_by_bus(grid);
  std::set<int> feeders;
  for (const Pocket& pocket : draft.pockets) {
    feeders.insert(pocket.feeder);
  }
  const auto kind_of = [&](const grid::Branch& branch) {
    if (feeders.contains(branch.element - 1)) {
      return Kind::pocket;
    }
    if (draft.area_of(branch.from) != draft.area_of(branch.to)) {
      return Kind::tie;
    }
    return std::min(at_bus[branch.from].size(), at_bus[branch.to].size()) == 1 ? Kind::spur : Kind::meshed;
  };
  std::vector<Candidate> found;
  for (int index = 0; index < std::ssize(grid.branches); ++index) {
    const grid::Branch& branch = grid.branches[index];
    if (!branch.circuit.in_service) {
      continue;
    }
    const int area = draft.area_of(branch.from);
    const double weight = branch_weight(draft, index);
    found.push_back({{fmt::format("branch-{}", index + 1), {index}}, kind_of(branch), area, weight});
    // The second circuit of a pair always follows the first.
    if (index > 0 && grid.branches[index - 1].from == branch.from && grid.branches[index - 1].to == branch.to) {
      found.push_back({{fmt::format("double-circuit-{}", index), {index - 1, index}}, Kind::multiple, area, weight});
    }
  }
  for (grid::BusIndex bus = 0; bus < std::ssize(grid.buses); ++bus) {
    if (grid.buses[bus].base_kv > local.kv && at_bus[bus].size() > 1) {
      found.push_back({{fmt::format("busbar-{}", grid.buses[bus].number), at_bus[bus]},
                       Kind::multiple,
                       draft.area_of(bus),
                       branch_weight(draft, at_bus[bus][0])});
    }
  }
  for (const grid::Generator& unit : grid.generators) {
    found.push_back({{.id = fmt::format("generator-{}", unit.element), .generators = {unit.element - 1}},
                     Kind::generator,
                     draft.area_of(unit.bus),
                     unit.pg_mw * unit.pg_mw * unit.pg_mw * 1e-7});
  }
  return found;
}

/// Takes candidates in one random order, in which the heavy ones tend to come first.
class Picker {
 public:
  Picker(std::vector<Candidate> candidates, int total, Random& random)
      : candidates_(std::move(candidates)), taken_(candidates_.size()), left_(total) {
    std::vector<double> priority;
    priority.reserve(candidates_.size());
    for (const Candidate& candidate : candidates_) {
      priority.push_back(candidate.weight / random.unit());
    }
    order_ = largest_first(priority);
  }

  template <typename Predicate>
  void take(double count, const Predicate& wanted) {
    for (const int index : order_) {
      if (count > 1e-9 && left_ > 0 && !taken_[index] && wanted(candidates_[index])) {
        taken_[index] = true;
        --count;
        --left_;
      }
    }
  }

  [[nodiscard]] int left() const { return left_; }

  std::vector<grid::Outage> outages() && {
    std::vector<grid::Outage> list;
    for (std::size_t index = 0; index < candidates_.size(); ++index) {
      if (taken_[index]) {
        list.push_back(std::move(candidates_[index].outage));
      }
    }
    return list;
  }

 private:
  std::vector<Candidate> candidates_;
  std::vector<bool> taken_;
  std::vector<int> order_;
  int left_;
};

/// The largest fifth of the areas.
std::vector<bool> busy_areas(const Draft& draft, int areas) {
  std::vector<double> buses(areas);
  for (const grid::Bus& bus : draft.grid.buses) {
    ++buses[bus.area - 1];
  }
  const std::vector<int> order = largest_first(buses);
  std::vector<bool> busy(areas);
  for (const int area : std::span(order).first((areas + 4) / 5)) {
    busy[area] = true;
  }
  return busy;
}

}  // namespace

std::vector<grid::Outage> draw_outages(const Draft& draft, const Options& options, Random& random) {
  Picker picker(find_candidates(draft), options.contingencies, random);
  picker.take(draft.pockets.size(), [](const Candidate& each) { return each.kind == Kind::pocket; });
  const std::map<Kind, double> shares{
      {Kind::multiple, options.multi_element_share}, {Kind::tie, 0.06}, {Kind::generator, 0.06}, {Kind::spur, 0.04}};
  const std::vector<bool> busy = busy_areas(draft, options.areas);
  const auto take_mix = [&](double count, bool busy_only) {
    const auto of_kind = [&](Kind kind) {
      return [&, kind](const Candidate& each) { return each.kind == kind && (!busy_only || busy[each.area]); };
    };
    const double left_after = picker.left() - count;
    for (const auto& [kind, share] : shares) {
      picker.take(share * count, of_kind(kind));
    }
    picker.take(picker.left() - left_after, of_kind(Kind::meshed));
  };
  take_mix(std::min<double>(options.skew * options.contingencies, picker.left()), true);
  take_mix(picker.left(), false);
  picker.take(picker.left(), [](const Candidate& each) { return each.kind != Kind::multiple; });
  return std::move(picker).outages();
}

}  // namespace tieline::synth
