#include "solver/batch/questions.hpp"

#include <algorithm>
#include <utility>

#include "base/malformed.hpp"
#include "solver/batch/outage_iteration.hpp"
#include "solver/batch/owner.hpp"

namespace tieline::solver {
namespace {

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

  earlier_corrections_.clear();
  PerCenter<peer::Question> questions = outline(attempts);
  for (const Owner::Party& party : owner_.others) {
    peer::BatchQuestion& question = *questions.at(party.center).mutable_batch();
    // The first that asks for proposals goes to a replica that can make them, whichever answered before.
    const bool wanted_proposals = std::exchange(wanted_proposals_[party.center], !question.assumed().empty());
    if (changes && (wanted_proposals || question.assumed().empty())) {
      const peer::Answer& last = answers_.at(party.center);
      question.set_after(last.id());
      question.set_known_flows(known_flows.at(party.center));
      earlier_corrections_[party.center] = runs_at(last.batch().corrections(), party.rows.size() - 1, places.value());
    }
    set_boundaries(party, question.has_after() ? *changes : boundaries_, question);
  }
  answers_.clear();
  return questions;
}

PerCenter<peer::Question> Questions::take(const PerCenter<peer::Answer>& answers, Attempts attempts) {
  for (const Owner::Party& party : owner_.others) {
    const auto answer = answers.find(party.center);
    const auto earlier = earlier_corrections_.extract(party.center);
    if (answer != answers.end() && !answer->second.batch().lacks_earlier()) {
      peer::BatchAnswer& whole = *(answers_[party.center] = answer->second).mutable_batch();
      if (earlier) {
        whole.set_corrections(add_runs(whole.corrections(), 1, earlier.mapped(), party.rows.size() - 1, keys_.size()));
      }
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
  for (; bytes_ > batch::most_answered_bytes; entries_.pop_front()) {
    bytes_ -= entries_.front().bytes();
    anchor_bytes_ -= entries_.front().anchor_bytes;
  }
  for (auto oldest = entries_.begin(); anchor_bytes_ > most_anchor_bytes_; ++oldest) {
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
  const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return raw(entry.id) == question.after() && entry.digest == question.known_flows() &&
           places_among(entry.keys, keys);
  });
  if (found == entries_.end()) {
    return std::nullopt;
  }
  bytes_ -= found->bytes();
  anchor_bytes_ -= found->anchor_bytes;
  const Entry entry = std::move(*found);
  entries_.erase(found);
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
