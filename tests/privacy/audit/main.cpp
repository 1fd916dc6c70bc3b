// `marked_study write FOLDER` writes a marked study. `marked_study audit FILE` audits what recording_tieline recorded
// while it solved that study, and prints how many messages had each field.

#include <fmt/format.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <filesystem>

#include "base/files.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/outages.hpp"
#include "privacy/audit/audit.hpp"

namespace tieline::privacy {
namespace {

constexpr int buses = 450;
constexpr int replicas = 3;

int write(const MarkedStudy& study, const std::filesystem::path& folder) {
  const grid::Grid& grid = study.whole().grid;
  std::filesystem::create_directories(folder / "snapshots");
  write_file(folder / "case.m", grid::write_matpower(grid, "A synthetic study with marks for the privacy audit."));
  write_file(folder / "contingencies.csv", grid::write_outages(study.whole().outages, grid));
  grid::Snapshot islanded = study.snapshot(1);
  std::erase_if(islanded.readings, [](const auto& each) { return each.field >= grid::Field::branch_status; });
  for (int index = 0; index < std::ssize(grid.branches); ++index) {
    const grid::Branch& branch = grid.branches[index];
    if ((grid.buses[branch.from].area == MarkedStudy::centers) !=
        (grid.buses[branch.to].area == MarkedStudy::centers)) {
      islanded.readings.push_back({grid::Field::branch_status, index, 0});
    }
  }
  grid::Snapshot overloaded = islanded;
  for (auto& [field, bus, value] : overloaded.readings) {
    value *= field == grid::Field::bus_pd && grid.buses[bus].area == MarkedStudy::centers ? 32 : 1;
  }
  int number = 0;
  for (const grid::Snapshot& snapshot : {study.snapshot(1), study.snapshot(2), islanded, overloaded}) {
    write_file(folder / fmt::format("snapshots/{}.csv", ++number),
               grid::write_snapshot(snapshot, grid, grid::Coverage::study));
  }
  return 0;
}

int audit(const MarkedStudy& study, const std::filesystem::path& file) {
  Audit audit(study.marks(), PublicSizes::of(study.models(), replicas));
  const std::string recording = read_file(file);
  google::protobuf::io::ArrayInputStream stream(recording.data(), static_cast<int>(recording.size()));
  bool whole = false;
  for (wire::PeerEnvelope envelope;
       google::protobuf::util::ParseDelimitedFromZeroCopyStream(&envelope, &stream, &whole); envelope.Clear()) {
    audit.inspect(envelope);
  }
  for (const auto& [field, count] : audit.seen()) {
    fmt::print("{} {}\n", field, count);
  }
  for (const std::string& finding : audit.findings()) {
    fmt::print(stderr, "{}\n", finding);
  }
  if (!whole) {
    fmt::print(stderr, "{} does not end with a whole envelope\n", file.string());
  }
  return whole && audit.findings().empty() ? 0 : 1;
}

}  // namespace
}  // namespace tieline::privacy

int main(int count, char** words) {
  using namespace tieline::privacy;
  const std::string_view command = count == 3 ? words[1] : "";
  if (command != "write" && command != "audit") {
    fmt::print(stderr, "usage: marked_study write FOLDER | audit FILE\n");
    return 2;
  }
  const MarkedStudy study(buses);
  return command == "write" ? write(study, words[2]) : audit(study, words[2]);
}
