#include "cli/cards.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>
#include <map>
#include <regex>
#include <set>

#include "grid/model/agreement.hpp"
#include "grid/model/boundaries.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/names.hpp"
#include "node/replace_file.hpp"
#include "node/settings/toml_table.hpp"

namespace tieline::cli {
namespace {

constexpr auto quantities = std::to_array<std::pair<std::string_view, double TieEnd::*>>({
    {"base_mva", &TieEnd::base_mva},
    {"base_kv", &TieEnd::base_kv},
    {"r_pu", &TieEnd::r_pu},
    {"x_pu", &TieEnd::x_pu},
    {"b_pu", &TieEnd::b_pu},
});

TieEnd read_tie(const node::TomlTable& table) {
  constexpr double largest = std::numeric_limits<double>::max();
  table.allow_only({"id", "peer", "from_end", "in_service", "base_mva", "base_kv", "r_pu", "x_pu", "b_pu", "own_half"});
  TieEnd tie{.id = static_cast<TieId>(table.integer("id", 0, UINT32_MAX)),
             .peer = static_cast<CenterId>(table.integer("peer", 1, UINT32_MAX)),
             .from_end = table.flag("from_end"),
             .in_service = table.flag("in_service"),
             .own_half = table.has("own_half") && table.flag("own_half")};
  for (const auto& [name, quantity] : quantities) {
    tie.*quantity = table.number(name, -largest, largest);
  }
  return tie;
}

DcLineEnd read_dc_line(const node::TomlTable& table) {
  table.allow_only({"line", "peer", "from_end", "in_service"});
  return {.line = static_cast<std::int32_t>(table.integer("line", 1, INT32_MAX)),
          .peer = static_cast<CenterId>(table.integer("peer", 1, UINT32_MAX)),
          .from_end = table.flag("from_end"),
          .in_service = table.flag("in_service")};
}

std::string same_end_claimed(const Center& one, const Center& other, bool from_end) {
  return fmt::format("{} and {} both claim the {} end", one.name, other.name, from_end ? "from" : "to");
}

struct Declaration {
  const Center* owner = nullptr;
  TieEnd end;
};

std::vector<std::string> differences(const Declaration& one, const Declaration& other) {
  std::vector<std::string> found;
  for (const auto& [own, partner] : {std::pair(one, other), std::pair(other, one)}) {
    if (own.end.peer != partner.owner->id) {
      found.push_back(fmt::format("{} has it lead to center {}, but its other end is at {}, center {}", own.owner->name,
                                  raw(own.end.peer), partner.owner->name, raw(partner.owner->id)));
    }
  }
  if (one.end.from_end == other.end.from_end) {
    found.push_back(same_end_claimed(*one.owner, *other.owner, one.end.from_end));
  }
  const auto differ = [&](std::string_view name, double own, double theirs) {
    found.push_back(fmt::format("{} is {} at {} and {} at {}", name, own, one.owner->name, theirs, other.owner->name));
  };
  if (one.end.base_kv != other.end.base_kv) {
    differ("base_kv", one.end.base_kv, other.end.base_kv);
  }
  if (one.end.own_half != other.end.own_half) {
    found.push_back(fmt::format("only {} declares its own half", (one.end.own_half ? one : other).owner->name));
  } else if (!one.end.own_half) {
    const double ratio = one.end.base_mva / other.end.base_mva;
    bool differs = false;
    for (const auto& [name, quantity, scale] : {std::tuple("r_pu", &TieEnd::r_pu, ratio),
                                                {"x_pu", &TieEnd::x_pu, ratio},
                                                {"b_pu", &TieEnd::b_pu, 1 / ratio}}) {
      if (!grid::same_tie_value(one.end.*quantity, other.end.*quantity * scale)) {
        differs = true;
        if (one.end.*quantity != other.end.*quantity) {
          differ(name, one.end.*quantity, other.end.*quantity);
        }
      }
    }
    if (ratio != 1 && differs) {
      differ("base_mva", one.end.base_mva, other.end.base_mva);
    }
  }
  return found;
}

const PublicCard* card_of(CenterId center, std::span<const PublicCard> cards) {
  const auto found = std::ranges::find(cards, center, [](const PublicCard& card) { return card.center.id; });
  return found == cards.end() ? nullptr : &*found;
}

std::string lack_of_partner(const Center& owner, CenterId peer, std::span<const PublicCard> cards) {
  const PublicCard* card = card_of(peer, cards);
  return card == nullptr ? fmt::format("{} declares it to center {}, which has no card here", owner.name, raw(peer))
                         : fmt::format("{} declares it, and {} does not", owner.name, card->center.name);
}

/// A line's number is one between its two owners alone.
void review_dc_line(const Center& owner, const DcLineEnd& end, std::span<const PublicCard> cards, TieReview& review) {
  const PublicCard* peer = card_of(end.peer, cards);
  if (peer != nullptr && !peer->dc_lines) {
    return;
  }
  const std::string line = fmt::format("DC line {}: ", end.line);
  const auto theirs = peer != nullptr ? std::span(*peer->dc_lines) : std::span<const DcLineEnd>();
  const auto other = std::ranges::find_if(
      theirs, [&](const DcLineEnd& each) { return each.line == end.line && each.peer == owner.id; });
  if (other == theirs.end()) {
    (end.in_service ? review.faults : review.remarks).push_back(line + lack_of_partner(owner, end.peer, cards));
  } else if (other->from_end == end.from_end && owner.id <= end.peer) {
    review.faults.push_back(line + same_end_claimed(owner, peer->center, end.from_end));
  }
}

BoundaryEnd read_boundary(const node::TomlTable& table) {
  table.allow_only({"name", "base_kv", "has_tap_changer"});
  BoundaryEnd end{table.text("name"), table.number("base_kv", 0.001, 10'000),
                  table.has("has_tap_changer") && table.flag("has_tap_changer")};
  if (end.name.empty() || end.name.size() > grid::longest_name || !grid::is_one_line(end.name)) {
    table.refuse("name", "must be one short line of text");
  }
  return end;
}

/// A table of one step is a fixed ratio.
bool has_tap_changer(const grid::Grid& grid, std::size_t tie) {
  const auto is_its = [&](const grid::TapStep& step) {
    const grid::TapChanger& changer = grid.equipment->taps[step.tap];
    return std::cmp_equal(changer.branch, grid.branches.size() + tie) && step.position != changer.position;
  };
  return std::ranges::any_of(grid.equipment->tap_steps, is_its);
}

/// A branch of a RAW file, such as `T-3-2-1` or `T-1-3-2-1 winding 2`, in one order and spelling. Other names stay.
std::string with_ordered_buses(const std::string& name) {
  static const std::regex branch(R"(([LT])-(\d+)-(\d+)(?:-(\d+))?- *([^-]+?) *(?: winding \d)?)");
  std::smatch parts;
  if (name.size() > 64 || !std::regex_match(name, parts, branch)) {
    return name;
  }
  std::array buses = {parts.str(2), parts.str(3), parts.str(4)};
  std::ranges::sort(buses);
  return fmt::format("{}-{}-{}", parts.str(1), fmt::join(buses, "-"), absl::AsciiStrToUpper(parts.str(5)));
}

/// By boundary, its owners in the order of their cards, each with its nominal voltage.
using Declared = std::map<std::string, std::vector<std::pair<const Center*, double>>>;

/// Neighbours may differ on how many branches have one name, and on their reactances. A pair keeps the first name.
void pair_namesakes(Declared& declared) {
  std::vector<grid::Namesake> loose;
  Declared::mapped_type owners;
  std::erase_if(declared, [&](const auto& boundary) {
    const auto& [name, ends] = boundary;
    if (ends.size() > (grid::has_rank(name) ? 2U : 1U)) {
      return false;
    }
    for (const auto& end : ends) {
      loose.push_back({name, end.first->id});
      owners.push_back(end);
    }
    return true;
  });
  std::vector<grid::Namesake> agreed = loose;
  for (const auto& [first, second] : grid::nearest_namesakes(loose)) {
    agreed[second].name = loose[first].name;
  }
  for (std::size_t end = 0; end < agreed.size(); ++end) {
    auto& ends = declared[agreed[end].name];
    ends.push_back(owners[end]);
    std::ranges::sort(ends);
  }
}

/// Neighbours' RAW files may write a transformer from opposite ends. One name stands for both, and the importer of the
/// other owner turns its branch to fit the charter. Until then that owner lacks the tie, so no snapshot is published.
/// A turned branch follows the other owner's ratio, so the order of the one who has its tap changer prevails.
void pair_reversed(Declared& declared, const std::set<std::string>& tapped, std::span<const Boundary> present,
                   TieReview& review) {
  static const std::regex branch(R"(([LT])-(\d{1,9})-(\d{1,9})-([^- a-z]{0,9}))");
  const auto claim_of = [&](const std::string& name) {
    return std::pair(tapped.contains(name), std::ranges::count(present, name, &Boundary::name) > 0);
  };
  for (auto& [name, ends] : declared) {
    std::smatch parts;
    if (ends.size() != 1 || !std::regex_match(name, parts, branch)) {
      continue;
    }
    const auto other = declared.find(parts.format("$1-$3-$2-$4"));
    if (other == declared.end() || other->second.size() != 1 || other->second.front().first == ends.front().first ||
        claim_of(other->first) > claim_of(name)) {
      continue;
    }
    const Center* turning = other->second.front().first;
    review.turned.push_back(fmt::format("{} has the boundary {} as {}", turning->name, name, other->first));
    ends.emplace_back(turning, ends.front().second);
    std::ranges::sort(ends);
    declared.erase(other);
  }
}

/// The first card's owner has the from end, and gives the nominal voltage.
void review_boundaries(std::span<const PublicCard> cards, std::span<const Boundary> present, TieReview& review) {
  // Far above the numbers that owners give.
  constexpr std::uint32_t first_tie = 1'000'001;
  Declared declared;
  std::set<std::string> tapped;
  std::uint32_t next_tie = first_tie;
  for (const PublicCard& card : cards) {
    for (const BoundaryEnd& end : card.boundaries) {
      declared[end.name].emplace_back(&card.center, end.base_kv);
      if (end.has_tap_changer) {
        tapped.insert(end.name);
      }
    }
    for (const TieEnd& end : card.ties) {
      next_tie = std::max(next_tie, raw(end.id) + 1);
    }
  }
  for (const Boundary& boundary : present) {
    next_tie = std::max(next_tie, raw(boundary.tie) + 1);
  }
  pair_namesakes(declared);
  pair_reversed(declared, tapped, present, review);
  std::map<std::string, std::pair<std::string, const Center*>> unpaired;
  for (const auto& [name, ends] : declared) {
    const auto& [from, from_kv] = ends.front();
    const auto& [to, to_kv] = ends.back();
    if (ends.size() == 1) {
      review.outer_boundaries.push_back(fmt::format("{} of {}", name, from->name));
      const auto& [other_name, other] = unpaired.try_emplace(with_ordered_buses(name), name, from).first->second;
      if (other != from) {
        review.faults.push_back(
            fmt::format("boundary {} of {} is {} of {}: both files must give that branch's buses in the same order, "
                        "and spell its circuit alike",
                        name, from->name, other_name, other->name));
      }
    } else if (ends.size() > 2 || from == to) {
      std::vector<std::string> owners;
      std::ranges::transform(ends, std::back_inserter(owners), [](const auto& end) { return end.first->name; });
      review.faults.push_back(
          fmt::format("boundary {}: it needs two owners, and has {}", name, fmt::join(owners, ", ")));
    } else if (!grid::same_voltage_level(from_kv, to_kv)) {
      review.faults.push_back(
          fmt::format("boundary {}: base_kv is {} at {} and {} at {}", name, from_kv, from->name, to_kv, to->name));
    } else {
      const auto known = std::ranges::find(present, name, &Boundary::name);
      const bool stays = known != present.end() && known->from == from->id && known->to == to->id;
      Boundary& boundary =
          review.boundaries.emplace_back(stays ? *known : Boundary{name, TieId{next_tie++}, from->id, to->id, from_kv});
      boundary.base_kv = grid::same_voltage_level(boundary.base_kv, from_kv) ? boundary.base_kv : from_kv;
      ++review.matched;
    }
  }
}

}  // namespace

std::vector<BoundaryEnd> boundary_ends(const grid::Grid& grid) {
  std::vector<BoundaryEnd> ends;
  for (std::size_t tie = 0; grid.equipment && tie < grid.ties.size(); ++tie) {
    if (const std::string& name = grid.equipment->ties[tie].boundary; !name.empty()) {
      ends.push_back({name, grid.ties[tie].base_kv, name.starts_with("T-") && has_tap_changer(grid, tie)});
    }
  }
  for (std::int32_t unit = 0; grid.equipment && unit < std::ssize(grid.generators); ++unit) {
    if (const std::string_view name = grid::dc_boundary(grid, unit); !name.empty()) {
      ends.push_back({std::string(name), 1});  // The two ends' voltages need not agree.
    }
  }
  // The model's own order is none of the others' business.
  std::ranges::sort(ends, {}, &BoundaryEnd::name);
  return ends;
}

std::vector<TieEnd> tie_ends(const grid::Grid& grid) {
  std::vector<TieEnd> ends;
  ends.reserve(grid.ties.size());
  for (const grid::HalfTie& tie : grid.ties) {
    if (grid.equipment && !grid.equipment->ties[&tie - grid.ties.data()].boundary.empty()) {
      continue;
    }
    const grid::Circuit& circuit = tie.circuit;
    ends.push_back({tie.id, tie.peer, tie.from_end, circuit.in_service, grid.base_mva, tie.base_kv, circuit.r_pu,
                    circuit.x_pu, circuit.b_pu, tie.own_half});
  }
  return ends;
}

std::vector<DcLineEnd> dc_line_ends(const grid::Grid& grid) {
  std::vector<DcLineEnd> ends;
  for (const grid::DcTerminal& terminal : grid.dc_terminals) {
    if (terminal.peer != CenterId{}) {
      const bool runs = terminal.in_service && grid.buses[terminal.bus].type != grid::BusType::isolated;
      ends.push_back({terminal.element, terminal.peer, terminal.end == grid::DcEnd::from, runs});
    }
  }
  return ends;
}

PublicCard read_card(const std::filesystem::path& file) {
  const node::TomlTable table = node::versioned(node::TomlTable::read(file));
  table.allow_only({"format", "lists_dc_lines", "center", "ties", "dc_lines", "boundaries"});
  auto [center, card] = node::read_member(table.table("center"));
  PublicCard read{.center = std::move(center), .card = std::move(card)};
  if (table.has("ties")) {
    std::ranges::transform(table.tables("ties"), std::back_inserter(read.ties), read_tie);
  }
  if (table.has("dc_lines")) {
    std::ranges::transform(table.tables("dc_lines"), std::back_inserter(read.dc_lines.emplace()), read_dc_line);
  } else if (table.has("lists_dc_lines") && table.flag("lists_dc_lines")) {
    read.dc_lines.emplace();
  }
  if (table.has("boundaries")) {
    std::ranges::transform(table.tables("boundaries"), std::back_inserter(read.boundaries), read_boundary);
  }
  return read;
}

void write_card(const std::filesystem::path& file, const PublicCard& card) {
  std::string text =
      fmt::format("# Public: send it to the other centers.\nformat = {}\n{}\n[center]\n{}", node::config_format,
                  card.dc_lines ? "lists_dc_lines = true\n" : "", node::member_text(card.center, card.card));
  for (const TieEnd& tie : card.ties) {
    text += fmt::format("\n[[ties]]\nid = {}\npeer = {}\nfrom_end = {}\nin_service = {}\n", raw(tie.id), raw(tie.peer),
                        tie.from_end, tie.in_service);
    for (const auto& [name, quantity] : quantities) {
      text += fmt::format("{} = {}\n", name, tie.*quantity);
    }
    text += tie.own_half ? "own_half = true\n" : "";
  }
  for (const DcLineEnd& end : card.dc_lines.value_or(std::vector<DcLineEnd>())) {
    text += fmt::format("\n[[dc_lines]]\nline = {}\npeer = {}\nfrom_end = {}\nin_service = {}\n", end.line,
                        raw(end.peer), end.from_end, end.in_service);
  }
  for (const BoundaryEnd& end : card.boundaries) {
    text += fmt::format("\n[[boundaries]]\nname = {}\nbase_kv = {}\n", node::in_quotes(end.name), end.base_kv);
    text += end.has_tap_changer ? "has_tap_changer = true\n" : "";
  }
  node::replace_file(file, text);
}

TieReview review_ties(std::span<const PublicCard> cards, std::span<const Boundary> present) {
  std::map<TieId, std::vector<Declaration>> declared;
  for (const PublicCard& card : cards) {
    for (const TieEnd& end : card.ties) {
      declared[end.id].push_back({&card.center, end});
    }
  }
  TieReview review;
  for (const auto& [id, ends] : declared) {
    const std::string tie = fmt::format("tie {}: ", raw(id));
    if (ends.size() == 1) {
      (ends[0].end.in_service ? review.faults : review.remarks)
          .push_back(tie + lack_of_partner(*ends[0].owner, ends[0].end.peer, cards));
    } else if (ends.size() > 2) {
      std::vector<std::string> owners;
      std::ranges::transform(ends, std::back_inserter(owners), [](const auto& end) { return end.owner->name; });
      review.faults.push_back(fmt::format("{}more than two declare it: {}", tie, fmt::join(owners, ", ")));
    } else if (const std::vector<std::string> found = differences(ends[0], ends[1]); !found.empty()) {
      review.faults.push_back(fmt::format("{}{}", tie, fmt::join(found, "; ")));
    } else {
      ++review.matched;
    }
  }
  for (const PublicCard& card : cards) {
    for (const DcLineEnd& end : card.dc_lines.value_or(std::vector<DcLineEnd>())) {
      review_dc_line(card.center, end, cards, review);
    }
  }
  review_boundaries(cards, present, review);
  return review;
}

}  // namespace tieline::cli
