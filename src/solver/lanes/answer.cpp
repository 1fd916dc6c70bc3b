// An area's side of another center's batch.

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/check.hpp"
#include "solver/lanes/batches.hpp"
#include "solver/lanes/group.hpp"
#include "solver/lanes/proposal.hpp"

namespace tieline::solver {
namespace {

/// Far below what a read allows the reference bus.
constexpr double turn_quantum_rad = 0x1p-24;

/// Matrices have a column for each of the question's keys. A key's position is its *place*.
class BatchAnswerer {
 public:
  BatchAnswerer(const LaneArea& area, const peer::BatchQuestion& question)
      : area_(area),
        question_(question),
        count_(question.keys_size()),
        grid_(question.exponents(), question.flow_bits()),
        boundaries_(grid_.unpack_each(question.boundaries())),
        predictions_(boundaries_.rows() - 1, count_),
        flow_changes_(predictions_.rows(), count_),
        opened_(count_),
        is_loose_(count_),
        has_failed_(count_) {
    check(boundaries_.columns() == count_, "each outage has a boundary");
    area.prediction.add_to(predictions_, boundaries_);
    for (const peer::TieInOutage& each : question.opened()) {
      opened_.at(each.outage()).push_back(each.tie());
    }
    for (const std::uint32_t place : question.loose()) {
      is_loose_.at(place) = true;
    }
    answer_.set_without_prediction(question.equivalent() != area.prediction.fingerprint());
    answer_.set_reference_turn_by_slack(area.turn_by_slack);
    answer_.mutable_reference_turns_rad()->Resize(area.base->reference ? count_ : 0, 0);
    detail_.mutable_states()->Reserve(count_);
  }

  Reply reply(AnswerId id) {
    std::vector<int> places(count_);
    std::iota(places.begin(), places.end(), 0);
    const std::vector<int> proved = prove(places);
    std::erase_if(places, [&](int place) { return std::ranges::binary_search(proved, place); });
    evaluate(places);
    write_corrections();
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

  /// Answers those that the linear bound covers, and gives their places.
  std::vector<int> prove(std::vector<int> places) {
    std::erase_if(places, [this](int place) { return is_loose_[place] || !opened_[place].empty(); });
    for (const peer::Corrections& assumed : question_.assumed()) {
      std::erase(places, static_cast<int>(assumed.outage()));
    }
    if (places.empty() || area_.live_ties.empty()) {
      return {};
    }
    LinearBound::Proved proved =
        area_.linear_bound().prove(boundaries_, predictions_, std::move(places), grid_.largest_weight());
    set_columns(proved.flow_changes_pu, proved.places, flow_changes_);
    for (std::size_t index = 0; index < proved.places.size(); ++index) {
      const int place = proved.places[index];
      // So near the base solution a read meets no other root, and needs no sketch of the flows.
      add_batch_state(detail_, OutageKey{question_.keys(place)}, grid_, question_.boundaries(place));
      set_reference_turn(place, proved.reference_turns_rad[index]);
    }
    return std::move(proved.places);
  }

  [[nodiscard]] std::vector<LaneCase> cases_at(std::span<const int> places) const {
    std::vector<LaneCase> cases;
    cases.reserve(places.size());
    for (const int place : places) {
      const std::optional<Change> found = area_.pieces.without(opened_[place]);
      Change change = found.value_or(Change{});
      std::vector<int> dead_ties(change.lines.size());
      std::ranges::transform(change.lines, dead_ties.begin(),
                             [&](int line) { return line - area_.base->network.branch_count; });
      cases.emplace_back(area_, area_.held, OutageKey{question_.keys(place)}, std::move(change), dead_ties);
      cases.back().is_declined = !found;
      if (is_loose_[place]) {
        cases.back().weakness.note_loose();
      }
    }
    to_columns(columns_of(boundaries_, places), cases, &LaneCase::boundary);
    return cases;
  }

  /// A group runs until its slowest case ends, and a larger disturbance takes longer.
  [[nodiscard]] std::vector<LaneCase*> by_disturbance(std::span<LaneCase> cases, std::span<const int> places) const {
    const Matrix predictions = columns_of(predictions_, places);
    std::vector<double> sizes = column_products(predictions, predictions);
    std::vector<LaneCase*> order;
    for (int index = 0; index < std::ssize(cases); ++index) {
      sizes[index] += static_cast<double>(cases[index].cut_lines.size());
      if (!cases[index].is_declined) {
        order.push_back(&cases[index]);
      }
    }
    std::ranges::stable_sort(order, std::greater{}, [&](const LaneCase* each) { return sizes[each - cases.data()]; });
    return order;
  }

  void evaluate(std::span<const int> places) {
    std::vector<LaneCase> cases = cases_at(places);
    solve_in_lanes(area_, area_.held, grid_, by_disturbance(cases, places));
    propose(area_, grid_, question_, {places, cases, predictions_}, answer_);
    for (std::size_t index = 0; index < cases.size(); ++index) {
      LaneCase& each = cases[index];
      const int place = places[index];
      if (each.residual_pu) {
        each.record(area_, grid_, question_.boundaries(place), detail_);
      } else {
        has_failed_[place] = true;
      }
      if (each.weakness.is_here()) {
        answer_.add_weak(place);
      }
      for (const TieId tie : overloaded_ties(each.violations, area_.settled->model_grid())) {
        peer::TieInOutage& overloaded = *answer_.add_overloaded();
        overloaded.set_outage(place);
        overloaded.set_tie(raw(tie));
      }
      set_reference_turn(place, each.reference_turn_rad);
    }
    set_columns(from_columns(flow_changes_.rows(), static_cast<int>(cases.size()), cases, &LaneCase::flow_changes_pu),
                places, flow_changes_);
  }

  void write_corrections() {
    Matrix& corrections = flow_changes_;
    if (!answer_.without_prediction()) {
      std::transform(corrections[0], corrections[corrections.rows()], predictions_[0], corrections[0], std::minus{});
    }
    const std::vector<double> sizes = column_products(corrections, corrections);
    BitWriter writer;
    std::vector<double> flows(corrections.rows());
    for (int place = 0; place < count_; ++place) {
      if (has_failed_[place] || !encodable(std::array{std::sqrt(sizes[place])})) {
        answer_.add_failed(place);
        writer.put_zeros();
      } else if (grid_.rounds_away(std::sqrt(sizes[place]), is_loose_[place])) {
        writer.put_zeros();
      } else {
        for (int row = 0; row < corrections.rows(); ++row) {
          flows[row] = corrections[row][place];
        }
        grid_.put_flows(writer, flows, is_loose_[place]);
      }
    }
    answer_.set_corrections(writer.finish());
  }

  const LaneArea& area_;
  const peer::BatchQuestion& question_;
  int count_;
  BoundaryGrid grid_;
  Matrix boundaries_;
  Matrix predictions_;  ///< The changes of the flows by the equivalent.
  Matrix flow_changes_;
  std::vector<std::vector<std::uint32_t>> opened_;
  std::vector<bool> is_loose_;
  std::vector<bool> has_failed_;
  peer::BatchAnswer answer_;
  center::Detail detail_;
};

}  // namespace

Reply answer_batch(const LaneArea& area, const peer::BatchQuestion& question, AnswerId id) {
  check(question.exponents().size() == area.live_ties.size(), "the question covers the area's X-nodes");
  return BatchAnswerer(area, question).reply(id);
}

}  // namespace tieline::solver
