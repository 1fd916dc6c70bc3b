#pragma once

// Host names' addresses, which all of a command's threads share. A lookup takes as long as the system's resolver lets
// it: 5 s for each name server that is dead.

#include <string>
#include <vector>

namespace tieline::cli {

struct NameLookup {
  std::vector<std::string> addresses;  ///< As in a URL, with brackets round those of IPv6.
  std::string failure;                 ///< If there are none.
};

/// Asks the resolver only the first time, and after a doubt. If it then fails, the earlier addresses stand.
NameLookup look_up(const std::string& host);

/// Nothing answered there. Addresses that are over a minute old are looked up anew for the next call.
void doubt_addresses_of(const std::string& host);

}  // namespace tieline::cli
