#include "solver/batch/questions.hpp"

#include <algorithm>
#include <utility>

#include "base/malformed.hpp"
#include "solver/batch/outage_iteration.hpp"
#include "solver/batch/owner.hpp"

namespace tieline::solver {
namespace {

/// An area keeps the boundaries of its latest questions: some two hundred of the largest, and more of the usual ones.
constexpr std::size_t answered_bytes_by_tie = 128 << 10;
constexpr std::size_t least_answered_bytes = 4 << 20;
/// It keeps their anchors in proportion to the cost of the sweeps that they save.
constexpr std::size_t anchor_bytes_by_bus = 4 << 10;
constexpr std::size_t most_kept_bytes = 32 << 20;

/// `earlier` may be null. Otherwise the answer gives the changes from its rows at `places`.
FlowCounts counts_in(const peer::BatchAnswer& answer, std::size_t length, std::size_t count, const FlowCounts* earlier,
                     std::span<const int> places) {
  FlowCounts counts;
  BitReader reader(answer.corrections());
  std::vector<std::int64_t> run(length);
  for (std::size_t place = 0; place < count; ++place) {
    std::span<const std::int64_t> whole =
        earlier != nullptr ? (*earlier)[places[place]] : std::span<const std::int64_t>();
    if (!reader.skip_zeros()) {
      reader.get_run(run);
      std::ranges::transform(whole, run, run.begin(), std::plus{});
      whole = run;
    }
    counts.entries.insert(counts.entries.end(), whole.begin(), whole.end());
    counts.close_row();
  }
  require(reader.at_end(), "an answer covers its question");
  return counts;
}

void add_opened_ties(const Owner& owner, const Owner::Party& party, const OutageIteration& attempt,
                     peer::BatchQuestion& question) {
  const auto add = [&](TieId tie) {
    peer::TieInOutage& opened = *question.add_opened();
    opened.set_outage(question.keys_size());
    opened.set_tie(raw(tie));
  };
  const grid::Model& model = owner.area->base->solver->model();
  for (const int tie : model.outages[attempt.outage].ties) {
    if (model.grid.ties[tie].peer == party.center) {
      add(model.grid.ties[tie].id);
    }
  }
  for (const int x_node : attempt.dark_x_nodes) {
    if (std::ranges::binary_search(party.rows, 2 * x_node)) {
      add((*owner.ties)[x_node]);
    }
  }
}

void set_boundaries(const Owner::Party& party, const Matrix& boundaries, peer::BatchQuestion& question) {
  PackedColumns packed = party.grid.pack_each(boundaries.view(), party.rows);
  question.set_boundaries(std::move(packed.bytes));
  question.mutable_sizes()->Assign(packed.sizes.begin(), packed.sizes.end());
}

/// Where `some` stand among `all`, if they all do and in the same order.
std::optional<std::vector<int>> places_among(std::span<const std::uint64_t> all, std::span<const std::uint64_t> some) {
  std::vector<int> places;
  for (int place = 0; place < std::ssize(all) && places.size() < some.size(); ++place) {
    if (all[place] == some[places.size()]) {
      places.push_back(place);
    }
  }
  return places.size() == some.size() ? std::optional(std::move(places)) : std::nullopt;
}

}  // namespace

void add_voltages(Matrix& boundaries, double sign, const Matrix& earlier) {
  std::transform(boundaries[0], boundaries[boundaries.rows() - 1], earlier[0], boundaries[0],
                 [sign](double value, double before) { return value + sign * before; });
}

BatchDigest::BatchDigest(const Matrix& boundaries, std::span<const int> rows, std::optional<std::uint64_t> prediction) {
  for (const int row : rows) {
    digest_.add({boundaries[row], boundaries[row + 1]});
  }
  if (prediction) {
    digest_.add(*prediction);
  }
}

void BatchDigest::add(OutageKey key, std::span<const double> corrections) {
  digest_.add(raw(key));
  if (std::ranges::any_of(corrections, [](double flow) { return flow != 0; })) {
    digest_.add(corrections);
  }
}

PerCenter<peer::Question> Questions::outline(Attempts attempts) const {
  PerCenter<peer::Question> questions;
  for (const Owner::Party& party : owner_.others) {
    peer::BatchQuestion& question = *questions[party.center].mutable_batch();
    question.set_exponents(party.grid.exponents());
    question.set_flow_bits(party.grid.flow_bits());
    question.set_others_hold_voltage(owner_.others_hold_voltage(party.center));
    question.set_equivalent(party.prediction.fingerprint());
    question.mutable_keys()->Reserve(static_cast<int>(attempts.size()));
    for (const auto& attempt : attempts) {
      add_opened_ties(owner_, party, *attempt, question);
      if (attempt->own.weakness.is_loose()) {
        question.add_loose(question.keys_size());
      }
      question.add_keys(raw(attempt->own.key));
    }
  }
  ask_for_proposals(owner_, attempts, questions);
  return questions;
}

PerCenter<peer::Question> Questions::ask(Attempts attempts, Matrix boundaries,
                                         const PerCenter<std::uint64_t>& known_flows) {
  std::vector<std::uint64_t> keys(attempts.size());
  std::ranges::transform(attempts, keys.begin(), [](const auto& attempt) { return raw(attempt->own.key); });
  std::optional<Matrix> changes;
  const auto places = places_among(keys_, keys);
  if (places && sends_changes_) {
    add_voltages(changes.emplace(boundaries), -1, columns_of(boundaries_, *places));
  }
  keys_ = std::move(keys);
  boundaries_ = std::move(boundaries);

  earlier_counts_.clear();
  earlier_places_ = places.value_or(std::vector<int>());
  PerCenter<peer::Question> questions = outline(attempts);
  for (const Owner::Party& party : owner_.others) {
    peer::BatchQuestion& question = *questions.at(party.center).mutable_batch();
    // The first that asks for proposals goes to a replica that can make them, whichever answered before.
    const bool wanted_proposals = std::exchange(wanted_proposals_[party.center], !question.assumed().empty());
    if (changes && (wanted_proposals || question.assumed().empty())) {
      const peer::Answer& last = answers_.at(party.center);
      question.set_after(last.id());
      question.set_known_flows(known_flows.at(party.center));
      earlier_counts_[party.center] = std::move(counts_.at(party.center));
    }
    set_boundaries(party, question.has_after() ? *changes : boundaries_, question);
  }
  answers_.clear();
  return questions;
}

PerCenter<peer::Question> Questions::take(const PerCenter<peer::Answer>& answers, Attempts attempts) {
  for (const Owner::Party& party : owner_.others) {
    const auto answer = answers.find(party.center);
    const auto earlier = earlier_counts_.extract(party.center);
    if (answer != answers.end() && !answer->second.batch().lacks_earlier()) {
      answers_[party.center] = answer->second;
      counts_[party.center] = counts_in(answer->second.batch(), party.rows.size() - 1, keys_.size(),
                                        earlier ? &earlier.mapped() : nullptr, earlier_places_);
    }
  }
  if (answers_.size() == owner_.others.size()) {
    return {};
  }
  require(std::exchange(sends_changes_, false), "a whole question needs no earlier one");
  PerCenter<peer::Question> questions = outline(attempts);
  for (const Owner::Party& party : owner_.others) {
    if (answers_.contains(party.center)) {
      questions.erase(party.center);
    } else {
      set_boundaries(party, boundaries_, *questions.at(party.center).mutable_batch());
    }
  }
  return questions;
}

AnsweredQuestions::AnsweredQuestions(int bus_count, int tie_count)
    : most_bytes_(std::clamp(answered_bytes_by_tie * tie_count, least_answered_bytes, most_kept_bytes)),
      most_anchor_bytes_(std::min(anchor_bytes_by_bus * bus_count, most_kept_bytes)) {}

void AnsweredQuestions::keep(AnswerId id, std::uint64_t digest, const peer::BatchQuestion& question,
                             Answered answered) {
  Entry entry{id, digest, {question.keys().begin(), question.keys().end()}, std::move(answered)};
  for (const auto& anchor : entry.answered.anchors) {
    entry.anchor_bytes += anchor ? anchor->bytes() : 0;
  }
  const std::scoped_lock lock(mutex_);
  bytes_ += entry.bytes();
  anchor_bytes_ += entry.anchor_bytes;
  entries_.push_back(std::move(entry));
  for (; bytes_ > most_bytes_; entries_.pop_front()) {
    bytes_ -= entries_.front().bytes();
    anchor_bytes_ -= entries_.front().anchor_bytes;
  }
  // An eighth goes at once, so that few questions pay for the search.
  const std::size_t most = anchor_bytes_ > most_anchor_bytes_ ? most_anchor_bytes_ / 8 * 7 : most_anchor_bytes_;
  for (auto oldest = entries_.begin(); anchor_bytes_ > most; ++oldest) {
    if (oldest->anchor_bytes > 0) {
      anchor_bytes_ -= std::exchange(oldest->anchor_bytes, 0);
      std::ranges::fill(oldest->answered.anchors, nullptr);
    }
  }
}

std::optional<AnsweredQuestions::Answered> AnsweredQuestions::take(const peer::BatchQuestion& question) {
  const std::vector<std::uint64_t> keys(question.keys().begin(), question.keys().end());
  std::unique_lock lock(mutex_);
  // Questions that travel together have one answer.
  const auto found = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
    return raw(entry.id) == question.after() && entry.digest == question.known_flows() &&
           places_among(entry.keys, keys);
  });
  if (found == entries_.rend()) {
    return std::nullopt;
  }
  bytes_ -= found->bytes();
  anchor_bytes_ -= found->anchor_bytes;
  const Entry entry = std::move(*found);
  entries_.erase(std::prev(found.base()));
  lock.unlock();

  const auto& [boundaries, corrections, plants, anchors] = entry.answered;
  const std::vector<std::size_t> starts = boundaries.starts();
  const std::vector<int> places = places_among(entry.keys, keys).value();
  Answered earlier{.corrections = runs_at(corrections, 2 * question.exponents().size(), places)};
  for (const int place : places) {
    earlier.plants.push_back(plants[place]);
    earlier.anchors.push_back(anchors[place]);
    earlier.boundaries.sizes.push_back(boundaries.sizes[place]);
    earlier.boundaries.bytes.append(boundaries.bytes, starts[place], boundaries.sizes[place]);
  }
  return earlier;
}

}  // namespace tieline::solver
