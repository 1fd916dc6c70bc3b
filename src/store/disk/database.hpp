#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "base/ports.hpp"

struct sqlite3;
struct sqlite3_stmt;

namespace tieline::store {

/// The database's files are not what was written.
class Damaged : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// One connection to the SQLite file of rows, for one thread at a time. SQLite checks only its own structure, so
/// every row carries a checksum, and the sum of those is kept beside the rows. Any call may throw Damaged. Where a read
/// has failed it throws std::system_error instead, since the files may be sound.
class Database {
 public:
  /// A reader shares an index of the write-ahead log with other connections, in a file that it may have to fill. On a
  /// full disk it can `read_without_room`, and keeps that index in its own memory.
  /// One who will `amend` a copy gives it no such log.
  enum class Access { read, read_without_room, amend, write };

  explicit Database(const std::filesystem::path& file, Access access = Access::write);

  /// Reads every page and every row. With a tally, it shows that the rows are exactly those of some commit.
  void verify();
  [[nodiscard]] bool has_tally();
  /// For rows that have been verified. A full disk goes without one for now.
  void keep_tally();
  /// Makes a call that is under way on another thread fail.
  void interrupt();
  /// Writes a new file with the rows as of one moment, whatever other connections write meanwhile.
  void copy_to(const std::filesystem::path& file);
  /// False if the disk refused. Nothing has changed then.
  [[nodiscard]] bool commit(std::span<const Disk::Write> writes);
  /// Syncs the write-ahead log, and moves it into the database. Until the first call, closing leaves both as they are.
  void checkpoint();
  /// The same, and gives the log's room back to the disk, unless somebody is reading.
  void shrink_log();
  /// SQLite would see to this inside a commit that someone waits for.
  [[nodiscard]] bool checkpoint_due() const;
  [[nodiscard]] std::optional<std::string> get(std::string_view key);
  [[nodiscard]] std::vector<Disk::Row> scan(std::string_view first, std::string_view end, std::size_t limit);

 private:
  struct Close {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };
  using Statement = std::unique_ptr<sqlite3_stmt, Close>;

  Statement prepare(const char* sql);
  bool execute(const char* sql);
  /// The first value that a query gives.
  std::int64_t number(const char* sql);
  void roll_back();
  bool apply(const Disk::Write& write);
  bool put_large_value(std::string_view value);
  std::string large_value(std::int64_t id);
  /// Of the row at which a query for keys, values and checksums stands.
  std::string checked_value(sqlite3_stmt* row);
  /// Throws Damaged, unless a failed read explains the finding.
  [[noreturn]] void found_wrong(const std::string& finding);
  /// These two throw Damaged if `code` says so. `require` throws on other failures too.
  bool succeeded(int code);
  void require(int code);

  std::unique_ptr<sqlite3, Close> connection_;
  Statement put_;
  Statement erase_;
  Statement scan_;
  Statement before_;
  int log_pages_ = 0;
};

}  // namespace tieline::store
