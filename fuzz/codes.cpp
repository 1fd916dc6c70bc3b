// The codes of boundary quantities, which come from peers and disks. The first two bytes give their sizes.

#include <array>
#include <cmath>
#include <tuple>

#include "base/check.hpp"
#include "base/malformed.hpp"
#include "solver/codec/boundary_code.hpp"
#include "solver/codec/boundary_predictor.hpp"
#include "solver/codec/path_code.hpp"
#include "targets.hpp"

namespace tieline {
namespace {

using namespace solver;

/// The SIMD reader must agree with the plain one on every string that a writer can make.
void columns(int length, std::uint32_t cut, std::string_view bytes) {
  const std::array sizes{cut, static_cast<std::uint32_t>(bytes.size()) - cut};
  const ColumnCounts counts = unpack_columns(bytes, sizes, length);
  BitReader reader(bytes.substr(0, cut));
  reader.get(32);
  std::vector<std::int64_t> expected(length);
  for (int run = 0; run < 2; ++run) {
    reader.get_run(expected);
    for (int row = 0; row < length; ++row) {
      if (std::abs(static_cast<double>(expected[row])) >= ColumnCounts::limit / 2) {
        return;
      }
      check(*counts.row(run, row) == static_cast<double>(expected[row]), "both readers give the same counts");
    }
  }
}

void flows(int length, std::uint32_t cut, std::string_view bytes) {
  std::ignore = runs_at(bytes, length, std::array{0, 1 + static_cast<int>(cut % 4)});
  std::vector<std::int64_t> read(length);
  BitReader(bytes).get_run(read);
  BitWriter writer;
  writer.put_run(read);
  std::vector<std::int64_t> again(length);
  BitReader(writer.finish()).get_run(again);
  check(again == read, "what was read can be written again");
}

void path(int length, std::uint32_t cut, std::string_view bytes) {
  peer::Rounded rounded;
  rounded.ParseFromString(std::string(bytes.substr(0, cut)));
  rounded.set_size(length);
  rounded.set_counts(std::string(bytes.substr(cut)));
  for (const double known : {0.0, 1.0, -1.0}) {
    std::ignore = restore(rounded, length, std::vector(length, known));
  }
}

void predictor(int length, std::uint32_t cut, std::string_view bytes) {
  center::PackedPredictor packed;
  packed.ParseFromString(std::string(bytes.substr(0, cut)));
  const BoundaryPredictor decoder(packed, length);
  std::ignore = decoder.decode(bytes.substr(cut), decoder.starts_in(bytes.substr(cut), 2).back());
}

}  // namespace

void fuzz_codes(std::string_view input) {
  if (input.size() < 2) {
    return;
  }
  const std::string_view bytes = input.substr(2);
  const int length = static_cast<unsigned char>(input[0]) % 64;
  const std::uint32_t cut = std::min<std::size_t>(static_cast<unsigned char>(input[1]), bytes.size());
  for (const auto decode : {columns, flows, path, predictor}) {
    std::ignore = flaw_in([&] { decode(length, cut, bytes); });
  }
}

}  // namespace tieline
