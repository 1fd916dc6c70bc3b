#include "node/identity/audit_log.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <ranges>
#include <set>
#include <sstream>

#include "base/file.hpp"
#include "base/files.hpp"

namespace tieline::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view opening = R"({"time":")";
/// That are copied, in one message. A snapshot every 30 s makes 2,880.
constexpr std::uint32_t most_entries_of_a_day = 100'000;
constexpr std::size_t day_size = std::string_view("2026-01-31").size();

std::string file_name(std::string_view time) {
  return fmt::format("{}.jsonl", time.substr(0, day_size));
}

/// A full disk or a power cut may have cut a line short. No text in an entry has a brace.
bool is_whole(const std::string& entry) {
  return entry.starts_with(opening) && entry.ends_with('}') && entry.find('\0') == std::string::npos &&
         entry.find_first_not_of("0123456789-", opening.size()) == opening.size() + day_size;
}

std::string_view day_of(std::string_view entry) {
  return entry.substr(opening.size(), day_size);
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

center::AuditQuery whole_day(const std::string& day) {
  center::AuditQuery query;
  query.set_from(day + "T00");
  query.set_before(day + "T24");
  query.set_limit(most_entries_of_a_day);
  return query;
}

void keep_newest(std::vector<std::string>& entries, std::size_t limit) {
  std::ranges::sort(entries, std::greater());
  entries.resize(std::min<std::size_t>(limit, std::unique(entries.begin(), entries.end()) - entries.begin()));
}

void AuditLog::append(std::string entry) {
  if (!is_whole(entry)) {
    return;
  }
  // The line before may lack its end.
  boost::asio::post(thread_, [this, entry = std::move(entry)] { write(day_of(entry), "\n" + entry); });
}

void AuditLog::write(std::string_view day, const std::string& lines) {
  const fs::path path = folder_ / file_name(day);
  const bool has_folder = ::mkdir(folder_.c_str(), S_IRWXU) == 0 || errno == EEXIST;
  const auto is_written = [&] {
    const File file(path, O_WRONLY | O_CREAT | O_APPEND);
    return file.is_open() && file.write(lines);
  };
  const int error = has_folder && is_written() ? 0 : errno;
  const std::scoped_lock lock(mutex_);
  failure_ = error == 0 ? "" : fmt::format("{}: {}", path.string(), std::generic_category().message(error));
}

void AuditLog::complete(const std::string& day, std::vector<std::string> entries) {
  find(whole_day(day), [this, day, entries = std::move(entries)](const auto& own) {
    if (!own) {
      return;
    }
    std::set<std::string> known(own->begin(), own->end());
    std::string lines;
    for (const std::string& entry : entries | std::views::reverse) {
      lines += is_whole(entry) && day_of(entry) == day && known.insert(entry).second ? "\n" + entry : "";
    }
    if (!lines.empty()) {
      write(day, lines);
    }
  });
}

void AuditLog::list_days(std::function<void(std::map<std::string, std::uint64_t>)> done) {
  boost::asio::post(thread_, [this, done = std::move(done)] {
    std::map<std::string, std::uint64_t> bytes_by_day;
    std::error_code error;
    for (fs::directory_iterator file(folder_, error); file != fs::directory_iterator(); file.increment(error)) {
      if (file->path().extension() == ".jsonl") {
        bytes_by_day[file->path().stem()] = file->file_size(error);
      }
    }
    done(std::move(bytes_by_day));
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
