#pragma once

// Which row of one model is the same equipment as a row of another. Numbers shift with the rows, and a MATPOWER case
// may repeat its names, so neither tells by itself. A row's counterpart is
//
//   the one with its name, if each model has that name once; or else,
//   of the other rows with the same ends, the one with its number. If their numbers have changed, it must also have
//   the same size, and then their order decides.

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "grid/model/model.hpp"

namespace tieline::grid {

/// The rows with that name, or the first two of them.
std::vector<std::int32_t> rows_named(const Grid& grid, Table table, std::string_view name);

class Counterparts {
 public:
  /// Both must outlive it.
  Counterparts(const Grid& from, const Grid& to) : from_(from), to_(to) {}

  /// For a table that snapshots have rows for.
  std::optional<std::int32_t> find(Table table, std::int32_t position);

 private:
  /// In terms of `to_`.
  using Ends = std::array<std::int64_t, 2>;

  /// The rows with the same ends that no name pairs.
  struct Rivals {
    std::vector<std::int32_t> from;
    std::vector<std::int32_t> to;
  };

  std::optional<Ends> moved_ends(Table table, std::int32_t position);
  const std::map<Ends, Rivals>& rivals_in(Table table);
  [[nodiscard]] std::optional<std::int32_t> among(Rivals rivals, Table table, std::int32_t position) const;

  const Grid& from_;
  const Grid& to_;
  std::array<std::optional<std::map<Ends, Rivals>>, table_count> rivals_;  ///< Each is built when a row needs it.
};

}  // namespace tieline::grid
