#include "store/disk/database.hpp"

#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <cerrno>
#include <system_error>

#include "store/disk/checked_pages.hpp"

namespace tieline::store {
namespace {

constexpr int checkpoint_pages = 1000;
constexpr int busy_timeout_ms = 10'000;
/// A search among the rows reads the whole of each one that it compares. So a longer value lies in a table of its own,
/// and its row has its number there. A small federation has none, and so never gets that table.
constexpr std::size_t longest_inline_value = 4000;
constexpr const char* large_values_schema =
    "CREATE TABLE IF NOT EXISTS large_values (id INTEGER PRIMARY KEY, value BLOB);"
    "CREATE TRIGGER IF NOT EXISTS large_value_replaced BEFORE INSERT ON rows BEGIN DELETE FROM large_values WHERE id = "
    "(SELECT value FROM rows WHERE key = NEW.key AND typeof(value) = 'integer'); END;"
    "CREATE TRIGGER IF NOT EXISTS large_value_erased BEFORE DELETE ON rows WHEN typeof(OLD.value) = 'integer' BEGIN "
    "DELETE FROM large_values WHERE id = OLD.value; END";

std::int64_t checksum(std::string_view key, std::string_view value) {
  boost::crc_32_type crc;
  crc.process_bytes(key.data(), key.size());
  crc.process_byte(key.size());
  crc.process_bytes(value.data(), value.size());
  return crc.checksum();
}

void bind_bytes(sqlite3_stmt* statement, int place, std::string_view bytes) {
  // A null pointer would bind NULL, not an empty value.
  sqlite3_bind_blob64(statement, place, bytes.empty() ? "" : bytes.data(), bytes.size(), SQLITE_STATIC);
}

std::string_view column(sqlite3_stmt* statement, int place) {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement, place));
  return {bytes, static_cast<std::size_t>(sqlite3_column_bytes(statement, place))};
}

/// The error of the last call on a file that failed, or 0.
int last_error_of(sqlite3* connection, int which_file) {
  sqlite3_file* file = nullptr;
  sqlite3_file_control(connection, "main", which_file, static_cast<void*>(&file));
  int cause = 0;
  if (file != nullptr && file->pMethods != nullptr && file->pMethods->xFileControl != nullptr) {
    file->pMethods->xFileControl(file, SQLITE_FCNTL_LAST_ERRNO, &cause);
  }
  return cause;
}

std::string uri_of(const std::filesystem::path& file) {
  return "file://" +
         absl::StrReplaceAll(std::filesystem::absolute(file).string(), {{"%", "%25"}, {"?", "%3f"}, {"#", "%23"}});
}

/// On a read-only mount SQLite cannot create the log and its index, which a clean stop has removed.
bool is_frozen(const std::filesystem::path& file) {
  struct statvfs mount{};
  return statvfs(file.c_str(), &mount) == 0 && (mount.f_flag & ST_RDONLY) != 0 &&
         !std::filesystem::exists(file.string() + "-wal");
}

int note_log_pages(void* log_pages, sqlite3* /*connection*/, const char* /*name*/, int pages) {
  *static_cast<int*>(log_pages) = pages;
  return SQLITE_OK;
}

}  // namespace

void Database::Close::operator()(sqlite3* connection) const {
  sqlite3_close(connection);
}

void Database::Close::operator()(sqlite3_stmt* statement) const {
  sqlite3_finalize(statement);
}

Database::Database(const std::filesystem::path& file, Access access) {
  const bool writes = access == Access::write || access == Access::amend;
  const int mode = writes ? SQLITE_OPEN_READWRITE : SQLITE_OPEN_READONLY;
  sqlite3* opened = nullptr;
  const std::string uri =
      fmt::format("{}?{}={:d}&immutable={:d}{}", uri_of(file), checks_pages, access == Access::write,
                  !writes && is_frozen(file), access == Access::read_without_room ? "&readonly_shm=1" : "");
  const int code =
      sqlite3_open_v2(uri.c_str(), &opened, mode | SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_URI, checked_file_system());
  connection_.reset(opened);
  require(code);
  sqlite3_busy_timeout(opened, busy_timeout_ms);
  // SQLite settles for reading if it cannot open the file to write. It has not read the header yet.
  if (writes && sqlite3_db_readonly(opened, "main") != 0) {
    throw std::system_error(EROFS, std::generic_category(), file);
  }
  if (access == Access::write) {
    // A damaged log must not be moved into a sound file.
    sqlite3_db_config(opened, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
    sqlite3_wal_hook(opened, note_log_pages, &log_pages_);
    require(sqlite3_exec(opened,
                         "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA temp_store = MEMORY;"
                         "CREATE TABLE IF NOT EXISTS rows (key BLOB PRIMARY KEY, value BLOB, checksum) WITHOUT ROWID",
                         nullptr, nullptr, nullptr));
    if (sqlite3_db_readonly(opened, "main") != 0) {
      found_wrong("its header forbids writing");
    }
  }
  put_ = prepare("REPLACE INTO rows (key, value, checksum) VALUES (?, ?, ?)");
  erase_ = prepare("DELETE FROM rows WHERE key = ?");
  scan_ = prepare("SELECT key, value, checksum FROM rows WHERE key >= ? ORDER BY key");
  before_ = prepare("SELECT key, value, checksum FROM rows WHERE key < ? ORDER BY key DESC");
}

void Database::interrupt() {
  sqlite3_interrupt(connection_.get());
}

void Database::copy_to(const std::filesystem::path& file) {
  const Statement copy = prepare("VACUUM INTO ?");
  sqlite3_bind_text(copy.get(), 1, file.c_str(), -1, SQLITE_STATIC);
  require(sqlite3_step(copy.get()));
}

void Database::verify() {
  // The rows and their tally must be of one moment, whatever another connection commits.
  require(sqlite3_exec(connection_.get(), "BEGIN", nullptr, nullptr, nullptr));
  const Statement structure = prepare("PRAGMA quick_check(1)");
  require(sqlite3_step(structure.get()));
  if (const auto verdict = column(structure.get(), 0); verdict != "ok") {
    const bool was_refused = verdict.ends_with(fmt::format("error code={}", SQLITE_CORRUPT));
    found_wrong(was_refused ? "a page does not match its checksum" : std::string(verdict));
  }
  sqlite3_reset(structure.get());
  const Statement rows = prepare("SELECT key, value, checksum FROM rows");
  std::int64_t sum = 0;
  std::optional<std::string> previous;
  int code = SQLITE_OK;
  while ((code = sqlite3_step(rows.get())) == SQLITE_ROW) {
    checked_value(rows.get());
    if (previous && *previous >= column(rows.get(), 0)) {
      found_wrong("its rows are out of order");
    }
    previous = column(rows.get(), 0);
    sum += sqlite3_column_int64(rows.get(), 2);
  }
  require(code);
  if (has_tally() && number("SELECT checksums FROM tally") != sum) {
    found_wrong("its rows are not those of any one commit");
  }
  require(sqlite3_exec(connection_.get(), "COMMIT", nullptr, nullptr, nullptr));
}

bool Database::has_tally() {
  return number("SELECT count(*) FROM sqlite_master WHERE name = 'tally'") != 0;
}

// A log that is damaged after a checkpoint is replayed in part over the newer file. Each page is then sound, and so is
// each row, but rows that had moved between pages are gone. Only a sum over all of them shows that.
void Database::keep_tally() {
  if (has_tally()) {
    return;
  }
  const bool added = execute(
      "BEGIN IMMEDIATE;"
      "CREATE TABLE tally AS SELECT coalesce(sum(checksum), 0) AS checksums FROM rows;"
      "CREATE TRIGGER tally_put BEFORE INSERT ON rows BEGIN UPDATE tally SET checksums = checksums + "
      "NEW.checksum - coalesce((SELECT checksum FROM rows WHERE key = NEW.key), 0); END;"
      "CREATE TRIGGER tally_erase BEFORE DELETE ON rows BEGIN UPDATE tally SET checksums = checksums - "
      "OLD.checksum; END;"
      "COMMIT");
  // The file must have it, to be judged without its log.
  added ? checkpoint() : roll_back();
}

bool Database::commit(std::span<const Disk::Write> writes) {
  if (execute("BEGIN IMMEDIATE") && std::ranges::all_of(writes, [this](const auto& write) { return apply(write); }) &&
      execute("COMMIT")) {
    return true;
  }
  roll_back();
  // An emptied log is room for the next commits.
  log_pages_ = checkpoint_pages;
  return false;
}

void Database::roll_back() {
  spdlog::error("cannot write {}: {}", sqlite3_db_filename(connection_.get(), "main"),
                sqlite3_errmsg(connection_.get()));
  if (sqlite3_get_autocommit(connection_.get()) == 0) {
    execute("ROLLBACK");
  }
}

void Database::checkpoint() {
  sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 0, nullptr);
  if (execute("PRAGMA wal_checkpoint(PASSIVE)")) {
    log_pages_ = 0;
  }
}

void Database::shrink_log() {
  checkpoint();
  sqlite3_busy_timeout(connection_.get(), 0);
  execute("PRAGMA wal_checkpoint(TRUNCATE)");
  sqlite3_busy_timeout(connection_.get(), busy_timeout_ms);
}

bool Database::checkpoint_due() const {
  return log_pages_ >= checkpoint_pages;
}

std::optional<std::string> Database::get(std::string_view key) {
  auto rows = scan(key, std::string(key) + '\0', 1);
  return rows.empty() ? std::nullopt : std::optional(std::move(rows.front().second));
}

// A damaged key misleads the search for it, or for a row nearby, and the search then ends beside that key. So the rows
// on either side of the range are checked too.
std::vector<Disk::Row> Database::scan(std::string_view first, std::string_view end, std::size_t limit) {
  sqlite3_stmt* statement = scan_.get();
  bind_bytes(statement, 1, first);
  std::vector<Disk::Row> rows;
  while (rows.size() < limit && sqlite3_step(statement) == SQLITE_ROW) {
    std::string value = checked_value(statement);
    if (column(statement, 0) >= end) {
      break;
    }
    rows.emplace_back(column(statement, 0), std::move(value));
  }
  require(sqlite3_reset(statement));
  if (rows.empty() || rows.front().first != first) {
    bind_bytes(before_.get(), 1, first);
    if (sqlite3_step(before_.get()) == SQLITE_ROW) {
      checked_value(before_.get());
    }
    require(sqlite3_reset(before_.get()));
  }
  return rows;
}

Database::Statement Database::prepare(const char* sql) {
  sqlite3_stmt* statement = nullptr;
  require(sqlite3_prepare_v2(connection_.get(), sql, -1, &statement, nullptr));
  return Statement(statement);
}

bool Database::execute(const char* sql) {
  return succeeded(sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr));
}

std::int64_t Database::number(const char* sql) {
  const Statement query = prepare(sql);
  require(sqlite3_step(query.get()));
  return sqlite3_column_int64(query.get(), 0);
}

bool Database::apply(const Disk::Write& write) {
  sqlite3_stmt* statement = write.value ? put_.get() : erase_.get();
  bind_bytes(statement, 1, write.key);
  if (write.value) {
    if (write.value->size() <= longest_inline_value) {
      bind_bytes(statement, 2, *write.value);
    } else if (put_large_value(*write.value)) {
      sqlite3_bind_int64(statement, 2, sqlite3_last_insert_rowid(connection_.get()));
    } else {
      return false;
    }
    sqlite3_bind_int64(statement, 3, checksum(write.key, *write.value));
  }
  sqlite3_step(statement);
  return succeeded(sqlite3_reset(statement));
}

bool Database::put_large_value(std::string_view value) {
  // Each time, since the commit that created the table may have been rolled back.
  if (!execute(large_values_schema)) {
    return false;
  }
  const Statement put = prepare("INSERT INTO large_values (value) VALUES (?)");
  bind_bytes(put.get(), 1, value);
  return succeeded(sqlite3_step(put.get()));
}

std::string Database::large_value(std::int64_t id) {
  const Statement get = prepare("SELECT value FROM large_values WHERE id = ?");
  sqlite3_bind_int64(get.get(), 1, id);
  require(sqlite3_step(get.get()));
  return std::string(column(get.get(), 0));
}

std::string Database::checked_value(sqlite3_stmt* row) {
  std::string value = sqlite3_column_type(row, 1) == SQLITE_INTEGER ? large_value(sqlite3_column_int64(row, 1))
                                                                    : std::string(column(row, 1));
  if (sqlite3_column_type(row, 0) != SQLITE_BLOB || checksum(column(row, 0), value) != sqlite3_column_int64(row, 2)) {
    found_wrong("a row does not match its checksum");
  }
  return value;
}

// SQLite reports EIO as corruption, and `quick_check` lists a page that it could not read among its findings.
void Database::found_wrong(const std::string& finding) {
  for (const int which_file : {SQLITE_FCNTL_FILE_POINTER, SQLITE_FCNTL_JOURNAL_POINTER}) {
    if (const int cause = last_error_of(connection_.get(), which_file); cause != 0) {
      throw std::system_error(cause, std::generic_category(), sqlite3_db_filename(connection_.get(), "main"));
    }
  }
  throw Damaged(finding);
}

bool Database::succeeded(int code) {
  // The statements are fixed, so a plain error means that the stored schema has changed under them.
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR) {
    found_wrong(sqlite3_errmsg(connection_.get()));
  }
  return code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE;
}

void Database::require(int code) {
  if (succeeded(code)) {
    return;
  }
  const std::string message = sqlite3_errmsg(connection_.get());
  const int cause = code == SQLITE_FULL ? ENOSPC : sqlite3_system_errno(connection_.get());
  if (code == SQLITE_FULL || code == SQLITE_IOERR || (code == SQLITE_CANTOPEN && cause != 0)) {
    throw std::system_error(cause == 0 ? EIO : cause, std::generic_category(), message);
  }
  throw std::runtime_error(message);
}

}  // namespace tieline::store
