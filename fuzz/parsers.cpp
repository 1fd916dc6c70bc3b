// Feeds the parser that $PARSER names. It may refuse with an InputError and in no other way, and what it accepts must
// survive being written and read again.

#include <cstdint>
#include <cstdlib>
#include <map>
#include <tuple>

#include "api/http.hpp"
#include "base/check.hpp"
#include "grid/diagnosis/review.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/formats/named_text.hpp"
#include "grid/model/outages.hpp"
#include "grid/model/snapshot.hpp"
#include "grid/model/topology.hpp"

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

void fuzz_case(std::string_view input) {
  round_trip(input, [](std::string_view text) {
    const grid::Grid read = grid::read_matpower(text, "case.m");
    std::ignore = grid::review(read);
    std::ignore = grid::all_single_outages(read);
    return read.equipment ? grid::write_named_text(read) : grid::write_matpower(read, "");
  });
}

void fuzz_named(std::string_view input) {
  round_trip(input, [](std::string_view text) {
    const grid::Grid read = grid::read_named_text(text, "model.csv", {});
    std::ignore = grid::review(read);
    std::ignore = grid::bus_branch_outages({read, grid::all_single_outages(read)});
    std::ignore = grid::write_matpower(grid::matpower_view(read), "");
    return grid::write_named_text(read);
  });
}

void fuzz_snapshot(std::string_view input) {
  for (const auto coverage : {grid::Coverage::study, grid::Coverage::partial, grid::Coverage::whole}) {
    round_trip(input, [coverage](std::string_view text) {
      const grid::Snapshot read = grid::read_snapshot(text, "1.csv", area(), coverage);
      std::ignore = grid::with_snapshot(area(), read);
      return grid::write_snapshot(read, area(), coverage);
    });
  }
}

void fuzz_outages(std::string_view input) {
  round_trip(input, [](std::string_view text) {
    return grid::write_outages(grid::read_outages(text, "contingencies.csv", area()), area());
  });
}

void fuzz_query(std::string_view input) {
  try {
    const api::Query query(input, {"flag", "count", "seconds", "time", "key", "id"});
    std::ignore = query.flag("flag");
    std::ignore = query.count("count");
    std::ignore = query.seconds("seconds", std::chrono::seconds(600));
    std::ignore = query.time("time");
    std::ignore = query.key("key");
    std::ignore = api::parse_snapshot_id(query.text("id").value_or("1"));
  } catch (const InputError& error) {
    std::ignore = api::failure(400, "bad_input", error.what());
  }
}

}  // namespace
}  // namespace tieline

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tieline;
  static const auto parser = std::map<std::string, void (*)(std::string_view)>{
      {"case", fuzz_case},
      {"named", fuzz_named},
      {"snapshot", fuzz_snapshot},
      {"outages", fuzz_outages},
      {"query", fuzz_query}}.at(std::getenv("PARSER"));
  parser({reinterpret_cast<const char*>(data), size});
  return 0;
}
