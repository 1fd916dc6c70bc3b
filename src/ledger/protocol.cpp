#include "ledger/protocol.hpp"

namespace tieline::ledger {

Protocol own_protocol() {
  return 11;
}

}  // namespace tieline::ledger
