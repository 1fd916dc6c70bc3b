#pragma once

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tieline::cli {

/// The library's ordered members have constant keys, so they are copied whenever their vector grows, with every list
/// in them. The parser adds members by this operator, which moves them instead.
template <typename Key, typename Value, typename... More>
struct Members : nlohmann::ordered_map<Key, Value, More...> {
  using Base = nlohmann::ordered_map<Key, Value, More...>;
  using Base::Base;

  Value& operator[](const Key& key) {
    if (this->size() == this->capacity() && this->count(key) == 0) {
      constexpr std::size_t usual_row = 10;
      typename Base::Container grown;
      grown.reserve(std::max(2 * this->size(), usual_row));
      for (auto& [name, value] : *this) {
        grown.emplace_back(name, std::move(value));
      }
      this->swap(grown);
    }
    return Base::operator[](key);
  }
};

/// Ordered, so that `--json` prints members as the API does.
using Json = nlohmann::basic_json<Members>;

}  // namespace tieline::cli
