#include "store/disk/database_scrub.hpp"

#include <spdlog/spdlog.h>

#include <future>

#include "store/disk/rest.hpp"

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

void pass(const std::stop_token& stop, const std::filesystem::path& file) {
  Database rows(file, Database::Access::read);
  std::future<void> verdict = std::async(std::launch::async, [&] { rows.verify(); });
  // SQLite forgets an interruption that comes between two statements, so it is repeated.
  while (verdict.wait_for(10ms) == std::future_status::timeout) {
    if (stop.stop_requested()) {
      rows.interrupt();
    }
  }
  // An interrupted check may take the pages that it has not reached for damage.
  if (!stop.stop_requested()) {
    verdict.get();
  }
}

}  // namespace

DatabaseScrub::DatabaseScrub(std::filesystem::path file, Alarm alarm, Duration interval)
    : thread_([file = std::move(file), interval, alarm = std::move(alarm)](const std::stop_token& stop) {
        while (rest(stop, interval)) {
          try {
            pass(stop, file);
          } catch (const Damaged& damage) {
            alarm(damage);
          } catch (const std::runtime_error& error) {
            spdlog::warn("cannot check {}: {}", file.string(), error.what());
          }
        }
      }) {}

}  // namespace tieline::store
