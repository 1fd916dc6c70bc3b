#include "node/service/diagnosis.hpp"

#include <algorithm>

#include "base/malformed.hpp"
#include "grid/stored/encoding.hpp"
#include "proto/stored.pb.h"

namespace tieline::node {
namespace {

/// A client that asks for a snapshot's state must get it, also while a sibling that has the submission is away.
constexpr Duration longest_wait = std::chrono::seconds(2);

const peer::SealedArea* area_of(CenterId center, const google::protobuf::RepeatedPtrField<peer::SealedArea>& areas) {
  const auto found = std::ranges::find(areas, raw(center), &peer::SealedArea::center);
  return found == areas.end() ? nullptr : &*found;
}

/// Where the solver could name nobody, every center may be the one.
bool suspects(const peer::Incomplete& refusal, CenterId center) {
  return refusal.suspect_centers().empty() || std::ranges::count(refusal.suspect_centers(), raw(center)) > 0;
}

/// Against the middle one of the other centers' times.
double lead_s(const peer::Incomplete& refusal, const peer::SealedArea& own) {
  std::vector<std::int64_t> others_us;
  for (const peer::SealedArea& area : refusal.areas()) {
    if (area.center() != own.center()) {
      others_us.push_back(area.measured_at_us());
    }
  }
  std::ranges::sort(others_us);
  return 1e-6 * static_cast<double>(own.measured_at_us() - others_us.at(others_us.size() / 2));
}

/// Of two centers, either may be the one that is out of step.
std::optional<CenterId> lone_submitter(const peer::Incomplete& refusal, const Membership& membership) {
  std::vector<CenterId> in_time;
  for (const Center& center : membership.centers) {
    if (std::ranges::count(refusal.missing_centers(), raw(center.id)) == 0) {
      in_time.push_back(center.id);
    }
  }
  const bool is_lone =
      refusal.unfinished() == peer::STAGE_SUBMISSIONS && refusal.missing_centers_size() > 1 && in_time.size() == 1;
  return is_lone ? std::optional(in_time.front()) : std::nullopt;
}

Diagnosis of_ties(const peer::Incomplete& refusal, const grid::Grid& model) {
  Diagnosis diagnosis;
  for (const std::uint32_t id : refusal.disputed_ties()) {
    if (const auto tie = std::ranges::find(model.ties, TieId{id}, &grid::HalfTie::id); tie != model.ties.end()) {
      diagnosis.ties.push_back({*tie, model.buses[tie->bus].number});
    }
  }
  for (const grid::DcTerminal& terminal : model.dc_terminals) {
    if (terminal.peer != CenterId{} && std::ranges::count(refusal.disputed_dc_lines(), terminal.element) > 0) {
      diagnosis.dc_lines.push_back({terminal, model.buses[terminal.bus].number});
    }
  }
  return diagnosis;
}

}  // namespace

void Diagnoses::of(const peer::Incomplete& refusal, Done done) {
  if (const std::optional<CenterId> lone = lone_submitter(refusal, context_.membership)) {
    done(std::make_shared<const Diagnosis>(Diagnosis{.lone_submitter = lone}));
    return;
  }
  const peer::SealedArea* own = area_of(context_.self.center, refusal.areas());
  if (own == nullptr || !suspects(refusal, context_.self.center)) {
    done(nullptr);
    return;
  }
  if (refusal.reason() == peer::REASON_MEASUREMENTS_APART) {
    done(std::make_shared<const Diagnosis>(Diagnosis{.lead_s = lead_s(refusal, *own)}));
    return;
  }
  const auto diagnose = [&](const Answered<Shared>& found) {
    load(*own, then<Input>(found, [this, refusal, found](const Input& input) { examine(refusal, input, found); }));
  };
  auto answer = [done = std::move(done)](const std::optional<Answer<Shared>>& found) {
    const Shared* diagnosis = found ? std::get_if<Shared>(&*found) : nullptr;
    done(diagnosis != nullptr ? *diagnosis : std::make_shared<const Diagnosis>(Diagnosis{.unreadable = true}));
  };
  recent_.get(SnapshotId{refusal.snapshot()}, diagnose,
              or_nothing_after<Answer<Shared>>(context_.runtime, longest_wait, std::move(answer)));
}

void Diagnoses::load(const peer::SealedArea& area, const Answered<Input>& done) {
  const auto model = Digest::from_bytes(area.model());
  const auto submission = Digest::from_bytes(area.submission());
  if (!model || !submission) {
    done(Refusal{Obstacle::broken, "the ledger names the inputs by malformed digests"});
    return;
  }
  context_.model_cache.load(
      *model, [this, digest = *submission, done](std::shared_ptr<const solver::AreaSolver> solver) {
        context_.store.fetch(digest, [this, solver = std::move(solver),
                                      done](const store::ReplicatedStore::Fetched& fetched) {
          if (!solver || !fetched.blob) {
            done(Refusal{fetched.expired ? Obstacle::expired : Obstacle::unavailable, "the inputs are not in reach"});
            return;
          }
          auto decode = [solver, content = fetched.blob->content] {
            center::Submission stored;
            require(stored.ParseFromString(*content), "a stored submission can be read");
            const grid::Grid& grid = solver->model().grid;
            const SharedGrid registered(solver, &grid);
            return Input{
                registered, grid.equipment ? std::make_shared<const grid::Grid>(with_snapshot(grid, {})) : registered,
                std::make_shared<const grid::Grid>(with_snapshot(grid, grid::decode_snapshot(stored.readings())))};
          };
          compute_answer(context_.runtime, Urgency::read, std::move(decode), done);
        });
      });
}

void Diagnoses::examine(const peer::Incomplete& refusal, const Input& input, const Answered<Shared>& done) {
  if (refusal.reason() == peer::REASON_TIE_DISAGREEMENT) {
    Diagnosis diagnosis = of_ties(refusal, *input.grid);
    diagnosis.model = input.registered;
    done(std::make_shared<const Diagnosis>(std::move(diagnosis)));
    return;
  }
  const auto compare = [this, input, done](SharedGrid usual, std::optional<SnapshotId> snapshot) {
    auto work = [input, usual = std::move(usual), snapshot] {
      const auto find = snapshot ? grid::largest_departures : grid::first_suspects;
      return std::make_shared<const Diagnosis>(
          Diagnosis{.departures = find(*input.grid, *usual), .compared_with = snapshot, .model = input.registered});
    };
    compute_answer(context_.runtime, Urgency::read, std::move(work), done);
  };
  const SnapshotId last{refusal.last_published()};
  const std::optional<ledger::Entry> entry = context_.ledger.outcome(last);
  const peer::SealedArea* before = entry ? area_of(context_.self.center, entry->record.published().areas()) : nullptr;
  if (before == nullptr) {
    compare(input.model, std::nullopt);
    return;
  }
  load(*before, [input, compare, last](const Answer<Input>& loaded) {
    const Input* usual = std::get_if<Input>(&loaded);
    usual != nullptr ? compare(usual->grid, last) : compare(input.model, std::nullopt);
  });
}

}  // namespace tieline::node
