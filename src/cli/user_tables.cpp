#include "cli/user_tables.hpp"

#include <fmt/format.h>

#include <tuple>

#include <boost/locale/encoding_utf.hpp>
#include "base/files.hpp"
#include "cli/wording.hpp"
#include "grid/formats/foreign_formats.hpp"
#include "grid/formats/matpower/mat_file.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/formats/named_text.hpp"
#include "grid/formats/text.hpp"
#include "grid/model/outages.hpp"
#include "grid/model/unit_limits.hpp"

namespace tieline::cli {

void print_remarks(const std::filesystem::path& file, const std::vector<std::string>& remarks) {
  for (const std::string& remark : remarks) {
    fmt::print(stderr, "Note on {}: {}\n", file.string(), printable(remark));
  }
}

std::string read_model_text(const std::filesystem::path& file) {
  std::string bytes = read_file(file);
  // A call replaces what is not UTF-8, which could merge two names. The reader says where that is.
  if (grid::is_named_text(bytes) && boost::locale::conv::utf_to_utf<char>(bytes) != bytes) {
    std::ignore = grid::read_named_text(bytes, file.string(), grid::physics_without_limits);
  }
  if (!grid::is_mat_file(bytes)) {
    return bytes;
  }
  const grid::CaseFile read = grid::read_case(file, grid::physics_without_limits);
  print_remarks(file, read.remarks);
  return grid::write_matpower(read.grid, "Converted from a MAT file.") + "end\n";
}

std::string read_table_text(const std::filesystem::path& file) {
  std::string text = read_file(file);
  if (text.find('\0') != std::string::npos) {
    grid::refuse_foreign_format(text, file.string(), "save it as CSV");
  }
  std::ignore = grid::plain_text(text, file.string());
  return text;
}

std::vector<grid::Outage> read_outage_list(const std::optional<std::filesystem::path>& file, const grid::Grid& grid) {
  return file ? grid::read_outages(read_table_text(*file), file->string(), grid) : grid::all_single_outages(grid);
}

}  // namespace tieline::cli
