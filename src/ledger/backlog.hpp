#pragma once

#include <deque>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "ledger/context.hpp"

namespace tieline::ledger {

/// Nothing is lost if it is decided later: a model, or the refusal of a snapshot that is overdue or superseded.
bool can_wait(const peer::Record& record);

/// The records that this replica wants decided: the urgent ones, then refusals, then models, each oldest first.
class Backlog {
 public:
  explicit Backlog(const Context& context) : context_(context) {}

  /// Ignores a record that the rules exclude, or one of the same kind and subject as a waiting one. But a solution
  /// takes the place of the waiting one, whose seals may have been voided. So does a record whose time is up, which
  /// withdraws it. And one whose time is up gives way to any.
  void add(peer::Record record, Instant until);
  /// The first record that the rules admit in the open slot, or null. It drops those that they exclude, and those
  /// whose time is up.
  const peer::Record* next();
  /// That record. If it can wait, those of its kind that wait behind it go with it.
  std::optional<peer::Record> next_proposal();
  [[nodiscard]] peer::Registrations models() const;

 private:
  struct Wish {
    peer::Record record;
    Instant until;
    Slot admitted_in = 0;
  };
  using Identities = std::deque<std::string>;

  [[nodiscard]] bool is_refused_here(const peer::Record& record) const;
  /// As many of one kind that can wait as may share a ballot.
  [[nodiscard]] std::vector<const peer::Record*> patient(peer::Record::KindCase kind) const;
  void drop_oldest(Identities& queue);

  const Context& context_;
  std::unordered_map<std::string, Wish> wishes_;  ///< By identity.
  Identities urgent_;
  Identities refusals_;
  Identities models_;
};

}  // namespace tieline::ledger
