#include "api/json_writer.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tieline::api {

JsonWriter& JsonWriter::value(std::string_view text) {
  const auto plain = [](char letter) { return letter >= ' ' && letter <= '~' && letter != '"' && letter != '\\'; };
  if (!std::ranges::all_of(text, plain)) {
    return literal(nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  open('"');
  text_.append(text);
  return close('"');
}

}  // namespace tieline::api
