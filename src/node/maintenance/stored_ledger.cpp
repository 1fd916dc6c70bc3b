#include "node/maintenance/stored_ledger.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "ledger/log.hpp"
#include "ledger/rows.hpp"

namespace tieline::node {

void require_supported(store::Database& rows) {
  ledger::require_readable(rows.get(ledger::activated_key), ledger::own_protocol());
}

ledger::Slot read_ledger(store::Database& rows, const std::function<void(const peer::Record&, const Digest&)>& visit) {
  const auto read = [&](std::string_view key, google::protobuf::MessageLite& message) {
    return ledger::decode_row(rows.get(key).value_or(""), message);
  };
  require_supported(rows);
  ledger::rows::Head head;
  if (!read(ledger::head_key, head)) {
    throw std::runtime_error("the ledger's head is missing or damaged");
  }
  Digest chain;
  for (ledger::Slot slot = 1; slot <= head.position(); ++slot) {
    ledger::rows::Entry entry;
    if (!read(ledger::entry_key(slot), entry)) {
      throw std::runtime_error(fmt::format("record {} of the ledger is missing or damaged", slot));
    }
    chain = ledger::extend_chain(chain, entry.record());
    if (chain.bytes() != entry.chain()) {
      throw std::runtime_error(fmt::format("the ledger's chain breaks at record {}", slot));
    }
    visit(entry.record(), chain);
  }
  if (chain.bytes() != head.chain()) {
    throw std::runtime_error("the ledger's chain does not end at its head");
  }
  return head.position();
}

}  // namespace tieline::node
