#pragma once

// The little of MATLAB that a case file needs: literal values assigned to the fields of one structure. Nothing is run.

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace tieline::grid {

/// A scalar has one row and one column.
struct Matrix {
  std::size_t line = 0;
  std::size_t width = 0;
  std::vector<double> values;  ///< Row by row. NaN is kept, since it is harmless in a column that nobody reads.
  std::vector<std::size_t> row_lines;
};

enum class FieldUse { read, ignored, refused };

/// The fields that `use` wants read. Cell arrays in other fields, which hold names, are passed over. Throws InputError
/// for a refused field, and for any code that could change a field that is read.
std::map<std::string, Matrix, std::less<>> read_structure(std::string_view text, std::string_view file_name,
                                                          const std::function<FieldUse(std::string_view)>& use);

}  // namespace tieline::grid
