#include "study/saved_orders.hpp"

#include <fmt/format.h>

namespace tieline::study {
namespace {

constexpr const char* prefix = "study-order/";

std::string key_of(StudyId id) {
  return fmt::format("{}{:016x}", prefix, raw(id));
}

}  // namespace

void SavedOrders::watch(const std::function<void(const center::StudyOrder&)>& found) {
  store_.watch_notes(prefix, [this, found](const store::KeyedNote& seen) {
    if (seen.second.value().empty()) {
      return;
    }
    scope_.after({}, [this, found, key = seen.first] {
      const center::Note note = store_.note(key);
      if (center::StudyOrder order; !note.value().empty() && order.ParseFromString(note.value())) {
        found(order);
      }
    });
  });
}

// As with the study's end, a write counts though no ledger has witnessed it.
void SavedOrders::save(const center::StudyOrder& order, const std::function<void(bool)>& done) {
  center::StudyOrder brief = order;
  brief.set_lacks_changes(order.lacks_changes() || !order.changes().empty());
  brief.clear_changes();
  center::Note note;
  note.set_version(1);
  note.set_value(brief.SerializeAsString());
  store_.write_note(key_of(StudyId{order.id()}), std::move(note), scope_.guard([done](store::Saved saved) {
    done(saved == store::Saved::yes || saved == store::Saved::unwitnessed);
  }));
}

void SavedOrders::drop(StudyId id) {
  store_.drop_note_value(key_of(id));
}

}  // namespace tieline::study
