#pragma once

#include <string_view>

namespace tieline {

void fuzz_case(std::string_view input);
void fuzz_snapshot(std::string_view input);
void fuzz_outages(std::string_view input);
void fuzz_named(std::string_view input);
void fuzz_named_snapshot(std::string_view input);
void fuzz_named_outages(std::string_view input);

void fuzz_query(std::string_view input);
void fuzz_study(std::string_view input);
void fuzz_acknowledgement(std::string_view input);

void fuzz_settings(std::string_view input);

void fuzz_codes(std::string_view input);

}  // namespace tieline
