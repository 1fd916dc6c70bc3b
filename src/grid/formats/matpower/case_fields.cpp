#include "grid/formats/matpower/case_fields.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>
#include <string>

namespace tieline::grid {

FieldUse field_use(std::string_view field) {
  using Names = std::set<std::string_view>;
  static const Names read = {"version",        "baseMVA",  "bus",           "gen",          "branch",
                             "dcline",         "gen_id",   "branch_id",     "tie",          "dc_terminal",
                             "reference_rank", "branch_g", "branch_g_asym", "branch_b_asym"};
  static const Names no_effect = {"gencost",  "dclinecost", "areas",   "reserves",   "if",      "softlims",
                                  "A",        "l",          "u",       "N",          "Cw",      "H",
                                  "fparm",    "z0",         "zl",      "zu",         "f",       "et",
                                  "success",  "iterations", "order",   "name",       "comment", "note",
                                  "bus_name", "gentype",    "genfuel", "bus_coords", "internal"};
  // Of pandapower, PowerModels, MatACDC and MATPOWER's extensions, with the underscores left out.
  static const Names not_modelled = {
      "busdc",   "branchdc", "convdc",  "gendc",       "loaddc",  "sourcedc",    "dcbus",       "dcbranch",
      "dcconv",  "hvdc",     "vsc",     "lcc",         "svc",     "ssc",         "tcsc",        "sssc",
      "statcom", "facts",    "pst",     "storage",     "switch",  "load",        "shunt",       "switchedshunt",
      "sgen",    "trafo",    "trafo3w", "transformer", "xfmr",    "branchrasym", "branchxasym", "bus3p",
      "buslink", "gen3p",    "line3p",  "load3p",      "shunt3p", "xfmr3p"};
  if (read.contains(field)) {
    return FieldUse::read;
  }
  if (no_effect.contains(field)) {
    return FieldUse::no_effect;
  }
  const auto plain = [](std::string_view name) {
    std::string letters = absl::AsciiStrToLower(std::string(name));
    std::erase(letters, '_');
    return letters;
  };
  const auto is_meant = [&, written = plain(field)](std::string_view name) {
    const std::string singular = plain(name);
    return written == singular || written == singular + "s" || written == singular + "es";
  };
  if (std::ranges::any_of(not_modelled, is_meant)) {
    return FieldUse::not_modelled;
  }
  return std::ranges::any_of(read, is_meant) ? FieldUse::misspelt : FieldUse::unknown;
}

}  // namespace tieline::grid
