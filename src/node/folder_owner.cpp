#include "node/folder_owner.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <regex>

#include "base/check.hpp"
#include "base/files.hpp"
#include "ledger/rows.hpp"
#include "node/replace_file.hpp"
#include "node/settings/layout.hpp"
#include "proto/stored.pb.h"
#include "round/salt.hpp"
#include "store/disk/blob_files.hpp"
#include "store/disk/file.hpp"
#include "store/record.hpp"
#include "store/rows.hpp"

namespace tieline::node {
namespace {

constexpr std::string_view owner_file = "replica-of";
/// The models come first, and then the newest snapshots.
constexpr std::size_t most_records_read = 64;
constexpr std::string_view unknown_founders = "unknown";

struct Owner {
  std::string replica;
  std::string center_key;  ///< A fingerprint, as is the next.
  /// Of the founding centers and their authorities. Amendments change those, so only revision 0 tells.
  std::string founders;

  [[nodiscard]] std::string text() const {
    const std::string lines = fmt::format("replica {}\ncenter-key {}\nfounders {}\n", replica, center_key, founders);
    return fmt::format("{}checksum {:.16}\n", lines, Digest::of(lines).hex());
  }
};

Owner owner_in(const DataConfig& config) {
  std::string founders;
  for (const auto& [center, card] : config.federation.cards) {
    founders += fmt::format("{} {}\n", raw(center), card.fingerprint());
  }
  return {config.federation.name_of(config.self), Digest::keyed(config.center_key, "data folder").hex().substr(0, 16),
          config.federation.membership.revision == 0 ? Digest::of(founders).hex().substr(0, 16)
                                                     : std::string(unknown_founders)};
}

/// Nothing if the file is missing or damaged. Damage must not lock a replica out of its own folder.
std::optional<Owner> named_owner(const DataConfig& config) {
  const std::string text = File(config.data_dir / owner_file, O_RDONLY).read().value_or("").substr(0, 1000);
  std::smatch match;
  if (!std::regex_search(text, match, std::regex(R"(^replica (\S+)\ncenter-key (\S+)\nfounders (\S+)\n)"))) {
    return std::nullopt;
  }
  const Owner owner{match.str(1), match.str(2), match.str(3)};
  return owner.text() == text ? std::optional(owner) : std::nullopt;
}

[[noreturn]] void refuse(const DataConfig& config, const std::string& finding) {
  throw InputError(
      fmt::format("cannot use the data folder {} for {}: {}. Correct the settings, or move its content elsewhere: "
                  "a replica with an empty folder copies from its siblings",
                  config.data_dir.string(), config.federation.name_of(config.self), finding));
}

template <typename Stored>
bool has_own_salt(const DataConfig& config, const Blob& blob) {
  Stored stored;
  if (!stored.ParseFromString(*blob.content)) {
    return false;
  }
  stored.clear_salt();
  return round::salted(config.center_key, std::move(stored)).digest == blob.digest;
}

bool is_registered_by_another(const DataConfig& config, const Disk& disk, const std::string& model) {
  return std::ranges::any_of(config.federation.membership.centers, [&](const Center& center) {
    peer::Record record;
    record.mutable_model_registered()->set_center(raw(center.id));
    record.mutable_model_registered()->set_model(model);
    return center.id != config.self.center && disk.get(*ledger::subject_key(record));
  });
}

/// Every model and submission is salted with its center's key. Nothing if there is none that tells.
std::optional<bool> holds_own_content(const DataConfig& config, const Disk& disk) {
  std::optional<bool> own;
  for (const auto& [key, row] : disk.scan(store::full_key(store::Table::record, ""),
                                          store::full_key(store::Table::record, "~"), most_records_read)) {
    const auto record = store::parse_row<store::Record>(row);
    const std::string& content = record.content().confirmed();
    if (content.empty()) {
      continue;
    }
    const File file(store::blob_path(config.data_dir / "blobs", store::to_digest(content)), O_RDONLY);
    const std::optional<Blob> blob = store::unpack_blob(file.read().value_or(""));
    if (blob && blob->digest.bytes() == content) {
      if (store::snapshot_of(record) ? has_own_salt<center::Submission>(config, *blob)
                                     : has_own_salt<center::StoredModel>(config, *blob)) {
        return true;  // An earlier version may have mixed a stray's records in.
      }
      own = false;
    } else if (is_registered_by_another(config, disk, content)) {
      own = false;
    }
  }
  return own;
}

void note_settings(const DataConfig& config) {
  const std::filesystem::path note = started_with_file(config.data_dir);
  try {
    if (read_file_if_there(note) != config.settings_file.string()) {
      replace_file(note, config.settings_file.string(), FileMode::owner_only);
    }
  } catch (const std::exception& error) {
    spdlog::warn("event=settings_not_noted cause={:?}", error.what());
  }
}

}  // namespace

void require_own_folder(const DataConfig& config) {
  const std::optional<Owner> named = named_owner(config);
  if (!named) {
    return;
  }
  const Owner own = owner_in(config);
  if (named->replica != own.replica) {
    refuse(config, fmt::format("it belongs to {}", named->replica));
  }
  if (named->center_key != own.center_key) {
    refuse(
        config,
        fmt::format(
            "it belongs to {} of another federation, or the `center_key` file is not the one that it was written with",
            named->replica));
  }
  if (named->founders != own.founders && named->founders != unknown_founders && own.founders != unknown_founders) {
    refuse(config, fmt::format("it belongs to {} of another federation, with other founders", named->replica));
  }
}

bool has_been_started_on(const DataConfig& config) {
  // One that cannot be read is refused later, with its cause.
  std::error_code unreadable;
  return exists(config.data_dir / owner_file, unreadable) || unreadable ||
         exists(started_with_file(config.data_dir), unreadable);
}

ledger::Provenance take_ownership(const DataConfig& config, const Disk& disk) {
  const std::optional<bool> own = holds_own_content(config, disk);
  if (own == false) {
    refuse(config, "what it holds was stored under another center's key than that in the `center_key` file");
  }
  note_settings(config);
  if (named_owner(config)) {
    return ledger::Provenance::own;
  }
  if (!own && disk.get(ledger::entry_key(1))) {
    return ledger::Provenance::unknown;
  }
  try {
    replace_file(config.data_dir / owner_file, owner_in(config).text(), FileMode::owner_only);
  } catch (const std::exception& error) {
    // A replica with a full disk must still start. The next start tries again.
    spdlog::warn("event=folder_not_named cause=\"{}\"", error.what());
  }
  return ledger::Provenance::own;
}

}  // namespace tieline::node
