#pragma once

// The HTTP answers in words, for people.

#include <string>
#include <string_view>

#include "cli/json.hpp"

namespace tieline::cli {

/// Control characters become question marks: a name from a file must not steer the terminal.
std::string printable(std::string_view text);

/// A JSON string without its quotes, null as a dash, and an array joined by commas.
std::string text_of(const Json& value);

std::string age_text(double age_s);
std::string combiner_text(const Json& combiner);

/// Why a snapshot is pending or incomplete, and whom to call. For a published one, who combined it.
std::string explain(const Json& state);
/// Where the center that answered should look in its own data. Empty unless a refusal suspects it.
std::string where_to_look(const Json& state);
/// One line with the snapshot, its state and why. A second says where to look, if the answer does.
std::string state_line(const Json& state);

/// A solution's counts of alarms, on one line.
std::string alarms_line(const Json& alarms);

/// Whether one center has refused the snapshot at its deadline, with no word from the ledger. One that is cut off
/// misses all the others.
bool is_own_verdict(const Json& state);

/// Each ends its lines, and is empty if there is nothing to warn of.
std::string fit_line(const Json& area);
/// Of an area, a summary of alarms, or causes.
std::string caution_lines(const Json& answer);
/// The same in a word each, on no line of their own.
std::string caution_words(const Json& answer);

}  // namespace tieline::cli
