#include "store/disk/archive_reader.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <mutex>
#include <thread>

#include "store/disk/archive.hpp"
#include "store/disk/blob_files.hpp"
#include "store/disk/data_folder.hpp"
#include "store/disk/file.hpp"
#include "store/disk/rest.hpp"

namespace tieline::store {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using Source = Disk::Read::Source;

constexpr Duration probe_interval = 1s;
constexpr Duration patience = 5s;
constexpr std::size_t reading_threads = 4;

/// Empty if there is no such file. A link at the end of the path is not followed.
std::string version_of(const std::filesystem::path& file) {
  struct stat status{};
  return ::lstat(file.c_str(), &status) == 0
             ? fmt::format("{} {} {}", status.st_ino, status.st_mtim.tv_sec, status.st_mtim.tv_nsec)
             : "";
}

}  // namespace

struct ArchiveReader::State {
  std::filesystem::path link;
  std::string owner;
  std::atomic<bool> probe_failed = false;
  std::atomic<bool> is_foreign = false;  ///< The probe has failed, though an archive answers.
  std::atomic<Instant> probing_since = Instant::max();
  std::atomic<std::uint64_t> changes = 0;
  std::mutex mutex;
  bool closed = false;

  [[nodiscard]] bool is_linked() const {
    std::error_code absent;
    return std::filesystem::is_symlink(link, absent);
  }

  [[nodiscard]] bool probe() const { return is_archive_of(link, owner); }

  /// Whether it is worth asking, whosever it is.
  [[nodiscard]] bool answers() const {
    return (!probe_failed || is_foreign) && probing_since.load() > std::chrono::steady_clock::now() - patience;
  }

  void note_owner(bool failed) {
    const std::string named = failed ? read_whole(link / archive_owner_file).bytes : "";
    if (const bool foreign = !named.empty() && named != owner; !is_foreign.exchange(foreign) && foreign) {
      spdlog::error("event=foreign_archive: {} leads to the archive of {:?}, and this is {}; mount its own there",
                    link.string(), named.substr(0, 200), owner);
    }
  }

  /// Differs between two archives, even if one takes the path of the other, and whenever the link has come or gone.
  [[nodiscard]] std::string identity() const {
    std::string found;
    for (const std::filesystem::path& folder : {link.parent_path(), link / "blobs"}) {
      if (struct stat status{}; ::stat(folder.c_str(), &status) == 0) {
        found += fmt::format("{} {} {} ", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
      }
    }
    return found;
  }

  void keep_probing(const std::stop_token& stop) {
    std::string known;
    for (Duration pause{}; rest(stop, pause); pause = probe_interval) {
      const Instant began = std::chrono::steady_clock::now();
      probing_since = began;
      const bool failed = is_linked() && !probe();
      note_owner(failed);
      const std::string found = identity();
      const bool was_away = probe_failed.exchange(failed) || std::chrono::steady_clock::now() > began + patience;
      probing_since = Instant::max();
      if (!failed && (std::exchange(known, found) != found || was_away)) {
        ++changes;
      }
    }
  }

  [[nodiscard]] Disk::Read read(const Digest& digest) const {
    BlobFile found = read_blob_file(blob_path(link / "blobs", digest), digest);
    if (!probe()) {
      return {std::move(found.blob), Source::out_of_reach};
    }
    return {std::move(found.blob), found.state == BlobFile::State::unreadable ? Source::unreadable : Source::archive};
  }

  [[nodiscard]] std::vector<Disk::Presence> look_for(const std::vector<Digest>& digests) const {
    const bool there_before = probe();
    std::vector<Disk::Presence> found = look_for_files(link / "blobs", digests);
    if (!there_before || !probe()) {
      std::ranges::fill(found, Disk::Presence::unknown);
    }
    return found;
  }

  [[nodiscard]] std::vector<Disk::Row> get(const std::vector<std::string>& keys) const try {
    std::vector<Disk::Row> found;
    if (probe()) {
      const std::unique_ptr<Database> rows = read_rows(link);
      for (const std::string& key : keys) {
        if (std::optional<std::string> value = rows->get(key)) {
          found.emplace_back(key, std::move(*value));
        }
      }
    }
    return found;
  } catch (const std::runtime_error&) {
    return {};  // The store asks again.
  }
};

struct ArchiveReader::Threads {
  asio::thread_pool timers{1};
  asio::thread_pool reads{reading_threads};
  std::jthread prober;
};

ArchiveReader::ArchiveReader(std::filesystem::path link, std::string owner)
    : state_(std::make_shared<State>(std::move(link), std::move(owner))), threads_(std::make_unique<Threads>()) {
  threads_->prober = std::jthread([state = state_](const std::stop_token& stop) { state->keep_probing(stop); });
}

ArchiveReader::~ArchiveReader() {
  {
    const std::lock_guard guard(state_->mutex);
    state_->closed = true;
  }
  // Without an archive no thread can hang. With one, waiting could keep a replica from taking up a new charter.
  if (state_->is_linked()) {
    std::thread([threads = std::move(threads_)] {}).detach();
  }
}

template <typename Result>
void ArchiveReader::ask(std::function<Result(const State&)> work, Result otherwise, std::function<void(Result)> done) {
  if (!state_->answers()) {
    done(std::move(otherwise));
    return;
  }
  // The work or the timer answers, whichever is first.
  const auto answer = [state = state_, open = std::make_shared<decltype(done)>(std::move(done))](Result result) {
    const std::lock_guard guard(state->mutex);
    if (!state->closed && *open) {
      std::exchange(*open, nullptr)(std::move(result));
    }
  };
  const auto timer = std::make_shared<asio::steady_timer>(threads_->timers, patience);
  timer->async_wait(
      [answer, timer, otherwise = std::move(otherwise)](boost::system::error_code) { answer(otherwise); });
  asio::post(threads_->reads, [state = state_, answer, work = std::move(work)] { answer(work(*state)); });
}

void ArchiveReader::read(const Digest& digest, std::function<void(Disk::Read)> done) {
  if (!state_->is_linked()) {
    done({});
    return;
  }
  ask<Disk::Read>([digest](const State& state) { return state.read(digest); }, {.source = Source::out_of_reach},
                  std::move(done));
}

void ArchiveReader::look_for(std::vector<Digest> digests, std::function<void(std::vector<Disk::Presence>)> done) {
  const std::size_t count = digests.size();
  if (count == 0 || !state_->is_linked()) {
    done(std::vector(count, Disk::Presence::absent));
    return;
  }
  ask<std::vector<Disk::Presence>>(
      [digests = std::move(digests)](const State& state) { return state.look_for(digests); },
      std::vector(count, Disk::Presence::unknown), std::move(done));
}

void ArchiveReader::get(std::vector<std::string> keys, std::function<void(std::vector<Disk::Row>)> done) {
  if (keys.empty() || !state_->is_linked()) {
    done({});
    return;
  }
  ask<std::vector<Disk::Row>>([keys = std::move(keys)](const State& state) { return state.get(keys); }, {},
                              std::move(done));
}

std::uint64_t ArchiveReader::changes() const {
  return state_->changes;
}

std::uint64_t ArchiveReader::given_up(const std::filesystem::path& data) {
  // In this order, no link that is being made passes for one that has gone.
  const std::string run = version_of(data / "format");
  const std::string link = version_of(state_->link);
  const bool has_come_and_gone = link.empty() && !last_run_.empty() && run != last_run_;
  given_up_ += has_come_and_gone || (!last_link_.empty() && link != last_link_) ? 1 : 0;
  last_run_ = run;
  last_link_ = link;
  return given_up_;
}

bool ArchiveReader::is_linked() const {
  return state_->is_linked();
}

bool ArchiveReader::in_reach() const {
  return !state_->probe_failed && state_->answers();
}

}  // namespace tieline::store
