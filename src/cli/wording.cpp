#include "cli/wording.hpp"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <vector>

namespace tieline::cli {
namespace {

std::string unfinished_text(const Json& unfinished) {
  if (unfinished.is_null()) {
    return "";
  }
  const std::string whose = text_of(unfinished.at("areas"));
  return fmt::format("; unfinished: {}{}", absl::StrReplaceAll(text_of(unfinished.at("stage")), {{"_", " "}}),
                     whose.empty() ? "" : " at " + whose);
}

/// The last ranges break a line, or turn its direction.
bool is_control(char32_t letter) {
  return (letter < U' ' && letter != U'\n') || (letter >= 0x7f && letter <= 0x9f) ||
         (letter >= 0x2028 && letter <= 0x202e) || (letter >= 0x2066 && letter <= 0x2069);
}

}  // namespace

std::string printable(std::string_view text) {
  using boost::locale::conv::utf_to_utf;
  std::u32string letters = utf_to_utf<char32_t>(text.data(), text.data() + text.size());
  std::ranges::replace_if(letters, is_control, U'?');
  return utf_to_utf<char>(letters);
}

std::string text_of(const Json& value) {
  if (value.is_array()) {
    std::vector<std::string> items;
    std::transform(value.begin(), value.end(), std::back_inserter(items), text_of);
    return fmt::format("{}", fmt::join(items, ", "));
  }
  return value.is_null() ? "-" : value.is_string() ? printable(value.get<std::string>()) : value.dump();
}

std::string age_text(double age_s) {
  if (age_s < 120) {
    return fmt::format("{:.1f} s", age_s);
  }
  return age_s < 7200 ? fmt::format("{:.0f} min", age_s / 60) : fmt::format("{:.1f} h", age_s / 3600);
}

std::string combiner_text(const Json& combiner) {
  return combiner.is_null() ? "-" : text_of(combiner.at("center")) + "/" + text_of(combiner.at("replica"));
}

bool is_own_verdict(const Json& state) {
  return state.at("state") == "incomplete" && state.at("overdue") == true;
}

std::string explain(const Json& state) {
  const std::string missing = text_of(state.at("missing_areas"));
  if (state.at("state") == "published") {
    return fmt::format("combined by {}, measured {} ago", combiner_text(state.at("combiner")),
                       age_text(state.at("age_s")));
  }
  if (state.at("state") == "pending") {
    return fmt::format("{}{}", state.at("overdue") == true ? "past its deadline, " : "",
                       missing.empty() ? "being solved" : "waiting for " + missing);
  }
  const std::string reason = text_of(state.at("reason"));
  if (is_own_verdict(state)) {
    return fmt::format("{} (provisional): so says this center alone, which may be the one cut off{}", reason,
                       missing.empty() ? "" : "; it lacks " + missing);
  }
  std::string cause;
  if (reason == "unreachable") {
    cause = "a center did not answer";
  } else if (reason == "late") {
    cause = "it was not done by its deadline";
  } else if (reason == "diverged") {
    cause = "the base case has no solution";
  } else if (reason == "shortfall") {
    cause = "the running units cannot cover the load";
  } else if (reason == "tie_disagreement") {
    const Json& ties = state.at("disputed_ties");
    const Json& dc_lines = state.at("disputed_dc_lines");
    cause = fmt::format("the owners' declarations differ for {}{}{}", ties.empty() ? "" : "tie " + text_of(ties),
                        ties.empty() || dc_lines.empty() ? "" : " and ",
                        dc_lines.empty() ? "" : "DC line " + text_of(dc_lines));
  } else if (reason == "measurements_apart") {
    cause = "the centers' measurement times are over a cycle apart";
  } else if (reason == "superseded") {
    cause = "a later snapshot took its place";
  }
  if (state.contains("submitted_alone")) {
    cause += fmt::format("; {} alone had submitted it, and may be an ID ahead", text_of(state.at("submitted_alone")));
  }
  const std::string suspects = text_of(state.at("suspect_areas"));
  return fmt::format("{}: {}{}{}{}", reason, cause, unfinished_text(state.at("unfinished")),
                     suspects.empty() ? "" : "; suspect: the data of " + suspects,
                     // Those that an earlier release listed for a superseded snapshot were not at fault.
                     missing.empty() || reason == "superseded" ? "" : "; missing: " + missing + "; call them first");
}

std::string where_to_look(const Json& state) {
  const Json& found = state.at("where_to_look");
  return found.is_null() ? "" : text_of(found.at("message"));
}

std::string state_line(const Json& state) {
  const std::string places = where_to_look(state);
  return fmt::format("snapshot {} is {} ({}){}", text_of(state.at("snapshot")), text_of(state.at("state")),
                     explain(state), places.empty() ? "" : "\nwhere to look: " + places);
}

std::string alarms_line(const Json& alarms) {
  const auto counts = [&](const char* part) {
    std::vector<std::string> words;
    for (const char* state : {"new", "standing", "cleared", "unknown"}) {
      if (const Json& count = alarms.at(part).at(state); count != 0) {
        words.push_back(fmt::format("{} {}", text_of(count), state));
      }
    }
    return words.empty() ? "none" : fmt::format("{}", fmt::join(words, ", "));
  };
  const Json& margin = alarms.at("smallest_margin");
  return fmt::format(
      "violations now: {}; after outages: {}; own outages without a solution: {}{}{}{}{}", counts("base_case"),
      counts("after_outages"), text_of(alarms.at("no_solution")),
      margin.is_null() ? "" : fmt::format("; smallest margin {:.2f}", margin.get<double>()),
      alarms.at("new_losses") == 0 ? "" : "; outages that NEWLY LOSE LOAD: " + text_of(alarms.at("new_losses")),
      fit_line(alarms).empty() ? "" : "; DATA DO NOT FIT",
      caution_words(alarms).empty() ? "" : "; CAUTIONS: " + caution_words(alarms));
}

std::string fit_line(const Json& area) {
  const Json warning = area.value("fit", Json::object()).value("warning", Json());
  return warning.is_null() ? "" : fmt::format("DATA DO NOT FIT: {}\n", text_of(warning));
}

std::string caution_words(const Json& answer) {
  std::vector<std::string> words;
  for (const Json& caution : answer.value("cautions", Json::array())) {
    words.push_back(absl::StrReplaceAll(text_of(caution.at("kind")), {{"_", " "}}));
  }
  return fmt::format("{}", fmt::join(words, ", "));
}

std::string caution_lines(const Json& answer) {
  std::string lines;
  for (const Json& caution : answer.at("cautions")) {
    lines += text_of(caution.at("message")) + '\n';
  }
  return lines;
}

}  // namespace tieline::cli
