#include "node/settings/charter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>

#include "base/check.hpp"
#include "ledger/quorum.hpp"
#include "node/identity/certificates.hpp"
#include "node/settings/toml_table.hpp"

namespace tieline::node {
namespace {

using Changes = std::vector<std::string>;

std::vector<std::string> settings_lines(const Settings& settings) {
  using Seconds = std::chrono::duration<double>;
  return {fmt::format("slack = \"{}\"", settings.physics.slack == SlackRule::shared ? "shared" : "reference"),
          fmt::format("q_limits = {}", settings.physics.q_limits),
          fmt::format("deadline_s = {}", Seconds(settings.deadline).count()),
          fmt::format("cycle_s = {}", Seconds(settings.cycle).count())};
}

std::string centers_line(std::string_view key, const std::vector<CenterId>& centers, const Membership& membership) {
  std::vector<std::string> names;
  names.reserve(centers.size());
  for (const CenterId center : centers) {
    names.push_back(in_quotes(membership.name_of(center)));
  }
  return fmt::format("{} = [{}]", key, fmt::join(names, ", "));
}

std::string precedence_line(const FederationConfig& federation) {
  return centers_line("precedence", federation.settings.precedence, federation.membership);
}

std::string hubs_line(const FederationConfig& federation) {
  return centers_line("hubs", federation.hubs, federation.membership);
}

void compare_settings(const Settings& present, const Settings& next, Changes& changes) {
  const std::vector<std::string> before = settings_lines(present);
  const std::vector<std::string> after = settings_lines(next);
  for (std::size_t line = 0; line < before.size(); ++line) {
    if (before[line] != after[line]) {
      changes.push_back(fmt::format("{} becomes {}", before[line], after[line]));
    }
  }
  if (present.physics.settles != next.physics.settles) {
    changes.push_back(fmt::format("settle = {} becomes settle = {}", present.physics.settles, next.physics.settles));
  }
}

void compare_replicas(const Center& center, const Card& present, const Card& next, Changes& changes) {
  if (next.replicas.size() < present.replicas.size()) {
    throw InputError(
        fmt::format("{} has {} replicas, and a center cannot have fewer", center.name, present.replicas.size()));
  }
  std::uint32_t fresh = 0;
  for (std::size_t index = 0; index < next.replicas.size(); ++index) {
    const std::string address = next.replicas[index].text();
    const bool added = index >= present.replicas.size();
    if (added || address != present.replicas[index].text()) {
      changes.push_back(fmt::format("{}/{} {} {}", center.name, index, added ? "is added at" : "moves to", address));
      ++fresh;
    }
  }
  // Otherwise a majority with empty disks could take the center for a new one.
  if (fresh >= center.majority()) {
    throw InputError(fmt::format("{} of the {} replicas of {} would be new or moved; change at most {} at a time",
                                 fresh, center.replicas, center.name, center.majority() - 1));
  }
}

void compare_authorities(const Center& center, const Card& present, const Card& next, Changes& changes) {
  if (present.fingerprint() == next.fingerprint()) {
    return;
  }
  const std::vector<std::string> before = certificates_in(present.authority_pem);
  const std::vector<std::string> after = certificates_in(next.authority_pem);
  // Otherwise its replicas would be cut off at once, and one that missed the amendment could never learn of it.
  if (std::ranges::find_first_of(before, after) == before.end()) {
    throw InputError(fmt::format(
        "{} must keep its authority until a new one is adopted beside it; see renew --authority", center.name));
  }
  const bool adds = std::ranges::count(before, after.front()) == 0;
  const auto kept = std::span(after).subspan(adds ? 1 : 0);
  // Authorities come in front and go from the end. The order decides whose certificates retire whose.
  if (kept.size() > before.size() || !std::equal(kept.begin(), kept.end(), before.begin())) {
    throw InputError(fmt::format("the card of {} is out of date: it {}; ask for its present one", center.name,
                                 kept.front() == before.front() ? "brings back an authority that was dropped"
                                                                : "lacks the center's newest authority"));
  }
  std::vector<std::string_view> steps;
  if (adds) {
    steps.emplace_back("adds a new authority");
  }
  if (kept.size() < before.size()) {
    steps.emplace_back("drops its old authority");
  }
  changes.push_back(fmt::format("{} {}, and has the fingerprint {}", center.name,
                                steps.empty() ? "keeps its authority" : fmt::to_string(fmt::join(steps, " and ")),
                                next.fingerprint()));
}

void compare_member(const Center& center, const FederationConfig& present, const FederationConfig& next,
                    Changes& changes) {
  const Card& card = next.cards.at(center.id);
  const Center* before = present.membership.find(center.id);
  if (before == nullptr) {
    changes.push_back(fmt::format("{} joins as center {} with {} replicas, fingerprint {}", center.name, raw(center.id),
                                  center.replicas, card.fingerprint()));
  } else if (before->name != center.name) {
    throw InputError(fmt::format("center {} must keep its name, {}", raw(center.id), before->name));
  } else {
    compare_authorities(center, present.cards.at(center.id), card, changes);
    compare_replicas(center, present.cards.at(center.id), card, changes);
  }
}

void compare_former(const Membership& present, const Membership& next, Changes& changes) {
  const auto names = [](const std::vector<Center>& centers) {
    std::set<std::string> all;
    for (const Center& center : centers) {
      all.insert(fmt::format("{} ({})", center.name, raw(center.id)));
    }
    return all;
  };
  std::vector<Center> former = present.former;
  for (const Center& center : present.centers) {
    if (next.find(center.id) == nullptr) {
      former.push_back(center);
      changes.push_back(center.name + " leaves");
    }
  }
  if (names(former) != names(next.former)) {
    throw InputError(fmt::format("[[former]] must list just the centers that have left: {}",
                                 former.empty() ? "none" : fmt::to_string(fmt::join(names(former), ", "))));
  }
}

std::string boundaries_text(const Membership& membership) {
  std::string text;
  for (const Boundary& each : membership.boundaries) {
    text += fmt::format("\n[[boundaries]]\nname = {}\ntie = {}\nfrom = {}\nto = {}\nbase_kv = {}\n",
                        in_quotes(each.name), raw(each.tie), in_quotes(membership.name_of(each.from)),
                        in_quotes(membership.name_of(each.to)), each.base_kv);
  }
  return text;
}

void compare_boundaries(const Membership& present, const Membership& next, Changes& changes) {
  for (const Boundary& each : present.boundaries) {
    if (std::ranges::count(next.boundaries, each.name, &Boundary::name) == 0) {
      changes.push_back(fmt::format("the boundary {} is no longer a tie", in_quotes(each.name)));
    }
  }
  for (const Boundary& each : next.boundaries) {
    if (std::ranges::count(present.boundaries, each) == 0) {
      changes.push_back(fmt::format("the boundary {} becomes tie {} from {} to {}, at {} kV", in_quotes(each.name),
                                    raw(each.tie), next.name_of(each.from), next.name_of(each.to), each.base_kv));
    }
  }
}

}  // namespace

std::string charter_text(const FederationConfig& federation) {
  const Membership& membership = federation.membership;
  std::string text = fmt::format("# Public, and the same at every center.\nformat = {}\n", config_format);
  if (membership.revision > 0) {
    text += fmt::format("revision = {}\n", membership.revision);
  }
  text += fmt::format("\n[settings]\n{}\n", fmt::join(settings_lines(federation.settings), "\n"));
  // A charter without it keeps the text, and so the digest, that the ledger has.
  text += federation.settings.physics.settles ? "settle = true\n" : "";
  if (!federation.settings.precedence.empty()) {
    text += precedence_line(federation) + "\n";
  }
  text += federation.hubs.empty() ? "" : hubs_line(federation) + "\n";
  for (const Center& center : membership.centers) {
    text += "\n[[centers]]\n" + member_text(center, federation.cards.at(center.id));
  }
  for (const Center& center : membership.former) {
    text += fmt::format("\n[[former]]\nid = {}\nname = {}\n", raw(center.id), in_quotes(center.name));
  }
  return text + boundaries_text(membership);
}

std::vector<std::string> terms_of(const FederationConfig& federation) {
  const Membership& membership = federation.membership;
  std::string members;
  for (const Center& center : membership.centers) {
    members += fmt::format("{} {} {}\n", raw(center.id), center.name, center.replicas);
  }
  std::vector<std::string> terms = settings_lines(federation.settings);
  terms.push_back(fmt::format("{} centers with {} replicas, list {:.16}", membership.centers.size(),
                              membership.replicas().size(), Digest::of(members).hex()));
  terms.back() += federation.settings.physics.settles ? ", settle = true" : "";
  if (!federation.settings.precedence.empty()) {
    terms.back() += fmt::format(", precedence {:.16}", Digest::of(precedence_line(federation)).hex());
  }
  if (!federation.hubs.empty()) {
    terms.back() += fmt::format(", hubs {:.16}", Digest::of(hubs_line(federation)).hex());
  }
  if (!membership.boundaries.empty()) {
    terms.back() += fmt::format(", boundaries {:.16}", Digest::of(boundaries_text(membership)).hex());
  }
  return terms;
}

Motion move_to(const FederationConfig& present, const FederationConfig& next) {
  const Membership& before = present.membership;
  const Membership& after = next.membership;
  if (after.revision != before.revision + 1) {
    throw InputError(fmt::format("this is revision {}, and the federation is at {}; make it anew with federate --amend",
                                 after.revision, before.revision));
  }
  Motion motion;
  compare_former(before, after, motion.changes);
  for (const Center& center : after.centers) {
    compare_member(center, present, next, motion.changes);
  }
  compare_settings(present.settings, next.settings, motion.changes);
  if (present.settings.precedence != next.settings.precedence) {
    motion.changes.push_back(fmt::format("{} becomes {}", precedence_line(present), precedence_line(next)));
  }
  if (present.hubs != next.hubs) {
    motion.changes.push_back(fmt::format("{} becomes {}", hubs_line(present), hubs_line(next)));
  }
  compare_boundaries(before, after, motion.changes);
  if (motion.changes.empty()) {
    throw InputError("no member, address or setting changes; ties and models need no amendment");
  }
  const auto stays = [&](const Center& center) { return after.find(center.id) != nullptr; };
  const auto staying = static_cast<std::size_t>(std::ranges::count_if(before.centers, stays));
  if (2 * staying < after.centers.size()) {
    throw InputError("newcomers would outnumber the centers that stay; admit fewer at a time");
  }
  for (const Center& center : before.centers) {
    if (stays(center) || 2 * staying <= before.centers.size()) {
      motion.amendment.add_approvers(raw(center.id));
    }
  }
  motion.amendment.set_revision(after.revision);
  motion.amendment.set_charter(charter_text(next));
  return motion;
}

void require_quorum_without(const Membership& present, const std::function<bool(ReplicaId)>& moves) {
  if (ledger::is_quorum(present, std::not_fn(moves))) {
    return;
  }
  std::vector<std::string> names;
  for (const ReplicaId replica : present.replicas()) {
    if (moves(replica)) {
      names.push_back(fmt::format("{}/{}", present.name_of(replica.center), replica.index));
    }
  }
  throw InputError(
      fmt::format("without {} the federation has no quorum, so the move could never be approved; run each replica at "
                  "its present address, grow its center to three replicas first, and then move one at a time",
                  fmt::join(names, " and ")));
}

}  // namespace tieline::node
