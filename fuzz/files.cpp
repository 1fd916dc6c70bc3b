// A file may be refused with an InputError and in no other way. What is accepted must survive being written and read
// again, both as text and in its stored form.

#include <tuple>

#include "base/check.hpp"
#include "base/files.hpp"
#include "grid/diagnosis/review.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/formats/named_text.hpp"
#include "grid/model/outages.hpp"
#include "grid/model/resonance.hpp"
#include "grid/model/snapshot.hpp"
#include "grid/model/topology.hpp"
#include "grid/stored/encoding.hpp"
#include "targets.hpp"

namespace tieline {
namespace {

const grid::Grid& area() {
  static const grid::Grid small = [] {
    grid::Grid made;
    made.buses = {{.number = 1, .type = grid::BusType::reference}, {.number = 2, .pd_mw = 100, .qd_mvar = 20}};
    made.generators = {{.element = 1, .pmax_mw = 300}, {.element = 2, .bus = 1, .in_service = false}};
    made.branches = {{.element = 1, .to = 1, .circuit = {.x_pu = 0.1}}};
    made.ties = {{.id = TieId{7}, .element = 2, .peer = CenterId{2}, .bus = 1, .circuit = {.x_pu = 0.2}}};
    return made;
  }();
  return small;
}

const grid::Grid& named_area() {
  static const grid::Grid small = grid::read_named_text(read_file(SEEDS "/named/two-stations.csv"), "model.csv", {});
  return small;
}

/// Whether `rewrite` accepts `text`. If so, its own output is a fixed point.
template <typename Rewrite>
bool round_trip(std::string_view text, const Rewrite& rewrite) {
  std::string written;
  try {
    written = rewrite(text);
  } catch (const InputError&) {
    return false;
  }
  check(rewrite(written) == written, "what was written reads back the same");
  return true;
}

/// As a replica does when it registers a model.
void take_in(grid::Model model) {
  grid::refuse_resonant_loops(model.grid, "the model");
  const std::string stored = grid::encode(model);
  check(grid::encode(grid::decode_model(stored)) == stored, "a stored model reads back the same");
  if (model.grid.equipment) {
    model.grid = grid::with_retained_switches(std::move(model.grid), model.outages);
    std::ignore = grid::bus_branch_outages(model);
  }
  std::ignore = grid::with_snapshot(model.grid, {});
}

void snapshot_of(const grid::Grid& model, std::string_view input) {
  for (const auto coverage : {grid::Coverage::study, grid::Coverage::partial, grid::Coverage::whole}) {
    round_trip(input, [&](std::string_view text) {
      const grid::Snapshot read = grid::read_snapshot(text, "1.csv", model, coverage);
      grid::refuse_resonant_loops(model, read, "1.csv");
      std::ignore = grid::with_snapshot(model, read);
      const std::string written = grid::write_snapshot(read, model, coverage);
      check(grid::write_snapshot(grid::decode_snapshot(grid::encode(read)), model, coverage) == written,
            "a stored snapshot reads back the same");
      return written;
    });
  }
}

void outages_of(const grid::Grid& model, std::string_view input) {
  round_trip(input, [&](std::string_view text) {
    const std::vector<grid::Outage> read = grid::read_outages(text, "contingencies.csv", model);
    take_in({model, read});
    return grid::write_outages(read, model);
  });
}

}  // namespace

void fuzz_case(std::string_view input) {
  round_trip(input, [](std::string_view text) {
    const grid::Grid read = grid::read_matpower(text, "case.m");
    std::ignore = grid::review(read);
    take_in({read, grid::all_single_outages(read)});
    return read.equipment ? grid::write_named_text(read) : grid::write_matpower(read, "");
  });
}

void fuzz_named(std::string_view input) {
  round_trip(input, [](std::string_view text) {
    const grid::Grid read = grid::read_named_text(text, "model.csv", {});
    std::ignore = grid::review(read);
    take_in({read, grid::all_single_outages(read)});
    std::ignore = grid::write_matpower(grid::matpower_view(read), "");
    return grid::write_named_text(read);
  });
}

void fuzz_snapshot(std::string_view input) {
  snapshot_of(area(), input);
}

void fuzz_named_snapshot(std::string_view input) {
  snapshot_of(named_area(), input);
}

void fuzz_outages(std::string_view input) {
  outages_of(area(), input);
}

void fuzz_named_outages(std::string_view input) {
  outages_of(named_area(), input);
}

}  // namespace tieline
