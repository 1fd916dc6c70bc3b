#pragma once

#include <string>
#include <string_view>

#include "grid/model/names.hpp"

namespace tieline::grid {

/// In a MATPOWER case, one bus's name may be another's number. Such a cell is a number only if the other cells of its
/// file show that it goes by numbers. One with a plus sign does.
class BusCells {
 public:
  explicit BusCells(const Grid& grid);

  /// One that names a bus.
  void take(std::string_view cell);
  /// After the last cell. Throws InputError.
  void require_one_meaning(std::string_view file_name) const;
  /// Whether that bus's number is another's name.
  [[nodiscard]] bool needs_sign(BusIndex bus);

 private:
  const Grid& grid_;
  bool may_clash_;
  RowFinder finder_;
  std::string first_clash_;
  bool has_mere_number_ = false;
  bool has_mere_name_ = false;
};

}  // namespace tieline::grid
