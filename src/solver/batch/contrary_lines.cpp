#include "solver/batch/contrary_lines.hpp"

#include <algorithm>
#include <cmath>
#include <random>

#include "solver/batch/kernels.hpp"

namespace tieline::solver {
namespace {

/// Of each kind. Lines that share rows are this far apart in the order of elimination.
constexpr int most_apart = 32;

/// Reactive power hardly moves a voltage behind one.
bool is_resistive(const Line& line) {
  constexpr double least_ratio = 1.25;
  const Complex series = series_admittance(line);
  return !is_capacitive(line) && series.real() > least_ratio * std::abs(series.imag());
}

}  // namespace

bool is_capacitive(const Line& line) {
  const Complex series = series_admittance(line);
  return series.imag() > 1e-6 * std::abs(series.real());
}

ContraryLines::ContraryLines(const SolveOrder& solves, const Network& network) {
  add(solves, network, is_capacitive);
  capacitor_rows_ = rows_;
  add(solves, network, is_resistive);
  std::ranges::sort(entries_, {}, &Entry::line);
}

const ContraryLines::Entry* ContraryLines::entry_of(int line) const {
  const auto found = std::ranges::lower_bound(entries_, line, {}, &Entry::line);
  return found != entries_.end() && found->line == line ? &*found : nullptr;
}

void ContraryLines::add(const SolveOrder& solves, const Network& network, bool (*counts)(const Line&)) {
  std::vector<Entry> found;
  for (int index = 0; index < std::ssize(network.lines); ++index) {
    if (const Line& line = network.lines[index]; line.live && counts(line)) {
      const auto [from, to] = std::minmax(solves.position_of[line.from], solves.position_of[line.to]);
      found.push_back({from, to, 0, static_cast<float>(std::sqrt(std::abs(series_admittance(line)))), index});
    }
  }
  std::ranges::stable_sort(found, {}, &Entry::from);
  std::minstd_rand signs;  // NOLINT(cert-msc32-c,cert-msc51-cpp): every replica must come to the same verdict.
  for (int index = 0; const Entry& each : found) {
    entries_.push_back({each.from, each.to, rows_ + 2 * (index++ % most_apart),
                        signs() % 2 == 0 ? each.weight : -each.weight, each.line});
  }
  rows_ += 2 * std::min(static_cast<int>(found.size()), most_apart);
}

std::vector<int> ContraryLines::ends() const {
  std::vector<int> positions;
  for (const Entry& each : entries_) {
    positions.insert(positions.end(), {each.from, each.to});
  }
  return positions;
}

LaneArray<float, 1> ContraryLines::measure(const LinearLanes& linear) const {
  LaneArray<float, 1> sums(rows_, linear.width);
  sums.fill(0);
  for (const auto& [from, to, row, weight, line] : entries_) {
    float* sum = &sums(row, 0, 0);
    const float* one = linear.steps.row(from);
    const float* other = linear.steps.row(to);
    for (int place = 0; place < 2 * linear.width; ++place) {
      sum[place] += weight * (one[place] - other[place]);
    }
  }
  return sums;
}

}  // namespace tieline::solver
