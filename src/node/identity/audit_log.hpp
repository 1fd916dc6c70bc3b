#pragma once

#include <boost/asio/thread_pool.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/ports.hpp"
#include "proto/access.pb.h"

namespace tieline::node {

/// It has a fixed width and begins each entry, so entries sort as text.
std::string audit_time(WallTime time);

center::AuditQuery whole_day(const std::string& day);

/// Newest first, each once, and `limit` at most.
void keep_newest(std::vector<std::string>& entries, std::size_t limit);

/// A file for each day, with a line of JSON for each entry. It works on a thread of its own, so no call waits for it.
/// Nor does it sync, which would hold up the store's writes: the siblings' copies outlast a power cut.
class AuditLog {
 public:
  explicit AuditLog(std::filesystem::path folder) : folder_(std::move(folder)) {}
  AuditLog(const AuditLog&) = delete;
  AuditLog& operator=(const AuditLog&) = delete;
  ~AuditLog() { thread_.join(); }

  void append(std::string entry);
  /// Appends those that the day's file lacks.
  void complete(const std::string& day, std::vector<std::string> entries);
  /// Gives the size of each day's file, on that thread.
  void list_days(std::function<void(std::map<std::string, std::uint64_t>)> done);
  /// `done` is called on that thread. It gets nothing if a file cannot be read.
  void find(center::AuditQuery query, std::function<void(std::optional<std::vector<std::string>>)> done);
  /// Of the last entry. Empty if it was written.
  [[nodiscard]] std::string failure() const;

 private:
  void write(std::string_view day, const std::string& lines);
  [[nodiscard]] std::vector<std::string> read(const center::AuditQuery& query) const;

  std::filesystem::path folder_;
  mutable std::mutex mutex_;
  std::string failure_;
  boost::asio::thread_pool thread_{1};
};

}  // namespace tieline::node
