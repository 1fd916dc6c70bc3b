#include "cli/folder_model.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <sstream>
#include <vector>

#include "base/check.hpp"
#include "base/digest.hpp"
#include "base/files.hpp"
#include "cli/center_folder.hpp"
#include "cli/submission.hpp"
#include "cli/user_tables.hpp"
#include "grid/formats/study.hpp"
#include "grid/model/boundaries.hpp"
#include "grid/model/unit_limits.hpp"
#include "node/replace_file.hpp"
#include "node/service/registration.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;
using Ranks = std::map<std::string, std::uint64_t>;

constexpr std::string_view note_file = "last-up";

/// The end of time if the file is not there.
std::chrono::system_clock::time_point inode_changed_at(const fs::path& file) {
  using Time = std::chrono::system_clock::time_point;
  struct stat status{};
  return ::stat(file.c_str(), &status) == 0
             ? Time(std::chrono::seconds(status.st_ctim.tv_sec) + std::chrono::nanoseconds(status.st_ctim.tv_nsec))
             : Time::max();
}

struct Files {
  fs::path model;
  std::optional<fs::path> outages;

  /// Of the bytes, which no change of the reader moves.
  [[nodiscard]] std::string digest() const {
    return Digest::of(Digest::of(read_file(model)).hex() + (outages ? "+" + read_file(*outages) : "")).hex();
  }

  /// None if they are flawed, which the center tells better.
  [[nodiscard]] std::optional<std::string> version(std::string_view center_key,
                                                   std::span<const std::string> registered) const try {
    grid::Grid grid = grid::read_case_file(model, grid::physics_without_limits);
    if (!boundary_ends(grid).empty()) {
      const CenterId center = own_card(model.parent_path()).center.id;
      const auto federation = node::read_federation(federation_file_of(model.parent_path()));
      grid = grid::with_boundaries(std::move(grid), center, federation.membership.boundaries);
    }
    return node::version_of(center_key, {grid, read_outage_list(outages, grid)}, registered);
  } catch (const InputError&) {
    return std::nullopt;
  }

  /// A file that `cp -p` or `mv` has put here keeps its time, and only its inode's is new. That says nothing if the
  /// whole folder was copied, as the center's key shows.
  [[nodiscard]] bool are_newer_than(const fs::path& file) const {
    if (!fs::exists(file)) {
      return false;
    }
    const auto since = std::chrono::file_clock::to_sys(fs::last_write_time(file));
    const bool was_copied = inode_changed_at(model.parent_path() / "keys/center.key") > since;
    const auto is_newer = [&](const fs::path& each) {
      return fs::last_write_time(each) > fs::last_write_time(file) || (!was_copied && inode_changed_at(each) > since);
    };
    return is_newer(model) || (outages && is_newer(*outages));
  }
};

Files files_in(const fs::path& center) {
  return {grid::model_file(center), grid::outages_file(center)};
}

struct Order {
  Ranks ranks;
  Ranks offers;
};

/// What was last known of a folder's files.
struct Note {
  std::string files;  ///< Their digest.
  std::string version;
  std::uint64_t rank = 0;        ///< Of the model that was the newest.
  std::uint64_t own_rank = 0;    ///< Of `version`. 1 may stand for none.
  std::uint64_t offered_at = 0;  ///< Of the last registration without a rank.
  Ranks ranks;                   ///< The highest that each version was ever seen to have.

  static Note read(const fs::path& center) {
    Note note;
    std::istringstream text(read_file_if_there(center / note_file));
    std::string first_line;
    std::getline(text, first_line);
    std::istringstream(first_line) >> note.files >> note.version >> note.rank >> note.own_rank >> note.offered_at;
    std::string model;
    for (std::uint64_t rank = 0; text >> model >> rank;) {
      note.add(model, rank);
    }
    if (note.own_rank > 1) {  // An earlier release noted no other.
      note.add(note.version, note.own_rank);
    }
    return note;
  }
  void write(const fs::path& center) const {
    std::string text = fmt::format("{} {} {} {} {}\n", files, version, rank, own_rank, offered_at);
    for (const auto& [model, its_rank] : ranks) {
      text += fmt::format("{} {}\n", model, its_rank);
    }
    node::replace_file(center / note_file, text);
  }
  /// Writes it if it differs, and says why if that fails.
  [[nodiscard]] std::optional<std::string> replace(const Note& before, const fs::path& center) const try {
    if (*this != before) {
      write(center);
    }
    return std::nullopt;
  } catch (const std::runtime_error& error) {
    return error.what();
  }

  void add(const std::string& model, std::uint64_t its_rank) { ranks[model] = std::max(ranks[model], its_rank); }
  void add(const Order& order) {
    for (const auto& [model, its_rank] : order.ranks) {
      if (its_rank > 0) {
        add(model, its_rank);
      }
    }
    for (const auto& [model, at] : order.offers) {
      offered_at = std::max(offered_at, at);
    }
  }
  /// Whether a model with this rank and offer was the newest when the note was taken, or has been registered since.
  [[nodiscard]] bool precedes(std::uint64_t its_rank, std::uint64_t its_offer) const {
    const bool was_only_offered = its_rank == 0 && its_offer > 0;
    return its_offer > offered_at || (its_rank >= rank && !was_only_offered);
  }
  /// Names the model that was the newest, if the center has had none as new since.
  [[nodiscard]] std::optional<std::string> lost_above(std::uint64_t newest) const {
    const auto highest = std::ranges::max_element(ranks, {}, &Ranks::value_type::second);
    if (highest != ranks.end() && highest->second > newest && highest->second >= rank) {
      return "model " + highest->first;
    }
    return rank > newest ? std::optional("model") : std::nullopt;
  }
  /// Whether the files gave that model when they were loaded, even if this program reads them as another.
  [[nodiscard]] bool is_source_of(const std::string& model, std::uint64_t model_rank) const {
    return version == model && (files.empty() || own_rank >= model_rank);
  }
  bool operator==(const Note&) const = default;
};

Json read_status(ReplicaClient& replica_client, const std::function<bool()>& keep_trying) {
  const auto get = [](Client& client) { return client.get("/v1/status", std::chrono::seconds(5)); };
  return expect(replica_client.insist(get, keep_trying));
}

/// One that no note need know of: the center finds it in the ledger.
std::optional<std::string> lost_model_in(const Json& status) {
  for (const Json& version : status.value("newest_models", Json::array())) {
    if (std::ranges::count(status.at("model_versions"), version) == 0) {
      return "model " + version.get<std::string>();
    }
  }
  return std::nullopt;
}

std::optional<std::string> loss_text(std::string_view center, const std::optional<std::string>& lost,
                                     std::string_view left) {
  if (!lost) {
    return std::nullopt;
  }
  return fmt::format("{} has lost its newest {}, as after a restore, and would go on with {}", center, *lost, left);
}

Order read_order(ReplicaClient& replica_client, const std::function<bool()>& keep_trying) {
  const Json answer = read_ranks(replica_client, keep_trying);
  return {answer.value("ranks", Ranks()), answer.value("offered_at", Ranks())};
}

/// Ranks only rise, so the notes of any number of machines may be sent in any order. Gives whether one rose.
bool restore_ranks(ReplicaClient& replica_client, const Note& note, const std::function<bool()>& keep_trying) {
  Ranks lost;
  for (const auto& [version, rank] : read_order(replica_client, keep_trying).ranks) {
    if (const auto noted = note.ranks.find(version); noted != note.ranks.end() && noted->second > rank) {
      lost.insert(*noted);
    }
  }
  if (!lost.empty()) {
    const std::string body = Json{{"ranks", lost}}.dump();
    const auto post = [&](Client& client) { return client.send("POST", "/v1/models/ranks", "application/json", body); };
    expect(replica_client.insist(post, keep_trying));
  }
  return !lost.empty();
}

std::string register_files(ReplicaClient& replica_client, const Files& files, const std::function<bool()>& keep_trying,
                           std::optional<std::uint64_t> rank) {
  const Response response = register_model(replica_client, files.model, files.outages, keep_trying, rank).response;
  if (response.status == 400) {
    throw InputError(fmt::format("{}: {}", files.model.parent_path().string(), response.message()));
  }
  if (!response.ok()) {
    throw std::runtime_error(
        fmt::format("{} did not take {}: {}", replica_client.url(), files.model.string(), response.message()));
  }
  const Json answer = expect(response);
  print_remarks(files.model, answer.at("remarks").get<std::vector<std::string>>());
  return answer.at("model_version");
}

void print_change(std::string_view center, const Files& files, const std::string& version,
                  const std::vector<std::string>& earlier) {
  if (earlier.empty() || version == earlier.back()) {
    return;
  }
  if (std::ranges::count(earlier, version) == 0) {
    fmt::print("{} has a further model, {}, from {}. Every submission must name its model_version.\n", center, version,
               files.model.string());
  } else {
    fmt::print("{} has its earlier model {} in force again, from {}.\n", center, version, files.model.string());
  }
}

}  // namespace

Loaded load_folder_model(ReplicaClient& replica_client, const fs::path& center, std::string_view center_key,
                         const Listing& listed, const std::function<bool()>& keep_trying) {
  const Files files = files_in(center);
  const std::string digest = files.digest();
  const std::string name = center.filename().string();
  const Note before = Note::read(center);
  if (restore_ranks(replica_client, before, keep_trying)) {
    fmt::print("{} has its models in the order again that they had before a restore.\n", name);
  }
  Json status = read_status(replica_client, keep_trying);
  std::vector<std::string> versions = status.at("model_versions");
  Order order = read_order(replica_client, keep_trying);
  Ranks& ranks = order.ranks;
  const auto is_registered = [&](const std::string& version) { return std::ranges::count(versions, version) > 0; };
  const auto keep_newest_in_place_of = [&](const std::optional<std::string>& own) {
    if (own != versions.back()) {
      fmt::print("{} keeps its model {}. To put {} in force, use `tieline submit --model`.\n", name, versions.back(),
                 files.model.string());
    }
  };

  Note last = before.files.empty() ? Note{.version = listed.version} : before;
  if (last.rank == 0) {
    last.rank = ranks[last.version];
  }
  const bool is_unchanged = last.files == digest && is_registered(last.version);
  const auto outdated_boundaries = [&] { return status.value("outdated_boundaries", std::vector<std::string>()); };
  const auto own = is_unchanged || versions.empty() ? std::nullopt : files.version(center_key, versions);
  const bool is_known = own && is_registered(*own);
  // A model that a restore has lost must pass no later one, whichever machine is the first to load its own.
  const bool was_lost = last.files == digest && !is_unchanged && !is_known && last.own_rank != 0;
  const bool is_passed_over =
      !versions.empty() && !is_known &&
      (was_lost ? ranks[versions.back()] >= last.own_rank : last.files.empty() && !files.are_newer_than(listed.file));
  std::string version;
  const auto load = [&](std::optional<std::uint64_t> rank) {
    version = register_files(replica_client, files, keep_trying, rank);
    print_change(name, files, version, versions);
    versions.push_back(version);
    order = read_order(replica_client, keep_trying);
    status = read_status(replica_client, keep_trying);
  };
  if (is_unchanged && !outdated_boundaries().empty() && last.is_source_of(versions.back(), ranks[versions.back()])) {
    load(std::nullopt);  // Since an amendment, the same files give another model.
  } else if (is_unchanged) {
    version = last.version;
  } else if (is_passed_over) {
    version = versions.back();
    keep_newest_in_place_of(own);
  } else if (is_known && (*own == last.version || last.precedes(ranks[*own], order.offers[*own]))) {
    // These files bring nothing that the center has not had in force, or passed over, since the last call.
    version = *own;
    keep_newest_in_place_of(own);
  } else {
    load(was_lost ? std::optional(last.own_rank) : std::nullopt);
  }
  // Files that were passed over go below the model that stands in for them.
  const bool stands_in = ranks[version] > 0 && !last.is_source_of(version, ranks[version]) &&
                         files.version(center_key, versions) != version;
  const std::uint64_t own_rank = std::max<std::uint64_t>(ranks[version] - (stands_in ? 1 : 0), 1);
  const std::uint64_t newest = ranks[versions.back()];
  Note now{digest, version, std::max(newest, before.rank), own_rank, before.offered_at, before.ranks};
  now.add(order);
  Loaded loaded{.version = version, .unwritten = now.replace(before, center)};
  const auto noted = now.lost_above(newest);
  loaded.loss = loss_text(name, noted ? noted : lost_model_in(status), versions.back());
  if (const std::vector<std::string> outdated = outdated_boundaries(); !loaded.loss && !outdated.empty()) {
    loaded.loss = fmt::format("the newest model of {} is from before the amendment that paired the boundary {}", name,
                              fmt::join(outdated, ", "));
  }
  return loaded;
}

bool has_load_note(const fs::path& center) {
  std::error_code unreadable;
  return fs::exists(center / note_file, unreadable);
}

void note_registration(const fs::path& center, const fs::path& model, const std::optional<fs::path>& outages,
                       const std::string& version, std::uint64_t rank) try {
  Note note = Note::read(center);
  if (note.files.empty()) {
    return;
  }
  note.add(version, rank);
  if (const std::string digest = Files{model, outages}.digest(); digest == files_in(center).digest()) {
    note.files = digest;
    note.version = version;
    note.own_rank = rank;
  }
  note.write(center);
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "The next `up` may load {} again: {}\n", model.string(), error.what());
}

}  // namespace tieline::cli
