#include "solver/algebra/elimination_tree.hpp"

#include <algorithm>
#include <limits>
#include <optional>
#include <utility>

namespace tieline::solver {
namespace {

using Parts = std::vector<std::vector<int>>;

/// The places in `open` of the two parts whose merger eliminates something and leaves the smallest part.
std::optional<std::pair<int, int>> best_pair(const Parts& parts, std::span<const int> open,
                                             std::span<const int> holders) {
  const int count = static_cast<int>(open.size());
  std::vector<int> first_holder(holders.size(), -1);
  std::vector<int> shared(static_cast<std::size_t>(count) * count);
  for (int place = 0; place < count; ++place) {
    for (const int x_node : parts[open[place]]) {
      if (first_holder[x_node] >= 0 && holders[x_node] == 2) {
        ++shared[first_holder[x_node] * count + place];
      }
      first_holder[x_node] = place;
    }
  }
  std::optional<std::pair<int, int>> best;
  auto smallest = std::numeric_limits<std::size_t>::max();
  for (int pair = 0; pair < count * count; ++pair) {
    if (shared[pair] > 0) {
      const auto size = parts[open[pair / count]].size() + parts[open[pair % count]].size() - 2 * shared[pair];
      if (size < smallest) {
        smallest = size;
        best = {pair / count, pair % count};
      }
    }
  }
  return best;
}

/// Each part with the tiny ones that hang on it. Merged one by one, each of those would have it copied.
Parts families_of(const Parts& parts, int x_count) {
  constexpr std::size_t most_tiny = 4;
  constexpr std::size_t least_host = 16;
  std::vector<int> host_at(x_count, -1);
  for (int part = 0; part < std::ssize(parts); ++part) {
    for (const int x_node : parts[part]) {
      host_at[x_node] = parts[part].size() >= least_host ? part : host_at[x_node];
    }
  }
  Parts families(parts.size());
  for (int part = 0; part < std::ssize(parts); ++part) {
    const int host = parts[part].empty() || parts[part].size() > most_tiny ? -1 : host_at[parts[part].front()];
    families[host < 0 ? part : host].push_back(part);
  }
  std::erase(families, std::vector<int>());
  return families;
}

EliminationTree::Merger merge(const Parts& parts, std::vector<int> children, std::span<int> holders) {
  std::vector<int> x_nodes;
  std::vector<bool> is_here(holders.size());
  for (const int child : children) {
    for (const int x_node : parts[child]) {
      if (is_here[x_node]) {
        --holders[x_node];
      } else {
        is_here[x_node] = true;
        x_nodes.push_back(x_node);
      }
    }
  }
  EliminationTree::Merger merger{.children = std::move(children)};
  for (const int x_node : x_nodes) {
    (holders[x_node] == 1 ? merger.inner : merger.outer).push_back(x_node);
  }
  return merger;
}

}  // namespace

EliminationTree::EliminationTree(Parts parts, int x_count, std::span<const int> kept) {
  // An X-node is eliminated once one merger has all its holders. A kept one has a holder that never comes.
  std::vector<int> holders(x_count);
  std::vector<int> turns(x_count, -1);
  for (const int x_node : kept) {
    ++holders[x_node];
    turns[x_node] = x_count;
  }
  for (const std::vector<int>& part : parts) {
    for (const int x_node : part) {
      ++holders[x_node];
    }
  }

  const auto add = [&](std::vector<int> children) {
    const Merger& merger = mergers.emplace_back(merge(parts, std::move(children), holders));
    for (const int x_node : merger.inner) {
      turns[x_node] = static_cast<int>(mergers.size());
    }
    parts.push_back(merger.outer);
    return static_cast<int>(parts.size()) - 1;
  };
  for (const std::vector<int>& family : families_of(parts, x_count)) {
    roots.push_back(family.size() == 1 ? family.front() : add(family));
  }
  while (const auto pair = best_pair(parts, roots, holders)) {
    roots[pair->first] = add({roots[pair->first], roots[pair->second]});
    roots.erase(roots.begin() + pair->second);
  }
  for (int& root : roots) {
    if (std::ranges::any_of(parts[root], [&](int x_node) { return turns[x_node] < 0; })) {
      root = add({root});
    }
  }
  for (Merger& merger : mergers) {
    std::ranges::stable_sort(merger.outer, {}, [&](int x_node) { return turns[x_node]; });
  }
}

}  // namespace tieline::solver
