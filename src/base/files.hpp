#pragma once

// Whole files. Failures throw InputError, naming the path and the cause.

#include <filesystem>
#include <string>
#include <string_view>

namespace tieline {

enum class FileMode { everyone = 0644, owner_only = 0600 };

std::string read_file(const std::filesystem::path& path);
/// Empty for a file that does not exist.
std::string read_file_if_there(const std::filesystem::path& path);
/// For a private key or a token. Refuses a file that anyone but its owner can read or write.
std::string read_private_file(const std::filesystem::path& path);
void require_private(const std::filesystem::path& path);

/// Creates or overwrites the file, and syncs it and its name. The mode holds before any content is written.
void write_file(const std::filesystem::path& path, std::string_view content, FileMode mode = FileMode::everyone);

}  // namespace tieline
