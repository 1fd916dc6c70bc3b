#include "grid/model/overlay.hpp"

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>

#include "grid/model/equipment.hpp"

namespace tieline::grid {
namespace {

std::pair<Field, std::int32_t> place_of(const Reading& reading) {
  return {reading.field, reading.index};
}

std::optional<double> value_in(const Snapshot& snapshot, Field field, std::int32_t index) {
  const auto found = std::ranges::equal_range(snapshot.readings, std::pair(field, index), {}, place_of);
  return found.empty() ? std::nullopt : std::optional(found.front().value);
}

Snapshot merged(const Snapshot& under, const Snapshot& over) {
  Snapshot both;
  both.readings.reserve(under.readings.size() + over.readings.size());
  std::ranges::set_union(over.readings, under.readings, std::back_inserter(both.readings), {}, place_of, place_of);
  return both;
}

Snapshot following_limits(const Grid& model, const Snapshot& under, const Snapshot& changes) {
  Snapshot limits;
  for (const Reading& output : std::ranges::equal_range(changes.readings, Field::gen_qg, {}, &Reading::field)) {
    const Generator& unit = model.generators[output.index];
    const auto before = [&](Field field, double own) { return value_in(under, field, output.index).value_or(own); };
    const auto stated = [&](Field field) { return value_in(changes, field, output.index); };
    const double before_mvar = before(Field::gen_qg, unit.qg_mvar);
    if (output.value != before_mvar && before(Field::gen_qmax, unit.qmax_mvar) == before_mvar &&
        before(Field::gen_qmin, unit.qmin_mvar) == before_mvar && !stated(Field::gen_qmax) &&
        !stated(Field::gen_qmin) &&
        stated(Field::gen_regulates).value_or(before(Field::gen_regulates, unit.regulates ? 1 : 0)) > 0) {
      limits.readings.push_back({Field::gen_qmax, output.index, output.value});
      limits.readings.push_back({Field::gen_qmin, output.index, output.value});
    }
  }
  std::ranges::sort(limits.readings, {}, place_of);
  return limits;
}

Snapshot ended_rests(const Grid& model, const Snapshot& under, const Snapshot& changes) {
  Snapshot rests;
  for (const Reading& moved : std::ranges::equal_range(changes.readings, Field::shunt_position, {}, &Reading::field)) {
    const Shunt& shunt = model.equipment->shunts[moved.index];
    if (!shunt.between_steps || moved.value == value_in(under, moved.field, moved.index).value_or(shunt.position)) {
      continue;
    }
    for (const auto& [field, own] : {std::pair(Field::shunt_g, shunt.g_mw), std::pair(Field::shunt_b, shunt.b_mvar)}) {
      if (value_in(under, field, moved.index).value_or(own) != 0) {
        rests.readings.push_back({field, moved.index, 0});
      }
    }
  }
  std::ranges::sort(rests.readings, {}, place_of);
  return rests;
}

}  // namespace

Snapshot laid_over(const Grid& model, const Snapshot& under, const Snapshot& changes) {
  const Snapshot implied = model.equipment
                               ? merged(following_limits(model, under, changes), ended_rests(model, under, changes))
                               : Snapshot();
  return implied.readings.empty() ? merged(under, changes) : merged(merged(under, implied), changes);
}

}  // namespace tieline::grid
