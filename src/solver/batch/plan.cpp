// How an owner's outages are divided into batches.
//
// A group of lanes runs until its slowest outage ends, and a batch asks every area until its slowest outage ends. So
// outages of like reach go together, and the furthest, which take longest, go first. Among those, neighbours go
// together, since they need the responses of the same buses and plants.

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <numeric>
#include <queue>
#include <utility>

#include "solver/batch/batches.hpp"
#include "solver/batch/constants.hpp"
#include "solver/batch/kernels.hpp"
#include "solver/batch/rows.hpp"

namespace tieline::solver {
namespace {

/// Below this, no outage needs a second exchange.
constexpr double least_reach_pu = 0.0156;

/// Roughly how far an outage disturbs the other areas, in pu of power.
class Reach {
 public:
  explicit Reach(const grid::Grid& grid) : grid_(grid), shares_(grid.buses.size()), radial_(grid.branches.size()) {
    std::vector<std::pair<int, End>> ends;
    for (int index = 0; index < std::ssize(grid.branches); ++index) {
      if (const grid::Branch& branch = grid.branches[index]; branch.circuit.in_service) {
        ends.push_back({branch.from, {index, branch.to}});
        ends.push_back({branch.to, {index, branch.from}});
      }
    }
    const Rows<End> by_bus = by_row(static_cast<int>(grid.buses.size()), ends);
    fade_from_ties(by_bus);
    find_radial_branches(by_bus);
  }

  [[nodiscard]] double of(const grid::Outage& outage) const {
    constexpr double tie_pu = 10;
    double reach = tie_pu * static_cast<double>(outage.ties.size());
    for (const int generator : outage.generators) {
      reach += std::abs(grid_.generators[generator].pg_mw) / grid_.base_mva;
    }
    for (const int index : outage.branches) {
      const grid::Branch& branch = grid_.branches[index];
      reach += flow_pu(branch) * (radial_[index] ? 1 : std::max(shares_[branch.from], shares_[branch.to]));
    }
    return reach;
  }

 private:
  struct End {
    int branch = 0;
    int far = 0;
  };

  /// By the model's stored voltages. They may be stale, or flat, so no branch counts as idle.
  [[nodiscard]] double flow_pu(const grid::Branch& branch) const {
    const auto voltage = [&](grid::BusIndex bus) {
      return std::polar(grid_.buses[bus].vm_pu, grid_.buses[bus].va_deg * std::numbers::pi / 180);
    };
    const Complex ratio = std::polar(branch.circuit.tap, branch.circuit.shift_deg * std::numbers::pi / 180);
    const double impedance = std::max(std::hypot(branch.circuit.r_pu, branch.circuit.x_pu), 1e-4);
    return 0.01 + std::abs(voltage(branch.from) / ratio - voltage(branch.to)) / impedance;
  }

  /// The flow of a lost branch finds other ways. The further it is from a tie, the fewer of them leave the area.
  void fade_from_ties(const Rows<End>& by_bus) {
    constexpr double fading = 0.6;
    std::queue<int> queue;
    const auto reach = [&](int bus, double share) {
      if (shares_[bus] == 0) {
        shares_[bus] = std::max(share, std::numeric_limits<double>::min());
        queue.push(bus);
      }
    };
    for (const grid::HalfTie& tie : grid_.ties) {
      reach(tie.bus, 1);
    }
    for (; !queue.empty(); queue.pop()) {
      for (const End& end : by_bus[queue.front()]) {
        reach(end.far, fading * shares_[queue.front()]);
      }
    }
  }

  /// The flow of a radial branch has no other way, so the slack takes it up everywhere.
  void find_radial_branches(const Rows<End>& by_bus) {
    std::vector<bool> is_tied(grid_.buses.size());
    for (const grid::HalfTie& tie : grid_.ties) {
      is_tied[tie.bus] = true;
    }
    const auto is_meshed = [this](const End& end) { return !radial_[end.branch]; };
    for (int first = 0; first < std::ssize(is_tied); ++first) {
      for (int bus = first; !is_tied[bus] && std::ranges::count_if(by_bus[bus], is_meshed) == 1;) {
        const End last = *std::ranges::find_if(by_bus[bus], is_meshed);
        radial_[last.branch] = true;
        bus = last.far;
      }
    }
  }

  const grid::Grid& grid_;
  std::vector<double> shares_;  ///< By bus.
  std::vector<bool> radial_;    ///< By branch.
};

/// The pivots are in postorder, so a run of them is a neighbourhood.
int place_of(const grid::Outage& outage, const grid::Grid& grid, const Layout& layout) {
  if (!outage.branches.empty()) {
    return layout.pattern->position_of(grid.branches[outage.branches.front()].from);
  }
  return outage.generators.empty() ? 0 : layout.pattern->position_of(grid.generators[outage.generators.front()].bus);
}

/// As many as the lanes may have to take out. An outage with too many goes to the general path at once.
std::size_t elements_in_lanes(const grid::Outage& outage) {
  const std::size_t count = element_count(outage);
  return count > batch::most_elements ? 0 : count;
}

void add_batch(const grid::Model& model, std::span<const int> outages, std::vector<std::vector<int>>& batches) {
  const auto add = [&](std::size_t sum, int outage) { return sum + elements_in_lanes(model.outages[outage]); };
  if (std::accumulate(outages.begin(), outages.end(), std::size_t{0}, add) <= batch::most_elements_in_a_batch) {
    batches.emplace_back(outages.begin(), outages.end());
  } else {
    add_batch(model, outages.first(outages.size() / 2), batches);
    add_batch(model, outages.subspan(outages.size() / 2), batches);
  }
}

}  // namespace

std::size_t element_count(const grid::Outage& outage) {
  return outage.branches.size() + outage.ties.size() + outage.generators.size() + outage.dc_lines.size();
}

std::vector<std::vector<int>> plan_batches(const grid::Model& model, const Layout& layout) {
  const Reach reach(model.grid);
  std::vector<std::pair<int, int>> ranks(model.outages.size());
  std::ranges::transform(model.outages, ranks.begin(), [&](const grid::Outage& outage) {
    // Classes of a factor of four.
    const int octaves = std::ilogb(std::clamp(reach.of(outage) / least_reach_pu, 1.0, 1e9));
    return std::pair(-(octaves / 2), place_of(outage, model.grid, layout));
  });
  std::vector<int> order(ranks.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](int index) { return ranks[index]; });

  // A batch is one thread's job at the owner, so the first is the smallest. A short remainder is not worth its
  // exchanges. Other centers see the sizes, which therefore say nothing of the area unless its outages are large.
  constexpr std::ptrdiff_t first_size = 4 * most_lanes;
  constexpr std::ptrdiff_t later_size = 8 * most_lanes;
  // The tail of a long list hardly reaches the other areas. There, larger batches fill their lanes and save messages.
  constexpr std::ptrdiff_t tail_size = 16 * most_lanes;
  std::vector<std::vector<int>> batches;
  for (auto next = order.begin(); next != order.end();) {
    const auto size = batches.empty() ? first_size : next - order.begin() < 2 * tail_size ? later_size : tail_size;
    const auto end = order.end() - next < size + size / 2 ? order.end() : next + size;
    add_batch(model, {std::exchange(next, end), end}, batches);
  }
  return batches;
}

}  // namespace tieline::solver
