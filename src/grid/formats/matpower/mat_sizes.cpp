#include "grid/formats/matpower/mat_sizes.hpp"

#include <matio.h>
#define ZLIB_CONST
#include <zlib.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <string>

#include "base/check.hpp"

namespace tieline::grid {
namespace {

constexpr std::size_t word_bytes = 4;
constexpr std::size_t tag_bytes = 2 * word_bytes;

/// The elements that follow each other in a file, or in one of its arrays.
class Elements {
 public:
  /// No element can be longer than `most_bytes`.
  Elements(std::string_view bytes, std::size_t most_bytes, bool is_little_endian)
      : rest_(bytes), most_bytes_(most_bytes), is_little_endian_(is_little_endian) {}

  /// Of a whole file. Each variable follows a tag with its type and length.
  std::optional<MatSizes> sizes() {
    std::size_t sum = 0;
    std::vector<std::string> names;
    while (!rest_.empty()) {
      const bool is_compressed = word(rest_, 0) == MAT_T_COMPRESSED;
      const std::size_t length = tag_bytes + word(rest_, 1);
      const std::string_view stored = take(length);
      if (stored.size() != length || (!is_compressed && word(stored, 0) != MAT_T_MATRIX)) {
        return std::nullopt;
      }
      const std::string inflated = is_compressed ? inflate(stored.substr(tag_bytes)) : "";
      const std::string_view variable = is_compressed ? inflated : stored;
      if (variable.empty() || Elements(variable, variable.size(), is_little_endian_).overstate_a_size()) {
        return std::nullopt;
      }
      sum += variable.size();
      const auto [array_class, name] = Elements(variable, variable.size(), is_little_endian_).class_and_name();
      if (name.empty() && array_class != MAT_C_UINT8) {
        return std::nullopt;
      }
      if (!name.empty() || !rest_.empty()) {
        names.emplace_back(name);
      }
    }
    return MatSizes{sum, std::move(names)};
  }

 private:
  /// Empty if it is damaged. Some of MATLAB's streams lack their end, and then only the length vouches for them.
  [[nodiscard]] std::string inflate(std::string_view packed) const {
    constexpr std::size_t piece_bytes = 64 << 10;
    z_stream stream{.next_in = reinterpret_cast<const Bytef*>(packed.data()),
                    .avail_in = static_cast<uInt>(packed.size())};
    check(inflateInit(&stream) == Z_OK, "there is memory to inflate a variable");
    std::string bytes;
    const auto stated_bytes = [&] { return tag_bytes + word(bytes, 1); };
    int status = Z_OK;
    while (status == Z_OK && bytes.size() <= stated_bytes() + tag_bytes) {
      bytes.resize(stream.total_out + piece_bytes);
      stream.next_out = reinterpret_cast<Bytef*>(bytes.data()) + stream.total_out;
      stream.avail_out = piece_bytes;
      status = ::inflate(&stream, Z_NO_FLUSH);
      bytes.resize(stream.total_out);
    }
    inflateEnd(&stream);
    const bool is_whole = status == Z_STREAM_END || (status == Z_BUF_ERROR && bytes.size() == stated_bytes());
    return is_whole ? bytes : "";
  }

  /// Of one variable. The name follows the flags and the lengths, of which an object has none.
  std::pair<std::uint32_t, std::string_view> class_and_name() {
    take(tag_bytes);
    const std::uint32_t array_class = next_class();
    if (array_class != MAT_C_OPAQUE) {
      next();
    }
    return {array_class, next().second};
  }

  /// Whether one is longer than its variable, or is an array with more cells than bytes.
  bool overstate_a_size() {
    while (!rest_.empty()) {
      if (!next_is_short() && word(rest_, 1) > most_bytes_) {
        return true;
      }
      const auto [type, content] = next();
      if (type == MAT_T_MATRIX && Elements(content, most_bytes_, is_little_endian_).is_overstated_array()) {
        return true;
      }
    }
    return false;
  }

  bool is_overstated_array() {
    const auto stored_bytes = static_cast<double>(rest_.size());
    const std::uint32_t array_class = next_class();
    const std::string_view lengths = next().second;
    double cells = lengths.empty() ? 0 : 1;
    for (std::size_t index = 0; index < lengths.size() / word_bytes; ++index) {
      cells *= word(lengths, index);
    }
    const bool stores_every_cell = array_class != MAT_C_SPARSE && array_class <= MAT_C_UINT64;
    return (stores_every_cell && cells > stored_bytes) || overstate_a_size();
  }

  /// From an array's flags.
  std::uint32_t next_class() { return word(next().second, 0) & 0xff; }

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
    take((alignment - length % alignment) % alignment);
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
    return is_little_endian_ ? boost::endian::load_little_u32(data) : boost::endian::load_big_u32(data);
  }

  std::string_view rest_;
  std::size_t most_bytes_;
  bool is_little_endian_;
};

}  // namespace

std::optional<MatSizes> sizes_of(std::string_view file) {
  return Elements(file.substr(mat_header_bytes), file.size(), file[mat_header_bytes - 1] == 'M').sizes();
}

}  // namespace tieline::grid
