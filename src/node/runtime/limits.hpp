#pragma once

#include <filesystem>

namespace tieline::node {

/// The cores that this process may run on, or fewer if its control group, as a container's does, limits its CPU time.
/// `/proc` and `/sys` are looked for under `root`.
unsigned usable_cores(const std::filesystem::path& root = "/");

}  // namespace tieline::node
