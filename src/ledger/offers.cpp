#include "ledger/offers.hpp"

namespace tieline::ledger {

// Every ballot above the one that decides has the same record.
void Offers::offered(const peer::Proposal& proposal) {
  if (!highest_ || rank(proposal.ballot()) > rank(highest_->ballot())) {
    highest_ = proposal;
  }
}

std::optional<peer::Record> Offers::match() const {
  if (!highest_ || !last_chain_) {
    return std::nullopt;
  }
  Digest chain = context_.log.chain();
  for (const peer::Record& record : records_of(highest_->record())) {
    chain = extend_chain(chain, record);
  }
  return chain.bytes() == *last_chain_ ? std::optional(highest_->record()) : std::nullopt;
}

void Offers::slot_filled() {
  highest_.reset();
  last_chain_.reset();
}

}  // namespace tieline::ledger
