// Feeds the parser that $PARSER names. Each has a folder of that name in seeds/.

#include <cstdint>
#include <cstdlib>
#include <map>
#include <string>

#include "targets.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tieline;
  static const std::map<std::string, void (*)(std::string_view)> parsers{
      {"case", fuzz_case},
      {"snapshot", fuzz_snapshot},
      {"outages", fuzz_outages},
      {"named", fuzz_named},
      {"named-snapshot", fuzz_named_snapshot},
      {"named-outages", fuzz_named_outages},
      {"query", fuzz_query},
      {"study", fuzz_study},
      {"acknowledgement", fuzz_acknowledgement},
      {"settings", fuzz_settings},
      {"codes", fuzz_codes},
  };
  static const auto parser = parsers.at(std::getenv("PARSER"));
  parser({reinterpret_cast<const char*>(data), size});
  return 0;
}
