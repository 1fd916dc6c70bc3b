#include "node/service/archive.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "grid/stored/encoding.hpp"
#include "solver/results/packed_results.hpp"

namespace tieline::node {
namespace {

/// An assessment this small, with its roster, unpacks in under a millisecond, which is less than a wait for a busy
/// compute thread.
constexpr std::size_t unpacked_in_place_bytes = 96 << 10;

void parse(const Blob& blob, google::protobuf::MessageLite& message) {
  if (!message.ParseFromString(*blob.content)) {
    throw std::runtime_error(fmt::format("stored blob {} is not a {}", blob.digest.hex(), message.GetTypeName()));
  }
}

}  // namespace

Physics physics_of(const center::Seal& seal) {
  return {seal.slack_at_reference() ? SlackRule::reference : SlackRule::shared, !seal.without_q_limits(),
          static_cast<Rules>(seal.rules()), seal.settles()};
}

Archive::Archive(const ClientService::Context& context)
    : context_(context), solutions_(context.runtime, 3), parts_(context.runtime, 2), states_(context.runtime, 1) {}

void Archive::fetch(const std::string& digest, Subject what, Answered<Blob> done) {
  const std::optional<Digest> name = Digest::from_bytes(digest);
  if (!name) {
    done(Refusal{Obstacle::broken, fmt::format("the record of {} has a malformed digest", what.text)});
    return;
  }
  context_.store.fetch(*name, [this, what = std::move(what),
                               done = std::move(done)](store::ReplicatedStore::Fetched fetched) {
    if (fetched.blob) {
      done(std::move(*fetched.blob));
    } else if (fetched.expired) {
      done(Refusal{Obstacle::expired, fmt::format("{} has expired under this center's retention limits", what.text)});
    } else if (fetched.lost || context_.store.has_lost(what.snapshot)) {
      done(Refusal{
          Obstacle::unavailable,
          fmt::format(
              "{} was lost at every replica of this center. Only a backup or an archive that has it can bring it back",
              what.text)});
    } else {
      done(Refusal{Obstacle::unavailable, fmt::format("no replica in reach has {} now", what.text)});
    }
  });
}

void Archive::fetch_roster(const Blob& assessment, const Subject& what, const Answered<Blob>& done) {
  if (const std::optional<std::string> digest = solver::roster_of(*assessment.content); !digest) {
    done(Blob::of(""));
  } else if (last_roster_ && last_roster_->digest.bytes() == *digest) {
    done(*last_roster_);
  } else {
    fetch(*digest, what, then<Blob>(done, [this, done](const Blob& roster) { done(last_roster_.emplace(roster)); }));
  }
}

void Archive::solution(const ledger::Entry& entry, Answered<std::shared_ptr<const Solution>> done) {
  using Shared = std::shared_ptr<const Solution>;
  const peer::Published& record = entry.record.published();
  if (std::ranges::count(record.areas(), raw(context_.self.center), &peer::SealedArea::center) == 0) {
    done(Refusal{Obstacle::expired, fmt::format("solution {} is from before this center joined", record.snapshot())});
    return;
  }
  const auto load = [&](const Answered<Shared>& loaded) {
    // Publish latency ends with the newest solution. Readers of older ones must not get ahead of a solve.
    const std::optional<ledger::Entry> newest = context_.ledger.latest_published();
    const Urgency urgency = newest && newest->slot > entry.slot ? Urgency::read : Urgency::critical;
    const Subject what{SnapshotId{record.snapshot()}, fmt::format("solution {}", record.snapshot())};
    auto read = [this, record, chain = entry.chain, urgency, what, loaded](const Blob& blob) {
      fetch_roster(blob, what, then<Blob>(loaded, [=, this](const Blob& roster) {
                     auto work = [record, chain, blob, roster] {
                       const auto solution = std::make_shared<Solution>(record, chain);
                       solver::unpack(*blob.content, *roster.content, solution->assessment);
                       return Shared(solution);
                     };
                     if (blob.content->size() + roster.content->size() <= unpacked_in_place_bytes) {
                       loaded(attempt<Shared>(work));
                     } else {
                       compute_answer(context_.runtime, urgency, std::move(work), loaded);
                     }
                   }));
    };
    fetch(record.assessment(), what, then<Blob>(loaded, std::move(read)));
  };
  if (context_.store.has_expired(SnapshotId{record.snapshot()})) {
    load(done);  // The answer must not depend on what this replica has read lately.
    return;
  }
  solutions_.get(SnapshotId{record.snapshot()}, load, std::move(done));
}

bool Archive::is_newest(const Solution& solution) const {
  const std::optional<ledger::Entry> newest = context_.ledger.latest_published();
  return newest && newest->chain == solution.digest;
}

// A solution stays readable without the one before it.
void Archive::find_jumps(const SharedSolution& solution, const std::function<void(std::vector<Jump>)>& done) {
  const auto compare = [this, solution, done](const TieFlows& before) {
    std::vector<Jump> jumps = jumps_in_interchange(before, solution->assessment.ties(), context_.self.center);
    if (is_newest(*solution)) {
      last_ties_ = {SnapshotId{solution->record.snapshot()}, solution->assessment.ties()};
    }
    done(std::move(jumps));
  };
  const auto load = [this, compare](const Answer<std::vector<ListedSolution>>& answer) {
    const auto* listed = std::get_if<std::vector<ListedSolution>>(&answer);
    if (listed == nullptr || listed->empty()) {
      compare({});
    } else if (listed->front().snapshot == last_ties_.first) {
      compare(last_ties_.second);
    } else {
      this->solution(context_.ledger.outcome(listed->front().snapshot).value(), [compare](const auto& read) {
        const auto* before = std::get_if<SharedSolution>(&read);
        compare(before != nullptr ? (*before)->assessment.ties() : TieFlows());
      });
    }
  };
  list_solutions(context_, oldest_times_, context_.ledger.position(),
                 {.before = SnapshotId{solution->record.snapshot()}}, load);
}

void Archive::part_of(const SharedSolution& solution, Answered<SharedPart> done) {
  const auto load = [&](const Answered<SharedPart>& loaded) {
    find_jumps(solution, [=, this](std::vector<Jump> jumps) { load_part(solution, std::move(jumps), loaded); });
  };
  parts_.get(SnapshotId{solution->record.snapshot()}, load, std::move(done));
}

void Archive::load_part(const SharedSolution& solution, std::vector<Jump> jumps, const Answered<SharedPart>& done) {
  const peer::Published& record = solution->record;
  const auto own = std::ranges::find(record.areas(), raw(context_.self.center), &peer::SealedArea::center);
  check(own != record.areas().end(), "a solution that was read has this center in it");
  const Subject what{SnapshotId{record.snapshot()},
                     fmt::format("this center's part of solution {}", record.snapshot())};
  fetch(own->seal(), what,
        then<Blob>(done, [this, solution, jumps = std::move(jumps), area = *own, what, done](const Blob& seal) {
          auto part = std::make_shared<Part>();
          part->solution = solution;
          part->jumps = jumps;
          const std::optional<Digest> model = Digest::from_bytes(area.model());
          if (!model || !part->seal.ParseFromString(*seal.content)) {
            done(Refusal{Obstacle::broken, fmt::format("the seal of {} is malformed", what.text)});
            return;
          }
          context_.model_cache.load_to_read(*model, [=, this](std::shared_ptr<const solver::AreaSolver> solver) {
            part->solver = std::move(solver);
            load_results(area, what, part, done);
          });
        }));
}

void Archive::load_results(const peer::SealedArea& area, const Subject& what, std::shared_ptr<Part> part,
                           const Answered<SharedPart>& done) {
  if (!part->solver) {
    done(Refusal{Obstacle::unavailable, fmt::format("no replica in reach has the model for {} now", what.text)});
    return;
  }
  fetch(area.submission(), what, then<Blob>(done, [this, what, part = std::move(part), done](const Blob& submission) {
          fetch(part->seal.results(), what, then<Blob>(done, [=, this](const Blob& results) {
                  auto decode = [part, submission, results] {
                    part->solver = round::with_physics(part->solver, physics_of(part->seal));
                    center::Submission submitted;
                    parse(submission, submitted);
                    part->readings = grid::decode_snapshot(submitted.readings());
                    solver::unpack(*results.content, part->solution->assessment, part->results);
                    return SharedPart(part);
                  };
                  compute_answer(context_.runtime, Urgency::read, std::move(decode), done);
                }));
        }));
}

void Archive::report_outage(const SharedPart& part, OutagePlace place, const Answered<AreaRead>& done) {
  const SnapshotId snapshot{part->solution->record.snapshot()};
  const auto load = [&](const Answered<SharedStates>& loaded) {
    fetch(part->seal.outage_states(), {snapshot, fmt::format("the detail of solution {}'s outages", raw(snapshot))},
          then<Blob>(loaded, [this, solution = part->solution, loaded](const Blob& blob) {
            auto index = [blob, solution] {
              return std::make_shared<const solver::StateIndex>(blob.content, solution->assessment.outages());
            };
            compute_answer(context_.runtime, Urgency::read, std::move(index), loaded);
          }));
  };
  auto report = [this, part, place, done](SharedStates states) {
    auto rebuild = [part, place, states = std::move(states)] {
      return read_outage({part->solver, {part, &part->readings}, part->results}, part->solution->assessment, *states,
                         place);
    };
    compute_answer(context_.runtime, Urgency::read, std::move(rebuild), done);
  };
  states_.get(snapshot, load, then<SharedStates>(done, std::move(report)));
}

void Archive::area(const std::shared_ptr<const Solution>& solution, std::optional<solver::OutageKey> outage,
                   peer::Reason expected, const Answered<AreaRead>& done) {
  const SnapshotId snapshot{solution->record.snapshot()};
  std::optional<OutagePlace> place;
  if (outage) {
    auto found = locate(*outage, expected, solution->assessment, fmt::format("solution {}", raw(snapshot)));
    if (auto* refusal = std::get_if<Refusal>(&found)) {
      done(std::move(*refusal));
      return;
    }
    place = std::get<OutagePlace>(found);
  }
  auto report = [this, place, done](const SharedPart& part) {
    if (place) {
      report_outage(part, *place, done);
      return;
    }
    auto rebuild = [part] {
      AreaRead read = read_base_case({part->solver, {part, &part->readings}, part->results});
      read.jumps = part->jumps;
      return read;
    };
    compute_answer(context_.runtime, Urgency::read, std::move(rebuild), done);
  };
  part_of(solution, then<SharedPart>(done, std::move(report)));
}

void Archive::bytes_to_read(const ledger::Entry& entry, const Answered<std::size_t>& done) {
  const auto tell = [done](const SharedPart& part) { done(node::bytes_to_read(*part->solver, part->results)); };
  solution(entry, then<SharedSolution>(done, [this, done, tell](const SharedSolution& solution) {
             part_of(solution, then<SharedPart>(done, tell));
           }));
}

}  // namespace tieline::node
