#include "grid/formats/foreign_formats.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <array>
#include <string>

#include "grid/formats/text.hpp"

namespace tieline::grid {
namespace {

/// A file has the format if it has the `start` and, anywhere, the `mark`; both are in lower case.
struct Format {
  std::string_view name;
  std::string_view extension;
  std::string_view start;
  std::string_view mark;
};

/// The particular comes before the general.
constexpr auto formats = std::to_array<Format>({
    {"an Excel workbook", ".xlsx", "pk\3\4", "xl/"},
    {"an OpenDocument spreadsheet", ".ods", "pk\3\4", "opendocument"},
    {"a ZIP archive", ".zip", "pk\3\4", ""},
    {"an Excel workbook", ".xls", "\xD0\xCF\x11\xE0", ""},
    {"a gzip archive", ".gz", "\x1F\x8B", ""},
    {"a Parquet table", ".parquet", "par1", ""},
    {"an SQLite database", ".sqlite", "sqlite format 3", ""},
    {"a MAT file", "", "matlab ", "mat-file"},
    {"a MAT file of version 4, or in Octave's own format", ".mat", "# created by octave", ""},
    {"a CGMES (CIM/XML) file", ".rdf", "<", "rdf:rdf"},
    {"a PowSyBl network in XML", ".xiidm", "<", "iidm"},
    {"an XML file", ".xml", "<", ""},
    {"a pandapower network in JSON", "", "{", "pandapowernet"},
    {"a JSON file", ".json", "{", "\""},
    {"a JSON file", "", "[", "{"},
    {"a UCTE-DEF file", ".uct", "##", "##n"},
    {"a PowerFactory DGS file", ".dgs", "", "$$general"},
    {"an IEEE Common Data Format file", ".cdf", "", "bus data follows"},
    {"a PSS/E RAW file", ".raw", "", "end of bus data"},
    {"a PSS/E RAW file", "", "@!ic", ""},
    {"a PSS/E RAW file", "", "0", "pss"},
    {"a PSS/E contingency file", ".con", "contingency ", "\nend"},
    {"a PYPOWER case", ".py", "", "ppc[\"bus\"]"},
    {"a PSS/E saved case", ".sav", "", ""},
    {"a PSLF case", ".epc", "", ""},
    {"a PowerWorld case", ".pwb", "", ""},
    {"a PowerWorld auxiliary file", ".aux", "", ""},
    {"a PowerFactory project", ".pfd", "", ""},
    {"an OpenDSS script", ".dss", "", ""},
    {"a Python pickle", ".p", "", ""},
});

std::string_view format_of(std::string_view bytes, std::string_view file_name) {
  const std::string lower = absl::AsciiStrToLower(absl::string_view(bytes.data(), bytes.size()));
  std::string_view text = without_byte_order_mark(lower);
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(" \t\r\n")));
  for (const Format& format : formats) {
    if (!(format.start.empty() && format.mark.empty()) && text.starts_with(format.start) &&
        text.find(format.mark) != std::string_view::npos) {
      return format.name;
    }
  }
  for (const Format& format : formats) {
    if (!format.extension.empty() && has_extension(file_name, format.extension)) {
      return format.name;
    }
  }
  return {};
}

}  // namespace

void refuse_foreign_format(std::string_view bytes, std::string_view file_name, std::string_view remedy) {
  if (const std::string_view format = format_of(bytes, file_name); !format.empty()) {
    reject(file_name, 0, fmt::format("this is {}, which Tieline does not read here; {}", format, remedy));
  }
}

}  // namespace tieline::grid
