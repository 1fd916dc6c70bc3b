#include "ledger/backlog.hpp"

#include "ledger/rows.hpp"

namespace tieline::ledger {
namespace {

/// Three weeks of refusals at one snapshot every 30 s.
constexpr std::size_t max_records = 65'536;
/// About 10 kB at 14 centers, so that an urgent record does not wait long for the link.
constexpr std::size_t records_per_ballot = 256;

std::string identity(const peer::Record& record, peer::Record::KindCase kind) {
  return subject_key(record).value() + static_cast<char>(kind);
}

}  // namespace

// Only a combiner's refusal has the areas. If it waited, the deadline's would take its place and hide the reason.
bool can_wait(const peer::Record& record) {
  return record.has_model_registered() || (record.has_incomplete() && record.incomplete().areas().empty());
}

void Backlog::add(peer::Record record, Instant until) {
  if (!context_.log.admits(record)) {
    return;
  }
  std::string key = identity(record, record.kind_case());
  if (const auto waiting = wishes_.find(key); waiting != wishes_.end()) {
    if (record.has_published() || std::min(until, waiting->second.until) <= context_.runtime.now()) {
      waiting->second = {std::move(record), until};
    }
    return;
  }
  if (wishes_.size() == max_records) {
    context_.count("ledger_backlog_overflowed");
    drop_oldest(!refusals_.empty() ? refusals_ : (models_.empty() ? urgent_ : models_));
  }
  Identities& later = record.has_model_registered() ? models_ : refusals_;
  (can_wait(record) || is_refused_here(record) ? later : urgent_).push_back(key);
  wishes_.emplace(std::move(key), Wish{std::move(record), until});
}

// One snapshot's records keep their order.
bool Backlog::is_refused_here(const peer::Record& record) const {
  return wishes_.contains(identity(record, peer::Record::kIncomplete));
}

const peer::Record* Backlog::next() {
  for (Identities* queue : {&urgent_, &refusals_, &models_}) {
    for (; !queue->empty(); drop_oldest(*queue)) {
      Wish& wish = wishes_.at(queue->front());
      if (context_.runtime.now() >= wish.until) {
        context_.count("ledger_proposal_expired");
      } else if (wish.admitted_in == context_.log.open_slot() || context_.log.admits(wish.record)) {
        wish.admitted_in = context_.log.open_slot();
        return &wish.record;
      }
    }
  }
  return nullptr;
}

std::optional<peer::Record> Backlog::next_proposal() {
  const peer::Record* first = next();
  if (first == nullptr) {
    return std::nullopt;
  }
  if (!can_wait(*first) || !urgent_.empty()) {
    return *first;
  }
  peer::Record together;
  if (first->has_model_registered()) {
    *together.mutable_registrations() = models();
    return together.registrations().each_size() > 1 ? together : *first;
  }
  for (const peer::Record* record : patient(peer::Record::kIncomplete)) {
    *together.mutable_refusals()->add_each() = record->incomplete();
  }
  return together.refusals().each_size() > 1 ? together : *first;
}

peer::Registrations Backlog::models() const {
  peer::Registrations models;
  for (const peer::Record* record : patient(peer::Record::kModelRegistered)) {
    *models.add_each() = record->model_registered();
  }
  return models;
}

std::vector<const peer::Record*> Backlog::patient(peer::Record::KindCase kind) const {
  const Identities& queue = kind == peer::Record::kModelRegistered ? models_ : refusals_;
  std::vector<const peer::Record*> records;
  for (auto key = queue.begin(); key != queue.end() && records.size() < records_per_ballot; ++key) {
    const Wish& wish = wishes_.at(*key);
    if (wish.record.kind_case() == kind && context_.runtime.now() < wish.until && context_.log.admits(wish.record)) {
      records.push_back(&wish.record);
    }
  }
  return records;
}

void Backlog::drop_oldest(Identities& queue) {
  wishes_.erase(queue.front());
  queue.pop_front();
}

}  // namespace tieline::ledger
