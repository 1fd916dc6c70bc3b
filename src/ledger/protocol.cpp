#include "ledger/protocol.hpp"

namespace tieline::ledger {

ProtocolRange supported_protocols() {
  return {.oldest = first_protocol, .newest = protocol_0_8};
}

}  // namespace tieline::ledger
