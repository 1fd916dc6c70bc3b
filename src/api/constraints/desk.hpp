#pragma once

// Keeps a center's book of alarms. This is protocol code, and belongs to the protocol thread.
//
// The book is a note in the store, so it outlasts restarts and empty disks. Any replica brings it up to date: it reads
// the newest book from a majority, takes in the solutions, estimates and acknowledgements that the book lacks, and
// saves the next version. Two that do so at once nearly always save the same bytes. Otherwise one of the books
// prevails, and the next pass takes in again what that one lacks. So an acknowledgement is a note of its own, which
// never changes.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/constraints/handover.hpp"
#include "api/constraints/notes.hpp"
#include "api/constraints/sources.hpp"

namespace tieline::api {

/// Of the steps that take milliseconds. An acknowledgement must not wait until a long list of outages leaves a gap.
inline constexpr Urgency alarm_urgency = Urgency::long_chain;

struct LiveList {
  std::shared_ptr<const AlarmBook> book;
  Digest revision;  ///< Of the book.
  bool possibly_stale = false;
};

struct Acknowledged {
  std::vector<AcknowledgementResult> results;  ///< One for each ID.
  std::shared_ptr<const AlarmBook> book;
};

class Desk : public std::enable_shared_from_this<Desk> {
 public:
  template <typename Value>
  using Shared = std::shared_ptr<const Value>;

  /// It also works unasked, between solves, so that no reader finds a backlog. All three must last for as long as the
  /// ports call back.
  static std::shared_ptr<Desk> start(node::Replica& replica, node::ClientService& service, node::StudyService& studies);

  Desk(node::Replica& replica, node::ClientService& service, node::StudyService& studies);

  /// It has all that any replica of this center has shown or confirmed before, unless it is marked as possibly stale.
  void live(bool allow_stale, const node::Answered<LiveList>& done);
  /// Answers once a majority has saved it.
  void acknowledge(AcknowledgementRequest request, node::Answered<Acknowledged> done);
  /// The alarms that stand, and those that have ended since then.
  void handover(WallTime since, const node::Answered<Shared<Handover>>& done);
  /// Of a published solution.
  void constraints(SnapshotId solution, std::optional<Stage> stage, const node::Answered<Shared<Constraints>>& done);

  /// As of this replica's last pass.
  [[nodiscard]] const AlarmBook& known_book() const { return *known_.book; }

 private:
  class Pass;

  struct Edition {
    Shared<center::Note> note = std::make_shared<const center::Note>();
    Shared<AlarmBook> book = std::make_shared<const AlarmBook>();
    Digest digest;
    bool possibly_stale = false;
  };

  struct Reader {
    bool allows_stale = false;
    node::Answered<Edition> done;
  };

  /// One pass admits it and saves its note, and the next finds that as any other, and answers.
  struct Writer {
    AcknowledgementRequest request;
    node::Answered<Acknowledged> done;
    std::vector<AcknowledgementResult> results;
    std::string saved_key;
  };

  /// For the next pass. The running one owns them, since they may own the desk and a stop drops that pass.
  struct Waiting {
    std::vector<Reader> readers;
    std::vector<Writer> writers;
  };

  void update(bool allow_stale, node::Answered<Edition> done);
  void enqueue(Waiting more);
  void start_pass(Waiting waiting);
  /// Once a second.
  void review();
  void read_acknowledgements(std::shared_ptr<Handover> handover, const std::string& after,
                             const node::Answered<Shared<Handover>>& done);

  node::Replica& replica_;
  node::ClientService& service_;
  Runtime& runtime_;
  store::ReplicatedStore& store_;
  std::shared_ptr<Sources> sources_;
  Edition known_;
  std::weak_ptr<Waiting> waiting_;  ///< While a pass runs.
  std::int64_t last_place_us_ = 0;
  int seconds_behind_ = 0;
  std::optional<Instant> unreadable_since_;  ///< Of a solution that holds up the list.
};

}  // namespace tieline::api
