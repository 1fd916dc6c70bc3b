// An area's side of another center's batch.

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/malformed.hpp"
#include "solver/area/near_nose.hpp"
#include "solver/batch/batches.hpp"
#include "solver/batch/detour.hpp"
#include "solver/batch/group.hpp"
#include "solver/batch/one_state.hpp"
#include "solver/batch/proposal.hpp"

namespace tieline::solver {
namespace {

/// Far below what a read allows the reference bus.
constexpr double turn_quantum_rad = 0x1p-24;

/// `all` without `some`. Both are in order.
std::vector<int> others(std::span<const int> all, std::span<const int> some) {
  std::vector<int> rest;
  std::ranges::set_difference(all, some, std::back_inserter(rest));
  return rest;
}

std::vector<int> first_numbers(std::size_t count) {
  std::vector<int> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

peer::GradeInOutage graded(int place, double value, double least) {
  peer::GradeInOutage message;
  message.set_outage(place);
  message.set_grade(grade_of(value, least));
  return message;
}

/// A key's position in the question is its *place*. The matrices have a *column* for each of `places_`.
class BatchAnswerer {
 public:
  BatchAnswerer(const LaneArea& area, const peer::BatchQuestion& question,
                std::optional<AnsweredQuestions::Answered> earlier, const FindMoves& moves)
      : area_(area),
        question_(question),
        count_(question.keys_size()),
        grid_(question.exponents(), question.flow_bits()),
        places_(first_numbers(count_)),
        packed_{question.boundaries(), {question.sizes().begin(), question.sizes().end()}},
        boundaries_(grid_.unpack_each(packed_.bytes, packed_.sizes)),
        is_plain_(count_, !area.live_ties.empty()),
        opened_(count_),
        is_loose_(count_),
        has_failed_(count_),
        told_plants_(count_),
        anchors_(count_) {
    require(boundaries_.columns() == count_, "each outage has a boundary");
    if (earlier) {
      add_voltages(boundaries_, 1, grid_.unpack_each(earlier->boundaries.bytes, earlier->boundaries.sizes));
      earlier_corrections_ = std::move(earlier->corrections);
      told_plants_ = std::move(earlier->plants);
      anchors_ = std::move(earlier->anchors);
      packed_ = grid_.pack_each(boundaries_.view(), first_numbers(boundaries_.rows()));
    }
    starts_ = packed_.starts();
    for (const peer::TieInOutage& each : question.opened()) {
      opened_.at(each.outage()).push_back(each.tie());
      is_plain_[each.outage()] = false;
    }
    for (int place = 0; moves && place < count_; ++place) {
      if (Moves found = moves(OutageKey{question.keys(place)}); !found.empty()) {
        moves_[place] = std::move(found);
        is_plain_[place] = false;
      }
    }
    for (const std::uint32_t place : question.loose()) {
      is_loose_.at(place) = true;
      is_plain_[place] = false;
    }
    for (const peer::Corrections& assumed : question.assumed()) {
      is_plain_.at(assumed.outage()) = false;
    }
    answer_.set_without_prediction(question.equivalent() != area.prediction.fingerprint());
    answer_.set_frailty(grade_of(frailty_in_base(area.tables, question.others_hold_voltage()), least_frailty));
    answer_.mutable_reference_turns_rad()->Resize(area.base->reference ? count_ : 0, 0);
  }

  Reply reply(AnswerId id) {
    BatchDigest digest(boundaries_, first_numbers(boundaries_.rows()),
                       answer_.without_prediction() ? std::nullopt : std::optional(area_.prediction.fingerprint()));
    leave_out_the_faint();
    predictions_ = flow_changes_ = Matrix(boundaries_.rows() - 1, boundaries_.columns());
    if (!places_.empty()) {
      area_.prediction.add_to(predictions_, boundaries_);
      evaluate(others(first_numbers(places_.size()), prove()));
    }
    write_corrections(digest);
    detail_.add_flows(digest.value());
    area_.answered.keep(id, digest.value(), question_,
                        {std::move(packed_), answer_.corrections(), std::move(told_plants_), std::move(anchors_)});
    if (question_.has_after()) {
      answer_.set_corrections(add_runs(answer_.corrections(), -1, earlier_corrections_, flow_changes_.rows(), count_));
    }
    Reply reply{{}, std::move(detail_)};
    reply.answer.set_id(raw(id));
    *reply.answer.mutable_batch() = std::move(answer_);
    return reply;
  }

 private:
  void set_reference_turn(int place, double turn_rad) {
    if (area_.base->reference) {
      // The last bits would tell a proof from an evaluation, and so how near the area is to some limit.
      answer_.set_reference_turns_rad(place, std::round(turn_rad / turn_quantum_rad) * turn_quantum_rad);
    }
  }

  [[nodiscard]] std::string_view packed_at(int place) const {
    return std::string_view(packed_.bytes).substr(starts_[place], packed_.sizes[place]);
  }

  [[nodiscard]] std::vector<int> plain_columns() const {
    std::vector<int> columns = first_numbers(places_.size());
    std::erase_if(columns, [this](int column) { return !is_plain_[places_[column]]; });
    return columns;
  }

  // So near the base solution a read meets no other root, and needs no sketch of the flows.
  void record(const LinearBound::Proved& proved) {
    if (proved.places.empty()) {
      return;
    }
    center::BareStates& states = *detail_.add_bare_states();
    states.set_exponents(grid_.exponents());
    for (std::size_t index = 0; index < proved.places.size(); ++index) {
      const int place = places_[proved.places[index]];
      states.add_keys(question_.keys(place));
      states.add_sizes(packed_.sizes[place]);
      states.mutable_boundaries()->append(packed_at(place));
      set_reference_turn(place, proved.reference_turns_rad[index]);
    }
  }

  /// Their corrections are zero.
  void leave_out_the_faint() {
    const std::vector<int> plain = plain_columns();
    if (plain.empty() || answer_.without_prediction()) {
      return;
    }
    const LinearBound::Proved faint =
        area_.linear_bound().prove_faint(boundaries_, plain, grid_.largest_weight(), grid_.least_flow_pu(false));
    if (!faint.places.empty()) {
      record(faint);
      places_ = others(places_, faint.places);
      boundaries_ = columns_of(boundaries_, places_);
    }
  }

  /// Answers those that the linear bound covers, and gives their columns.
  std::vector<int> prove() {
    std::vector<int> plain = plain_columns();
    if (plain.empty()) {
      return {};
    }
    LinearBound::Proved proved =
        area_.linear_bound().prove(boundaries_, predictions_, std::move(plain), grid_.largest_weight());
    set_columns(proved.flow_changes_pu, proved.places, flow_changes_);
    record(proved);
    return std::move(proved.places);
  }

  [[nodiscard]] std::vector<LaneCase> cases_at(std::span<const int> places) const {
    std::vector<LaneCase> cases;
    cases.reserve(places.size());
    for (const int place : places) {
      std::optional<Change> found =
          opened_[place].size() > batch::most_elements ? std::nullopt : area_.pieces.without(opened_[place]);
      if (found && moves_.contains(place)) {
        found->moves = moves_.at(place);
        const std::optional<MoveEffects> effects = area_.base->devices->effects_of(area_.base->network, *found);
        // The owner has judged what survives without a line that closes here.
        if (!effects || !effects->closed_lines.empty()) {
          found.reset();
        }
      }
      Change change = found.value_or(Change{});
      std::vector<int> dead_ties(change.lines.size());
      std::ranges::transform(change.lines, dead_ties.begin(),
                             [&](int line) { return line - area_.base->network.branch_count; });
      cases.emplace_back(area_, area_.held, OutageKey{question_.keys(place)}, std::move(change), dead_ties);
      cases.back().is_declined = !found;
      cases.back().others_hold_voltage = question_.others_hold_voltage();
      if (is_loose_[place]) {
        cases.back().weakness.note_loose();
      }
    }
    return cases;
  }

  /// A group runs until its slowest case ends, and a larger disturbance takes longer.
  static std::vector<LaneCase*> by_disturbance(std::span<LaneCase> cases, const Matrix& predictions) {
    std::vector<double> sizes = column_products(predictions, predictions);
    std::vector<LaneCase*> order;
    for (int index = 0; index < std::ssize(cases); ++index) {
      sizes[index] += static_cast<double>(cases[index].cut_lines.size());
      if (!cases[index].is_declined && !cases[index].anchor) {
        order.push_back(&cases[index]);
      }
    }
    std::ranges::stable_sort(order, std::greater{}, [&](const LaneCase* each) {
      return std::pair(each->weakness.is_loose(), sizes[each - cases.data()]);
    });
    return order;
  }

  /// Those that are proved keep their anchors.
  void prove_from_anchors(std::span<const int> places, std::span<LaneCase> cases) const {
    std::vector<LaneCase*> anchored;
    for (std::size_t index = 0; index < cases.size(); ++index) {
      if (LaneCase& each = cases[index]; anchors_[places[index]] && each.may_have_anchor()) {
        each.anchor = anchors_[places[index]];
        anchored.push_back(&each);
      }
    }
    if (!anchored.empty()) {
      area_.later_bound().prove(anchored, grid_.largest_weight());
    }
  }

  void evaluate(std::span<const int> columns) {
    std::vector<int> places(columns.size());
    std::ranges::transform(columns, places.begin(), [this](int column) { return places_[column]; });
    std::vector<LaneCase> cases = cases_at(places);
    to_columns(columns_of(boundaries_, columns), cases, &LaneCase::boundary);
    const Matrix predictions = columns_of(predictions_, columns);
    for (const peer::Corrections& assumed : question_.assumed()) {
      cases.at(std::ranges::lower_bound(places, static_cast<int>(assumed.outage())) - places.begin()).keeps_group =
          true;
    }
    prove_from_anchors(places, cases);
    solve_in_lanes(area_, area_.held, grid_, by_disturbance(cases, predictions));
    propose(area_, grid_, question_, {places, cases, predictions}, answer_);
    for (std::size_t index = 0; index < cases.size(); ++index) {
      LaneCase& each = cases[index];
      const int place = places[index];
      anchors_[place] = std::move(each.anchor);
      if (each.residual_pu) {
        each.record(area_, grid_, std::string(packed_at(place)), detail_);
        tell_plants(place, each);
      } else {
        has_failed_[place] = true;
      }
      if (each.dip_pu > least_dip_pu) {
        *answer_.add_dips() = graded(place, each.dip_pu, least_dip_pu);
      }
      if (each.weakness.is_here()) {
        *answer_.add_weak() = graded(place, frailty_after(area_.tables, each), least_frailty);
      }
      for (const TieId tie :
           overloaded_ties(each.violations, area_.settled->model_grid(), area_.base->solver->physics())) {
        peer::TieInOutage& overloaded = *answer_.add_overloaded();
        overloaded.set_outage(place);
        overloaded.set_tie(raw(tie));
      }
      set_reference_turn(place, each.reference_turn_rad);
    }
    set_columns(from_columns(flow_changes_.rows(), static_cast<int>(cases.size()), cases, &LaneCase::flow_changes_pu),
                columns, flow_changes_);
  }

  /// What passes for some plants passes for any of them, so the owner keeps the last response until others switch.
  void tell_plants(int place, const LaneCase& solved) {
    AnsweredQuestions::Plants& told = told_plants_[place];
    AnsweredQuestions::Plants now{.is_loose = is_loose_[place]};
    std::ranges::set_union(told.regulators, solved.correction.ever_switched(), std::back_inserter(now.regulators));
    if (now == told) {
      return;
    }
    told = std::move(now);
    peer::PlantResponse response = held_plant_response(area_, told.regulators, grid_.largest_weight(), told.is_loose);
    if (response.has_sums() || response.is_singular()) {
      peer::PlantsInOutage& plants = *answer_.add_plants();
      plants.set_outage(place);
      *plants.mutable_response() = std::move(response);
    }
  }

  void write_corrections(BatchDigest& digest) {
    Matrix& corrections = flow_changes_;
    if (!answer_.without_prediction()) {
      std::transform(corrections[0], corrections[corrections.rows()], predictions_[0], corrections[0], std::minus{});
    }
    const std::vector<double> sizes = column_products(corrections, corrections);
    BitWriter writer;
    std::vector<double> flows(corrections.rows());
    for (int place = 0, next = 0; place < count_; ++place) {
      const bool is_faint = next == corrections.columns() || places_[next] != place;
      const int column = is_faint ? -1 : next++;
      const double size = is_faint ? 0 : std::sqrt(sizes[column]);
      const OutageKey key{question_.keys(place)};
      const bool fails = has_failed_[place] || !encodable(std::array{size});
      if (fails) {
        answer_.add_failed(place);
      }
      if (fails || size < grid_.least_flow_pu(is_loose_[place])) {
        digest.add(key, {});
        writer.put_zeros();
      } else {
        for (int row = 0; row < corrections.rows(); ++row) {
          flows[row] = corrections[row][column];
        }
        grid_.round_flows(flows, is_loose_[place]);
        digest.add(key, flows);
        grid_.put_flows(writer, flows, is_loose_[place]);
      }
    }
    answer_.set_corrections(writer.finish());
  }

  const LaneArea& area_;
  const peer::BatchQuestion& question_;
  int count_;
  BoundaryGrid grid_;
  std::vector<int> places_;
  PackedColumns packed_;
  std::string earlier_corrections_;
  Matrix boundaries_;
  Matrix predictions_;  ///< The changes of the flows by the equivalent.
  Matrix flow_changes_;
  std::vector<std::size_t> starts_;  ///< Of the packed boundary, by place, as are the next six.
  std::vector<bool> is_plain_;       ///< It may be proved.
  std::vector<std::vector<std::uint32_t>> opened_;
  std::vector<bool> is_loose_;
  std::vector<bool> has_failed_;
  std::vector<AnsweredQuestions::Plants> told_plants_;
  std::vector<std::shared_ptr<const Anchor>> anchors_;
  std::map<int, Moves> moves_;  ///< By place.
  peer::BatchAnswer answer_;
  center::Detail detail_;
};

}  // namespace

Reply answer_batch(const LaneArea& area, const peer::BatchQuestion& question, AnswerId id, const FindMoves& moves) {
  require(question.exponents().size() == area.live_ties.size(), "the question covers the area's X-nodes");
  auto earlier = question.has_after() ? area.answered.take(question) : std::nullopt;
  if (question.has_after() && !earlier) {
    Reply reply;
    reply.answer.set_id(raw(id));
    reply.answer.mutable_batch()->set_lacks_earlier(true);
    return reply;
  }
  return BatchAnswerer(area, question, std::move(earlier), moves).reply(id);
}

}  // namespace tieline::solver
