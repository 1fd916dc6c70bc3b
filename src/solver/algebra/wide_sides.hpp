#pragma once

// Eight sides of a BorderedLu that are zero at all but a few nodes, solved in one pass over its factors. Such a side
// reaches only the rows between its nodes and the root of the tree, so a forward solve visits a few hundred.

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "solver/algebra/bordered_lu.hpp"

namespace tieline::solver {

class WideSides {
 public:
  static constexpr int count = 8;
  using Values = std::array<double, count>;

  struct alignas(sizeof(Values)) Entry {
    Values p;
    Values q;
  };

  /// All are zero. `factors` outlives them.
  explicit WideSides(const BorderedLu& factors);

  /// Makes all zero again.
  void clear();
  void add(Node node, int side, Pair value);

  /// These three are those of BorderedLu. The second holds the border still.
  void forward();
  void backward();
  void border_sensitivities();

  /// Of a node of the border or, after `backward`, of any.
  [[nodiscard]] const Entry& operator[](Node node) const { return entries_[node]; }

 private:
  const BorderedLu& factors_;
  std::unique_ptr<Entry[]> entries_;      ///< By node. Only those that are reached have a value.
  std::vector<std::uint8_t> is_reached_;  ///< By position. The border always is.
  std::vector<int> reached_;              ///< The interior's positions.
};

}  // namespace tieline::solver
