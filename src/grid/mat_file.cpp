#include "grid/mat_file.hpp"

#include <fmt/format.h>
#include <matio.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <csignal>
#include <cstdint>
#include <memory>
#include <span>

#include "base/check.hpp"
#include "grid/text.hpp"

namespace tieline::grid {
namespace {

constexpr std::string_view damaged = "this MAT file is cut off or damaged";
constexpr std::size_t header_bytes = 128;
constexpr std::size_t most_cells = 100'000'000;

using Variable = std::unique_ptr<matvar_t, decltype(&Mat_VarFree)>;

/// In version 5 each variable follows a tag with its type and length, so a cut shows without matio reading past it.
bool is_cut_off(std::string_view bytes) {
  const auto* const data = reinterpret_cast<const unsigned char*>(bytes.data());
  const auto load = bytes[header_bytes - 1] == 'M' ? boost::endian::load_little_u32 : boost::endian::load_big_u32;
  constexpr std::size_t tag_bytes = 8;
  std::size_t offset = header_bytes;
  while (offset + tag_bytes <= bytes.size()) {
    offset += tag_bytes + load(data + offset + tag_bytes / 2);
  }
  return offset != bytes.size();
}

/// The elements that follow each other in a file of version 5, or in one of its arrays.
class Elements {
 public:
  Elements(std::string_view bytes, std::string_view file) : rest_(bytes), file_(file) {}

  /// Whether one is longer than the file, or is an uncompressed array with more cells than bytes. matio would make room
  /// for all of it.
  bool overstate_a_size() {
    while (!rest_.empty()) {
      if (!next_is_short() && word(rest_, 1) > file_.size()) {
        return true;
      }
      const auto [type, content] = next();
      if (type == MAT_T_MATRIX && Elements(content, file_).is_overstated_array()) {
        return true;
      }
    }
    return false;
  }

 private:
  static constexpr std::size_t word_bytes = 4;

  bool is_overstated_array() {
    const auto stored_bytes = static_cast<double>(rest_.size());
    const std::uint32_t array_class = word(next().second, 0) & 0xff;
    const std::string_view lengths = next().second;
    double cells = lengths.empty() ? 0 : 1;
    for (std::size_t index = 0; index < lengths.size() / word_bytes; ++index) {
      cells *= word(lengths, index);
    }
    const bool stores_every_cell = array_class != MAT_C_SPARSE && array_class <= MAT_C_UINT64;
    return (stores_every_cell && cells > stored_bytes) || overstate_a_size();
  }

  /// One of up to four bytes may have its type and length in one word.
  [[nodiscard]] bool next_is_short() const { return word(rest_, 0) >> 16 != 0; }

  /// Its type and content.
  std::pair<std::uint32_t, std::string_view> next() {
    const std::uint32_t tag = word(rest_, 0);
    const bool is_short = next_is_short();
    const std::uint32_t type = tag & 0xffff;
    const std::size_t length = is_short ? std::min<std::size_t>(tag >> 16, word_bytes) : word(rest_, 1);
    take(is_short ? word_bytes : 2 * word_bytes);
    const std::string_view content = take(length);
    const std::size_t alignment = is_short ? word_bytes : 2 * word_bytes;
    take(type == MAT_T_COMPRESSED ? 0 : (alignment - length % alignment) % alignment);
    return {type, content};
  }

  std::string_view take(std::size_t length) {
    const std::string_view taken = rest_.substr(0, length);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  /// 0 past the end.
  [[nodiscard]] std::uint32_t word(std::string_view bytes, std::size_t index) const {
    if (bytes.size() < (index + 1) * word_bytes) {
      return 0;
    }
    const auto* const data = reinterpret_cast<const unsigned char*>(bytes.data()) + index * word_bytes;
    return file_[header_bytes - 1] == 'M' ? boost::endian::load_little_u32(data) : boost::endian::load_big_u32(data);
  }

  std::string_view rest_;
  std::string_view file_;
};

bool has_false_sizes(std::string_view bytes) {
  return is_cut_off(bytes) || Elements(bytes.substr(header_bytes), bytes).overstate_a_size();
}

/// matio trusts the sizes in a file, so a damaged one can crash it or keep it busy. A child process tries first.
bool is_survived(const std::function<void()>& read) {
  std::signal(SIGCHLD, SIG_DFL);  // If whoever started this program ignores it, the child's status is thrown away.
  const pid_t child = ::fork();
  check(child >= 0, "a process can be started");
  if (child == 0) {
    constexpr unsigned longest_s = 60;
    ::alarm(longest_s);
    ::prctl(PR_SET_DUMPABLE, 0);
    try {
      read();
    } catch (const InputError&) {
      ::_exit(0);  // The parent meets the same error, and reports it.
    } catch (...) {
      ::_exit(1);
    }
    ::_exit(0);
  }
  int status = 0;
  return ::waitpid(child, &status, 0) == child && status == 0;
}

class MatReader {
 public:
  explicit MatReader(std::string file_name) : file_name_(std::move(file_name)) {}

  Structure read(std::string_view bytes, const FieldFilter& wanted) {
    read_variables(bytes);
    Structure structure{.closed = true};
    for (const auto& [name, variable] : members(structure.beside)) {
      if (!wanted(name) || variable->class_type == MAT_C_CELL) {
        structure.passed_over[name] = content_of(*variable);
      } else {
        structure.fields[name] = matrix_of(*variable, name);
      }
    }
    return structure;
  }

 private:
  [[noreturn]] void fail(std::string_view cause) const { reject(file_name_, 0, cause); }

  void read_variables(std::string_view bytes) {
    // matio's complaints are the only sign that a variable was not read whole.
    static thread_local bool complained = false;
    complained = false;
    Mat_LogInitFunc("tieline", [](int level, char* /*message*/) {
      complained = complained || level <= (MATIO_LOG_LEVEL_CRITICAL);
    });
    const std::unique_ptr<mat_t, decltype(&Mat_Close)> file(Mat_Open(file_name_.c_str(), MAT_ACC_RDONLY), Mat_Close);
    if (!file || (Mat_GetVersion(file.get()) == MAT_FT_MAT5 && has_false_sizes(bytes))) {
      fail(damaged);
    }
    while (Variable variable{Mat_VarReadNext(file.get()), Mat_VarFree}) {
      variables_.push_back(std::move(variable));
    }
    if (Mat_GetVersion(file.get()) == MAT_FT_MAT73 && (complained || variables_.empty())) {
      fail("this MAT file of version 7.3 is damaged, or in a form that Tieline does not read; save it with -v7");
    }
    if (complained) {
      fail(damaged);
    }
  }

  [[nodiscard]] std::map<std::string, const matvar_t*> members(std::set<std::string, std::less<>>& beside) const {
    std::map<std::string, const matvar_t*> loose;
    std::vector<matvar_t*> cases;
    for (const Variable& variable : variables_) {
      if (variable->class_type == MAT_C_STRUCT && cell_count(*variable) == 1 &&
          Mat_VarGetStructFieldByName(variable.get(), "bus", 0) != nullptr) {
        cases.push_back(variable.get());
      } else if (variable->name != nullptr) {
        loose[variable->name] = variable.get();
      }
    }
    if (cases.size() > 1) {
      fail("this MAT file holds several cases; save one alone");
    }
    if (cases.empty()) {
      return loose;
    }
    for (const auto& [name, variable] : loose) {
      if (variable->class_type != MAT_C_CHAR &&
          cell_count(*variable) > (variable->class_type == MAT_C_STRUCT ? 0 : 1)) {
        beside.insert(name);
      }
    }
    std::map<std::string, const matvar_t*> fields;
    for (const char* name : std::span(Mat_VarGetStructFieldnames(cases[0]), Mat_VarGetNumberOfFields(cases[0]))) {
      if (const matvar_t* field = Mat_VarGetStructFieldByName(cases[0], name, 0)) {
        fields[name] = field;
      }
    }
    return fields;
  }

  [[nodiscard]] std::size_t cell_count(const matvar_t& variable) const {
    std::size_t count = variable.dims == nullptr ? 0 : 1;
    for (const std::size_t length : std::span(variable.dims, variable.dims == nullptr ? 0 : variable.rank)) {
      count *= std::min(length, most_cells + 1);
      if (count > most_cells) {
        fail(fmt::format("a table has more than {} cells", most_cells));
      }
    }
    return count;
  }

  [[nodiscard]] Content content_of(const matvar_t& variable) const {
    if (variable.class_type != MAT_C_CELL) {
      return Content::other;
    }
    const std::span cells(static_cast<matvar_t* const*>(variable.data),
                          variable.data == nullptr ? 0 : cell_count(variable));
    const auto is_text = [&](const matvar_t* cell) {
      return cell == nullptr || cell->class_type == MAT_C_CHAR || cell_count(*cell) == 0;
    };
    return cells.empty() ? Content::nothing : std::ranges::all_of(cells, is_text) ? Content::text : Content::other;
  }

  [[nodiscard]] Matrix matrix_of(const matvar_t& variable, std::string_view name) const {
    const std::size_t count = cell_count(variable);
    if (count == 0) {
      return {};
    }
    const bool is_text = variable.class_type == MAT_C_CHAR && name == "version";
    const bool is_numeric = variable.class_type >= MAT_C_DOUBLE && variable.class_type <= MAT_C_UINT64;
    if (!(is_text || is_numeric) || variable.rank != 2 || variable.isComplex != 0 || variable.data == nullptr ||
        variable.nbytes < count * Mat_SizeOf(variable.data_type)) {
      fail(fmt::format("mpc.{} is not a full table of real numbers", name));
    }
    const std::size_t height = variable.dims[0];
    Matrix matrix{
        .width = count / height, .values = std::vector<double>(count), .row_lines = std::vector<std::size_t>(height)};
    for (std::size_t place = 0; place < count; ++place) {
      matrix.values[place % height * matrix.width + place / height] = cell(variable, place) - (is_text ? '0' : 0);
    }
    return matrix;
  }

  /// `place` counts column by column.
  [[nodiscard]] double cell(const matvar_t& variable, std::size_t place) const {
    const auto as = [&]<typename Stored>(Stored /*type*/) {
      return static_cast<double>(static_cast<const Stored*>(variable.data)[place]) + 0.0;
    };
    switch (variable.data_type) {
      case MAT_T_DOUBLE:
        return as(double{});
      case MAT_T_SINGLE:
        return as(float{});
      case MAT_T_INT8:
        return as(std::int8_t{});
      case MAT_T_INT16:
        return as(std::int16_t{});
      case MAT_T_INT32:
        return as(std::int32_t{});
      case MAT_T_INT64:
        return as(std::int64_t{});
      case MAT_T_UINT8:
      case MAT_T_UTF8:
        return as(std::uint8_t{});
      case MAT_T_UINT16:
      case MAT_T_UTF16:
        return as(std::uint16_t{});
      case MAT_T_UINT32:
      case MAT_T_UTF32:
        return as(std::uint32_t{});
      case MAT_T_UINT64:
        return as(std::uint64_t{});
      default:
        fail("a table has numbers of an unknown type");
    }
  }

  std::string file_name_;
  std::vector<Variable> variables_;
};

}  // namespace

bool is_mat_file(std::string_view bytes) {
  // The header's text is free, and its last four bytes give the version and the byte order.
  return bytes.size() >= header_bytes && bytes.substr(header_bytes - 4, 2).find('\0') != std::string_view::npos &&
         (bytes.substr(header_bytes - 2, 2) == "IM" || bytes.substr(header_bytes - 2, 2) == "MI");
}

Structure read_mat_structure(const std::filesystem::path& file, std::string_view bytes, const FieldFilter& wanted) {
  const auto read = [&] { return MatReader(file).read(bytes, wanted); };
  if (!is_survived(read)) {
    reject(file.native(), 0, damaged);
  }
  return read();
}

}  // namespace tieline::grid
