#include "solver/results/packed_results.hpp"

#include <array>
#include <limits>
#include <stdexcept>
#include <utility>

#include "grid/stored/packed_numbers.hpp"
#include "proto/packed.pb.h"
#include "solver/results/results.hpp"

namespace tieline::solver {
namespace {

using Integers = std::vector<std::int64_t>;
using peer::TieFlow;

struct TieColumn {
  double (TieFlow::*get)() const;
  void (TieFlow::*set)(double);
};

constexpr std::array<TieColumn, 7> tie_columns{{{&TieFlow::p_from_mw, &TieFlow::set_p_from_mw},
                                                {&TieFlow::q_from_mvar, &TieFlow::set_q_from_mvar},
                                                {&TieFlow::p_to_mw, &TieFlow::set_p_to_mw},
                                                {&TieFlow::q_to_mvar, &TieFlow::set_q_to_mvar},
                                                {&TieFlow::mismatch_pu, &TieFlow::set_mismatch_pu},
                                                {&TieFlow::base_limit_mva, &TieFlow::set_base_limit_mva},
                                                {&TieFlow::outage_limit_mva, &TieFlow::set_outage_limit_mva}}};

constexpr std::int64_t more_flag = 1;
constexpr std::int64_t islanding_flag = 2;
constexpr std::int64_t connected_flag = 4;
constexpr std::int64_t unconnected_flag = 8;
constexpr std::int64_t from_closed_flag = 2;
constexpr std::int64_t to_closed_flag = 4;
constexpr std::int64_t energised_flag = 8;

void require(bool holds) {
  if (!holds) {
    throw std::runtime_error("a stored solution is malformed");
  }
}

void parse(std::string_view bytes, google::protobuf::MessageLite& message) {
  require(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
}

/// Field 100 comes first, with a length.
bool is_packed(std::string_view stored) {
  return stored.starts_with("\xa2\x06");
}

template <typename Packed>
auto column_of(const Packed& packed, std::size_t count) {
  auto values = grid::unpack(packed);
  require(values.size() == count);
  return values;
}

/// Keeps what the columns have left of `row`, if anything, and gives the flag for that.
template <typename Row>
std::int64_t keep_rest(const Row& row, google::protobuf::RepeatedPtrField<Row>& rest) {
  if (row.ByteSizeLong() == 0) {
    return 0;
  }
  *rest.Add() = row;
  return more_flag;
}

/// Adds a row for each of `flags`, with what the columns lack.
template <typename Row>
void add_rows(const Integers& flags, const google::protobuf::RepeatedPtrField<Row>& rest,
              google::protobuf::RepeatedPtrField<Row>& rows) {
  rows.Reserve(static_cast<int>(flags.size()));
  auto next = rest.begin();
  for (const std::int64_t flag : flags) {
    Row& row = *rows.Add();
    if ((flag & more_flag) != 0) {
      require(next != rest.end());
      row = *next++;
    }
  }
}

void pack_ties(google::protobuf::RepeatedPtrField<TieFlow>& ties, center::PackedAssessment& packed) {
  for (const auto& [get, set] : tie_columns) {
    std::vector<double> values;
    for (TieFlow& tie : ties) {
      values.push_back((tie.*get)());
      (tie.*set)(0);
    }
    *packed.add_tie_columns() = grid::pack_exactly(values);
  }
  Integers flags;
  Integers id_steps;
  Integers from_centers;
  Integers to_centers;
  for (std::int64_t previous = 0; TieFlow & tie : ties) {
    const std::int64_t flag = (tie.from_closed() ? from_closed_flag : 0) | (tie.to_closed() ? to_closed_flag : 0) |
                              (tie.energised() ? energised_flag : 0);
    id_steps.push_back(tie.id() - std::exchange(previous, tie.id()));
    from_centers.push_back(tie.from_center());
    to_centers.push_back(tie.to_center());
    tie.clear_from_closed();
    tie.clear_to_closed();
    tie.clear_energised();
    tie.clear_id();
    tie.clear_from_center();
    tie.clear_to_center();
    flags.push_back(flag | keep_rest(tie, *packed.mutable_rest()->mutable_ties()));
  }
  *packed.mutable_tie_flags() = grid::pack_integers(flags);
  *packed.mutable_tie_id_steps() = grid::pack_integers(id_steps);
  *packed.mutable_from_centers() = grid::pack_integers(from_centers);
  *packed.mutable_to_centers() = grid::pack_integers(to_centers);
}

void unpack_ties(const center::PackedAssessment& packed, google::protobuf::RepeatedPtrField<TieFlow>& ties) {
  const Integers flags = grid::unpack(packed.tie_flags());
  const Integers id_steps = column_of(packed.tie_id_steps(), flags.size());
  const Integers from_centers = column_of(packed.from_centers(), flags.size());
  const Integers to_centers = column_of(packed.to_centers(), flags.size());
  add_rows(flags, packed.rest().ties(), ties);
  std::uint32_t id = 0;
  for (int place = 0; place < ties.size(); ++place) {
    TieFlow& tie = ties[place];
    tie.set_id(id += id_steps[place]);
    tie.set_from_center(from_centers[place]);
    tie.set_to_center(to_centers[place]);
    tie.set_from_closed((flags[place] & from_closed_flag) != 0);
    tie.set_to_closed((flags[place] & to_closed_flag) != 0);
    tie.set_energised((flags[place] & energised_flag) != 0);
  }
  require(packed.tie_columns_size() == tie_columns.size());
  for (int column = 0; column < packed.tie_columns_size(); ++column) {
    for (int place = 0; const double value : column_of(packed.tie_columns(column), flags.size())) {
      (ties[place++].*tie_columns[column].set)(value);
    }
  }
}

center::Roster pack_outages(google::protobuf::RepeatedPtrField<peer::OutageResult>& outages,
                            center::PackedAssessment& packed, std::string& states) {
  center::Roster roster;
  std::vector<double> rotations_rad;
  Integers center_steps;
  Integers flags;
  std::vector<double> mismatches;
  for (std::int64_t previous = 0; peer::OutageResult & outage : outages) {
    std::int64_t flag = outage.islanding() ? islanding_flag : 0;
    if (outage.has_connected()) {
      flag |= outage.connected() ? connected_flag : unconnected_flag;
    }
    roster.add_keys(outage.key());
    center_steps.push_back(outage.center() - std::exchange(previous, outage.center()));
    mismatches.push_back(outage.max_tie_mismatch_pu());
    rotations_rad.push_back(outage.rotation_rad());
    outage.clear_islanding();
    outage.clear_connected();
    outage.clear_key();
    outage.clear_center();
    outage.clear_max_tie_mismatch_pu();
    outage.clear_rotation_rad();
    flags.push_back(flag | keep_rest(outage, *packed.mutable_rest()->mutable_outages()));
  }
  *packed.mutable_outage_flags() = grid::pack_integers(flags);
  *packed.mutable_outage_mismatches_pu() = grid::pack_leading_bits(mismatches, std::numeric_limits<float>::digits);
  *roster.mutable_center_steps() = grid::pack_integers(center_steps);
  center::PackedStates rotations;
  *rotations.mutable_rotations_rad() = grid::pack_exactly(rotations_rad);
  rotations.AppendToString(&states);
  return roster;
}

void unpack_outages(const center::PackedAssessment& packed, const center::Roster& roster,
                    google::protobuf::RepeatedPtrField<peer::OutageResult>& outages) {
  const Integers flags = column_of(packed.outage_flags(), roster.keys_size());
  const Integers center_steps = column_of(roster.center_steps(), flags.size());
  const std::vector<double> mismatches = column_of(packed.outage_mismatches_pu(), flags.size());
  add_rows(flags, packed.rest().outages(), outages);
  std::uint32_t center = 0;
  for (int place = 0; place < outages.size(); ++place) {
    peer::OutageResult& outage = outages[place];
    outage.set_key(roster.keys(place));
    outage.set_center(center += center_steps[place]);
    outage.set_islanding((flags[place] & islanding_flag) != 0);
    if ((flags[place] & (connected_flag | unconnected_flag)) != 0) {
      outage.set_connected((flags[place] & connected_flag) != 0);
    }
    outage.set_max_tie_mismatch_pu(static_cast<float>(mismatches[place]));
  }
}

/// Has `change` alter the base result inside `results`.
void edit_base(center::AreaResults& results, const auto& change) {
  peer::BaseResult base;
  parse(results.base_result(), base);
  change(base);
  results.set_base_result(stable_bytes(base));
}

}  // namespace

PublicBlobs pack(peer::Assessment assessment, std::string& states) {
  auto ties = std::move(*assessment.mutable_ties());
  auto outages = std::move(*assessment.mutable_outages());
  center::PackedAssessment packed;
  *packed.mutable_rest() = std::move(assessment);
  pack_ties(ties, packed);
  Blob roster = Blob::of(pack_outages(outages, packed, states).SerializeAsString());
  packed.set_roster(roster.digest.bytes());
  return {Blob::of(packed.SerializeAsString()), std::move(roster)};
}

std::optional<std::string> roster_of(std::string_view stored) {
  constexpr std::size_t tag_and_length_bytes = 3;
  return is_packed(stored) && stored.size() > tag_and_length_bytes
             ? std::optional(std::string(stored.substr(tag_and_length_bytes, sizeof(Digest::value))))
             : std::nullopt;
}

void unpack(std::string_view stored, std::string_view roster, peer::Assessment& assessment) {
  if (!is_packed(stored)) {
    parse(stored, assessment);
    return;
  }
  center::PackedAssessment packed;
  parse(stored, packed);
  center::Roster listed;
  parse(roster, listed);
  assessment = packed.rest();
  assessment.clear_ties();
  assessment.clear_outages();
  unpack_ties(packed, *assessment.mutable_ties());
  unpack_outages(packed, listed, *assessment.mutable_outages());
}

Blob pack(center::AreaResults results) {
  edit_base(results, [](peer::BaseResult& base) {
    base.clear_ties();
    for (peer::Island& island : *base.mutable_islands()) {
      island.clear_ties();
    }
  });
  center::PackedResults packed;
  std::vector<double> vm;
  std::vector<double> va;
  for (center::IslandState& island : *results.mutable_islands()) {
    packed.add_node_counts(island.state().vm_size());
    if (island.has_state()) {
      center::SavedState& state = *island.mutable_state();
      vm.insert(vm.end(), state.vm().begin(), state.vm().end());
      va.insert(va.end(), state.va().begin(), state.va().end());
      state.clear_vm();
      state.clear_va();
    }
  }
  *packed.mutable_vm() = grid::pack_exactly(vm);
  *packed.mutable_va() = grid::pack_exactly(va);
  *packed.mutable_rest() = std::move(results);
  return Blob::of(packed.SerializeAsString());
}

void unpack(std::string_view stored, const peer::Assessment& assessment, center::AreaResults& results) {
  if (!is_packed(stored)) {
    parse(stored, results);
    return;
  }
  center::PackedResults packed;
  // Straight into `results`, since a move onto its arena would be a copy.
  packed.unsafe_arena_set_allocated_rest(&results);
  google::protobuf::io::CodedInputStream reader(reinterpret_cast<const std::uint8_t*>(stored.data()),
                                                static_cast<int>(stored.size()));
  const bool is_whole = packed.MergeFromCodedStream(&reader) && reader.ConsumedEntireMessage();
  packed.unsafe_arena_release_rest();
  require(is_whole);
  edit_base(results, [&](peer::BaseResult& base) {
    require(base.islands_size() == assessment.islands_size());
    *base.mutable_ties() = assessment.ties();
    for (int island = 0; island < base.islands_size(); ++island) {
      *base.mutable_islands(island)->mutable_ties() = assessment.islands(island).ties();
    }
  });
  const std::vector<double> vm = grid::unpack(packed.vm());
  const std::vector<double> va = column_of(packed.va(), vm.size());
  require(packed.node_counts_size() == results.islands_size());
  std::size_t first = 0;
  for (int island = 0; island < results.islands_size(); ++island) {
    if (const std::size_t end = first + packed.node_counts(island); end > first) {
      require(end <= vm.size());
      center::SavedState& state = *results.mutable_islands(island)->mutable_state();
      state.mutable_vm()->Add(vm.data() + first, vm.data() + end);
      state.mutable_va()->Add(va.data() + first, va.data() + end);
      first = end;
    }
  }
}

}  // namespace tieline::solver
