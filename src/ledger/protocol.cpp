#include "ledger/protocol.hpp"

namespace tieline::ledger {

ProtocolRange supported_protocols() {
  constexpr Protocol spoken = 10;
  return {.oldest = spoken, .newest = spoken};
}

}  // namespace tieline::ledger
