#include "store/disk/stored.hpp"

#include <fcntl.h>

#include <algorithm>

#include "store/blob_index.hpp"
#include "store/disk/blob_files.hpp"
#include "store/disk/data_folder.hpp"
#include "store/rows.hpp"

namespace tieline::store {

namespace fs = std::filesystem;

namespace {

void for_each_row(Database& rows, Table table, const std::function<void(const Disk::Row&)>& visit) {
  constexpr std::size_t page_rows = 1024;
  std::string end = full_key(table, "");
  ++end.back();
  for (auto page = rows.scan(full_key(table, ""), end, page_rows); !page.empty();
       page = rows.scan(page.back().first + '\0', end, page_rows)) {
    std::ranges::for_each(page, visit);
  }
}

}  // namespace

std::optional<std::string> read_packed(const fs::path& folder, const Digest& digest) {
  BlobFile found = read_blob_file(blob_path(folder / "blobs", digest), digest);
  return found.blob ? std::optional(std::move(found.packed)) : std::nullopt;
}

std::optional<std::string> read_packed(const Folders& folders, const Digest& digest) {
  std::optional<std::string> packed = read_packed(folders.data, digest);
  return packed || folders.archive.empty() ? std::move(packed) : read_packed(folders.archive, digest);
}

FileBatch files_of_a_copy() {
  return FileBatch(FileMode::owner_only, FileBatch::Check::read_back);
}

std::unique_ptr<Database> copy_rows(const fs::path& from, const fs::path& to) {
  fs::remove(to / "rows.db");
  read_rows(from)->copy_to(to / "rows.db");
  fs::permissions(to / "rows.db", fs::perms::owner_read | fs::perms::owner_write);
  FileBatch files = files_of_a_copy();
  files.write(to / "format", read_file(from / "format"));
  files.finish();
  return read_back_rows(to);
}

std::unique_ptr<Database> read_back_rows(const fs::path& folder) {
  const fs::path file = folder / "rows.db";
  // SQLite takes no notice of a close that fails.
  require(sync_path(file) && File(file, O_RDONLY).drop_cache(), file);
  std::unique_ptr<Database> copy = read_rows(folder);
  copy->verify();
  return copy;
}

void add_facts(Record& record, const Record& facts) {
  if (!facts.content().confirmed().empty()) {
    record.clear_content();
  }
  merge(record, facts, 0);
}

Record read_record(Database& rows, const std::string& name) {
  auto record = parse_row<Record>(rows.get(full_key(Table::record, name)).value_or(""));
  record.set_name(name);
  if (const std::optional<std::string> row = rows.get(full_key(Table::late, name))) {
    add_facts(record, parse_row<Record>(*row));
  }
  return record;
}

center::BlobState read_blob_state(Database& rows, const Digest& digest) {
  return parse_row<center::BlobState>(rows.get(full_key(Table::blob, digest.bytes())).value_or(""));
}

void for_each_record(Database& rows, const std::function<void(const Record&)>& visit) {
  for_each_row(rows, Table::record, [&](const Disk::Row& row) { visit(parse_row<Record>(row.second)); });
}

std::vector<Digest> spared_blobs(Database& rows) {
  std::vector<Digest> spared;
  for_each_row(rows, Table::blob, [&](const Disk::Row& row) {
    if (is_only_spared(parse_row<center::BlobState>(row.second))) {
      spared.push_back(to_digest(row.first.substr(full_key(Table::blob, "").size())));
    }
  });
  return spared;
}

bool has_expired_blobs(Database& rows) {
  bool found = false;
  for_each_row(rows, Table::blob, [&](const Disk::Row& row) {
    auto blob = parse_row<center::BlobState>(row.second);
    found = found || spare(blob);
  });
  return found;
}

}  // namespace tieline::store
