#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string_view>

#include "synth/synth.hpp"

namespace tieline::privacy {

/// Every outage's name begins with this.
inline constexpr std::string_view marked_name = "MARKED";

/// The numbers that were planted. Signs are ignored.
class Marks {
 public:
  std::int32_t plant_integer(std::int32_t integer);
  /// Moves a value by up to 5%, to one of a few that no computation gives by accident. 0 and infinity stay.
  void plant_value(double& value);

  [[nodiscard]] bool has_integer(std::int64_t integer) const;
  /// Also true of an integer, of a value in per unit, and of one that has been through single precision.
  [[nodiscard]] bool has_value(double value, double relative_tolerance) const;
  /// Notes what a unit's values give when they are put together: its headroom either way, in MW and over its PMAX.
  void derive_from(const grid::Generator& unit);

 private:
  std::set<std::int64_t> integers_;
  std::set<double> values_;
};

/// A synthetic study with marks in all that is private: bus numbers, rows, outage names, loads, outputs, and the
/// impedances and ratings of interior branches. It has busbar faults and outages past voltage collapse.
class MarkedStudy {
 public:
  static constexpr int centers = 3;
  static constexpr int snapshots = 12;

  /// Studies that differ only in `numbering` differ only in their bus numbers and rows.
  explicit MarkedStudy(int buses, int numbering = 0, int ties = 12, int areas = centers);

  [[nodiscard]] const Marks& marks() const { return marks_; }
  /// Its rows are positions in a file, and so have no marks.
  [[nodiscard]] const synth::Study& whole() const { return study_; }
  [[nodiscard]] const grid::Snapshot& snapshot(int number) const { return snapshots_.at(number); }
  /// All centers use the same outage names.
  [[nodiscard]] const std::map<CenterId, grid::Model>& models() const { return models_; }
  [[nodiscard]] grid::Snapshot readings(CenterId center, int number) const;

  /// Keeps only the outages after which, in every snapshot, all buses are still connected.
  void drop_splitting_outages();
  /// From a new island of the last center, with no tie: one line to that center and one to the first, and their
  /// outages.
  void add_dc_lines();
  /// A new plant behind a bare series capacitor, which the first plant feeds.
  void add_opposed_plant();
  /// Makes named models of the centers', with switches, loads, shunts and limits, and a marked name on everything.
  void add_names();
  /// After that: the shunts regulate, the branches at the ties get taps that do, and a scheme opens a switch.
  void add_devices();
  [[nodiscard]] bool has_devices() const { return has_devices_; }

 private:
  [[nodiscard]] bool is_interior(const grid::Branch& branch) const;
  void mark_whole(std::int32_t first_number);
  void mark(grid::Snapshot& snapshot);
  void split();

  std::int32_t first_row_;
  bool has_devices_ = false;
  Marks marks_;
  synth::Study study_;
  std::map<int, grid::Snapshot> snapshots_;
  std::map<CenterId, grid::Model> parts_;  ///< Before their rows were marked.
  std::map<CenterId, grid::Model> models_;
};

}  // namespace tieline::privacy
