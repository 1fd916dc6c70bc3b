#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "base/check.hpp"
#include "cli/cards.hpp"
#include "cli/commands.hpp"
#include "cli/options.hpp"
#include "cli/present_charter.hpp"
#include "node/replace_file.hpp"
#include "node/settings/charter.hpp"
#include "node/settings/layout.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

struct FederateOptions {
  std::vector<fs::path> cards;
  std::optional<fs::path> out;
  std::optional<fs::path> amend;
  std::vector<std::string> leaving;
  SettingsOptions settings;
};

std::vector<PublicCard> read_cards(const std::vector<fs::path>& files) {
  std::vector<PublicCard> cards;
  for (const fs::path& file : files) {
    PublicCard card = read_card(file);
    const auto twin = std::ranges::find_if(cards, [&](const PublicCard& other) {
      return other.center.id == card.center.id || other.center.name == card.center.name;
    });
    if (twin != cards.end()) {
      throw InputError(
          fmt::format("{} has the ID or the name of {}", file.string(), files[twin - cards.begin()].string()));
    }
    cards.push_back(std::move(card));
  }
  std::ranges::sort(cards, {}, [](const PublicCard& card) { return card.center.id; });
  return cards;
}

void check_ties(const std::vector<PublicCard>& cards) {
  const TieReview review = review_ties(cards);
  for (const std::string& boundary : review.outer_boundaries) {
    fmt::print("No other card has the boundary {}, so the power that its owner states is drawn there\n", boundary);
  }
  for (const std::string& boundary : review.turned) {
    fmt::print("{}. It must import with --watch, which turns that branch round\n", boundary);
  }
  for (const std::string& remark : review.remarks) {
    fmt::print("{}; it must stay open\n", remark);
  }
  for (const std::string& fault : review.faults) {
    fmt::print(stderr, "tieline: {}\n", fault);
  }
  if (!review.faults.empty()) {
    throw Exit{ExitCode::bad_input};
  }
  fmt::print("The {} cards agree on {} ties.\n", cards.size(), review.matched);
}

/// A card that was merely forgotten must not expel its center.
void retire(const Membership& present, const std::vector<std::string>& leaving, Membership& next) {
  next.former = present.former;
  for (const Center& former : present.former) {
    if (next.find(former.id) != nullptr) {
      throw InputError(
          fmt::format("{} has left, and its ID {} stays taken, since the ledger has its replicas under it; a center "
                      "that returns keeps its name, and makes a new card with init and another ID",
                      former.name, raw(former.id)));
    }
  }
  for (const Center& center : present.centers) {
    if (next.find(center.id) != nullptr) {
      continue;
    }
    if (std::ranges::count(leaving, center.name) == 0) {
      throw InputError(fmt::format("the card of {0} is missing; if it is to leave, say --without {0}", center.name));
    }
    next.former.push_back(center);
  }
  for (const std::string& name : leaving) {
    if (std::ranges::count(next.former, name, &Center::name) == 0 ||
        std::ranges::count(next.centers, name, &Center::name) > 0) {
      throw InputError(fmt::format("--without {}: it is no member, or its card is among those given", name));
    }
  }
}

void run_federate(const FederateOptions& options) {
  const std::vector<PublicCard> cards = read_cards(options.cards);
  check_ties(cards);
  if (!options.out) {
    return;
  }
  if (fs::exists(*options.out)) {
    throw InputError(fmt::format("{} exists, and is not replaced", options.out->string()));
  }
  node::FederationConfig next;
  std::map<CenterId, std::size_t> ties;
  for (const PublicCard& card : cards) {
    ties[card.center.id] = card.ties.size() + card.boundaries.size();
    next.membership.centers.push_back(card.center);
    next.cards[card.center.id] = card.card;
  }
  if (options.amend && options.amend->filename() == node::federation_file("")) {
    for (const fs::path& center : centers_in(options.amend->parent_path())) {
      if (update_charter(center)) {
        break;
      }
    }
  }
  const auto present = options.amend ? std::optional(node::read_federation(*options.amend)) : std::nullopt;
  if (present) {
    next.settings = present->settings;
    next.membership.revision = present->membership.revision + 1;
    retire(present->membership, options.leaving, next.membership);
  }
  next.membership.boundaries =
      review_ties(cards, present ? present->membership.boundaries : std::vector<Boundary>()).boundaries;
  next.settings = options.settings.applied_to(next.settings);
  next.hubs = options.settings.hubs(next.membership, present ? present->hubs : node::default_hubs(ties));
  next = node::parse_federation(node::charter_text(next), "the merged cards");
  if (present) {
    const node::Motion motion = node::move_to(*present, next);
    node::require_quorum_without(present->membership, [&](ReplicaId replica) {
      const auto address = [&](const node::FederationConfig& charter) {
        return charter.cards.at(replica.center).replicas.at(replica.index).text();
      };
      return next.cards.contains(replica.center) && address(next) != address(*present);
    });
    fmt::print("  {}\n", fmt::join(motion.changes, "\n  "));
  } else {
    for (const PublicCard& card : cards) {
      fmt::print("  {} has the fingerprint {}\n", card.center.name, card.card.fingerprint());
    }
  }
  if (present && present->membership.boundaries != next.membership.boundaries) {
    fmt::print("Once it is adopted, the owners of those boundaries register their models again.\n");
  }
  node::replace_file(*options.out, node::charter_text(next));
  fmt::print(
      "Wrote {}. {}\n", options.out->string(),
      present ? "Each center approves it with: tieline approve" : "Each center needs it as FED/federation.toml.");
}

}  // namespace

void add_federate(CLI::App& app) {
  const auto options = std::make_shared<FederateOptions>();
  CLI::App& command =
      *app.add_subcommand("federate", "Compare the centers' cards, and merge them into federation.toml");
  command.add_option("CARDS", options->cards, "The card of every center")->required();
  CLI::Option* out =
      command.add_option("--out", options->out, "The file to write. Without it, only the ties are compared");
  CLI::Option* amend =
      command
          .add_option("--amend", options->amend,
                      "A running federation's file: write its next revision, with its settings as defaults")
          ->needs(out);
  command.add_option("--without", options->leaving, "A center that leaves")->allow_extra_args(false)->needs(amend);
  for (CLI::Option* setting : options->settings.declare(command).get_options()) {
    setting->needs(out);
  }
  command.callback([options] { run_federate(*options); });
}

}  // namespace tieline::cli
