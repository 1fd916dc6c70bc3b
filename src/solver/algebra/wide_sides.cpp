#include "solver/algebra/wide_sides.hpp"

#include <algorithm>

#include "solver/algebra/wide_loops.hpp"

namespace tieline::solver {
namespace {

/// The compiler splits it where the processor's vectors are shorter.
using Vector = double __attribute__((vector_size(sizeof(WideSides::Values)), may_alias));

struct Vectors {
  Vector p;
  Vector q;

  void subtract(const Block& block, const Vectors& known) {
    p -= block.p_by_angle * known.p + block.p_by_magnitude * known.q;
    q -= block.q_by_angle * known.p + block.q_by_magnitude * known.q;
  }
};

Vectors* as_vectors(WideSides::Entry* entries) {
  return reinterpret_cast<Vectors*>(entries);
}

}  // namespace

WideSides::WideSides(const BorderedLu& factors)
    : factors_(factors),
      entries_(std::make_unique_for_overwrite<Entry[]>(factors.pattern().node_count())),
      is_reached_(factors.pattern().interior_count()) {
  is_reached_.resize(factors.pattern().node_count(), 1);
  clear();
}

void WideSides::clear() {
  for (const int row : reached_) {
    is_reached_[row] = 0;
  }
  reached_.clear();
  const Pattern& pattern = factors_.pattern();
  std::fill(entries_.get() + pattern.interior_count(), entries_.get() + pattern.node_count(), Entry{});
}

void WideSides::add(Node node, int side, Pair value) {
  const Pattern& pattern = factors_.pattern();
  for (int row = pattern.position_of(node); is_reached_[row] == 0;) {
    is_reached_[row] = 1;
    reached_.push_back(row);
    entries_[pattern.node_at(row)] = {};
    row = pattern.reach(row).empty() ? row : pattern.reach(row).front();
  }
  entries_[node].p[side] += value.p;
  entries_[node].q[side] += value.q;
}

void WideSides::forward() {
  const Pattern& pattern = factors_.pattern();
  const std::span blocks = factors_.blocks();
  Vectors* entries = as_vectors(entries_.get());
  std::ranges::sort(reached_);
  run_wide([&] {
    const auto subtract_earlier = [&](int row) {
      Vectors own = entries[pattern.node_at(row)];
      for (int slot = pattern.rows()[row].lower; slot < pattern.rows()[row].pivot; ++slot) {
        if (is_reached_[pattern.columns()[slot]] != 0) {
          own.subtract(blocks[slot], entries[pattern.column_nodes()[slot]]);
        }
      }
      entries[pattern.node_at(row)] = own;
    };
    for (const int row : reached_) {
      subtract_earlier(row);
      Vectors& own = entries[pattern.node_at(row)];
      const Block& inverse = blocks[pattern.rows()[row].pivot];
      own = {inverse.p_by_angle * own.p + inverse.p_by_magnitude * own.q,
             inverse.q_by_angle * own.p + inverse.q_by_magnitude * own.q};
    }
    for (int row = pattern.interior_count(); row < pattern.node_count(); ++row) {
      subtract_earlier(row);
    }
  });
}

void WideSides::backward() {
  const Pattern& pattern = factors_.pattern();
  std::fill(entries_.get() + pattern.interior_count(), entries_.get() + pattern.node_count(), Entry{});
  const std::span visits = pattern.visits(Triangle::upper);
  if (visits.empty()) {
    return;
  }
  Vectors* entries = as_vectors(entries_.get());
  const int first_slot = pattern.rows()[pattern.position_of(visits.front().node)].upper;
  run_wide([&] {
    const Block* block = factors_.blocks().data() + first_slot;
    const Node* column = pattern.column_nodes().data() + first_slot;
    for (const auto [node, length] : visits) {
      Vectors own{};
      if (is_reached_[pattern.position_of(node)] != 0) {
        own = entries[node];
      }
      for (const Block* end = block + length; block != end; ++block, ++column) {
        own.subtract(*block, entries[*column]);
      }
      entries[node] = own;
    }
  });
}

void WideSides::border_sensitivities() {
  const Pattern& pattern = factors_.pattern();
  Vectors* entries = as_vectors(entries_.get());
  std::ranges::sort(reached_);
  run_wide([&] {
    for (const int row : reached_) {
      const Vectors own = entries[pattern.node_at(row)];
      for (int slot = pattern.rows()[row].upper; slot < pattern.rows()[row].end; ++slot) {
        const Block& block = factors_.blocks()[slot];
        entries[pattern.column_nodes()[slot]].subtract(
            {block.p_by_angle, block.q_by_angle, block.p_by_magnitude, block.q_by_magnitude}, own);
      }
    }
  });
}

}  // namespace tieline::solver
