#pragma once

#include <functional>

#include "base/scope.hpp"
#include "store/replicated_store.hpp"
#include "study/study.hpp"

namespace tieline::study {

/// The orders that clients have given, as notes of the store, until their studies have ended. So a study that was
/// accepted gets an end, though all replicas that knew of it have restarted. Their changes may be large, and are
/// left out.
class SavedOrders {
 public:
  SavedOrders(Runtime& runtime, store::ReplicatedStore& store) : store_(store), scope_(runtime) {}

  /// `found` hears of every order that this replica's disk has, now and later.
  void watch(const std::function<void(const center::StudyOrder&)>& found);
  /// Gives true if a majority has it.
  void save(const center::StudyOrder& order, const std::function<void(bool)>& done);
  /// At this replica. The study has an end.
  void drop(StudyId id);

 private:
  store::ReplicatedStore& store_;
  Scope scope_;
};

}  // namespace tieline::study
