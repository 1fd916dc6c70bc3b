#include "messaging/strain.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tieline::messaging {
namespace {

using namespace std::chrono_literals;

/// A failure under overload must still be noticed with most of the deadline left.
constexpr int allowances_in_a_deadline = 16;
constexpr Duration longest_allowance = 1500ms;
constexpr int allowances_between_spells = 4;
/// The allowance halves in 44 ticks. They stop between snapshots, so the next begins with what the last has learnt.
constexpr int ticks_to_fade = 64;
constexpr int ticks_until_calm = 100;
constexpr int fitful_from = 5;
constexpr int ticks_in_the_share = 12;
constexpr std::chrono::duration<double> stall_half_life = 500ms;

}  // namespace

Strain::Strain(Duration deadline)
    : most_allowance_(std::clamp(deadline / allowances_in_a_deadline, least_allowance, longest_allowance)) {}

Duration Strain::stretched(Duration wait) const {
  return std::chrono::round<Duration>(wait * (std::chrono::duration<double>(allowance_) / least_allowance));
}

void Strain::allow_for(Duration delay) {
  allowance_ = std::clamp(2 * delay, allowance_, std::min(2 * allowance_, most_allowance_));
}

// A pause is one spell of delay, however many replies it holds up, and says nothing about the next. Overload recurs.
void Strain::note_late_replica(Instant now, Duration delay) {
  if (const Instant began_at = now - delay; began_at >= spell_seen_at_) {
    spell_recurs_ = began_at - allowances_between_spells * allowance_ < std::exchange(spell_seen_at_, now);
  }
  if (spell_recurs_) {
    allow_for(delay);
  }
}

Duration Strain::recent_stall(Instant now) const {
  return stall_ == Duration() ? stall_
                              : std::chrono::round<Duration>(stall_ * std::exp2((stalled_at_ - now) / stall_half_life));
}

void Strain::set_floor(Duration floor) {
  floor_ = std::clamp(floor, least_allowance, most_allowance_);
}

void Strain::tick(Instant now, Duration period, Duration stalled, Duration idle) {
  allowance_ = std::max(floor_, allowance_ - allowance_ / ticks_to_fade);
  if (stalled > Duration::zero()) {
    note_late_replica(now, stalled);
    stall_ = std::max(recent_stall(now), stalled);
    stalled_at_ = now;
  }
  calm_ticks_needed_ = stalled > Duration::zero() ? ticks_until_calm : std::max(calm_ticks_needed_ - 1, 0);
  stall_score_ = std::clamp(stall_score_ + (idle > tick_slack ? 2 : -1), 0, 2 * fitful_from);
  runs_in_fits_ = stall_score_ >= (runs_in_fits_ ? 1 : fitful_from);
  fitful_share_ += (std::chrono::duration<double>(idle) / (period + idle) - fitful_share_) / ticks_in_the_share;
}

// One other center's lateness is its own affair, and must not slow the notice of failures everywhere else.
void Strain::note_late_link(CenterId to, Duration delay) {
  if (std::exchange(last_late_, to).value_or(to) != to) {
    allow_for(delay);
  }
}

}  // namespace tieline::messaging
