#include "solver/continuation/deficit.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <string>

#include "base/malformed.hpp"
#include "solver/algebra/vectors.hpp"
#include "solver/continuation/headroom.hpp"
#include "solver/continuation/suspects.hpp"

namespace tieline::solver {
namespace {

using Start = peer::PathStart;

/// At any voltages of its ends: the Hermitian part of its admittances has no negative eigenvalue.
bool takes_power(const Line& line) {
  const double from = line.y_ff.real();
  const double to = line.y_tt.real();
  const double across = std::abs(line.y_ft + std::conj(line.y_tf)) / 2;
  const double rounding = 1e-12 * std::abs(line.y_ft);
  return std::min(from, to) >= -rounding && across <= std::sqrt(std::abs(from * to)) + rounding;
}

/// Of a list with P and Q for each half, which flow from the X-nodes into the area.
double export_in(const auto& flows) {
  double sum = 0;
  for (int row = 0; row < flows.size(); row += 2) {
    sum -= flows.Get(row);
  }
  return sum;
}

class DeficitProof {
 public:
  explicit DeficitProof(const IslandProblem& problem) : problem_(problem), model_(problem.start(Start::MODEL)) {}

  /// The refusal, if the proof holds.
  Task<Candidate> seek(Channel& channel) {
    std::vector<std::function<Task<bool>(Channel&)>> jobs{[this](Channel& own) { return begin_at_model(own); },
                                                          [this](Channel& own) { return estimate_exports(own); }};
    co_await side_by_side<bool>(channel, std::move(jobs), nullptr);
    if (!origin_ || has_absurd_schedules(origin_) || !(std::reduce(exports_.begin(), exports_.end()) < 0)) {
      co_return Candidate{};
    }
    jobs = {[this](Channel& own) { return ask_about_bounds(own); },
            [this](Channel& own) { return begin_at_last_solution(own); }};
    const auto ends = co_await side_by_side<bool>(channel, std::move(jobs), nullptr);
    co_return ends.front().value_or(false) ? refusal_at(*problem_.parties, origin_, true, {}) : Candidate{};
  }

 private:
  [[nodiscard]] const std::vector<Parties::Party>& parties() const { return problem_.parties->others; }

  /// With the coarse ends of the slack's range, which take no exchange.
  Task<CheckedPoint> begin(Channel& channel, Start::Kind kind) const {
    const auto apart = std::make_shared<const Parties>(*problem_.parties);
    apart->slack_ends = {};
    Coordinator coordinator(channel, apart, {});
    coordinator.set_budget(continuation::base_path_exchanges);
    co_return co_await coordinator.begin(problem_.start(kind));
  }

  Task<bool> begin_at_model(Channel& channel) {
    origin_ = co_await begin(channel, Start::MODEL);
    co_return true;
  }

  /// That start tells best whose ties the snapshot moves.
  Task<bool> begin_at_last_solution(Channel& channel) {
    if (problem_.has_last_solution) {
      const CheckedPoint last = co_await begin(channel, Start::LAST_SOLUTION);
      origin_ = last ? last : origin_;
    }
    co_return true;
  }

  peer::PathQuestion& question_for(Channel& channel, std::size_t party) const {
    peer::PathQuestion& question = *channel.questions[parties()[party].center].mutable_path();
    *question.mutable_scope() = parties()[party].scope;
    *question.mutable_start() = equivalents_at(model_).areas()[party]->start;
    return question;
  }

  /// In the linear model of the start, losses included. The move has no range of slack, so every unit stops at its end.
  Task<bool> estimate_exports(Channel& channel) {
    std::vector<double> boundary = model_.boundary;
    boundary.rbegin()[1] = absurd_slack;
    for (std::size_t party = 0; party < parties().size(); ++party) {
      peer::PathQuestion& question = question_for(channel, party);
      const std::vector<double> own = part_of(boundary, parties()[party].x_nodes);
      peer::Move& move = *question.add_moves();
      move.mutable_boundary()->Assign(own.begin(), own.end());
      move.mutable_newton();
      move.set_id(std::hash<std::string>{}(question.SerializeAsString()));
    }
    co_await channel.exchange();
    for (const Parties::Party& party : parties()) {
      const peer::PathAnswer& answer = channel.answers->at(party.center).path();
      exports_.push_back(answer.failed() ? NAN : export_in(answer.balanced_flows()) + export_in(answer.by_share()));
    }
    co_return true;
  }

  /// An area's part of the deficit must cover its losses. So half of that is dealt out evenly, and half as the areas
  /// share the slack, which is all that is known of their sizes.
  Task<bool> ask_about_bounds(Channel& channel) {
    std::vector<double> sizes;
    for (const auto& area : origin_.others()) {
      sizes.push_back(std::abs(export_in(area->answer.by_slack())));
    }
    const double even = std::reduce(sizes.begin(), sizes.end(), tie_tolerance_pu) / static_cast<double>(sizes.size());
    const double deficit = -std::reduce(exports_.begin(), exports_.end());
    for (std::size_t party = 0; party < sizes.size(); ++party) {
      const double part = (1 + sizes[party] / even) / static_cast<double>(2 * sizes.size());
      question_for(channel, party).set_export_bound_pu(coarse_export_bound(exports_[party] + part * deficit));
    }
    co_await channel.exchange();
    co_return std::ranges::all_of(*channel.answers, [](const auto& each) { return each.second.path().exports_less(); });
  }

  const IslandProblem& problem_;
  Position model_;
  CheckedPoint origin_;
  std::vector<double> exports_;  ///< By party, with every unit at its end.
};

}  // namespace

double coarse_export_bound(double bound_pu) {
  constexpr int bits = 6;
  int exponent = 0;
  const double fraction = std::frexp(bound_pu, &exponent);
  return std::ldexp(std::floor(std::ldexp(fraction, bits)), exponent - bits);
}

bool must_export_less(const Network& network, double bound_pu) {
  require(std::isfinite(bound_pu) && bound_pu == coarse_export_bound(bound_pu), "a bound on an export is coarse");
  // Each bus and tie is allowed the mismatch that a solution may have.
  double most_pu = tie_tolerance_pu * network.tie_count();
  for (const Unit& unit : network.units) {
    most_pu += unit.running ? unit.scheduled.real() + (unit.weight > 0 ? unit.room_up : 0) : 0;
  }
  for (Node node = 0; node < network.bus_count(); ++node) {
    if (const Bus& bus = network.buses[node]; network.energised[node] != 0) {
      if (bus.current.real() < 0 || bus.shunt.real() < 0) {
        return false;
      }
      most_pu += interior_tolerance_pu - bus.load.real();
    }
  }
  return most_pu < bound_pu &&
         std::ranges::all_of(network.lines, [](const Line& line) { return !line.live || takes_power(line); });
}

bool bounds_an_export(const peer::Question& question) {
  return question.path().has_export_bound_pu() || std::ranges::any_of(question.several().each(), bounds_an_export);
}

Task<Candidate> solve_or_prove_deficit(Channel& channel, const IslandProblem& problem) {
  bool has_searched = false;
  const auto search = [&](Channel& own) -> Task<Candidate> {
    const Candidate found = co_await solve_base_case(own, problem);
    has_searched = true;
    co_return found;
  };
  const auto prove = [&](Channel& own) -> Task<Candidate> {
    while (!problem.parties->slack_ends.wants_most()) {
      co_await own.pause();
    }
    DeficitProof proof(problem);
    co_return co_await proof.seek(own);
  };
  const std::function<bool(const Candidate&)> is_enough = [&](const Candidate& end) {
    return has_searched || end.reason == peer::REASON_SHORTFALL;
  };
  std::vector<std::function<Task<Candidate>(Channel&)>> jobs{search, prove};
  const auto ends = co_await side_by_side<Candidate>(channel, std::move(jobs), is_enough);
  co_return ends[has_searched ? 0 : 1].value();
}

}  // namespace tieline::solver
