#include "node/identity/audit_log.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <set>
#include <sstream>

#include "base/file.hpp"
#include "base/files.hpp"

namespace tieline::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view opening = R"({"time":")";
constexpr std::size_t day_size = std::string_view("2026-01-31").size();

std::string file_name(std::string_view time) {
  return fmt::format("{}.jsonl", time.substr(0, day_size));
}

/// A full disk or a power cut may have cut a line short. No text in an entry has a brace.
bool is_whole(const std::string& entry) {
  return entry.starts_with(opening) && entry.ends_with('}') && entry.find('\0') == std::string::npos &&
         entry.find_first_not_of("0123456789-", opening.size()) == opening.size() + day_size;
}

bool fits(const std::string& entry, const center::AuditQuery& query) {
  const auto has = [&](std::string_view field, const std::string& value) {
    return value.empty() || entry.find(fmt::format(R"("{}":"{}")", field, value)) != std::string::npos;
  };
  const std::string_view time = std::string_view(entry).substr(opening.size());
  return time >= query.from() && time < query.before() && has("name", query.name()) && has("subject", query.subject());
}

}  // namespace

std::string audit_time(WallTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(second)),
                     (time - second) / std::chrono::microseconds(1));
}

void keep_newest(std::vector<std::string>& entries, std::size_t limit) {
  std::ranges::sort(entries, std::greater());
  entries.resize(std::min<std::size_t>(limit, std::unique(entries.begin(), entries.end()) - entries.begin()));
}

void AuditLog::append(std::string entry) {
  if (!is_whole(entry)) {
    return;
  }
  boost::asio::post(thread_, [this, entry = std::move(entry)] {
    const fs::path path = folder_ / file_name(std::string_view(entry).substr(opening.size()));
    const bool has_folder = ::mkdir(folder_.c_str(), S_IRWXU) == 0 || errno == EEXIST;
    const auto write = [&] {
      const File file(path, O_WRONLY | O_CREAT | O_APPEND);
      return file.is_open() && file.write("\n" + entry);  // The line before may lack its end.
    };
    const int error = has_folder && write() ? 0 : errno;
    const std::scoped_lock lock(mutex_);
    failure_ = error == 0 ? "" : fmt::format("{}: {}", path.string(), std::generic_category().message(error));
  });
}

void AuditLog::find(center::AuditQuery query, std::function<void(std::optional<std::vector<std::string>>)> done) {
  boost::asio::post(thread_, [this, query = std::move(query), done = std::move(done)] {
    try {
      done(read(query));
    } catch (const std::exception&) {
      done(std::nullopt);
    }
  });
}

std::vector<std::string> AuditLog::read(const center::AuditQuery& query) const {
  std::set<std::string, std::greater<>> names;
  for (const fs::path& file : fs::exists(folder_) ? fs::directory_iterator(folder_) : fs::directory_iterator()) {
    if (const std::string name = file.filename();
        name >= file_name(query.from()) && name <= file_name(query.before())) {
      names.insert(name);
    }
  }
  std::vector<std::string> entries;
  for (auto name = names.begin(); name != names.end() && entries.size() < query.limit(); ++name) {
    std::istringstream lines(read_file(folder_ / *name));
    for (std::string line; std::getline(lines, line);) {
      if (is_whole(line) && fits(line, query)) {
        entries.push_back(line);
      }
    }
    keep_newest(entries, query.limit());
  }
  return entries;
}

std::string AuditLog::failure() const {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

}  // namespace tieline::node
