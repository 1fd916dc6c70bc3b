#include "store/expiry.hpp"

#include <chrono>

namespace tieline::store {
namespace {

/// Bounds how long one call holds the protocol thread.
constexpr int most_steps = 128;

struct Limit {
  Table queue;
  Record::Expiry expiry;
  std::optional<Duration> age;
  std::optional<std::uint64_t> bytes;
};

void enforce(const Limit& limit, const Context& context, const Rows& rows, Catalog& catalog) {
  const center::VaultHead& head = catalog.head();
  for (int step = 0; step < most_steps && !rows.overflowing(); ++step) {
    const auto oldest = rows.scan(limit.queue, "", 1);
    if (oldest.empty() || from_sortable(oldest[0].first) >= head.latest_published()) {
      return;
    }
    Record record = catalog.get(name_of(SnapshotId{from_sortable(oldest[0].first)}));
    const std::uint64_t bytes = limit.queue == Table::detail ? head.detail_bytes() : head.solution_bytes();
    const std::chrono::milliseconds age(catalog.service_clock_ms() - record.decided_at_ms());
    if (age <= limit.age.value_or(age) && bytes <= limit.bytes.value_or(bytes)) {
      return;
    }
    record.set_expired(limit.expiry);
    catalog.learn(record);
    context.count(limit.queue == Table::detail ? "details_expired" : "solution_expired");
  }
}

}  // namespace

void expire(const Retention& retention, const Context& context, const Rows& rows, Catalog& catalog) {
  enforce({Table::detail, Record::DETAILS, retention.detail_age, retention.detail_bytes}, context, rows, catalog);
  if (retention.solution_age || retention.solution_bytes) {
    enforce({Table::solution, Record::EVERYTHING, retention.solution_age, retention.solution_bytes}, context, rows,
            catalog);
  }
}

}  // namespace tieline::store
