#pragma once

// A study is a solve with no publication: a job with pinned inputs, the lowest priority and a deadline of its own.
//
//   Jobs              this center's studies, which its replicas share
//   EndRegister       chooses the one end of each
//   SavedOrders       keeps those that clients were promised, until they have one
//   Lookup            gives them to clients alike at every replica
//   Conductor         one attempt at one of them: it finds the delegates and solves the base case
//   Participant       a delegate's part in an attempt of any center
//   AdvisorySchedule  orders a study for each cycle that lacks a center

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "round/round.hpp"
#include "study/study.hpp"

namespace tieline::study {

struct Inputs;

/// All that one replica does for studies. This is protocol code. Every `done` is called once, within a bounded time.
class Studies {
 public:
  struct Setup {
    Settings settings;
    Limits limits;
    round::Rounds& rounds;
    const ledger::Ledger& ledger;
    store::ReplicatedStore& store;
    round::ModelCache& model_cache;
    Disk& disk;
  };

  using Kept = study::Kept;

  static std::unique_ptr<Studies> create(const Setup& setup);

  virtual ~Studies() = default;

  /// From Ledger::Events::decided.
  virtual void decided(const ledger::Entry& entry) = 0;

  /// From ReplicatedStore::Events::accepted.
  virtual void submitted(SnapshotId snapshot) = 0;

  /// Gives null if this replica cannot get them.
  virtual void inputs(SnapshotId snapshot, std::function<void(std::shared_ptr<const Inputs>)> done) = 0;
  /// Gives the order's ID, or a new one if it has none. One ID is one study. Nothing if too many studies wait, or no
  /// majority has taken it.
  virtual void start(center::StudyOrder order, std::function<void(std::optional<StudyId>)> done) = 0;
  /// Holds the answer for up to `wait` while the study is pending. Its order is null if no replica in reach has it.
  virtual void find(StudyId id, Duration wait, std::function<void(Study, bool all_answered)> done) = 0;
  /// The center's, newest first. Nothing without a majority.
  virtual void list(std::function<void(std::optional<std::vector<Study>>)> done) = 0;
  /// Those that this replica has heard of.
  [[nodiscard]] virtual std::vector<Study> newest_first() const = 0;
  /// Neither this replica nor, by their word, its siblings hear a replica of that center which can work.
  [[nodiscard]] virtual bool is_down(CenterId center) const = 0;

  /// `rows` are laid over the snapshot in any center's study for that time.
  virtual void set_forecast(WallTime time, std::string rows, Turn turn, std::function<void(Kept)> done) = 0;
  void set_forecast(WallTime time, std::string rows, std::function<void(Kept)> done) {
    set_forecast(time, std::move(rows), {}, std::move(done));
  }
  /// Whether there is an advisory study in every cycle that lacks a center. Nothing without a majority.
  virtual void advisories(std::function<void(std::optional<bool>)> done) = 0;
  virtual void set_advisories(bool wanted, Turn turn, std::function<void(Kept)> done) = 0;
  void set_advisories(bool wanted, std::function<void(Kept)> done) { set_advisories(wanted, {}, std::move(done)); }
  /// For the forecast of that time, or else for that setting. Nothing without a majority.
  virtual void next_rank(std::optional<WallTime> forecast_for,
                         std::function<void(std::optional<std::uint64_t>)> done) = 0;
};

}  // namespace tieline::study
