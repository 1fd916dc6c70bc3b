#include "ledger/protocol.hpp"

namespace tieline::ledger {

Protocol own_protocol() {
  return 10;
}

}  // namespace tieline::ledger
