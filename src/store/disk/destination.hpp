#pragma once

// The folder that a backup, a restoring or an archiving fills.

#include <filesystem>
#include <initializer_list>
#include <string_view>

namespace tieline::store {

/// Inside a destination, where files lie until they are whole.
inline constexpr std::string_view draft_name = "unfinished-copy";

/// A fresh file system has a lost+found, and a copy that was killed leaves its lock and its draft.
bool is_vacant(const std::filesystem::path& folder);
/// Throws InputError if `destination` is `source`, or lies in it.
void require_outside(const std::filesystem::path& destination, const std::filesystem::path& source);
/// Moves those of `names` that the draft has to the folder above, each synced before the next, and removes the draft.
void move_up(const std::filesystem::path& draft, std::initializer_list<std::string_view> names);
/// For a file of a copy that has just got its name. A share such as sshfs passes on no sync of a folder, but it does
/// pass on a file's, and its server's journal then commits the renaming that came before.
void sync_through(const std::filesystem::path& file);

}  // namespace tieline::store
