#pragma once

#include <optional>

#include "ledger/context.hpp"

namespace tieline::ledger {

/// Matches a decision, which names its record by the chain alone, with the proposal. Either may come first.
class Offers {
 public:
  explicit Offers(const Context& context) : context_(context) {}

  /// For the open slot, whether or not this replica votes.
  void offered(const peer::Proposal& proposal);
  /// The open slot is decided, with any that continue it, and leads to this chain.
  void decided(const std::string& last_chain) { last_chain_ = last_chain; }
  /// The proposal's record, if it is the decided one.
  [[nodiscard]] std::optional<peer::Record> match() const;
  void slot_filled();

 private:
  const Context& context_;
  std::optional<peer::Proposal> highest_;
  std::optional<std::string> last_chain_;
};

}  // namespace tieline::ledger
