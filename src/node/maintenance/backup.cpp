#include "node/maintenance/backup.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/files.hpp"
#include "ledger/ledger.hpp"
#include "ledger/rows.hpp"
#include "node/folder_owner.hpp"
#include "node/maintenance/stored_ledger.hpp"
#include "proto/ledger_rows.pb.h"
#include "store/disk/data_folder.hpp"

namespace tieline::node {
namespace {

store::Folders folders_of(const DataConfig& config) {
  return {config.data_dir, config.archive_link};
}

store::ReadLedger parts_published_by(CenterId center) {
  return [center](store::Database& rows) {
    std::vector<store::PublishedPart> parts;
    read_ledger(rows, [&](const peer::Record& record, const Digest& /*chain*/) {
      const peer::Published& published = record.published();
      if (const auto own = std::ranges::find(published.areas(), raw(center), &peer::SealedArea::center);
          own != published.areas().end()) {
        parts.push_back(part_of(published, *own));
      }
    });
    return parts;
  };
}

/// An empty ledger has none.
ledger::rows::Head head_in(store::Database& rows) {
  ledger::rows::Head head;
  return ledger::decode_row(rows.get(ledger::head_key).value_or(""), head) ? head : ledger::rows::Head();
}

/// With that seat, any machine would pass for the one that a later takeover has shut out. That has its seat file.
std::vector<Disk::Write> forget_own_seat(store::Database& rows) {
  ledger::rows::Head head = head_in(rows);
  if (head.own_seat_slot() == 0) {
    return {};
  }
  head.clear_own_seat_slot();
  return {{std::string(ledger::head_key), ledger::encode_row(head)}};
}

void require_same_ledger(store::Database& archived, store::Database& present) {
  const ledger::rows::Head earlier = head_in(archived);
  if (const std::uint64_t position = head_in(present).position(); position < earlier.position()) {
    throw std::runtime_error(fmt::format(
        "nothing was moved: the archive's ledger has {} records, and this replica's only {}. Run this again "
        "once it has caught up. If no center has the rest, first move the archive's rows.db to a safe place",
        earlier.position(), position));
  }
  ledger::rows::Entry entry;
  if (earlier.position() > 0 &&
      !(ledger::decode_row(present.get(ledger::entry_key(earlier.position())).value_or(""), entry) &&
        entry.chain() == earlier.chain())) {
    throw std::runtime_error(
        "nothing was moved: the archive's ledger is of another history than this replica's. If this one is right, "
        "first move the archive's rows.db to a safe place");
  }
}

/// Whether amendments can have led from one to the other. A center that leaves stays listed as a former one.
bool may_precede(const FederationConfig& earlier, const FederationConfig& later) {
  const Membership& members = later.membership;
  if (earlier.membership.revision == members.revision) {
    // The same centers may all have made new authorities, to start from their backups and center keys alone.
    const auto kept = std::ranges::count_if(earlier.cards, [&](const auto& each) {
      return later.cards.contains(each.first) && later.cards.at(each.first).fingerprint() == each.second.fingerprint();
    });
    return std::ranges::equal(std::views::keys(earlier.cards), std::views::keys(later.cards)) &&
           (kept == 0 || kept == std::ssize(later.cards));
  }
  return earlier.membership.revision < members.revision &&
         std::ranges::all_of(
             earlier.membership.centers,
             [&](const Center& center) {
               return members.find(center.id) != nullptr ||
                      std::ranges::count(members.former, center.id, &Center::id) > 0;
             });
}

/// Nothing for a backup by an early release, which kept none.
std::optional<FederationConfig> charter_in(const std::filesystem::path& backup) {
  const std::filesystem::path file = backup / store::charter_copy;
  return exists(file) ? std::optional(read_federation(file)) : std::nullopt;
}

/// A center may have kept its keys from an earlier federation, such as a trial.
void require_same_federation(const DataConfig& config, const std::filesystem::path& backup) {
  std::optional<FederationConfig> kept;
  try {
    kept = charter_in(backup);
  } catch (const InputError& damage) {  // The rest is still worth having.
    spdlog::warn("the backup's charter is damaged, so nothing shows which federation it is of: {}", damage.what());
  }
  if (kept && !may_precede(*kept, config.federation) && !may_precede(config.federation, *kept)) {
    throw InputError(fmt::format("{} is a backup of another federation: its {} has other members than {}",
                                 backup.string(), store::charter_copy, config.federation_file.string()));
  }
}

}  // namespace

// The center's key tells apart federations whose centers have the same names.
std::string owner_of(const DataConfig& config) {
  return fmt::format("{} (center key {:.8})", config.federation.name_of(config.self),
                     Digest::keyed(config.center_key, "backup").hex());
}

store::PublishedPart part_of(const peer::Published& published, const peer::SealedArea& area) {
  return {SnapshotId{published.snapshot()}, store::to_digest(area.model()), store::to_digest(area.submission()),
          store::to_digest(area.seal())};
}

std::uint64_t stored_position(const DataConfig& config) {
  return head_in(*store::read_rows(config.data_dir)).position();
}

std::uint64_t stored_revision(const DataConfig& config) {
  const std::unique_ptr<store::Database> rows = store::read_rows(config.data_dir);
  ledger::rows::Entry entry;
  return ledger::decode_row(rows->get(ledger::entry_key(head_in(*rows).amended_slot())).value_or(""), entry)
             ? entry.record().approval().amendment().revision()
             : 0;
}

store::Copied check_backup(const DataConfig& config, const std::filesystem::path& backup) {
  try {
    store::require_backup_of(backup, owner_of(config));
    charter_in(backup);
    require_same_federation(config, backup);
  } catch (const InputError& flaw) {
    throw std::runtime_error(fmt::format("the backup is not fit for a restore: {}", flaw.what()));
  }
  return store::check_whole(backup, parts_published_by(config.self.center));
}

store::Copied back_up(const DataConfig& config, const std::filesystem::path& backup, std::size_t allowed_incomplete) {
  require_own_folder(config);
  return store::back_up(folders_of(config), backup, owner_of(config), parts_published_by(config.self.center),
                        allowed_incomplete, read_file(config.federation_file));
}

store::Copied restore(const DataConfig& config, const std::filesystem::path& backup) {
  store::require_backup_of(backup, owner_of(config));
  require_same_federation(config, backup);
  return store::restore(backup, folders_of(config), owner_of(config), parts_published_by(config.self.center),
                        forget_own_seat);
}

store::Archived move_to_archive(const DataConfig& config, const std::filesystem::path& archive, std::uint64_t keep) {
  require_own_folder(config);
  require_supported(*store::read_rows(config.data_dir));
  return store::move_to_archive(folders_of(config), archive, owner_of(config), keep, require_same_ledger);
}

}  // namespace tieline::node
