// Small islands that non-members or their own units feed, whole and in three members, against a power flow of its own.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <array>
#include <complex>
#include <cstdlib>
#include <numbers>
#include <numeric>

#include "grid/formats/named_text.hpp"
#include "grid/model/topology.hpp"
#include "solver_support/dice.hpp"
#include "solver_support/federation.hpp"

namespace tieline::solver::testing {
namespace {

using Phasor = std::complex<double>;

constexpr double same_voltage_pu = 1e-4;
constexpr double weight_of_flow = 1000;
constexpr double least_weight_mw = 10'000;
constexpr int members = 3;

/// Each boundary is a line to a node of its own, after the members' nodes.
struct Pocket {
  struct Node {
    int member = 0;
    Phasor load_mva;
    double pg_mw = 0;
    double pmax_mw = 0;
    double held_pu = 0;
    bool is_reference = false;
    double stated_pu = 0;  ///< Of a boundary, as is the next.
    double room_mw = 0;

    [[nodiscard]] bool has_unit() const { return pg_mw > 0 || held_pu > 0; }
  };
  struct Line {
    int from = 0;
    int to = 0;
    Phasor impedance_pu;
    bool sheds = false;      ///< Its outage has a scheme, which halves the real load at its from end.
    bool has_relay = false;  ///< That scheme waits for a sagging voltage there, and acts in the settled stage.
  };

  int inner = 0;
  std::vector<Node> nodes;
  std::vector<Line> lines;
};

enum class Feed : std::uint8_t { own_units, voltages, flows };

void add_boundaries(Pocket& pocket, Feed feed, Dice& dice) {
  for (int left = 2 + dice.below(3); left > 0; --left) {
    const Pocket::Line line{dice.below(pocket.inner),
                            static_cast<int>(pocket.nodes.size()),
                            {dice.between(0.002, 0.02), dice.between(0.02, 0.08)}};
    const bool is_first = line.to == pocket.inner;
    const bool delivers = is_first || dice.chance(0.8);
    // The first covers half of any need.
    const double drawn_mw = is_first ? -15.0 * pocket.inner : delivers ? -dice.between(5, 40) : dice.between(1, 5);
    Pocket::Node far{.load_mva = {drawn_mw, dice.between(-8, 3)}};
    if (feed == Feed::voltages && delivers) {
      far.stated_pu = far.held_pu = dice.between(1, 1.04);
    } else if (feed == Feed::flows && delivers) {
      Phasor voltage = 1;
      for (int step = 0; step < 50; ++step) {
        voltage = 1.0 - line.impedance_pu * std::conj(far.load_mva / 100.0 / voltage);
      }
      far.held_pu = std::abs(voltage);
    }
    far.pmax_mw = far.held_pu > 0 ? std::max(-weight_of_flow * drawn_mw, least_weight_mw) : 0;
    pocket.nodes.push_back(far);
    pocket.lines.push_back(line);
  }
}

void bound_boundaries(Pocket& pocket) {
  double drawn_mw = 0;
  double delivered_mw = 0;
  for (const Pocket::Node& node : pocket.nodes) {
    (node.load_mva.real() > 0 ? drawn_mw : delivered_mw) += std::abs(node.load_mva.real());
  }
  double most_of_flow = 2.5;
  for (double times = drawn_mw / delivered_mw; times > std::pow(2, 0.25); times /= std::numbers::sqrt2) {
    most_of_flow *= std::numbers::sqrt2;
  }
  for (Pocket::Node& far : std::span(pocket.nodes).subspan(pocket.inner)) {
    far.room_mw = far.held_pu > 0 ? (1 - most_of_flow) * far.load_mva.real() : 0;
  }
}

Pocket draw_pocket(int seed) {
  Dice dice(seed);
  Pocket pocket{.inner = members + dice.below(5)};
  const auto feed = static_cast<Feed>(dice.below(3));
  const bool has_condensers = dice.chance(0.5);  // With prime movers as well, it would be no pocket.
  for (int index = 0; index < pocket.inner; ++index) {
    Pocket::Node node{.member = index < members ? index : dice.below(members),
                      .load_mva = {dice.between(2, 25), dice.between(0, 8)}};
    if (feed == Feed::own_units && (index == 0 || dice.chance(0.5))) {
      node.pg_mw = dice.between(5, 30);
      node.pmax_mw = 400 * std::pow(1.1, (index * 3 + seed) % 7);
      node.held_pu = dice.between(1, 1.03);
      node.is_reference = dice.chance(0.3);
    } else if (dice.chance(0.3)) {
      node.held_pu = has_condensers && feed != Feed::own_units ? dice.between(1, 1.03) : 0;
      node.pg_mw = node.held_pu > 0 ? 0 : dice.between(1, 10);
      node.pmax_mw = !has_condensers && feed != Feed::own_units && dice.chance(0.5) ? 200 + 20 * index : 0;
    }
    pocket.nodes.push_back(node);
  }
  for (int index = 1, rings = dice.below(4); index < pocket.inner + rings; ++index) {
    const int to = index < pocket.inner ? index : 1 + dice.below(pocket.inner - 1);
    pocket.lines.push_back({dice.below(to), to, {dice.between(0.002, 0.03), dice.between(0.02, 0.1)}});
  }
  add_boundaries(pocket, feed, dice);
  bound_boundaries(pocket);
  for (Pocket::Line& line : pocket.lines) {
    line.sheds = dice.chance(0.3);
    line.has_relay = line.sheds && dice.chance(0.5);
  }
  return pocket;
}

/// The center of each member.
using Cut = std::array<int, members>;

class ModelWriter {
 public:
  ModelWriter(const Pocket& pocket, const Cut& cut, int center) : pocket_(pocket), cut_(cut), center_(center) {
    for (int node = 0; node < pocket.inner; ++node) {
      if (owns(node)) {
        add_node(node);
      }
    }
    for (int line = 0; line < std::ssize(pocket.lines); ++line) {
      add_line(line);
    }
  }

  [[nodiscard]] grid::Model model() const {
    const std::string text = fmt::format(
        "tieline model,1\nbase_mva,100\n[bus]\nnumber,base_kv,reference,reference_rank\n{}"
        "[load]\nnumber,bus,p_mw,q_mvar\n{}[gen]\nbus,pg_mw,pmin_mw,pmax_mw,regulates,vg_pu\n{}"
        "[branch]\nnumber,from_bus,to_bus,r_pu,x_pu\n{}"
        "[tie]\nnumber,bus,base_kv,r_pu,x_pu,id,peer,from_end,boundary,p_mw,q_mvar,vm_pu\n{}"
        "[scheme]\nnumber,watched_bus,low\n{}[action]\nscheme,table,element,field,value\n{}[end]\n",
        buses_, loads_, units_, branches_, ties_, schemes_, actions_);
    grid::Model model{grid::read_named_text(text, "model.csv", {}), {}};
    for (int line = 0; line < std::ssize(pocket_.lines); ++line) {
      if (owns(pocket_.lines[line].from)) {
        model.outages.push_back(outage_of(line, model.grid));
      }
    }
    return model;
  }

 private:
  [[nodiscard]] int center_of(int node) const { return node < pocket_.inner ? cut_[pocket_.nodes[node].member] : 0; }
  [[nodiscard]] bool owns(int node) const { return center_of(node) == center_; }

  static grid::Outage outage_of(int line, const grid::Grid& grid) {
    const auto rows_in = [&](const auto& rows) {
      const auto row = std::ranges::find_if(rows, [&](const auto& each) { return each.element == line + 1; });
      return std::vector<std::int32_t>(row == rows.end() ? 0 : 1, static_cast<std::int32_t>(row - rows.begin()));
    };
    grid::Outage outage{.id = std::to_string(line), .branches = rows_in(grid.branches), .ties = rows_in(grid.ties)};
    for (const std::int32_t row : rows_in(grid.equipment->schemes)) {
      outage.further.push_back({grid::Table::scheme, row});
    }
    return outage;
  }

  void add_node(int index) {
    const Pocket::Node& node = pocket_.nodes[index];
    buses_ += fmt::format("{},400,{:d},{}\n", index + 1, node.is_reference, node.is_reference ? index : 0);
    loads_ += fmt::format("{0},{0},{1},{2}\n", index + 1, node.load_mva.real(), node.load_mva.imag());
    if (node.has_unit()) {
      units_ += fmt::format("{},{},{},{},{:d},{}\n", index + 1, node.pg_mw, 0 - node.pmax_mw, node.pmax_mw,
                            node.held_pu > 0, node.held_pu > 0 ? node.held_pu : 1);
    }
  }

  void add_line(int index) {
    const auto& [from, to, impedance_pu, sheds, has_relay] = pocket_.lines[index];
    const std::string circuit = fmt::format("{},{}", impedance_pu.real(), impedance_pu.imag());
    if (const Pocket::Node& far = pocket_.nodes[to]; owns(from) && to >= pocket_.inner) {
      ties_ += fmt::format("{0},{1},400,{2},,,,X{0},{3},{4},{5}\n", index + 1, from + 1, circuit, far.load_mva.real(),
                           far.load_mva.imag(), far.stated_pu);
    } else if (owns(from) && owns(to)) {
      branches_ += fmt::format("{},{},{},{}\n", index + 1, from + 1, to + 1, circuit);
    } else if (owns(from) || owns(to)) {
      ties_ += fmt::format("{0},{1},400,{2},{0},{3},{4:d},,,,\n", index + 1, (owns(from) ? from : to) + 1, circuit,
                           center_of(owns(from) ? to : from), owns(from));
    }
    if (sheds && owns(from)) {
      schemes_ += has_relay ? fmt::format("{},{},0.9999\n", index + 1, from + 1) : fmt::format("{},,\n", index + 1);
      actions_ += fmt::format("{},load,{},p,{}\n", index + 1, from + 1, pocket_.nodes[from].load_mva.real() / 2);
    }
  }

  const Pocket& pocket_;
  Cut cut_;
  int center_;
  std::string buses_, loads_, units_, branches_, ties_, schemes_, actions_;
};

/// What the centers show of one state.
struct Shown {
  std::vector<double> vm_pu;  ///< By the members' nodes. 0 is dark.
  bool has_shed = false;
};

/// `result` is null for the base case.
Shown read(const Solve& run, const peer::OutageResult* result, int nodes) {
  Shown shown{std::vector<double>(nodes)};
  for (const auto& [id, center] : run.centers()) {
    const AreaReport report = result == nullptr ? report_base(*center.solver, center.snapshot, center.record.results)
                                                : report_outage(*center.solver, center.snapshot, center.record.results,
                                                                *result, center.states_after(OutageKey{result->key()}));
    const grid::Grid& own = center.solver->model().grid;
    const grid::Topology topology = grid::topology_of(own, center.snapshot);
    for (std::size_t node = 0; node < own.buses.size(); ++node) {
      const BusReport& bus = report.buses[topology.bus_of[node]];
      shown.vm_pu[own.buses[node].number - 1] = bus.energised ? bus.vm_pu : 0;
    }
    shown.has_shed = shown.has_shed || !report.moves.empty();
  }
  return shown;
}

/// Gauss-Seidel, by the manual's rules, for the part of `state` that holds the node `seed`.
class Reference {
 public:
  Reference(Pocket state, int seed, SlackRule rule) : state_(std::move(state)), voltages_(state_.nodes.size()) {
    voltages_[seed] = 1;
    for (std::size_t pass = 0; pass < voltages_.size(); ++pass) {
      for (const Pocket::Line& line : state_.lines) {
        voltages_[line.from] = voltages_[line.to] = std::max(voltages_[line.from].real(), voltages_[line.to].real());
      }
    }
    for (int node = 0; node < std::ssize(voltages_); ++node) {
      if (voltages_[node] != 0.0) {
        lit_.push_back(node);
      }
    }
    weigh(rule);
  }

  [[nodiscard]] bool holds_voltage() const {
    return std::ranges::any_of(lit_, [&](int node) { return state_.nodes[node].held_pu > 0; });
  }

  [[nodiscard]] bool has_prime_mover() const {
    return std::ranges::any_of(lit_, [&](int node) { return state_.nodes[node].pmax_mw > 0; });
  }

  /// By the members' nodes, or nothing if it does not converge.
  std::vector<double> solve() {
    const int anchor = *std::ranges::find_if(lit_, [&](int node) { return state_.nodes[node].held_pu > 0; });
    voltages_[anchor] = state_.nodes[anchor].held_pu;
    for (int round = 0; round < 100; ++round) {
      for (int sweep = 0; sweep < 20'000 && relax(anchor) > 1e-12; ++sweep) {
      }
      const double lack_pu = sent_pu(anchor).real() - wanted_pu(anchor).real();
      slack_pu_ += lack_pu;
      share_out(slack_pu_);
      if (std::abs(lack_pu) < 1e-8) {
        std::vector<double> vm_pu(state_.inner);
        std::ranges::transform(std::span(voltages_).first(vm_pu.size()), vm_pu.begin(),
                               [](Phasor voltage) { return std::abs(voltage); });
        return vm_pu;
      }
    }
    return {};
  }

 private:
  void weigh(SlackRule rule) {
    const auto claim = [&](int index) {
      const Pocket::Node& node = state_.nodes[index];
      const bool is_outsider = index >= state_.inner && node.held_pu > 0;
      return std::tuple(node.is_reference ? -index : -99, is_outsider, is_outsider ? 0 : node.pmax_mw,
                        node.held_pu > 0);
    };
    const auto best = claim(std::ranges::max(lit_, {}, claim));
    shares_.resize(voltages_.size());
    for (const int node : lit_) {
      shares_[node] = rule == SlackRule::shared ? state_.nodes[node].pmax_mw : claim(node) == best ? 1 : 0;
    }
    const double sum = std::accumulate(shares_.begin(), shares_.end(), 0.0);
    std::ranges::transform(shares_, shares_.begin(), [&](double weight) { return weight / sum; });
    rooms_pu_.assign(shares_.size(), std::numeric_limits<double>::infinity());
    for (const int node : lit_) {
      if (rule == SlackRule::shared && node >= state_.inner && shares_[node] > 0) {
        rooms_pu_[node] = state_.nodes[node].room_mw / 100;
      }
    }
  }

  /// Raises the level until those that are not at their bounds give the rest.
  void share_out(double slack_pu) {
    level_pu_ = slack_pu;
    for (std::size_t pass = 0; pass < lit_.size(); ++pass) {
      double rest_pu = slack_pu;
      double free_share = 0;
      for (const int node : lit_) {
        rest_pu -= slack_at(node);
        free_share += slack_at(node) < rooms_pu_[node] ? shares_[node] : 0;
      }
      level_pu_ += free_share > 0 ? rest_pu / free_share : 0;
    }
  }

  [[nodiscard]] double slack_at(int node) const { return std::min(shares_[node] * level_pu_, rooms_pu_[node]); }

  [[nodiscard]] Phasor wanted_pu(int node) const {
    return (state_.nodes[node].pg_mw - state_.nodes[node].load_mva) / 100.0 + slack_at(node);
  }

  /// The node's own admittance, and the current that its neighbours drive into it.
  [[nodiscard]] std::pair<Phasor, Phasor> norton(int node) const {
    std::pair<Phasor, Phasor> sums;
    for (const Pocket::Line& line : state_.lines) {
      if (line.from == node || line.to == node) {
        sums.first += 1.0 / line.impedance_pu;
        sums.second += voltages_[line.from + line.to - node] / line.impedance_pu;
      }
    }
    return sums;
  }

  [[nodiscard]] Phasor sent_pu(int node) const {
    const auto [admittance, current] = norton(node);
    return voltages_[node] * std::conj(admittance * voltages_[node] - current);
  }

  double relax(int anchor) {
    double moved = 0;
    for (const int node : lit_) {
      if (const double held_pu = state_.nodes[node].held_pu; node != anchor) {
        const auto [admittance, current] = norton(node);
        const Phasor power(wanted_pu(node).real(), (held_pu > 0 ? sent_pu(node) : wanted_pu(node)).imag());
        Phasor next = (current + std::conj(power / voltages_[node])) / admittance;
        next *= held_pu > 0 ? held_pu / std::abs(next) : 1;
        moved = std::max(moved, std::abs(next - std::exchange(voltages_[node], next)));
      }
    }
    return moved;
  }

  Pocket state_;
  std::vector<Phasor> voltages_;
  std::vector<int> lit_;
  std::vector<double> shares_;
  double slack_pu_ = 0;
  double level_pu_ = 0;
  std::vector<double> rooms_pu_;
};

struct Tally {
  int states = 0;
  int judged = 0;
  double largest_gap_pu = 0;
  std::vector<std::string> faults;
};

/// Of condensers alone, the manual lets `precedence` choose the one that takes the slack, so those states are skipped.
void judge(const Pocket& state, const Shown& shown, SlackRule rule, const std::string& label, Tally& tally) {
  const auto lit = std::ranges::max_element(shown.vm_pu);
  Reference reference(state, static_cast<int>(lit - shown.vm_pu.begin()), rule);
  if (*lit == 0 || !reference.holds_voltage() || !reference.has_prime_mover()) {
    return;
  }
  const std::vector<double> exact = reference.solve();
  double gap_pu = exact.empty() ? 1 : 0;
  for (std::size_t node = 0; node < exact.size(); ++node) {
    gap_pu = std::max(gap_pu, std::abs(exact[node] - shown.vm_pu[node]));
  }
  ++tally.judged;
  tally.largest_gap_pu = std::max(tally.largest_gap_pu, gap_pu);
  if (gap_pu > same_voltage_pu) {
    tally.faults.push_back(fmt::format("{} is {:.1e} pu out", label, gap_pu));
  }
}

void audit(const Pocket& pocket, const Cut& cut, const Conditions& conditions, const std::string& label, Tally& tally) {
  PerCenter<grid::Model> models;
  for (const int center : cut) {
    models[static_cast<CenterId>(center)] = ModelWriter(pocket, cut, center).model();
  }
  const auto run = Federation(models, conditions).solve();
  ASSERT_EQ(run->base().refusal(), peer::REASON_NONE) << label;
  ++tally.states;
  judge(pocket, read(*run, nullptr, pocket.inner), conditions.physics.slack, label, tally);
  for (int line = 0; line < std::ssize(pocket.lines); ++line) {
    for (const auto stage : {&Solve::outage, &Solve::settled}) {
      ++tally.states;
      if (const peer::OutageResult& result = (*run.*stage)(std::to_string(line));
          result.no_solution() == peer::REASON_NONE) {
        const Shown shown = read(*run, &result, pocket.inner);
        Pocket state = pocket;
        Phasor& load_mva = state.nodes[pocket.lines[line].from].load_mva;
        load_mva.real(load_mva.real() / (shown.has_shed ? 2 : 1));
        state.lines.erase(state.lines.begin() + line);
        judge(state, shown, conditions.physics.slack, fmt::format("{}, without line {}", label, line), tally);
      }
    }
  }
}

class RandomPockets : public ::testing::TestWithParam<SlackRule> {};

// TIELINE_POCKETS draws more of them.
TEST_P(RandomPockets, HaveTheExactVoltagesInEveryCut) {
  const char* const more = std::getenv("TIELINE_POCKETS");  // NOLINT(concurrency-mt-unsafe)
  Tally tally;
  for (int seed = 0; seed < (more != nullptr ? std::stoi(more) : 60); ++seed) {
    const Pocket pocket = draw_pocket(seed);
    for (const Cut& cut : {Cut{1, 1, 1}, {1, 2, 3}, {3, 2, 1}}) {
      audit(pocket, cut, {.physics = {.slack = GetParam(), .settles = true}},
            fmt::format("seed {} in centers {}", seed, fmt::join(cut, " ")), tally);
    }
  }
  EXPECT_THAT(tally.faults, ::testing::IsEmpty()) << tally.faults.size();
  EXPECT_GT(tally.judged, 0.9 * tally.states);
  fmt::print("{} of {} states, within {:.1e} pu\n", tally.judged, tally.states, tally.largest_gap_pu);
}

INSTANTIATE_TEST_SUITE_P(UnderEitherRule, RandomPockets, ::testing::Values(SlackRule::shared, SlackRule::reference));

}  // namespace
}  // namespace tieline::solver::testing
