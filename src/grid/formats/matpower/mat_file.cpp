#include "grid/formats/matpower/mat_file.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <matio.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <csignal>
#include <cstdint>
#include <fstream>
#include <memory>
#include <span>

#include "base/check.hpp"
#include "grid/formats/matpower/hdf5_paths.hpp"
#include "grid/formats/matpower/mat_sizes.hpp"
#include "grid/formats/text.hpp"

namespace tieline::grid {
namespace {

constexpr std::string_view damaged = "this MAT file is cut off or damaged";
constexpr std::string_view unread_hdf5 =
    "this MAT file of version 7.3 is damaged, or in a form that Tieline does not read; save it with -v7";
constexpr std::size_t most_cells = 100'000'000;

using Variable = std::unique_ptr<matvar_t, decltype(&Mat_VarFree)>;

bool is_hdf5(std::string_view file) {
  return file.substr(mat_header_bytes - 4, 2).find('\2') != std::string_view::npos;
}

/// An object has no lengths, and those of a sparse matrix say nothing of its size.
bool is_uncounted(const matvar_t& variable) {
  return variable.class_type == MAT_C_OPAQUE || variable.class_type == MAT_C_SPARSE;
}

/// What reading a sound file takes at most.
struct Allowance {
  rlim_t bytes = 0;
  rlim_t cpu_s = 0;
};

/// A file of version 7.3 is HDF5, and shows only its own size.
MatSizes hdf5_sizes(std::string_view file) {
  constexpr std::size_t compression = 4;
  return {.bytes = compression * file.size()};
}

Allowance allowance_for(std::size_t bytes) {
  constexpr rlim_t least_bytes = 32 << 20;
  constexpr rlim_t least_cpu_s = 3;
  constexpr std::size_t expansion = 64;  // Of a table stored as bytes, or of many empty cells.
  constexpr std::size_t bytes_per_s = 256 << 10;
  return {least_bytes + expansion * bytes, least_cpu_s + bytes / bytes_per_s};
}

void limit_this_process(Allowance allowance) {
  rlim_t pages = 0;
  std::ifstream statistics("/proc/self/statm");
  for (int field = 0; field < 6; ++field) {  // The sixth is what RLIMIT_DATA counts.
    statistics >> pages;
  }
  const rlim_t bytes = pages * ::sysconf(_SC_PAGESIZE) + allowance.bytes;
  if (const rlimit memory{bytes, bytes}; statistics) {
    ::setrlimit(RLIMIT_DATA, &memory);
  }
  const rlimit time{allowance.cpu_s, allowance.cpu_s};
  ::setrlimit(RLIMIT_CPU, &time);
  ::prctl(PR_SET_DUMPABLE, 0);
}

/// A damaged file can crash matio, keep it busy or have it fill the memory. So a child process tries first, within the
/// allowance. Throws the InputError that it met, and gives false if it did not end.
bool is_survived(const std::function<void()>& read, Allowance allowance) {
  constexpr std::size_t message_bytes = 8192;
  void* const shared = ::mmap(nullptr, message_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check(shared != MAP_FAILED, "there is memory for a message");
  const absl::Cleanup unmap = [&] { ::munmap(shared, message_bytes); };
  char* const message = static_cast<char*>(shared);
  std::signal(SIGCHLD, SIG_DFL);  // If whoever started this program ignores it, the child's status is thrown away.
  const pid_t child = ::fork();
  check(child >= 0, "a process can be started");
  if (child == 0) {
    constexpr unsigned longest_s = 60;
    ::alarm(longest_s);
    try {
      limit_this_process(allowance);
      read();
    } catch (const InputError& error) {
      std::string_view(error.what()).copy(message, message_bytes - 1);
    } catch (...) {
      ::_exit(1);
    }
    ::_exit(0);
  }
  int status = 0;
  const bool has_ended = ::waitpid(child, &status, 0) == child && status == 0;
  if (has_ended && *message != '\0') {
    throw InputError(message);
  }
  return has_ended;
}

class MatReader {
 public:
  MatReader(std::string file_name, const MatSizes& sizes) : file_name_(std::move(file_name)), names_(sizes.names) {}

  Structure read(const FieldFilter& wanted) {
    read_variables();
    Structure structure{.closed = true};
    for (const auto& [name, variable] : members(structure.beside)) {
      if (!wanted(name) || variable->class_type == MAT_C_CELL) {
        structure.passed_over[name] = content_of(*variable);
        if (name == "bus_name" && structure.passed_over[name] == Content::text) {
          structure.bus_names = texts_in(*variable);
        }
      } else {
        structure.fields[name] = matrix_of(*variable, name);
      }
    }
    return structure;
  }

 private:
  [[noreturn]] void fail(std::string_view cause) const { reject(file_name_, 0, cause); }

  void read_variables() {
    // matio's complaints are the only sign that a variable was not read whole.
    static thread_local bool complained = false;
    complained = false;
    Mat_LogInitFunc("tieline", [](int level, char* /*message*/) {
      complained = complained || level <= (MATIO_LOG_LEVEL_CRITICAL);
    });
    open_cells_by_path();
    const std::unique_ptr<mat_t, decltype(&Mat_Close)> file(Mat_Open(file_name_.c_str(), MAT_ACC_RDONLY), Mat_Close);
    if (!file) {
      fail(damaged);
    }
    const std::size_t most = names_ ? names_->size() : SIZE_MAX;
    while (Variable variable{variables_.size() < most ? Mat_VarReadNext(file.get()) : nullptr, Mat_VarFree}) {
      variables_.push_back(std::move(variable));
    }
    if (Mat_GetVersion(file.get()) == MAT_FT_MAT73 && (complained || variables_.empty())) {
      fail(unread_hdf5);
    }
    if (complained) {
      fail(damaged);
    }
  }

  /// The `order` of a solved case has a `bus` too, but no base.
  [[nodiscard]] bool is_case(matvar_t& variable) const {
    const auto has = [&](const char* field) { return Mat_VarGetStructFieldByName(&variable, field, 0) != nullptr; };
    const bool is_order = variable.name != nullptr && std::string_view(variable.name) == "order";
    return variable.class_type == MAT_C_STRUCT && cell_count(variable) == 1 && has("bus") &&
           (!is_order || has("baseMVA"));
  }

  /// Unlike a text, a single number or an empty array.
  [[nodiscard]] bool may_be_a_table(const matvar_t& variable) const {
    return is_uncounted(variable) ||
           (variable.class_type != MAT_C_CHAR && cell_count(variable) > (variable.class_type == MAT_C_STRUCT ? 0 : 1));
  }

  [[nodiscard]] std::map<std::string, const matvar_t*> members(std::set<std::string, std::less<>>& beside) const {
    std::map<std::string, const matvar_t*> loose;
    std::vector<matvar_t*> cases;
    for (std::size_t place = 0; place < variables_.size(); ++place) {
      matvar_t* const variable = variables_[place].get();
      if (is_case(*variable)) {
        cases.push_back(variable);
      } else if (variable->name != nullptr) {
        loose[variable->name] = variable;
      } else if (names_ && !(*names_)[place].empty()) {
        loose[(*names_)[place]] = variable;
      }
    }
    if (cases.size() > 1) {
      fail("this MAT file holds several cases; save one alone");
    }
    if (cases.empty()) {
      return loose;
    }
    for (const auto& [name, variable] : loose) {
      if (may_be_a_table(*variable)) {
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
      return cell == nullptr || cell->class_type == MAT_C_CHAR || (!is_uncounted(*cell) && cell_count(*cell) == 0);
    };
    return cells.empty() ? Content::nothing : std::ranges::all_of(cells, is_text) ? Content::text : Content::other;
  }

  /// `list` is a cell array of texts and empty cells.
  [[nodiscard]] std::vector<std::string> texts_in(const matvar_t& list) const {
    std::vector<std::string> texts;
    for (const matvar_t* text : std::span(static_cast<matvar_t* const*>(list.data), cell_count(list))) {
      const std::size_t bytes = text == nullptr || text->data == nullptr ? 0 : text->nbytes;
      const std::size_t width = bytes == 0 ? 0 : Mat_SizeOf(text->data_type);
      const auto as = [&]<typename Letter>(Letter /*type*/) {
        const std::span letters(static_cast<const Letter*>(text->data), bytes / sizeof(Letter));
        return boost::locale::conv::utf_to_utf<char>(letters.data(), letters.data() + letters.size());
      };
      texts.push_back(width == 1 ? as(char{}) : width == 2 ? as(char16_t{}) : width == 4 ? as(char32_t{}) : "");
    }
    return texts;
  }

  [[nodiscard]] Matrix matrix_of(const matvar_t& variable, std::string_view name) const {
    if (variable.class_type == MAT_C_OPAQUE) {  // matio gives it no cells.
      fail(fmt::format("mpc.{} is a MATLAB table, string or other object; it must be a plain matrix", name));
    }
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
  std::optional<std::vector<std::string>> names_;
  std::vector<Variable> variables_;
};

}  // namespace

bool is_mat_file(std::string_view bytes) {
  // The header's text is free, and its last four bytes give the version and the byte order.
  return bytes.size() >= mat_header_bytes &&
         bytes.substr(mat_header_bytes - 4, 2).find('\0') != std::string_view::npos &&
         (bytes.substr(mat_header_bytes - 2, 2) == "IM" || bytes.substr(mat_header_bytes - 2, 2) == "MI");
}

Structure read_mat_structure(const std::filesystem::path& file, std::string_view bytes, const FieldFilter& wanted) {
  const std::optional<MatSizes> sizes = is_hdf5(bytes) ? hdf5_sizes(bytes) : sizes_of(bytes);
  if (sizes) {
    const auto read = [&] { return MatReader(file, *sizes).read(wanted); };
    if (is_survived(read, allowance_for(sizes->bytes))) {
      return read();
    }
  }
  reject(file.native(), 0, is_hdf5(bytes) ? unread_hdf5 : damaged);
}

}  // namespace tieline::grid
