#pragma once

#include <map>
#include <set>
#include <string>

#include "store/catalog.hpp"
#include "store/regained.hpp"

namespace tieline::store {

/// Enters a blob that every replica has lost in a record that needs it. An old disk that brings it back then learns,
/// before it is healthy, that its copy is the only one.
///
/// Damage is noted without the records, so they are searched. The newest is taken, since it expires last.
class LostFiles {
 public:
  LostFiles(const Context& context, const Rows& rows, Catalog& catalog, Regained& regained)
      : context_(context), rows_(rows), catalog_(catalog), regained_(regained) {}

  void lost(const Want& want);
  /// This replica holds it again.
  void found(const Digest& digest);

 private:
  void search();
  void search_after(const std::string& name);
  void enter(const Record& record, const Digest& digest);

  const Context& context_;
  const Rows& rows_;
  Catalog& catalog_;
  Regained& regained_;
  std::map<Digest, std::string> records_;  ///< Empty where none has been found.
  std::set<Digest> next_;
  std::set<Digest> sought_;
  bool searching_ = false;
};

}  // namespace tieline::store
