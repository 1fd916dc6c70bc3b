#pragma once

// What the machine and this process's control group, such as a container's, leave it. `/proc` and `/sys` are looked for
// under `root`.

#include <cstddef>
#include <filesystem>

namespace tieline::node {

/// The cores that this process may run on, or fewer if its CPU time is limited.
unsigned usable_cores(const std::filesystem::path& root = "/");

/// The memory that it could take now, counting what caches of files would give up. 0 if the system does not say.
std::size_t available_bytes(const std::filesystem::path& root = "/");

}  // namespace tieline::node
