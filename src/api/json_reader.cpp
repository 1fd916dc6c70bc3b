#include "api/json_reader.hpp"

#include <fmt/format.h>

#include "base/check.hpp"

namespace tieline::api {
namespace {

using Json = nlohmann::json;

/// Goes through a text without keeping anything, and stops where it is too deep or too long.
class Bounds final : public nlohmann::json_sax<Json> {
 public:
  explicit Bounds(int depth) : most_depth_(depth) {}

  [[nodiscard]] bool has_too_many() const { return values_ > most_json_values; }

  bool null() override { return count(); }
  bool boolean(bool /*value*/) override { return count(); }
  bool number_integer(number_integer_t /*value*/) override { return count(); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return count(); }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return count(); }
  bool string(string_t& /*value*/) override { return count(); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool key(string_t& /*name*/) override { return true; }
  bool start_object(std::size_t /*size*/) override { return ++depth_ <= most_depth_ && count(); }
  bool end_object() override { return --depth_ >= 0; }
  bool start_array(std::size_t /*size*/) override { return count() && ++depth_ <= most_depth_; }
  bool end_array() override { return --depth_ >= 0; }
  bool parse_error(std::size_t /*at*/, const std::string& /*token*/, const Json::exception& /*error*/) override {
    return false;
  }

 private:
  bool count() { return depth_ > 0 && ++values_ <= most_json_values; }

  int most_depth_;
  int depth_ = 0;
  std::size_t values_ = 0;
};

}  // namespace

Json read_json_object(const std::string& body, int depth, std::string_view form) {
  if (Bounds bounds(depth); !Json::sax_parse(body, &bounds)) {
    throw InputError(bounds.has_too_many() ? fmt::format("the body has over {} values", most_json_values)
                                           : std::string(form));
  }
  return Json::parse(body);
}

}  // namespace tieline::api
