#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "store/record.hpp"
#include "store/replicated_store.hpp"
#include "store/rows.hpp"

namespace tieline::store {

/// Reads this replica's notes, as ReplicatedStore describes. The catalog writes them, like any other record.
class Notes {
 public:
  using Seen = std::function<void(const KeyedNote&)>;

  explicit Notes(Rows& rows) : rows_(rows) {}

  [[nodiscard]] std::vector<KeyedNote> between(std::string_view after, std::string_view end, std::size_t limit) const;
  void watch(const std::string& prefix, Seen seen);
  void changed(const Record& record) const;
  void drop_value(std::string_view key);

 private:
  Rows& rows_;
  std::vector<std::pair<std::string, Seen>> watchers_;
};

}  // namespace tieline::store
