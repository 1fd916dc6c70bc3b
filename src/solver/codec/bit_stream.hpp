#pragma once

// Runs of integers in an Exp-Golomb code. Each run has its own order, so a run of zeros costs six bits in all and a
// run of large values costs about two bits more than each value needs.

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace tieline::solver {

inline constexpr int order_bits = 6;
inline constexpr std::uint64_t all_zero_order = (1 << order_bits) - 1;
/// A word that starts at a byte holds this many bits from any position in that byte.
inline constexpr int sure_bits = 56;

class BitWriter {
 public:
  /// `count` is at most 32.
  void put(std::uint64_t bits, int count);
  /// The values are less than 2^60 in size.
  void put_run(std::span<const std::int64_t> values);
  /// The same, for any number of zeros.
  void put_zeros();
  [[nodiscard]] std::string finish() const;

 private:
  void make_room(std::size_t bit_count);

  boost::container::small_vector<char, 2048> bytes_;
  std::size_t position_ = 0;
  std::uint64_t pending_ = 0;
};

/// Past the end of its bytes it reads zeros.
class BitReader {
 public:
  explicit BitReader(std::string_view bytes, std::size_t position = 0) : bytes_(bytes), position_(position) {}

  std::uint64_t get(int count);
  void get_run(std::span<std::int64_t> values);
  /// Passes the next run if it is all zeros, and says whether it did.
  bool skip_zeros();
  [[nodiscard]] std::size_t position() const { return position_; }
  /// Whether exactly the bytes given have been read.
  [[nodiscard]] bool at_end() const { return (position_ + 7) / 8 == bytes_.size(); }

 private:
  std::string_view bytes_;
  std::size_t position_;
};

/// For strings of nothing but runs of one `length`: those at `places`, which are in order.
std::string runs_at(std::string_view runs, std::size_t length, std::span<const int> places);
/// `runs` plus `sign` times `others`. Both have `count` runs.
std::string add_runs(std::string_view runs, int sign, std::string_view others, std::size_t length, std::size_t count);

}  // namespace tieline::solver
