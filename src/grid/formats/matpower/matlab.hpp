#pragma once

// The little of MATLAB that a case or a change table needs: constant values assigned to names. Nothing is run.

#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "grid/formats/matpower/arithmetic.hpp"

namespace tieline::grid {

/// A scalar has one row and one column. Lines are 0 in a file that has none.
struct Matrix {
  std::size_t line = 0;
  std::size_t width = 0;
  std::vector<double> values;  ///< Row by row. NaN is kept, since it is harmless in a column that nobody reads.
  std::vector<std::size_t> row_lines;
};

/// What a field holds that is not read as a table. Only a cell array is looked into.
enum class Content { nothing, text, other };

struct Structure {
  std::map<std::string, Matrix, std::less<>> fields;
  std::map<std::string, Content, std::less<>> passed_over;  ///< The other fields.
  std::set<std::string, std::less<>> beside;                ///< The names of tables that are variables of their own.
  std::vector<std::string> bus_names;
  bool closed = false;  ///< The file shows where it ends, so nothing was cut from it.
};

using FieldFilter = std::function<bool(std::string_view)>;

/// The `wanted` fields of a function's result. One that is a cell array is passed over. Throws
/// InputError for any code that could change a wanted field.
Structure read_structure(std::string_view text, std::string_view file_name, const FieldFilter& wanted);

/// The one table that is a function's result, or that a script calls `name`. Its cells may name `constants`.
Matrix read_table(std::string_view text, std::string_view file_name, std::string_view name, const Constants& constants);

}  // namespace tieline::grid
