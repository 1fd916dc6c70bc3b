#pragma once

// What a center's clients can do at one replica. This is protocol code: it has no I/O and its results are typed, so
// the HTTP server and the simulator drive the same logic.

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/federation.hpp"
#include "base/ports.hpp"
#include "grid/diagnosis/departures.hpp"
#include "grid/model/revision.hpp"
#include "ledger/ledger.hpp"
#include "node/service/interchange.hpp"
#include "round/model_cache.hpp"
#include "round/round.hpp"
#include "solver/results/report.hpp"
#include "store/replicated_store.hpp"

namespace tieline::node {

class Replica;

enum class Obstacle {
  bad_input,
  not_found,
  conflict,
  expired,      ///< Never to be had here.
  unavailable,  ///< Not now, or not at this replica. A write may still take effect, and may be tried again.
  disk_full,
  too_large,
  broken,  ///< Stored data that this program cannot read, or a fault of its own.
};

struct Refusal {
  Obstacle obstacle{};
  std::string message;
  bool rests_on_clock = false;  ///< So a sibling may judge otherwise.
};

template <typename Value>
using Answer = std::variant<Value, Refusal>;

/// Called exactly once and within a bounded time, possibly before the call that takes it has returned.
template <typename Value>
using Answered = std::function<void(Answer<Value>)>;

/// Whether a client still waits for its answer. Once false, it stays so.
using Wanted = std::function<bool()>;

struct ModelFiles {
  std::string case_text;
  std::string case_name = "case";           ///< For messages.
  std::optional<std::string> outages_text;  ///< Without it, every single outage.
  std::string outages_name = "contingencies";
  std::optional<std::uint64_t> rank;  ///< The `next_rank` of when its client began. Without it, nothing is reordered.
  Wanted wanted = [] { return true; };
  bool lacks_room = false;  ///< It is then only checked.
};

struct Registration {
  std::string version;
  bool is_new = false;
  bool is_newest = true;                     ///< No other model is, or may be.
  std::optional<std::string> compared_with;  ///< The version that was the newest, from which `tables` count changes.
  std::vector<grid::TableRevision> tables;
  std::vector<std::string> remarks;
};

struct SnapshotFile {
  SnapshotId snapshot{};
  WallTime measured_at;
  std::optional<std::string> model_version;
  bool partial = false;
  std::string text;
  bool lacks_room = false;  ///< It is then only checked.
};

/// Where in its own data this center should look for the cause of a refusal. It never leaves the center.
struct Diagnosis {
  struct Tie {
    grid::HalfTie half;
    std::int64_t bus = 0;
  };

  struct DcLine {
    grid::DcTerminal terminal;  ///< As the snapshot leaves it.
    std::int64_t bus = 0;
  };

  std::vector<grid::Departure> departures;
  std::optional<SnapshotId> compared_with;  ///< Absent for the model.
  std::vector<Tie> ties;                    ///< Its ends of the disputed ones.
  std::vector<DcLine> dc_lines;             ///< Likewise.
  std::optional<double> lead_s;             ///< How much later than the others it measured.
  std::optional<CenterId> lone_submitter;
  bool unreadable = false;
  std::shared_ptr<const grid::Grid> model;  ///< For the names of those.
};

struct SnapshotState {
  enum class Stage { pending, published, incomplete };

  SnapshotId snapshot{};
  Stage stage = Stage::pending;
  std::optional<ledger::Slot> slot;  ///< Once the ledger has decided.
  Digest chain;                      ///< At `slot`.
  bool overdue = false;
  peer::Reason reason = peer::REASON_NONE;
  std::vector<CenterId> missing;
  std::vector<TieId> disputed_ties;
  std::vector<std::uint32_t> disputed_dc_lines;
  std::vector<CenterId> suspects;
  std::shared_ptr<const Diagnosis>
      diagnosis;  ///< Only from ClientService::snapshot, and for an overview's newest refusal.
  peer::Stage unfinished = peer::STAGE_NONE;
  std::vector<CenterId> unfinished_at;
  std::optional<ReplicaId> combiner;  ///< Of a published snapshot.
  std::optional<double> age_s;        ///< Of a published snapshot.
};

/// The public part of a published solution, which is the same at every center.
struct Solution {
  peer::Published record;
  Digest digest;  ///< The ledger's chain at the record, which names every input and result.
  /// On the heap, freeing 100,000 outages would hold up the protocol thread.
  google::protobuf::Arena arena;
  peer::Assessment& assessment = *google::protobuf::Arena::CreateMessage<peer::Assessment>(&arena);
  bool may_fall_short = false;  ///< Of an advisory study: its base case needs headroom that may not exist.
  /// Likewise, as in peer::StudyInputs::StandIn.
  struct Change {
    CenterId center{};
    double corrected_mva = 0;
    double misfit_mva = 0;
  };
  std::vector<Change> changed_while_absent;
};

struct SolutionRead {
  std::shared_ptr<const Solution> solution;
  double age_s = 0;
  bool possibly_stale = false;
};

struct SolutionRange {
  std::optional<SnapshotId> before;
  std::optional<WallTime> until;  ///< The newest measurement time that is wanted.
  std::size_t limit = 1;
  bool allow_stale = false;  ///< As far as this replica knows, without asking its siblings.
};

/// What the ledger says of a solution and of this center's part in it.
struct ListedSolution {
  SnapshotId snapshot{};
  Digest digest;
  WallTime measured_at;
  std::string model_version;
  bool partial = false;
};

/// Of all outages, in one answer. So many take 170 MB as text, and up to three times that while it is written.
inline constexpr std::size_t most_listed_violations = 1'000'000;

struct AreaRead {
  std::shared_ptr<const solver::AreaSolver> solver;
  std::shared_ptr<const solver::AreaReport> report;
  std::shared_ptr<const grid::Snapshot> readings;
  std::optional<double> share;  ///< Of the outage, in the last state that held before a collapse.
  std::vector<Jump> jumps;      ///< Of a solution's base case, if the solution before it can be read.
};

/// Why a replica does not serve.
struct UnreadyReason {
  std::string message;
  std::vector<ReplicaId> awaited;
};

/// What going on without this center's absent replicas means.
struct Override {
  std::vector<ReplicaId> passed_over;
  std::vector<std::string> risks;
};

/// Of a center by its backup site.
struct SiteTakeover {
  ReplicaId taker;
  std::vector<ReplicaId> shuts_out;
  std::vector<ReplicaId> vacant;  ///< Those that are shut out, and whose successors have yet to catch up.
  std::vector<std::string> losses;

  [[nodiscard]] bool is_done() const { return vacant == shuts_out; }
};

struct Overview {
  struct Peer {
    CenterId center{};
    std::vector<bool> connected;  ///< By replica.
  };
  struct Outcome {
    SnapshotState state;
    std::optional<round::Timeline> timeline;  ///< If this run of the replica took part.
  };

  bool healthy = false;
  UnreadyReason unready_reason;  ///< If it is not.
  std::vector<ReplicaId> other_histories;
  std::vector<ReplicaId> excused;  ///< The siblings that may lack what this center has confirmed.
  ledger::Slot position = 0;
  Digest chain;  ///< At `position`.
  ledger::ProtocolStatus protocol;
  std::vector<Peer> centers;
  std::vector<SnapshotState> pending;
  std::vector<Outcome> recent;  ///< Newest first.
  std::optional<SnapshotState> latest;
  std::optional<SnapshotState> refusal;                    ///< The last one of a snapshot that is newer than `latest`.
  std::optional<std::vector<std::string>> model_versions;  ///< As in RankedModels. Absent without a majority.
  std::vector<std::string> newest_models;
  std::vector<std::string> outdated_boundaries;  ///< Of the newest model. See grid::outdated_boundaries.
};

struct ApprovalRequest {
  peer::Amendment amendment;
  std::optional<peer::Endorsement> endorsement;
  bool grows_here = false;  ///< This center gets more replicas.
  bool dry_run = false;
  Physics physics;  ///< The amendment's.
};

class ClientService {
 public:
  struct Context {
    ReplicaId self;
    Membership membership;
    std::string center_key;
    Physics physics;
    Runtime& runtime;
    ledger::Ledger& ledger;
    store::ReplicatedStore& store;
    round::ModelCache& model_cache;
    round::Rounds& rounds;
    std::function<bool(ReplicaId)> connected;  ///< As Link::connected, for any replica of the federation.
    std::function<bool(ReplicaId)> stopped;    ///< As Link::stopped.
    std::function<Welcome()> welcome;
    std::function<bool()> has_every_token;  ///< As in Access. Empty where there are no named tokens.
  };

  static std::unique_ptr<ClientService> create(Context context);
  /// A client service that hears the replica's events by itself. Both must last for as long as the ports call back.
  static std::unique_ptr<ClientService> create(Replica& replica, std::function<bool()> has_every_token = {});

  virtual ~ClientService() = default;

  /// From Ledger::Events::decided, after Rounds has heard it.
  virtual void decided(const ledger::Entry& entry) = 0;
  /// From Rounds::Events.
  virtual void refused(SnapshotId snapshot) = 0;
  virtual void finished(const round::Timeline& timeline) = 0;

  /// It has caught up. Until then it refuses every call as unavailable, but for the next three and, once its storage
  /// has caught up, reads of what has been decided.
  [[nodiscard]] virtual bool healthy() const = 0;
  /// Gives nothing if it is healthy and, with a majority of its center, sure of the latest solution.
  virtual void check_health(std::function<void(std::optional<UnreadyReason>)> done) = 0;
  /// The same, once its disk also has the record of every write that its center confirmed before the call.
  virtual void check_synced(std::function<void(std::optional<UnreadyReason>)> done) = 0;
  /// Lets this start go on without the absent siblings, at the risk of what only they hold.
  /// The `unvouched` siblings answer, and will be let in.
  virtual Answer<Override> override_wait(bool dry_run, const std::vector<ReplicaId>& unvouched) = 0;
  /// For these three, see site_takeover.hpp.
  virtual Answer<SiteTakeover> hear_standby(std::uint64_t replica) = 0;
  virtual void assess_takeover(Answered<SiteTakeover> done) = 0;
  virtual void take_over(bool accepts_loss, Answered<SiteTakeover> done) = 0;
  virtual void overview(std::function<void(Overview)> done) = 0;

  virtual void model_ranks(Answered<store::RankedModels> done) = 0;
  /// Moves models, by version, up to the ranks that they once had. Gives all ranks afterwards.
  virtual void raise_ranks(std::map<std::string, std::uint64_t> ranks, Answered<store::RankedModels> done) = 0;
  /// Both give the model's version, once a majority of the center has synced the write.
  virtual void register_model(ModelFiles files, Answered<Registration> done) = 0;
  virtual void submit(SnapshotFile file, Answered<std::string> done) = 0;

  /// Gives the centers that have yet to approve, once the ledger has this center's approval, if that is needed.
  virtual void approve(ApprovalRequest request, Answered<std::vector<CenterId>> done) = 0;

  /// Holds the answer for up to `wait` while the snapshot is pending or not yet heard of, and is `wanted`.
  /// Without a majority of its center, this and the next refuse to say that there is no outcome.
  virtual void snapshot(SnapshotId snapshot, Duration wait, Wanted wanted, Answered<SnapshotState> done) = 0;
  /// Some of the ledger's outcomes after slot `after`, in order. While there are none, it holds the answer for up to
  /// `wait`.
  virtual void outcomes(ledger::Slot after, Duration wait, Answered<std::vector<SnapshotState>> done) = 0;
  /// The slot after which every outcome is still to come.
  [[nodiscard]] virtual ledger::Slot position() const = 0;
  /// For a slot from 1 to `position`.
  [[nodiscard]] virtual Digest chain_at(ledger::Slot slot) const = 0;

  /// Never older than one that any replica of this center gave before, unless it is marked as possibly stale.
  virtual void latest(bool allow_stale, Answered<SolutionRead> done) = 0;
  /// The newest that this replica knows of, without asking its siblings. It is marked as possibly stale.
  virtual void newest_known(Answered<SolutionRead> done) = 0;
  /// One that no majority knows to have been shown needs `allow_stale`, and is then marked as possibly stale.
  virtual void solution(SnapshotId snapshot, bool allow_stale, Answered<SolutionRead> done) = 0;
  /// Newest first, back to when this center joined. Some may have expired.
  virtual void list_solutions(SolutionRange range, Answered<std::vector<ListedSolution>> done) = 0;
  [[nodiscard]] virtual bool has_expired(SnapshotId solution) const = 0;
  /// About the most that a read of this center's part takes, with its text.
  virtual void bytes_to_read(SnapshotId solution, Answered<std::size_t> done) = 0;
  /// This center's base case, or its state after any center's outage.
  virtual void area(std::shared_ptr<const Solution> solution, std::optional<solver::OutageKey> outage,
                    Answered<AreaRead> done) = 0;
  /// The last state that held on the way to a collapse. Any other outage is refused.
  virtual void last_state(std::shared_ptr<const Solution> solution, solver::OutageKey outage,
                          Answered<AreaRead> done) = 0;
  /// Counted from the oldest area's measurement. Never negative, whatever the clocks say.
  [[nodiscard]] virtual double age_s(const peer::Published& record) const = 0;
};

/// The answer of a replica that is not healthy.
Refusal not_caught_up();

WallTime oldest_measurement(const peer::Published& record);
ReplicaId combiner_of(const peer::Published& record);

}  // namespace tieline::node
