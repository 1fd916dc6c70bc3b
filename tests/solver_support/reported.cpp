#include "solver_support/reported.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <set>
#include <unordered_map>

namespace tieline::solver::testing {
namespace {

constexpr double power_pu = 2e-4;
constexpr double voltage_pu = 2e-5;
/// A flow or a voltage this close to its threshold may be listed or not.
constexpr double flow_band_pu = 2e-3;
constexpr double voltage_band_pu = 2e-4;

enum class Duty { must_not, may, must };
/// An outage's own view also has the standing violations, and so everything that is past its limit.
enum class Listing { new_or_worse, with_standing };

/// `now` and `before` are how far past its limit a value is, and was in the base case. Without `worse`, by how much it
/// must have worsened, any value past its limit is listed.
Duty duty_to_list(double now, double before, std::optional<double> worse, double band) {
  if (!worse) {
    return now > band ? Duty::must : (now > -band ? Duty::may : Duty::must_not);
  }
  if (now > band && (before < -band || now - before > *worse + band)) {
    return Duty::must;
  }
  return now > -band && (before < band || now - before > *worse - band) ? Duty::may : Duty::must_not;
}

/// Any but the main island may be without voltages.
Islands solved_islands(const AreaReport& report, const grid::Grid& grid, Islands islands) {
  std::unordered_map<std::int64_t, bool> has_voltage;
  for (const BusReport& row : report.buses) {
    has_voltage[row.bus] = row.energised;
  }
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    if (islands.of_bus[bus] > 0) {
      islands.solved[islands.of_bus[bus]] = has_voltage[grid.buses[bus].number];
    }
  }
  return islands;
}

class Check : public Reported {
 public:
  Check(const AreaReport& report, const grid::Grid& grid, Physics physics, const Reported* base, const Islands& islands)
      : network_(grid, physics, base != nullptr ? islands : solved_islands(report, grid, islands)) {
    read_buses(report, grid, base);
    read_outputs(report, grid);
    check_slack(report);
    check_buses(grid, physics);
    check_flows(report, grid);
    check_violations(report, grid, base, Listing::new_or_worse);
    if (base != nullptr) {
      check_violations(report, grid, base, Listing::with_standing);
    }
  }

 private:
  void read_buses(const AreaReport& report, const grid::Grid& grid, const Reported* base) {
    require(report.buses.size() == grid.buses.size(), "not every bus is reported once");
    std::unordered_map<std::int64_t, const BusReport*> rows;
    for (const BusReport& row : report.buses) {
      rows[row.bus] = &row;
    }
    state.islands = network_.islands;
    double lost_mw = 0;
    double lost_generation_mw = 0;
    for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
      const BusReport& row = *rows.at(grid.buses[bus].number);
      require(row.energised == network_.sites[bus].energised, "bus {} is wrongly lit or dark", row.bus);
      state.energised.push_back(row.energised);
      state.vm.push_back(row.vm_pu);
      state.va.push_back(row.va_deg / 180 * std::numbers::pi);
      voltages_.push_back(std::polar(state.vm.back(), state.va.back()));
      if (const double pd_mw = grid.buses[bus].pd_mw; state.islands.of_bus[bus] == Islands::dark) {
        (pd_mw < 0 ? lost_generation_mw : lost_mw) += std::abs(pd_mw);
      }
    }
    for (std::size_t index = 0; index < grid.generators.size(); ++index) {
      const grid::Generator& unit = grid.generators[index];
      scheduled_mw.push_back(unit.in_service && grid.buses[unit.bus].type != grid::BusType::isolated ? unit.pg_mw : 0);
      if (const double before_mw = (base != nullptr ? base : this)->scheduled_mw[index];
          state.islands.of_bus[unit.bus] == Islands::dark) {
        (before_mw < 0 ? lost_mw : lost_generation_mw) += std::abs(before_mw);
      }
    }
    require(std::abs(lost_generation_mw - report.lost_generation_mw) < 1e-6, "the lost generation is wrong");
    require(std::abs(lost_mw - report.lost_load_mw) < 1e-6, "the lost load is wrong");
    for (const Slack& slack : network_.slacks) {
      require(slack.reference >= 0, "an island with no unit is solved");
      const grid::Bus& reference = grid.buses[slack.reference];
      require(std::abs(rows[reference.number]->va_deg - reference.va_deg) < 5e-4,
              "the reference bus has turned by {:.1e} degrees", rows[reference.number]->va_deg - reference.va_deg);
    }
  }

  void read_outputs(const AreaReport& report, const grid::Grid& grid) {
    outputs.resize(network_.sources.size());
    for (const GeneratorReport& unit : report.generators) {
      outputs.at(unit.element - 1) = unit.power_mva / central_base_mva;
    }
    for (const auto& row : report.dc_terminals) {
      const auto terminal = std::ranges::find_if(grid.dc_terminals, [&](const grid::DcTerminal& each) {
        return each.element == row.line && grid.buses[each.bus].number == row.bus;
      });
      require(terminal != grid.dc_terminals.end(), "DC line {} has no end at bus {}", row.line, row.bus);
      outputs[grid.generators.size() + (terminal - grid.dc_terminals.begin())] = row.power_mva / central_base_mva;
    }
    for (std::size_t index = 0; index < outputs.size(); ++index) {
      const WholeNetwork::Source& source = network_.sources[index];
      const double q = outputs[index].imag();
      const std::int64_t bus = grid.buses[source.bus].number;
      require(source.runs || outputs[index] == 0.0, "a source at bus {} is off, yet produces", bus);
      require(!source.runs || (q < source.q_max + 1e-8 && q > source.q_min - 1e-8),
              "a source at bus {} is past its own limit", bus);
    }
  }

  void check_slack(const AreaReport& report) {
    std::vector<double> moves(outputs.size());
    state.slack.resize(state.islands.count());
    for (std::size_t index = 0; index < outputs.size(); ++index) {
      if (const WholeNetwork::Source& source = network_.sources[index]; source.runs) {
        state.slack[state.islands.of_bus[source.bus]] += moves[index] = (outputs[index] - source.scheduled).real();
      }
    }
    require(network_.spare(state.slack) > -power_pu, "units are past their headroom");
    require(std::abs(std::reduce(moves.begin(), moves.end()) - report.slack_mw / central_base_mva) < power_pu,
            "the slack is wrongly summed");
    for (const Slack& slack : network_.slacks) {
      const auto shares = slack.shares(state.slack[slack.island]);
      for (std::size_t index = 0; index < shares.size(); ++index) {
        moves[slack.sharers[index].generator] -= shares[index].move;
      }
    }
    require(std::ranges::all_of(moves, [](double move) { return std::abs(move) < power_pu; }),
            "the slack is misshared");
  }

  void check_buses(const grid::Grid& grid, Physics physics) {
    std::vector<Phasor> made(grid.buses.size());
    for (std::size_t index = 0; index < outputs.size(); ++index) {
      made[network_.sources[index].bus] += outputs[index];
    }
    const std::vector<Phasor> needed = network_.generation(voltages_);
    for (std::size_t bus = 0; bus < made.size(); ++bus) {
      const std::int64_t number = grid.buses[bus].number;
      const double error = std::abs(needed[bus] - made[bus]);
      require(error < power_pu * std::max(1, ties_at(grid, bus, error)), "bus {} is {:.1e} pu out", number, error);
      const auto& site = network_.sites[bus];
      const double offset = site.set_point ? state.vm[bus] - *site.set_point : 0;
      const double q = made[bus].imag();

      require(offset > -voltage_pu || q > site.q_max - power_pu, "bus {} is low, but not at QMAX", number);
      require(offset < voltage_pu || q < site.q_min + power_pu, "bus {} is high, but not at QMIN", number);
      state.limit.push_back(int{offset < -1e-7 && q > site.q_max - power_pu} -
                            int{offset > 1e-7 && q < site.q_min + power_pu});
      const bool has_limits = site.set_point && physics.q_limits;
      limit_by_output.push_back(has_limits ? int{q > site.q_max - 1e-9} - int{q < site.q_min + 1e-9} : 0);
    }
  }

  /// Each tie's mismatch shows at its buses. They are counted only where that could matter.
  static int ties_at(const grid::Grid& grid, std::size_t bus, double error) {
    return error < power_pu ? 0
                            : static_cast<int>(std::ranges::count_if(
                                  grid.branches,
                                  [&](const grid::Branch& each) {
                                    return (each.from == bus || each.to == bus) &&
                                           grid.buses[each.from].area != grid.buses[each.to].area;
                                  }));
  }

  void check_flows(const AreaReport& report, const grid::Grid& grid) {
    for (int branch = 0; branch < std::ssize(grid.branches); ++branch) {
      const auto [from, to] = network_.flows(branch, voltages_);
      flows.emplace_back(std::abs(from), std::abs(to));
    }
    const auto fits = [&](Phasor said_mva, Phasor flow) {
      return std::abs(said_mva / central_base_mva - flow) < power_pu;
    };
    for (const BranchReport& row : report.branches) {
      const auto [from, to] = network_.flows(row.element - 1, voltages_);
      require(fits(row.from_mva, from) && fits(row.to_mva, to), "branch {} has the wrong flow", row.element);
    }
    for (const TieReport& row : report.ties) {
      const auto [from, to] = network_.flows(static_cast<int>(raw(row.id)) - 1, voltages_);
      require(fits(row.power_mva, from) || fits(row.power_mva, to), "tie {} has the wrong flow", raw(row.id));
    }
  }

  void check_violations(const AreaReport& report, const grid::Grid& grid, const Reported* base, Listing listing) const {
    const bool lists_all = base == nullptr || listing == Listing::with_standing;
    std::set<std::pair<center::ViolationKind, std::int64_t>> listed;
    for (const ViolationReport& row : report.violations) {
      if (row.outage.has_value() == (base != nullptr) && (!row.standing || listing == Listing::with_standing)) {
        listed.emplace(row.kind, row.element);
      }
    }
    const auto judge = [&](center::ViolationKind kind, std::int64_t element, Duty duty) {
      require(listed.erase({kind, element}) > 0 ? duty != Duty::must_not : duty != Duty::must,
              "{} of {} is wrongly listed or missed", center::ViolationKind_Name(kind), element);
    };
    for (std::size_t branch = 0; branch < flows.size(); ++branch) {
      judge(center::VIOLATION_KIND_FLOW, grid.branches[branch].element, flow_duty(grid, branch, base, lists_all));
    }
    for (std::size_t index = 0; index < grid.buses.size(); ++index) {
      if (const grid::Bus& bus = grid.buses[index]; state.energised[index]) {
        const double now = state.vm[index];
        const double before = base != nullptr ? base->state.vm[index] : now;
        judge(center::VIOLATION_KIND_LOW_VOLTAGE, bus.number,
              duty_to_list(bus.vmin_pu - now, bus.vmin_pu - before, lists_all ? std::nullopt : std::optional(0.005),
                           voltage_band_pu));
        judge(center::VIOLATION_KIND_HIGH_VOLTAGE, bus.number,
              bus.vmax_pu == 0 ? Duty::must_not
                               : duty_to_list(now - bus.vmax_pu, before - bus.vmax_pu,
                                              lists_all ? std::nullopt : std::optional(0.005), voltage_band_pu));
      }
    }
    require(listed.empty(), "a violation is listed at a dark bus");
  }

  /// A branch is judged at its worse end, and a tie at each end by that end's center.
  [[nodiscard]] Duty flow_duty(const grid::Grid& grid, std::size_t index, const Reported* base, bool lists_all) const {
    const grid::Branch& branch = grid.branches[index];
    const auto [a, b, c] = branch.circuit.ratings;
    const double emergency = c > 0 ? c : (b > 0 ? b : a);
    const double limit = (base == nullptr && a > 0 ? std::min(a, emergency) : emergency) / central_base_mva;
    const auto duty = [&](double now, double before) {
      return limit > 0 ? duty_to_list(now - limit, before - limit,
                                      lists_all ? std::nullopt : std::optional(0.02 * limit), flow_band_pu)
                       : Duty::must_not;
    };
    const auto [from, to] = flows[index];
    const auto [from_before, to_before] = base != nullptr ? base->flows[index] : std::pair(0.0, 0.0);
    return grid.buses[branch.from].area == grid.buses[branch.to].area
               ? duty(std::max(from, to), std::max(from_before, to_before))
               : std::max(duty(from, from_before), duty(to, to_before));
  }

  WholeNetwork network_;
  std::vector<Phasor> voltages_;
};

}  // namespace

std::vector<Phasor> voltages_of(const AreaReport& report, const grid::Grid& grid) {
  std::unordered_map<std::int64_t, Phasor> by_number;
  for (const BusReport& row : report.buses) {
    by_number[row.bus] = row.vm_pu * std::polar(1.0, row.va_deg / 180 * std::numbers::pi);
  }
  std::vector<Phasor> voltages(grid.buses.size());
  std::ranges::transform(grid.buses, voltages.begin(), [&](const grid::Bus& bus) { return by_number[bus.number]; });
  return voltages;
}

Reported check_report(const AreaReport& report, const grid::Grid& grid, Physics physics, const Reported* base) {
  return first_without_fault(permitted_islands(grid, base != nullptr ? &base->state.islands : nullptr),
                             [&](const Islands& islands) -> Reported {
                               Check check(report, grid, physics, base, islands);
                               return std::move(static_cast<Reported&>(check));
                             });
}

void check_public_part(const peer::OutageResult& result, const AreaReport& report, const grid::Grid& grid) {
  require(result.max_tie_mismatch_pu() < 1e-4, "a tie mismatch is open");
  require(result.islanding() == !report.losses.empty(), "`islanding` is wrong");
  std::set<std::uint32_t> overloaded;
  for (const ViolationReport& row : report.violations) {
    if (row.kind == center::VIOLATION_KIND_FLOW && !row.standing) {
      const grid::Branch& branch = grid.branches.at(row.element - 1);
      if (grid.buses[branch.from].area != grid.buses[branch.to].area) {
        overloaded.insert(row.element);
      }
    }
  }
  require(std::ranges::is_permutation(overloaded, result.overloaded_ties()), "the overloaded ties are wrong");
}

}  // namespace tieline::solver::testing
