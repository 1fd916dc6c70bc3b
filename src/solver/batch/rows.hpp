#pragma once

#include <numeric>
#include <span>
#include <utility>
#include <vector>

namespace tieline::solver {

/// Rows of varying length.
template <typename Entry>
struct Rows {
  std::vector<int> starts{0};
  std::vector<Entry> entries;

  void close_row() { starts.push_back(static_cast<int>(entries.size())); }
  std::span<const Entry> operator[](int row) const {
    return {entries.data() + starts[row], entries.data() + starts[row + 1]};
  }
};

/// Groups `items`, each a row and an entry, by row.
template <typename Entry>
Rows<Entry> by_row(int row_count, const std::vector<std::pair<int, Entry>>& items) {
  Rows<Entry> rows{std::vector<int>(row_count + 1), std::vector<Entry>(items.size())};
  for (const auto& item : items) {
    ++rows.starts[item.first + 1];
  }
  std::partial_sum(rows.starts.begin(), rows.starts.end(), rows.starts.begin());
  std::vector<int> next = rows.starts;
  for (const auto& [row, entry] : items) {
    rows.entries[next[row]++] = entry;
  }
  return rows;
}

}  // namespace tieline::solver
