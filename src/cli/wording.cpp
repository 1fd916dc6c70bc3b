#include "cli/wording.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace tieline::cli {

using Json = nlohmann::ordered_json;

std::string printable(std::string_view text) {
  std::string safe(text);
  std::ranges::replace_if(safe, [](char letter) { return letter != '\n' && absl::ascii_iscntrl(letter); }, '?');
  return safe;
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
    cause = "the owners' declarations differ for tie " + text_of(state.at("disputed_ties"));
  } else if (reason == "measurements_apart") {
    cause = "the centers' measurement times are over a cycle apart";
  } else if (reason == "superseded") {
    cause = "a later snapshot took its place";
  }
  return fmt::format("{}: {}{}", reason, cause, missing.empty() ? "" : "; missing: " + missing + "; call them first");
}

std::string state_line(const Json& state) {
  return fmt::format("snapshot {} is {} ({})", text_of(state.at("snapshot")), text_of(state.at("state")),
                     explain(state));
}

void Table::print(std::string_view title, std::size_t most_rows) const {
  const std::size_t count = rows_.size() - 1;
  const std::size_t shown = most_rows == 0 ? count : std::min(count, most_rows);
  if (count == 0) {
    fmt::print("\n{}: none\n", title);
    return;
  }
  fmt::print("\n{}: {}{}\n", title, count,
             shown < count ? fmt::format(" (the first {}; --rows 0 lists all)", shown) : "");
  std::vector<Row> lines(rows_.begin(), rows_.begin() + static_cast<std::ptrdiff_t>(shown) + 1);
  const std::size_t columns = lines.front().size();
  std::vector<std::string> printed(lines.size());
  for (std::size_t column = 0; column < columns; ++column) {
    const bool numbers = lines.front()[column].starts_with('>');
    lines.front()[column].erase(0, numbers ? 1 : 0);
    std::size_t width = 0;
    for (const Row& line : lines) {
      width = std::max(width, line[column].size());
    }
    for (std::size_t row = 0; row < lines.size(); ++row) {
      const std::string& cell = lines[row][column];
      printed[row] += numbers ? fmt::format("  {:>{}}", cell, width) : fmt::format("  {:<{}}", cell, width);
    }
  }
  for (std::string& line : printed) {
    absl::StripTrailingAsciiWhitespace(&line);
    fmt::print("{}\n", line);
  }
}

}  // namespace tieline::cli
