#include "api/charter_calls.hpp"

#include "api/calls.hpp"
#include "api/newcomers.hpp"
#include "base/microseconds.hpp"
#include "node/identity/endorsements.hpp"
#include "node/service/unready_reason.hpp"
#include "node/settings/charter.hpp"

namespace tieline::api {
namespace {

using Awaited = std::vector<CenterId>;

constexpr Duration look_for_newcomers = std::chrono::milliseconds(500);
constexpr const char* approval_notes = "approval/";
constexpr const char* held_key = "approval/held";

std::optional<peer::Amendment> lawful_amendment(const node::FederationConfig& present,
                                                const node::FederationConfig& next) {
  try {
    return node::move_to(present, next).amendment;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

}  // namespace

CharterCalls::CharterCalls(const Server::Context& context)
    : service_(context.service),
      runtime_(context.runtime),
      store_(context.store),
      certificates_(context.certificates),
      trust_if_pending_(context.trust_if_pending),
      config_(context.config) {}

void CharterCalls::follow_held_approvals() {
  if (store_ != nullptr) {
    store_->watch_notes(approval_notes, [weak = weak_from_this()](const store::KeyedNote& seen) {
      if (const auto self = weak.lock()) {
        self->hold(seen.second.value());
      }
    });
  }
}

void CharterCalls::approve(Request& request, const Respond& respond) {
  const auto judge = [self = shared_from_this(), dry_run = request.query.flag("dry_run").value_or(false),
                      allowed = request.allowed, respond](const node::FederationConfig& next) {
    try {
      allowed() ? self->approve_charter(next, dry_run, respond) : respond(token_ended());
    } catch (const InputError& error) {
      respond(failure({node::Obstacle::bad_input, error.what()}));
    }
  };
  node::compute_answer(
      runtime_, Urgency::read,
      [body = std::move(request.body)] { return node::parse_federation(body, "the amendment"); },
      or_refuse<node::FederationConfig>(respond, judge));
}

node::ApprovalRequest CharterCalls::request_for(const node::FederationConfig& next) const {
  const Center* after = next.membership.find(config_.self.center);
  node::NodeConfig signer = config_;
  signer.certificate_pem = certificates_.own();
  return {.amendment = node::move_to(federation_, next).amendment,
          .endorsement = node::endorse(signer, next),
          .grows_here = after != nullptr && after->replicas > config_.center().replicas,
          .physics = next.settings.physics};
}

void CharterCalls::approve_charter(const node::FederationConfig& next, bool dry_run, const Respond& respond) {
  const Membership& present = federation_.membership;
  // Only then is this replica's charter known to be the ledger's.
  if (!service_.healthy()) {
    // The centers that it waits for may have their certificates from the very authorities that this brings.
    if (const auto amendment = lawful_amendment(federation_, next); amendment && !dry_run) {
      trust_if_pending_(*amendment);
    }
    respond(failure(node::not_caught_up()));
    return;
  }
  const std::string text = node::charter_text(next);
  if (text == node::charter_text(federation_)) {
    respond({.start = render_approval(present.revision, {}, {}, present)});
    return;
  }
  const node::Motion motion = node::move_to(federation_, next);
  certificates_.require_valid_under(next);
  node::ApprovalRequest request = request_for(next);
  request.dry_run = dry_run;
  const auto self = shared_from_this();
  const auto tell = [respond, motion, present](const Awaited& awaited,
                                               const std::vector<node::Address>& held_for = {}) {
    respond({.start = render_approval(motion.amendment.revision(), motion.changes, awaited, present, held_for)});
  };
  const Task give = [=] { self->service_.approve(request, or_refuse<Awaited>(respond, tell)); };
  const std::vector<node::Address> needed = needed_newcomers(config_.self.center, federation_, next);
  if (dry_run || needed.empty()) {
    held_ && !dry_run ? save_held("", respond, give) : give();
    return;
  }
  const auto hold_it = [=](const Awaited& awaited) {
    const Task answer = [=] {
      const bool they_run = self->held_ && self->held_->charter == text && *self->held_->newcomers_run;
      they_run ? give() : tell(awaited, needed);
    };
    // Sooner than the held approval is given, which may end this run.
    const Task answer_soon = [=] { self->runtime_.after(look_for_newcomers / 2, answer); };
    std::ranges::count(awaited, self->config_.self.center) == 0 ? give() : self->save_held(text, respond, answer_soon);
  };
  request.dry_run = true;
  service_.approve(request, or_refuse<Awaited>(respond, hold_it));
}

void CharterCalls::save_held(const std::string& charter, const Respond& respond, const Task& next) {
  check(store_ != nullptr, "a server whose center grows has a store");
  center::Note note;
  note.set_version(
      std::max<std::uint64_t>(store_->note(held_key).version() + 1, microseconds_of(runtime_.wall_time())));
  note.set_value(charter);
  store_->write_note(held_key, std::move(note), [respond, next](store::Saved saved) {
    saved == store::Saved::yes
        ? next()
        : respond(failure(
              {saved == store::Saved::disk_full ? node::Obstacle::disk_full : node::Obstacle::unavailable,
               "this center's replicas could not save the approval; it may yet take effect, so give it again"}));
  });
}

void CharterCalls::hold(const std::string& charter) {
  held_ = nullptr;
  if (charter.empty()) {
    return;
  }
  // It lapses once any amendment is adopted.
  if (const auto next = node::parse_federation(charter, "the held amendment"); lawful_amendment(federation_, next)) {
    held_ = std::make_shared<Held>(charter, request_for(next),
                                   watch_for_listeners(needed_newcomers(config_.self.center, federation_, next)));
    approve_once_they_run(held_);
  }
}

void CharterCalls::approve_once_they_run(const std::weak_ptr<Held>& approval) {
  runtime_.after(look_for_newcomers, [self = shared_from_this(), approval] {
    const auto held = approval.lock();
    if (!held) {
      return;
    }
    if (!*held->newcomers_run) {
      self->approve_once_they_run(approval);
      return;
    }
    self->service_.approve(held->request, [self, approval](const node::Answer<Awaited>& answer) {
      if (std::holds_alternative<node::Refusal>(answer)) {
        self->approve_once_they_run(approval);
      }
    });
  });
}

void CharterCalls::charter(Request& request, const Respond& respond) {
  if (!request.query.flag("allow_stale").value_or(false) && !service_.healthy()) {
    respond(failure(node::not_caught_up()));
    return;
  }
  JsonWriter json;
  json.object([&] {
    json.field("charter", node::charter_text(federation_)).field("settings", config_.shared_settings);
    if (held_) {
      json.field("held", held_->charter);
    }
  });
  respond({.start = json.take()});
}

}  // namespace tieline::api
